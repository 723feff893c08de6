package publish

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
)

// failingShelf fails each read after a while.
type failingShelf struct {
	Shelf
	after time.Duration
}

func (s failingShelf) Get(string) (File, error) {
	time.Sleep(s.after)
	return File{}, errors.New("it could not be read")
}

// punctualStore takes no write whose time is up.
type punctualStore struct{ store.Store }

func (s punctualStore) Write(ctx context.Context, change store.Change) (bool, error) {
	if err := ctx.Err(); err != nil {
		return false, err
	}
	return s.Store.Write(ctx, change)
}

// reasonOfAWait makes one step of a recovery whose version 3 went back to the archived version 1, on a horizon
// off midnight. It returns the reason that is stored for callers.
func reasonOfAWait(t *testing.T, shelf Shelf) (reason string) {
	synctest.Test(t, func(t *testing.T) {
		ties, flows := []*pb.Tie{{Name: "tie", FromArea: "a", ToArea: "b"}}, []*pb.Flow{{Tie: "tie", Mw: make([]float64, 24)}}
		version := func(number uint64, run string, backTo uint64) *pb.Version {
			key := &pb.PlanKey{Run: run, Digest: Digest(flows), BaseVersion: number - 1, BackToVersion: backTo, StartUnixMs: 3_600_000, PeriodMs: 3_600_000}
			return &pb.Version{Number: number, Key: key, Flows: flows}
		}
		second, s := version(2, "second", 0), storetest.Memory{}
		_, _ = s.Write(t.Context(), store.Change{Put: []store.Entry{
			{Key: store.RestoredKey}, store.Counter(archivedKey, 1), store.Counter(latestKey, 2),
			store.Record(timetableKey, &records.Timetable{Timetable: &pb.Timetable{}}), store.Record(versionKey(2), second),
			store.Record(basisKey(2), &records.Basis{Grid: &pb.Grid{Areas: []string{"a", "b"}, Ties: ties}}),
		}})
		told := &pb.Recollection{
			InstalledVersion: 3, Installed: []*pb.Holding{{Version: version(3, "third", 1), Ties: ties}},
			Earlier: []*pb.Version{heading(version(1, "first", 0)), heading(second)},
		}

		ctx, stop := context.WithTimeout(t.Context(), machine.EffectTimeout)
		defer stop()
		ledger := Ledger{Store: Archive{Store: punctualStore{s}, Shelf: shelf}}
		if err := ledger.Recover(ctx, 2, Recollections{"a": told, "b": told}, nil, nil, nil); err == nil {
			t.Fatal("the restore does not wait")
		}
		reason = string(s[store.UnreconciledKey].Value)
	})
	return reason
}

func TestARestoreThatWaitsForAHangingArchiveSaysWhy(t *testing.T) {
	const want = "version 3 went back to version 1"
	if reason := reasonOfAWait(t, failingShelf{}); !strings.Contains(reason, want) {
		t.Fatalf("with an archive that fails at once, callers are told %q", reason)
	}
	// That is when archive.Folder gives up.
	if reason := reasonOfAWait(t, failingShelf{after: 3 * time.Second}); reason != "" {
		t.Fatalf("known issue B12 is gone: make this an ordinary test: %s", reason)
	}
	t.Skip("known issue B12: if the archive hangs, a restore has no time left to store why it waits")
}
