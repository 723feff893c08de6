package shelf

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"strings"
	"testing"

	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish/archive"
)

// restore does to a keeper's archive what the command does with the backup of a system, and returns its store.
func (k *Keeper) restore(t *testing.T, system string) storetest.Memory {
	source := keeperOfOne(t, "north").node
	copied := archiveTwo(t, gateway(t, system, "north", Folder(source.Archive.Dir)), byService).Store.(storetest.Memory)
	var backup bytes.Buffer
	if err := Pack(t.Context(), Shared(copied, source), &backup); err != nil {
		t.Fatal(err)
	}
	files := io.NewSectionReader(bytes.NewReader(backup.Bytes()), 0, int64(backup.Len()))
	_, _ = copied.Write(t.Context(), store.Change{Put: []store.Entry{{Key: store.RestoredKey, Value: []byte("now")}}})
	if err := errors.Join(CheckPacked(files, k.node), k.discard(t, copied), Unpack(files, k.node), k.moveAll(t, copied)); err != nil {
		t.Fatalf("restoring %s: %v", system, err)
	}
	return copied
}

func (k *Keeper) discard(t *testing.T, backup store.Store) error {
	_, err := Discard(t.Context(), k.node, false, backup)
	return err
}

// The archive comes from last week's backup, and the store from a later or an earlier one that has no files.
func TestASecondRestoreKeepsTheFilesOfTheGroupsFirst(t *testing.T) {
	for _, keep := range []uint64{1, 3, 5} {
		k := keeperOfOne(t, "north")
		k.node.Archive.Keep = 5
		k.restore(t, "live")
		other := gateway(t, "live", "north", Folder(t.TempDir()))
		if err := errors.Join(moveAll(t, other, keep), k.discard(t, other.Store), k.moveAll(t, other.Store)); err != nil {
			t.Errorf("with %d in the store: %v", keep, err)
		}
		if _, err := Folder(k.node.Archive.Dir).getAdmitted("plan/000000000002"); err != nil {
			t.Errorf("with %d in the store: %v", keep, err)
		}
	}
}

// Only the comparison with the other groups, after the start, shows that a backup is of an earlier founding.
func TestAnotherSystemsBackupLeavesAnEmptyArchiveEmpty(t *testing.T) {
	k := keeperOfOne(t, "north")
	folder := Folder(k.node.Archive.Dir)
	k.restore(t, "trial")
	live := gateway(t, "live", "north", folder).Store
	// Its own backup, with or without versions, was restored while the folder was out of reach.
	_, _ = k.moveAll(t, storetest.Memory{}), k.moveAll(t, live)
	if keys, err := folder.keys(); len(keys) > 0 || err != nil {
		t.Fatalf("the archive has %v: %v", keys, err)
	}
	if err := errors.Join(k.discard(t, live), k.moveAll(t, live)); err != nil {
		t.Error(err)
	}
}

func TestABackupsFilesEnterAnEmptyArchiveOnceTheGroupIsReconciled(t *testing.T) {
	k := keeperOfOne(t, "north")
	k.restore(t, "trial")
	live := k.restore(t, "live")
	for _, reconciled := range []bool{false, true} {
		if reconciled {
			delete(live, store.RestoredKey)
		}
		moving := k.moveAll(t, live)
		plan, err := read(t, withoutSpares(live, k.node), "plan/000000000001")
		_, waiting := os.Stat(string(Folder(k.node.Archive.Dir).restoring()))
		if moving != nil || plan == nil || err != nil || (waiting != nil) != reconciled {
			t.Errorf("reconciled: %v, and then %v, %v, %v", reconciled, moving, err, waiting)
		}
	}
}

// The oldest files of a system that has been upgraded name no group, and the later store is many versions ahead of them.
func TestASecondRestoreKeepsOldFilesThatItCannotJudgeUnlessItHasOthers(t *testing.T) {
	for _, c := range []struct {
		area           string
		replaced, kept bool
	}{{"north", false, true}, {"north", true, false}, {"south", false, false}} {
		k := keeperOfOne(t, "north")
		folder := Folder(k.node.Archive.Dir)
		if err := os.Mkdir(string(folder.restoring()), 0o700); err != nil {
			t.Fatal(err)
		}
		archiveTwo(t, gateway(t, "live", c.area, folder.restoring()), unnamed)
		later := archiveTwo(t, gateway(t, "live", "north", Folder(t.TempDir())), unnamed)
		moving := moveAll(t, later, 1)
		_, writing := later.Store.Write(t.Context(), store.Change{Put: []store.Entry{store.Counter("archived", 100)}})
		_, err := Discard(t.Context(), k.node, c.replaced, later.Store)
		if err := errors.Join(moving, writing, err); err != nil {
			t.Fatal(err)
		}
		if _, err := folder.Get("plan/000000000001"); (err == nil) != c.kept {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// The restored store has nothing to archive yet when the share is mounted.
func TestARestoresFilesGetTheirSparesAtOnce(t *testing.T) {
	k := keeperOfOne(t, "north")
	k.node.Archive.Keep = 5
	live, point := k.restore(t, "live"), k.node.Archive.Dir
	delete(live, store.RestoredKey)
	if err := errors.Join(k.moveAll(t, live), os.RemoveAll(point), os.Mkdir(point, 0o700)); err != nil {
		t.Fatal(err)
	}
	if plan, err := read(t, Shared(live, k.node), "plan/000000000001"); plan == nil || err != nil {
		t.Error(err)
	}
}

func TestAnotherGroupsFolderNeverReplacesTheSpares(t *testing.T) {
	k := keeperOfOne(t, "north")
	live, point := gateway(t, "live", "north", "").Store, k.node.Archive.Dir
	if err := errors.Join(k.moveAll(t, live), os.RemoveAll(point), os.Mkdir(point, 0o700)); err != nil {
		t.Fatal(err)
	}
	archiveTwo(t, gateway(t, "a trial with a long name", "north", Folder(point)), byService)
	for _, s := range []store.Store{live, storetest.Memory{}} {
		_ = (&Keeper{node: k.node, log: k.log, alone: true}).moveAll(t, s)
	}
	if plan, err := read(t, archive.Archive{Store: live, Shelf: sparesOf(k.node).folder, Area: "north"}, "plan/000000000001"); plan == nil || err != nil {
		t.Error(err)
	}
}

// Nothing shows whether those files are a mistake, or the disk that was put back is. So neither is touched.
func TestAWrongBackupsFilesCostADiskThatIsPutBackNothing(t *testing.T) {
	k := keeperOfOne(t, "north")
	k.restore(t, "trial")
	live, waiting := gateway(t, "live", "north", "").Store.(storetest.Memory), string(Folder(k.node.Archive.Dir).restoring())
	before := maps.Clone(live)
	if err := k.moveAll(t, live); !strings.Contains(fmt.Sprint(err), waiting) || !reflect.DeepEqual(live, before) {
		t.Fatal("the store has changed, or nobody is told: ", err)
	}
	if plan, err := read(t, Shared(live, k.node), "plan/000000000001"); err != nil || !bytes.Equal(plan, before["plan/000000000001"].Value) {
		t.Error("version 1 is not the group's own: ", err)
	}
	if err := errors.Join(os.RemoveAll(waiting), k.moveAll(t, live)); err != nil || live["plan/000000000004"].Value != nil {
		t.Error("the advice does not help: ", err)
	}
}
