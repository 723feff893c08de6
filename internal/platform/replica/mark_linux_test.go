package replica_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

// markedGroup has three processes, of which the first leads.
func markedGroup(t *testing.T) (leader, second, third *process) {
	var memory unix.Statfs_t
	if err := unix.Statfs("/dev/shm", &memory); err != nil || memory.Type != unix.TMPFS_MAGIC {
		t.Skip("this machine has no /dev/shm in memory")
	}
	group := damageable(t, "version")
	return group[0], group[1], group[2]
}

func TestAMajorityGoesOnAfterAProcessIsKilledWhileOneMemberIsDead(t *testing.T) {
	leader, follower, dead := markedGroup(t)
	dead.kill()
	var acknowledged atomic.Int64
	survivors := []*process{leader, follower}
	defer repeat(append(counters(survivors, &acknowledged), func() {
		if leader.create(fmt.Sprint("key/", acknowledged.Load()), marker) == nil {
			acknowledged.Add(1)
		}
	}))()
	for _, victim := range []*process{follower, leader, leader, follower} {
		before := acknowledged.Load()
		eventually(t, func() error {
			if acknowledged.Load() < before+5 {
				return errors.New("the group takes no writes")
			}
			return nil
		})
		victim.kill()
		victim.start()
		victim.awaitCount("key/")
	}
}

func TestAProcessThatWasKilledRejoinsThoughTheOthersWentOnBeforeTheLeaderDied(t *testing.T) {
	leader, crashed, witness := markedGroup(t)
	eventually(t, func() error { return crashed.create("key/earlier", "1") })
	crashed.kill()
	eventually(t, func() error { return witness.create("key/later", "2") })
	leader.kill()
	crashed.start()
	if n := crashed.awaitCount("key/"); n != 2 {
		t.Errorf("it has %d keys of 2", n)
	}
}

// The leader runs all along, so that only the mark, or only its count of callers, tells these from a plain crash.
func TestAProcessThatIsKilledAndGetsAnOlderDiskWaitsForTheDeadMember(t *testing.T) {
	for name, copyState := range map[string]func(*testing.T, *process) (rollBack func()){
		"disk": func(t *testing.T, p *process) func() { return copyDisk(t, p.DataDir) },
		"disk and mark of an earlier life": func(t *testing.T, p *process) func() {
			path := p.markFile()
			p.kill()
			mark, err := os.ReadFile(path)
			must(t, err)
			rollBack := copyDisk(t, p.DataDir)
			p.start()
			p.awaitCount("none/")
			return func() { rollBack(); must(t, os.WriteFile(path, mark, 0o600)) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			leader, crashed, dead := markedGroup(t)
			rollBack := copyState(t, crashed)
			dead.kill()
			eventually(t, func() error { return leader.create("key/later", "2") })
			crashed.kill()
			rollBack()
			joined := crashed.timesJoined()
			crashed.start()
			eventually(t, func() error { // A leader gives no report until it has seen that it has no majority.
				_, err := crashed.call("/get/key/later", "")
				if err == nil || crashed.timesJoined() > joined {
					t.Fatal("it has rejoined with an older disk")
				}
				if strings.Contains(err.Error(), "nor does "+dead.Name+", which may hold writes") {
					return nil
				}
				return err
			})
			dead.start()
			if n := crashed.awaitCount("key/"); n != 1 {
				t.Error("the write is lost")
			}
		})
	}
}

func (p *process) markFile() string {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.command.Process.Pid))
	for _, file := range files {
		if path, _ := os.Readlink(file); strings.HasPrefix(path, fmt.Sprint("/dev/shm/tieline-", os.Geteuid(), "/")) {
			return path
		}
	}
	p.t.Fatal("it keeps no mark")
	return ""
}

func (p *process) timesJoined() int {
	log, err := os.ReadFile(p.logFile())
	must(p.t, err)
	return strings.Count(string(log), "joining the group")
}
