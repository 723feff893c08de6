package shelf

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

// committed returns a ledger's store with five versions, whose flows start from a number.
func committed(t *testing.T, mw float64) storetest.Memory {
	k := storetest.Memory{}
	for n := uint64(1); n <= 5; n++ {
		id := fmt.Sprint("run-", n)
		version := &pb.Version{Number: n, Key: &pb.PlanKey{Run: id}, Flows: []*pb.Flow{{Mw: []float64{mw + float64(n)}}}}
		_, _ = k.Write(t.Context(), store.Change{Put: []store.Entry{
			store.Record(fmt.Sprintf("version/%012d", n), version), store.Record(fmt.Sprintf("basis/%012d", n), &records.Basis{}),
			store.Record("run/"+id, &records.Run{Run: &pb.Run{Version: n}}), store.Record("summary/"+id, &records.Run{Run: &pb.Run{Version: n}}),
			store.Counter("latest", n),
		}})
	}
	return k
}

func moveAll(t *testing.T, a archive.Archive, keep uint64) (err error) {
	for moved := true; moved; {
		moved, err = a.MoveOne(t.Context(), keep, archive.Alone, ledger.KeptCarried)
	}
	return err
}

func TestArchivedVersionsAndTheirRunsStayReadable(t *testing.T) {
	k := committed(t, 0)
	a := archive.Archive{Store: k, Shelf: Folder(t.TempDir())}
	if err := moveAll(t, a, 2); err != nil || len(k) != 2*3+5+3 {
		t.Fatalf("the store still has %d keys: %v", len(k), err)
	}
	ledger := ledger.Ledger{Store: a}
	for n := uint64(1); n <= 5; n++ {
		schedule, err := ledger.Schedule(t.Context(), n)
		run, runErr := ledger.Run(t.Context(), fmt.Sprint("run-", n))
		if err != nil || runErr != nil || schedule.Flows[0].Mw[0] != float64(n) || run.Version != n {
			t.Errorf("version %d is %v of %v: %v, %v", n, schedule, run, err, runErr)
		}
	}
	if runs, err := ledger.Runs(t.Context(), "", 10); err != nil || len(runs) != 5 {
		t.Errorf("the list should still have the runs that have just left the store: %v, %v", runs, err)
	}
	for _, id := range []string{"run-0", "../version/000000000001", "run-9"} {
		if _, err := ledger.Run(t.Context(), id); !errors.Is(err, publish.ErrNotFound) {
			t.Errorf("run %s: %v", id, err)
		}
	}
}

func TestAnArchiveThatIsLostOrDamagedIsNeverTakenForAnAnswer(t *testing.T) {
	first := filepath.Join("version", "000000000001.gz")
	for name, harm := range map[string]func(dir string) error{
		"unmounted": os.RemoveAll,
		"cut short": func(dir string) error { return os.Truncate(filepath.Join(dir, first), 50) },
		"mixed up": func(dir string) error {
			return os.Rename(Folder(dir).path("version/000000000002"), filepath.Join(dir, first))
		},
	} {
		dir := t.TempDir()
		a := archive.Archive{Store: committed(t, 0), Shelf: Folder(dir)}
		if err := errors.Join(moveAll(t, a, 2), harm(dir)); err != nil {
			t.Fatal(err)
		}
		ledger := ledger.Ledger{Store: a}
		if schedule, err := ledger.Schedule(t.Context(), 1); err == nil || errors.Is(err, publish.ErrNotFound) {
			t.Errorf("%s: version 1 is %v, %v", name, schedule, err)
		}
		if _, err := ledger.Schedule(t.Context(), 0); err != nil {
			t.Errorf("%s: the latest version needs no archive: %v", name, err)
		}
	}
}

func TestNothingLeavesTheStoreForTheWrongFolder(t *testing.T) {
	ours := archive.Archive{Store: committed(t, 0), Shelf: Folder(t.TempDir())}
	if err := moveAll(t, ours, 4); err != nil {
		t.Fatal(err)
	}
	for name, a := range map[string]archive.Archive{
		"missing":         {Store: committed(t, 0), Shelf: Folder(filepath.Join(t.TempDir(), "missing"))},
		"another group's": {Store: committed(t, 100), Shelf: ours.Shelf},
		"not shared":      {Store: ours.Store, Shelf: Folder(t.TempDir())},
	} {
		before := len(a.Store.(storetest.Memory))
		if err := moveAll(t, a, 1); err == nil || len(a.Store.(storetest.Memory)) != before {
			t.Errorf("a folder that is %s was used: %v", name, err)
		}
	}
}

func TestAnArchivedFileIsNeverOverwritten(t *testing.T) {
	folder := Folder(t.TempDir())
	if err := moveAll(t, archive.Archive{Store: committed(t, 0), Shelf: folder}, 1); err != nil {
		t.Fatal(err)
	}
	original := map[string]archive.File{}
	for _, key := range []string{"version/000000000003", "basis/000000000002"} {
		original[key], _ = folder.Get(key)
	}

	// A restore has rebuilt version 2 with another basis and no run, and has given number 3 a second content.
	rebuilt := committed(t, 0)
	_, _ = rebuilt.Write(t.Context(), store.Change{Delete: []store.Span{store.Key("run/run-2")}, Put: []store.Entry{
		store.Record("basis/000000000002", &records.Basis{WarmStart: []byte("rebuilt")}), committed(t, 100)["version/000000000003"],
	}})
	a := archive.Archive{Store: rebuilt, Shelf: folder}
	if err := moveAll(t, a, 1); err == nil || rebuilt["version/000000000003"].Value == nil || rebuilt["version/000000000002"].Value != nil {
		t.Errorf("version 2 should have left the store, and version 3 stayed: %v", err)
	}
	for key, want := range original {
		if got, err := folder.Get(key); err != nil || !bytes.Equal(got.Value, want.Value) || got.Serial != want.Serial {
			t.Errorf("%s has become %q: %v", key, got.Value, err)
		}
	}
	if _, err := (ledger.Ledger{Store: a}).Run(t.Context(), "run-2"); err != nil {
		t.Errorf("the archived run is out of reach: %v", err)
	}
}
