package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/disk/disktest"
)

// damageable starts three processes, stores a key with the value "1", and returns the leader first.
func damageable(t *testing.T, key string, env ...string) []*process {
	t.Parallel()
	group := processes(t, 3)
	for _, p := range group {
		p.env = env
		p.start()
	}
	eventually(t, func() error { return group[0].create(key, "1") })
	for _, p := range group {
		p.awaitCount("none/")
	}
	eventually(t, func() error {
		leader, err := group[0].call("/leader", "")
		i := slices.IndexFunc(group, func(p *process) bool { return p.Name == leader })
		if i < 0 {
			return errors.Join(errors.New("no leader"), err)
		}
		group[0], group[i] = group[i], group[0]
		return nil
	})
	return group
}

// flip changes one bit of a record under the running process, once the record has reached its file.
// The process does so itself, between commits. A commit copies the record to a new page, so one that
// came between the search and the flip would leave the damage on a page that nothing reads.
func (p *process) flip(key string, part disktest.Part) {
	p.t.Helper()
	eventually(p.t, func() error {
		// A call that was given up might still flip the bit, and its repetition would then miss the record.
		_, err := p.callWithin(time.Minute, "/flip/"+key, string(part))
		return err
	})
}

func TestAFlipReachesTheLiveRecordOfABusyMember(t *testing.T) {
	t.Parallel()
	p := processes(t, 1)[0]
	p.env = []string{idleVariable + "=1"}
	p.start()
	stored := func(key string) (record string) {
		eventually(t, func() (err error) { record, err = p.call("/stored/"+key, ""); return err })
		return record
	}
	put := func(key, value string) {
		eventually(t, func() error { _, err := p.call("/put/"+key, value); return err })
	}
	for i := range 8 { // A large file takes longer to search.
		put(fmt.Sprint("ballast/", i), strings.Repeat("x", 1<<20))
	}
	defer repeat([]func(){func() {
		_, _ = p.call("/rewrite/1", "")
		_, _ = p.call("/commit", "")
	}})()
	for trial := range 25 {
		key := fmt.Sprint("unread/", trial)
		put(key, "1")
		sound := stored(key)
		p.flip(key, disktest.Value)
		put(key+"/later", "1")
		if stored(key + "/later"); stored(key) == sound {
			t.Fatalf("the flip of %s was lost to a commit", key)
		}
	}
}

func (p *process) expect(key, want string) {
	p.t.Helper()
	eventually(p.t, func() error {
		got, err := p.call("/get/"+key, "")
		if err == nil && got != want {
			p.t.Fatalf("%s has %s = %q, want %q", p.Name, key, got, want)
		}
		return err
	})
}

// Each member evaluates a write's conditions on its own database. One that found a condition false
// because of damage would skip the write, and go on to serve the older value.
func TestDamageToAComparedRecordNeverChangesWhatIsApplied(t *testing.T) {
	for _, part := range disktest.Parts {
		for victim, role := range []string{"leader", "follower"} {
			t.Run(fmt.Sprint(part, " on a ", role), func(t *testing.T) {
				group := damageable(t, "compared")
				group[victim].flip("compared", part)
				eventually(t, func() error {
					_, err := group[2].call("/put-if-one/compared/written", "")
					return err
				})
				for _, p := range group {
					p.expect("written", "yes")
					p.expect("compared", "1")
				}
			})
		}
	}
}

// etcd reports a misfiled record as a fatal error, once for each reader. Many readers at once must
// not make the process exit, which kill would notice.
func TestAMemberWhoseReadersAllMeetDamageAtOnceRepairsItself(t *testing.T) {
	leader := damageable(t, "popular")[0]
	leader.flip("popular", disktest.Filing)
	var readers sync.WaitGroup
	for range 50 {
		readers.Go(func() { _, _ = leader.call("/get/popular", "") })
	}
	readers.Wait()
	leader.awaitRestart()
	leader.expect("popular", "1")
}

