package archive

import (
	"bytes"
	"errors"
	"io"
	"os"
	"testing"

	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
)

// restore does to a keeper's archive what the command does with the backup of a system, and returns its store.
func (k *Keeper) restore(t *testing.T, system string) storetest.Memory {
	source := keeperOfOne(t, "north").node
	copied := archiveTwo(t, gateway(t, system, "north", Folder(source.Archive.Dir)), false).Store.(storetest.Memory)
	var backup bytes.Buffer
	if err := Pack(t.Context(), copied, source, &backup); err != nil {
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
	_, err := Discard(t.Context(), k.node, func(use func(store.Store) error) error { return use(backup) })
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
