package shelf

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

// storeOnly is a group that has nobody to ask.
type storeOnly struct {
	store.Store
	Peers
}

func (storeOnly) OwnCount(string) uint64                         { return 0 }
func (storeOnly) Serve(string, func(url.Values) ([]byte, error)) {}
func (storeOnly) Usage() store.Usage                             { return store.Usage{} }

func (storeOnly) Answer(string, func(url.Values) error)                 {}
func (storeOnly) AskMajority(context.Context, string, url.Values) error { return nil }

func keeperOfOne(t *testing.T, area string) *Keeper {
	node := &config.Node{Area: area, DataDir: filepath.Join(t.TempDir(), "data"), Archive: &config.Archive{Dir: t.TempDir(), Keep: 1}}
	return &Keeper{node: node, log: slog.Default(), alone: true}
}

func (k *Keeper) moveAll(t *testing.T, s store.Store) (err error) {
	k.group = storeOnly{Store: s}
	for moved := true; moved; {
		moved, err = k.moveOne(t.Context(), s, k.node.Archive.Kept())
	}
	return err
}

func TestAGroupOfOneLosesNothingToAnEmptyMountPoint(t *testing.T) {
	k, s := keeperOfOne(t, ""), committed(t, 0)
	point := k.node.Archive.Dir
	// An earlier release has archived version 1, and this one archives 2 and 3.
	k.node.Archive.Keep = 2
	if err := errors.Join(moveAll(t, withoutSpares(s, k.node), 4), k.moveAll(t, s)); err != nil || s["version/000000000003"].Value != nil {
		t.Fatal("a group of one does not archive: ", err)
	}
	if err := errors.Join(os.RemoveAll(point), os.Mkdir(point, 0o700)); err != nil { // The share is mounted.
		t.Fatal(err)
	}
	wantAll := func(a archive.Archive) {
		t.Helper()
		for n := uint64(1); n <= 5; n++ {
			ledger := ledger.Ledger{Store: a}
			_, err := ledger.Run(t.Context(), fmt.Sprint("run-", n))
			if schedule, failed := ledger.Schedule(t.Context(), n); err != nil || failed != nil || schedule.Flows[0].Mw[0] != float64(n) {
				t.Errorf("version %d: %v, %v", n, err, failed)
			}
		}
	}
	wantAll(Shared(s, k.node))
	if err := Pack(t.Context(), Shared(s, k.node), &bytes.Buffer{}); err != nil {
		t.Error("no backup can be taken: ", err)
	}

	// It may just as well be the wrong share, so nothing moves there until somebody has said so.
	k.node.Archive.Keep = 1
	spares := k.node.DataDir + ".archive"
	if err := k.check(t.Context()); !strings.Contains(fmt.Sprint(err), spares) || k.moveAll(t, s) == nil || s["version/000000000004"].Value == nil {
		t.Fatal("the mount goes unnoticed: ", err)
	}
	if err := errors.Join(os.CopyFS(point, os.DirFS(spares)), k.check(t.Context()), k.moveAll(t, s)); err != nil || s["version/000000000004"].Value != nil {
		t.Fatal("the advice does not help: ", err)
	}
	wantAll(withoutSpares(s, k.node))
}

func TestAVersionWithoutASpareStaysInTheStore(t *testing.T) {
	k, s := keeperOfOne(t, ""), committed(t, 0)
	if err := os.WriteFile(k.node.DataDir+".archive", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if k.moveAll(t, s) == nil || s["version/000000000001"].Value == nil {
		t.Error("version 1 has left the store")
	}
}

const mounted = "/dev/shm"

// onAnotherDisk returns a folder that is not on the file system of a keeper's archive.
func onAnotherDisk(t *testing.T, k *Keeper) string {
	other, err := os.MkdirTemp(mounted, "")
	t.Cleanup(func() { _ = os.RemoveAll(other) })
	if err != nil || sameDevice(mounted, "/dev") || sameDevice(mounted, k.node.Archive.Dir) {
		t.Skip(mounted, "is no file system of its own: ", err)
	}
	return other
}

// writeHuge makes a file that is larger than any disk here, and takes no space.
func writeHuge(t *testing.T, path string) {
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600), os.Truncate(path, 1<<42)); err != nil {
		t.Fatal(err)
	}
}

func TestSparesLeaveTheStoreItsRoom(t *testing.T) {
	k, s := keeperOfOne(t, ""), committed(t, 0)
	k.node.DataDir = filepath.Join(onAnotherDisk(t, k), "data")
	database := filepath.Join(k.node.DataDir, "state", "db")
	writeHuge(t, database)
	if err := k.moveAll(t, s); !strings.Contains(fmt.Sprint(err), "no room") || s["version/000000000001"].Value == nil {
		t.Fatal("spares take what the store needs: ", err)
	}

	// An archive that has outgrown the store's disk before an upgrade goes on, with spares of its new files.
	writeHuge(t, Folder(k.node.Archive.Dir).path("run/earlier"))
	if err := errors.Join(os.Remove(database), k.moveAll(t, s)); err != nil {
		t.Fatal(err)
	}
	if _, err := sparesOf(k.node).Get("version/000000000004"); err != nil {
		t.Error(err)
	}
}

func TestSparesAcrossTwoFileSystems(t *testing.T) {
	k, s := keeperOfOne(t, ""), committed(t, 0)
	other := onAnotherDisk(t, k)
	if (spares{archive: mounted, folder: sparesOf(k.node).folder}).needed() || !(spares{archive: mounted, folder: Folder(other)}).needed() {
		t.Error("a mount needs spares if, and only if, it is of the disk that has data_dir")
	}
	k.node.DataDir = filepath.Join(other, "data")
	if err := errors.Join(k.moveAll(t, s), os.RemoveAll(filepath.Join(k.node.Archive.Dir, "version"))); err != nil {
		t.Fatal(err)
	}
	if value, err := read(t, Shared(s, k.node), "version/000000000001"); value == nil || err != nil {
		t.Error("no copy was made: ", err)
	}
}

// The disk was full when somebody copied the spares into the mounted folder.
func TestADamagedFileNeverReplacesItsSpare(t *testing.T) {
	const key = "version/000000000001"
	k, s := keeperOfOne(t, ""), committed(t, 0)
	k.node.Archive.Keep = 2
	path := Folder(k.node.Archive.Dir).path(key)
	if err := errors.Join(k.moveAll(t, s), os.Remove(path), os.WriteFile(path, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	restarted := &Keeper{node: k.node, log: k.log, alone: true}
	k.node.Archive.Keep = 1
	if err := restarted.moveAll(t, s); err != nil {
		t.Error("one damaged file stops the archiving: ", err)
	}
	if _, err := sparesOf(k.node).Get(key); err != nil {
		t.Error("the last good copy is gone: ", err)
	}
}
