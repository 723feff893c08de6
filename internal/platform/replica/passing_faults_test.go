package replica_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"tieline/internal/platform/replica"
)

// failing has a replica report why it would start again.
func failing() (replica.Option, <-chan error) {
	causes := make(chan error, 8)
	return replica.AbortWith(func(cause error) { causes <- cause; runtime.Goexit() }), causes
}

func awaitCause(t *testing.T, causes <-chan error, want string) {
	t.Helper()
	eventually(t, func() error {
		if len(causes) == 0 {
			return os.ErrDeadlineExceeded
		}
		return nil
	})
	if cause := <-causes; !strings.Contains(cause.Error(), want) {
		t.Fatal(cause)
	}
}

func TestADiskThatCouldNotBeReadForAWhileIsUsedAgain(t *testing.T) {
	abort, causes := failing()
	g := startGroup(t, 1, abort, replica.Hurried)
	lone := g.members[0]
	g.put("version", "1")
	g.stop(lone)
	log := filepath.Join(lone.DataDir, "member/wal")
	must(t, os.Rename(log, log+".away"))
	g.start(lone)
	g.awaitWaiting(lone, "mend the storage")
	must(t, os.Rename(log+".away", log))
	awaitCause(t, causes, "can be read again")
	g.stop(lone)
	g.start(lone)
	g.expect("version", "1", lone)
}

func TestAPanicWhileJoiningStartsTheReplicaAgain(t *testing.T) {
	g := startGroup(t, 1)
	g.stop(g.members...)
	abort, causes := failing()
	started, err := replica.Start(g.members[0].Node, slog.New(slog.NewTextHandler(panicsAt("joining the group"), nil)), abort)
	must(t, err)
	awaitCause(t, causes, "panic")
	started.Close()
}

type panicsAt string

func (text panicsAt) Write(line []byte) (int, error) {
	if strings.Contains(string(line), string(text)) {
		panic("planted")
	}
	return len(line), nil
}
