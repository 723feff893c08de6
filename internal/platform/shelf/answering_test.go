package shelf

import (
	"context"
	"errors"
	"io/fs"
	"net/url"
	"os"
	"sync/atomic"
	"testing"

	"tieline/internal/platform/config"
	"tieline/internal/protocol/publish"
)

// oneIsSilent is a group of three. Only the one that times out, until it is back, has any files.
type oneIsSilent struct {
	nobody
	files    Folder
	isBack   atomic.Bool
	timeouts atomic.Int64
}

func (*oneIsSilent) Others() []string { return []string{"a", "b", "silent"} }

func (g *oneIsSilent) Ask(_ context.Context, member, _ string, details url.Values) ([]byte, error) {
	if member != "silent" {
		return []byte("{}"), nil
	} else if g.isBack.Load() {
		return os.ReadFile(g.files.path(details.Get("key")))
	}
	g.timeouts.Add(1)
	return nil, context.DeadlineExceeded
}

func TestABackupWaitsForASilentReplicaOnlyOnceUnlessAFileMustExist(t *testing.T) {
	_, files := replicaWithFiles(t)
	group := &oneIsSilent{files: files}
	anywhere := ForBackup(t.Context(), nil, &config.Node{DataDir: t.TempDir()}, group).Shelf
	for number := uint64(1); number <= 20; number++ { // A void version has no plan.
		if _, err := anywhere.Get(publish.StoredPlanKey(number)); !errors.Is(err, fs.ErrNotExist) {
			t.Fatal(err)
		}
	}
	if waits := group.timeouts.Load(); waits != 1 {
		t.Errorf("it waited %d times", waits)
	}
	for _, key := range []string{publish.VersionKey(1), publish.BasisKey(1), "run/run-1"} {
		group.isBack.Store(false)
		_, _ = anywhere.Get(publish.StoredPlanKey(1))
		group.isBack.Store(true)
		if _, err := anywhere.Get(key); err != nil {
			t.Error(err)
		}
	}
}
