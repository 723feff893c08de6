package replica_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/disk/disktest"
)

func TestAGroupComesBackThoughTheOnlyMemberThatKeptRunningIsDamaged(t *testing.T) {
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
			group[2].kill()
			_ = group[0].create("uncommitted", "1") // Its log is now the longest.
			damage(group[0])
			group[1].start()
			group[2].start()
			for _, p := range group {
				p.expect("unread", "1")
			}
		})
	}
}

func TestAColdGroupComesBackThoughOneDataDirectoryCannotBeOpened(t *testing.T) {
	g := startGroup(t, 3)
	g.put("version", "1")
	g.crash(g.members...)
	bad := g.members[0]
	must(t, os.Rename(bad.DataDir, bad.DataDir+".away"))
	must(t, os.WriteFile(bad.DataDir, nil, 0o600))
	g.start(g.members...)
	g.expect("version", "1", g.members[1:]...)
	must(t, os.Remove(bad.DataDir))
	g.expect("version", "1", bad)
}

// The disk that cannot be written is one of the two that have the write, and the other is lost.
func TestAColdGroupTakesItsStateFromADiskThatIsReadOnly(t *testing.T) {
	group := damageable(t, "first")
	group[2].kill()
	eventually(t, func() error { return group[0].create("version", "1") })
	group[0].kill()
	group[1].kill()
	wipe(t, group[1].DataDir)
	command := group[0].prepare()
	command.Env = append(command.Env, readOnlyVariable+"=1")
	command.SysProcAttr.Unshareflags = syscall.CLONE_NEWNS
	if err := command.Start(); errors.Is(err, syscall.EPERM) {
		t.Skip("a read-only disk needs the right to mount")
	}
	group[1].start()
	group[2].start()
	group[2].expect("version", "1")
}

func TestASoundMemberDoesNotBelieveThatItIsDamaged(t *testing.T) {
	group := damageable(t, "version")
	accused := group[0]
	replica.Complain(t.Context(), group[1].Node, accused.Name)
	eventually(t, func() error {
		if logged := accused.logged(); bytes.Contains(logged, []byte("disk is damaged")) {
			t.Fatal("it took the other's word")
		} else if !bytes.Contains(logged, []byte("found no damage here")) {
			return errors.New("it has not checked")
		}
		return nil
	})
}

// etcd looks up its storage version every few seconds, in a goroutine of its own.
func TestDamageThatOnlyEtcdItselfReadsDoesNotEndTheProcess(t *testing.T) {
	leader := damageable(t, "version")[0]
	_, _ = leader.call("/damage-root-and-read-storage-version", "")
	leader.awaitRestart()
	leader.expect("version", "1")
}

// flipRootPageNumber damages the page that every look-up of a bucket begins with.
func flipRootPageNumber(dataDir string) error {
	const page, rootAt, commitAt = 4096, 32, 64
	file, err := os.OpenFile(filepath.Join(dataDir, "member/snap/db"), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	meta, number := make([]byte, 2*page), binary.LittleEndian.Uint64
	if _, err := file.ReadAt(meta, 0); err != nil {
		return err
	}
	if number(meta[page+commitAt:]) > number(meta[commitAt:]) {
		meta = meta[page:]
	}
	root := number(meta[rootAt:])
	_, err = file.WriteAt(binary.LittleEndian.AppendUint64(nil, root^1), int64(root*page))
	return err
}

func TestAKeyThatFlipsWhileItsMemberWaitsIsNeverServed(t *testing.T) {
	group := damageable(t, "latest")
	waiting := group[0]
	eventually(t, func() error {
		records, err := disktest.Records(waiting.DataDir)
		if _, flushed := records["latest"]; !flushed {
			return errors.Join(errors.New("not flushed"), err)
		}
		return nil
	})
	group[1].kill()
	group[2].kill()
	_ = waiting.create("uncommitted", "1") // so that it keeps its own state
	waiting.kill()
	must(t, os.Truncate(waiting.logFile(), 0))
	waiting.start()
	waiting.awaitLog("no leader answers")
	must(t, disktest.Flip(waiting.DataDir, "latest", disktest.Key))
	group[1].start()
	group[2].start()
	for _, p := range group {
		p.expect("latest", "1")
	}
}

func TestAReplicaThatFailsWhileItStopsDoesNotStartAgain(t *testing.T) {
	const variable = "REPLICA_TEST_STOPPING"
	if os.Getenv(variable) != "" {
		stopping, stop := context.WithCancel(t.Context())
		stop()
		replica.Abort(replica.AbortWith(func(error) { fmt.Println("started again") }), replica.ExitOnceStopping(stopping))
		return
	}
	child := exec.Command(os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), variable+"=1")
	if output, err := child.Output(); err == nil || len(output) > 0 {
		t.Errorf("it printed %q, and ended with %v", output, err)
	}
}
