package archive

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
)

// gateway returns an area's store with five versions of a system, and a folder behind it.
func gateway(t *testing.T, system, area string, folder Folder) publish.Archive {
	k := storetest.Memory{}
	for n := uint64(1); n <= 5; n++ {
		var plan bytes.Buffer
		writer := gzip.NewWriter(&plan)
		fmt.Fprintf(writer, `{"area": %q, "system": %q}`, area, system)
		_ = writer.Close()
		_, _ = k.Write(t.Context(), store.Change{Put: []store.Entry{
			store.Record(fmt.Sprintf("version/%012d", n), &pb.Version{Number: n, Key: &pb.PlanKey{Run: fmt.Sprint(system, n)}}),
			store.Record(fmt.Sprintf("plan/%012d", n), &records.Prepared{PlanGzip: plan.Bytes()}), store.Counter("installed", n),
		}})
	}
	return publish.Archive{Store: k, Shelf: folder, Area: area}
}

// anonymous writes as the releases did whose files named no group.
type anonymous struct{ Folder }

func (f anonymous) Put(key, _ string, value []byte) error { return f.Folder.Put(key, "", value) }

// archiveTwo archives two versions, as this release does or as an earlier one did.
func archiveTwo(t *testing.T, a publish.Archive, earlier bool) publish.Archive {
	writer := a
	if earlier {
		writer.Shelf = anonymous{a.Shelf.(Folder)}
		defer delete(a.Store.(storetest.Memory), "archive-owner")
	}
	if err := moveAll(t, writer, 3); err != nil {
		t.Fatal(err)
	}
	return a
}

func read(t *testing.T, a publish.Archive, key string) (value []byte, err error) {
	err = store.Read(t.Context(), a, store.Bytes(key, &value))
	return value, err
}

func TestAnotherGroupsFolderIsNeitherServedNorWrittenTo(t *testing.T) {
	for _, earlier := range []bool{false, true} {
		for _, other := range [][2]string{{"trial", "north"}, {"live", "south"}} {
			theirs := archiveTwo(t, gateway(t, other[0], other[1], Folder(t.TempDir())), earlier).Shelf.(Folder)
			ours := archiveTwo(t, gateway(t, "live", "north", Folder(t.TempDir())), earlier)
			ours.Shelf = theirs
			for _, key := range []string{"version/000000000001", "plan/000000000001"} {
				if _, err := read(t, ours, key); err == nil {
					t.Errorf("%s of %v was served (earlier release: %v)", key, other, earlier)
				}
			}
			if ours.Check(t.Context()) == nil || moveAll(t, ours, 1) == nil {
				t.Errorf("the folder of %v was used (earlier release: %v)", other, earlier)
			}

			// It does not help to move the first file that is in the way.
			fresh := gateway(t, "live", "north", theirs)
			for range 2 {
				if before := len(fresh.Store.(storetest.Memory)); moveAll(t, fresh, 1) == nil || len(fresh.Store.(storetest.Memory)) != before {
					t.Errorf("a first version went to the folder of %v (earlier release: %v)", other, earlier)
				}
				_ = os.Remove(theirs.path("version/000000000001"))
			}
		}
	}
}

func TestAnEarlierReleasesArchiveAndBackupAdoptTheGroupsIdentity(t *testing.T) {
	live := archiveTwo(t, gateway(t, "live", "north", Folder(t.TempDir())), true)
	restored := live
	restored.Store = maps.Clone(live.Store.(storetest.Memory))
	for _, a := range []publish.Archive{live, restored} {
		if err := errors.Join(a.Check(t.Context()), moveAll(t, a, 1), a.Check(t.Context())); err != nil {
			t.Fatal(err)
		}
		for n := range 5 {
			if plan, err := read(t, a, fmt.Sprintf("plan/%012d", n+1)); plan == nil || err != nil {
				t.Errorf("plan %d: %v", n+1, err)
			}
		}
	}
}

func TestLeadersThatTakeTurnsDoNotMakeTheirOwnDisksPassForASharedFolder(t *testing.T) {
	k := committed(t, 0)
	replicas := []publish.Archive{{Store: k, Shelf: Folder(t.TempDir())}, {Store: k, Shelf: Folder(t.TempDir())}}
	for i, leader := range replicas {
		moved, err := leader.MoveOne(t.Context(), 1, func(_ context.Context, keys []string, want string) error {
			if got, err := replicas[1-i].Fingerprint(keys); got != want {
				return errors.Join(errors.New("not read back"), err)
			}
			return nil
		})
		if moved || err == nil || k["version/000000000001"].Value == nil {
			t.Errorf("leader %d moved a version: %v", i, err)
		}
	}
}

func TestLeadersOfTwoReleasesThatTakeTurnsLeaveEveryFileReadable(t *testing.T) {
	a := gateway(t, "live", "north", Folder(t.TempDir()))
	// A new leader writes version 1's files, which no replica of the earlier release can confirm.
	unconfirmed := func(context.Context, []string, string) error { return errors.New("404") }
	if moved, _ := a.MoveOne(t.Context(), 1, unconfirmed); moved {
		t.Fatal("version 1 has left the store")
	}
	earlier := a
	earlier.Shelf = anonymous{a.Shelf.(Folder)}
	for _, keep := range []uint64{4, 3} {
		if err := moveAll(t, earlier, keep); err != nil {
			t.Fatal(err)
		}
		delete(a.Store.(storetest.Memory), "archive-owner")
	}
	if err := moveAll(t, a, 1); err != nil {
		t.Fatal(err)
	}
	for n := 1; n <= 4; n++ {
		if value, err := read(t, a, fmt.Sprintf("plan/%012d", n)); err != nil || value == nil {
			t.Errorf("the plan of version %d cannot be read: %v", n, err)
		}
	}
}
