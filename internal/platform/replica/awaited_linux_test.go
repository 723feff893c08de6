package replica_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tieline/internal/platform/replica"
)

// hangReads puts a pipe in the place of a member's log. To open it is to wait, until it is released.
func hangReads(t *testing.T, m *member) (release func()) {
	logs, _ := filepath.Glob(filepath.Join(m.DataDir, "member/wal/*.wal"))
	return hangReadsOf(t, logs[0])
}

func hangReadsOf(t *testing.T, pipe string) (release func()) {
	aside := filepath.Join(t.TempDir(), "aside")
	must(t, os.Rename(pipe, aside))
	must(t, syscall.Mkfifo(pipe, 0o600))
	var released atomic.Bool
	return func() {
		if released.Swap(true) {
			return
		}
		writer, err := os.OpenFile(pipe, os.O_RDWR, 0)
		must(t, errors.Join(err, os.Rename(aside, pipe), writer.Close()))
	}
}

func TestAColdGroupComesBackThoughOneDiskHangsInItsFirstInspection(t *testing.T) {
	g := startGroup(t, 3, replica.LostAfter(2*time.Second))
	g.put("version", "1")
	g.crash(g.members...)
	release := hangReads(t, g.members[0])
	defer release()
	g.start(g.members...)
	g.expect("version", "1", g.members[1:]...)
	g.awaitHung(g.members[0])
	release()
	g.expect("version", "1", g.members[0])
}

func TestAColdGroupComesBackThoughOneDiskHangsOnlyAfterItsFilesWereReadThrough(t *testing.T) {
	g := startGroup(t, 3, replica.LostAfter(2*time.Second))
	g.put("version", "1")
	g.crash(g.members...)
	database := filepath.Join(g.members[0].DataDir, "member/snap/db")
	release := hangReadsOf(t, database)
	defer release()
	g.start(g.members...)
	must(t, os.WriteFile(database, nil, 0)) // which lets the first reader through
	g.expect("version", "1", g.members[1:]...)
	g.awaitHung(g.members[0])
	release()
	g.expect("version", "1", g.members[0])
}

// neverRestarts stands for a restart in place, which a thread that waits for a disk holds up for as long as it waits.
var neverRestarts = replica.AbortWith(func(error) {})

// Only the member that hangs still has the write, so the others must copy its state.
func TestRestartedMembersCopyFromOneWhoseDiskHangsWithoutItsRestart(t *testing.T) {
	for name, hang := range hangs {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, 3, neverRestarts)
			hung, _, rest := g.roles()
			g.crash(rest[1]) // A copy of a disk in use might be damaged, and not just old.
			rollBack := copyDisk(t, rest[1].DataDir)
			g.start(rest[1])
			g.awaitReady(rest[1])
			g.crash(rest[0])
			g.put("version", "1")
			g.expect("version", "1", hung)
			writer := hung.Replica
			defer hang(writer)()
			go func() { _, _ = writer.Write(t.Context(), put("uncommitted", "1")) }()
			g.crash(rest[1])
			rollBack()
			g.start(rest...)
			g.expect("version", "1", rest...)
		})
	}
}

func TestRestartedMembersGoOnWithoutOneThatCannotEvenRead(t *testing.T) {
	g := startGroup(t, 3, replica.LostAfter(2*time.Second), neverRestarts)
	g.put("version", "1")
	hung, _, rest := g.roles()
	g.expect("version", "1", rest...)
	g.crash(rest...)
	defer hung.HangDatabase()()
	defer hangReads(t, hung)()
	g.start(rest...)
	g.expect("version", "1", rest...)
}

// etcd begins by writing a file to see whether it can.
func TestRestartedMembersGoOnWithoutOneWhoseDiskHangsAsEtcdStarts(t *testing.T) {
	var restarted atomic.Pointer[error]
	g := startGroup(t, 3)
	g.put("version", "1")
	hung, rest := g.members[0], g.members[1:]
	g.expect("version", "1", g.members...)
	g.crash(hung)
	pipe := filepath.Join(hung.DataDir, ".touch")
	must(t, os.WriteFile(pipe, nil, 0o600))
	release := hangReadsOf(t, pipe)
	defer release()
	wipe(t, filepath.Join(hung.DataDir, "member"))
	g.options = []replica.Option{replica.OpenedWithin(2 * time.Second), replica.AbortWith(func(cause error) { restarted.CompareAndSwap(nil, &cause) })}
	g.start(hung)
	g.options = nil
	eventually(t, func() error {
		_, err := os.Stat(filepath.Join(hung.DataDir, "member"))
		return err
	})
	g.crash(rest...)
	g.start(rest...)
	g.expect("version", "1", rest...)
	g.awaitHung(hung)
	release()
	eventually(t, func() error {
		if restarted.Load() == nil {
			return errors.New("it goes on with a state that it has disowned")
		}
		return nil
	})
	if patience := replica.NextOpening(*restarted.Load()); patience != "4s" {
		t.Errorf("a disk that is merely slow gets %q at the next start", patience)
	}
}

// Nobody has been told that its disk is lost, and it would be as slow at its next start.
func TestAMemberThatIsSlowToOpenItsDatabaseGoesOnIfNobodyWaitsForIt(t *testing.T) {
	var restarted atomic.Bool
	g := startGroup(t, 1)
	g.put("version", "1")
	slow := g.members[0]
	g.crash(slow)
	pipe := filepath.Join(slow.DataDir, ".touch")
	must(t, os.WriteFile(pipe, nil, 0o600))
	release := hangReadsOf(t, pipe)
	defer release()
	g.options = []replica.Option{replica.OpenedWithin(time.Millisecond), replica.AbortWith(func(error) { restarted.Store(true) })}
	g.start(slow)
	g.awaitHung(slow)
	release()
	g.expect("version", "1", slow)
	if restarted.Load() {
		t.Error("it starts again")
	}
}
