package shelf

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
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

// gateway returns an area's store with five versions of a system, and a folder behind it.
func gateway(t *testing.T, system, area string, folder Folder) archive.Archive {
	k := storetest.Memory{store.ServiceKey: {Key: store.ServiceKey, Value: fmt.Appendf(nil, "%x", system)}}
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
	return archive.Archive{Store: k, Shelf: folder, Area: area}
}

// naming is what archived files have borne at some time.
type naming string

const unnamed, byRun, byParty, byService naming = "nothing", "the first run", "the party", "the service"

var namings = []naming{unnamed, byRun, byParty, byService}

// renamed gives its files another owner.
type renamed struct {
	Folder
	owner string
}

func (f renamed) Put(key, _ string, value []byte, _ ...string) error {
	return f.Folder.Put(key, f.owner, value)
}

func archiveTwo(t *testing.T, a archive.Archive, by naming) archive.Archive {
	k, writer := a.Store.(storetest.Memory), a
	switch by {
	case unnamed:
		writer.Shelf = renamed{a.Shelf.(Folder), ""}
	case byRun:
		owner := fmt.Sprintf("area %s, since run %s", a.Area, k[store.ServiceKey].Value)
		writer.Shelf, k["archive-owner"] = renamed{a.Shelf.(Folder), owner}, store.Entry{Key: "archive-owner", Value: []byte(owner)}
	case byParty:
		defer maps.Copy(k, storetest.Memory{store.ServiceKey: k[store.ServiceKey]})
		delete(k, store.ServiceKey)
	}
	if err := moveAll(t, writer, 3); err != nil {
		t.Fatal(err)
	}
	return a
}

func read(t *testing.T, a archive.Archive, key string) (value []byte, err error) {
	err = store.Read(t.Context(), a, store.Bytes(key, &value))
	return value, err
}

func TestAnotherGroupsFolderIsNeitherServedNorWrittenTo(t *testing.T) {
	for _, by := range namings {
		for _, other := range [][2]string{{"trial", "north"}, {"live", "south"}} {
			theirs := archiveTwo(t, gateway(t, other[0], other[1], Folder(t.TempDir())), by).Shelf.(Folder)
			ours := archiveTwo(t, gateway(t, "live", "north", Folder(t.TempDir())), by)
			ours.Shelf = theirs
			for _, key := range []string{"version/000000000001", "plan/000000000001"} {
				if _, err := read(t, ours, key); err == nil {
					t.Errorf("%s of %v was served (named by %v)", key, other, by)
				}
			}
			if ours.Check(t.Context()) == nil || moveAll(t, ours, 1) == nil {
				t.Errorf("the folder of %v was used (named by %v)", other, by)
			}

			// It does not help to move the first file that is in the way.
			fresh := gateway(t, "live", "north", theirs)
			for range 2 {
				if before := len(fresh.Store.(storetest.Memory)); moveAll(t, fresh, 1) == nil || len(fresh.Store.(storetest.Memory)) != before {
					t.Errorf("a first version went to the folder of %v (named by %v)", other, by)
				}
				_ = os.Remove(theirs.path("version/000000000001"))
			}
		}
	}
}

func TestOldFilesStayReadableBesideThoseThatBearTheService(t *testing.T) {
	for _, by := range namings {
		live := archiveTwo(t, gateway(t, "live", "north", Folder(t.TempDir())), by)
		restored, refounded := live, gateway(t, "live", "north", live.Shelf.(Folder))
		restored.Store = maps.Clone(live.Store.(storetest.Memory))
		for _, a := range []archive.Archive{live, restored, refounded} {
			if err := errors.Join(a.Check(t.Context()), moveAll(t, a, 1), a.Check(t.Context())); err != nil {
				t.Fatal(by, err)
			}
			for n := range 5 {
				if plan, err := read(t, a, fmt.Sprintf("plan/%012d", n+1)); plan == nil || err != nil {
					t.Errorf("named by %s, plan %d: %v", by, n+1, err)
				}
			}
		}
		if file, err := live.Shelf.Get("plan/000000000004"); file.Owner != "area north, service 6c697665" {
			t.Errorf("after files named by %s, a new one bears %q: %v", by, file.Owner, err)
		}
	}
}

// The two have the same runs, as when a trial begins with a copy of the versions.
func TestAFileOfAnotherServiceIsNotServedWhateverItHolds(t *testing.T) {
	ours := archiveTwo(t, gateway(t, "live", "north", Folder(t.TempDir())), byService)
	ours.Store.(storetest.Memory)[store.ServiceKey] = store.Entry{Key: store.ServiceKey, Value: []byte("another")}
	if _, err := read(t, ours, "plan/000000000001"); err == nil {
		t.Error("it was served")
	}
}

func TestAStoreThatHasYetToLearnItsServiceLeavesNoVersionToAServicesFile(t *testing.T) {
	live := archiveTwo(t, gateway(t, "live", "north", Folder(t.TempDir())), byService)
	restored := gateway(t, "live", "north", live.Shelf.(Folder))
	k := restored.Store.(storetest.Memory)
	if delete(k, store.ServiceKey); moveAll(t, restored, 1) == nil || k["plan/000000000001"].Value == nil {
		t.Error("version 1 has left the store")
	}
}

func TestLeadersThatTakeTurnsDoNotMakeTheirOwnDisksPassForASharedFolder(t *testing.T) {
	k := committed(t, 0)
	replicas := []archive.Archive{{Store: k, Shelf: Folder(t.TempDir())}, {Store: k, Shelf: Folder(t.TempDir())}}
	for i, leader := range replicas {
		moved, err := leader.MoveOne(t.Context(), 1, func(_ context.Context, keys []string, want string) error {
			if got, err := replicas[1-i].Fingerprint(keys); got != want {
				return errors.Join(errors.New("not read back"), err)
			}
			return nil
		}, ledger.KeptCarried)
		if moved || err == nil || k["version/000000000001"].Value == nil {
			t.Errorf("leader %d moved a version: %v", i, err)
		}
	}
}

func TestAVersionThatWasArchivedUnreadDoesNotStopTheArchiving(t *testing.T) {
	folder := Folder(t.TempDir())
	first, unread := gateway(t, "ours", "north", folder), store.Record("version/000000000002", &pb.Version{Number: 2, Unread: true})
	first.Store.(storetest.Memory)[unread.Key] = unread
	archiveTwo(t, first, byService)
	if err := moveAll(t, gateway(t, "ours", "north", folder), 1); err != nil {
		t.Fatal(err)
	}
	if _, err := folder.Get("version/000000000004"); err != nil {
		t.Error(err)
	}
}