// A member that has fallen far behind is sent the leader's whole database, and takes its keys from it.
func TestADamagedLeaderDoesNotPassItsDamageOn(t *testing.T) {
	group := damageable(t, "unread")
	leader, behind := group[0], group[1]
	must(t, behind.command.Process.Signal(syscall.SIGSTOP))
	eventually(t, func() error { // until the leader has given up the paused member's streams
		_, err := leader.call("/rewrite/100", "")
		if err == nil && !bytes.Contains(leader.logged(), []byte("lost TCP streaming connection")) {
			err = errors.New("still connected")
		}
		return err
	})
	for range 12 { // past two snapshots
		eventually(t, func() error { _, err := leader.call("/rewrite/100", ""); return err })
	}
	leader.flip("unread", disktest.Key)
	must(t, behind.command.Process.Signal(syscall.SIGCONT))
	behind.expect("unread", "1")
}

func TestAMemberRejoinsThoughTheLeaderIsDamaged(t *testing.T) {
	for name, damage := range map[string]func(*process){
		"database": func(p *process) { p.flip("unread", disktest.Value) },
		"log": func(p *process) {
			logs, _ := filepath.Glob(filepath.Join(p.DataDir, "member/wal/*.wal"))
			must(p.t, disktest.FlipText(logs[0], "unread"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			group := damageable(t, "unread")
			eventually(t, func() error { return group[0].create("later", "1") }) // or the damage would pass for a torn write
			group[1].kill()
			damage(group[0])
			group[1].start()
			group[1].expect("unread", "1")
			group[0].awaitRestart()
			group[0].expect("unread", "1")
		})
	}
}

func TestADamagedCopyIsNotTakenForABackup(t *testing.T) {
	group := damageable(t, "unread")
	group[0].flip("unread", disktest.Value)
	if _, err := replica.Backup(t.Context(), group[1].Node, io.Discard, t.TempDir()); err == nil {
		t.Error("the backup could never be restored")
	}
	group[0].awaitRestart()
	eventually(t, func() error {
		_, err := replica.Backup(t.Context(), group[1].Node, io.Discard, t.TempDir())
		return err
	})
}

func TestDamageThatNothingReadsIsRepairedOnceTheGroupCanSpareTheMember(t *testing.T) {
	for _, part := range []disktest.Part{disktest.Value, disktest.Framing} {
		t.Run(string(part), func(t *testing.T) {
			group := damageable(t, "unread", hurryVariable+"=1")
			group[2].kill()
			group[0].flip("unread", part)
			group[0].awaitLog("this replica's disk is damaged")
			eventually(t, func() error { return group[1].create("meanwhile", "1") })
			group[2].start()
			group[0].awaitRestart()
			group[0].expect("unread", "1")
		})
	}
}

// The database says how much of the log it has applied. A member that overstated that would seem to
// have the latest log, and the others would copy a state that lacks the last write.
func TestAColdGroupKeepsEveryWriteThoughABitOfBookkeepingFlips(t *testing.T) {
	for _, key := range []string{"consistent_index", "term"} {
		t.Run(key, func(t *testing.T) {
			g := startGroup(t, 3)
			_, _, rest := g.roles()
			g.stop(rest[0])
			g.put("version", "1")
			g.stop(g.members...)
			must(t, disktest.FlipBookkeeping(rest[0].DataDir, key))
			g.start(g.members...)
			g.expect("version", "1", g.members...)
		})
	}
}

func (p *process) logFile() string { return filepath.Join(filepath.Dir(p.File), "log") }

func (p *process) logged() []byte {
	text, err := os.ReadFile(p.logFile())
	must(p.t, err)
	return text
}

func (p *process) awaitLog(text string) {
	p.t.Helper()
	eventually(p.t, func() error {
		if !bytes.Contains(p.logged(), []byte(text)) {
			return fmt.Errorf("%s has not logged %q", p.Name, text)
		}
		return nil
	})
}

func (p *process) awaitRestart() { p.awaitLog("the replica must start again") }
