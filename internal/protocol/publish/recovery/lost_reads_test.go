package recovery

import (
	"errors"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/protocol/publish/participant"
)

// archiveWithLosses has only the last version in the store. Of the others, those kept are on the shelf,
// the rest up to lostThrough are missing, and any beyond that are void.
func archiveWithLosses(t *testing.T, last, lostThrough uint64, kept ...uint64) archive.Archive {
	memory, shelf := storetest.Memory{}, memoryShelf{}
	for number := uint64(1); number < last; number++ {
		if isKept := slices.Contains(kept, number); isKept || number > lostThrough {
			entry := store.Record(publish.VersionKey(number), &pb.Version{Number: number, Key: &pb.PlanKey{}, Void: !isKept})
			_ = shelf.Put(entry.Key, "", entry.Value)
		}
	}
	_, _ = memory.Write(t.Context(), store.Change{Put: []store.Entry{
		store.Counter(publish.LatestKey, last), store.Counter(publish.InstalledKey, last), store.Counter(archive.ArchivedKey, last-1),
		store.Record(publish.VersionKey(last), &pb.Version{Number: last, Key: &pb.PlanKey{}}),
	}})
	return archive.Archive{Store: memory, Shelf: shelf, LostThrough: func() uint64 { return lostThrough }}
}

func TestAPageOfVersionsEndsBeforeOneThatIsLost(t *testing.T) {
	archived := archiveWithLosses(t, 63, 2, 1, 3)
	for name, list := range map[string]func(before uint64, limit int) ([]*pb.Run, error){
		"coordinator": func(before uint64, limit int) ([]*pb.Run, error) {
			return ledger.Ledger{Store: archived}.Committed(t.Context(), before, limit)
		},
		"area": func(before uint64, limit int) ([]*pb.Run, error) {
			return participant.Area{Store: archived}.Committed(t.Context(), before, limit)
		},
	} {
		for _, limit := range []int{2, 20, 100} {
			if runs, err := list(64, limit); err != nil || len(runs) != 2 || runs[0].Version != 63 || runs[1].Version != 3 {
				t.Errorf("the %s lists %v of %d: %v", name, runs, limit, err)
			}
			// A caller would take version 2 for void, and so version 1 for the one in force.
			if runs, err := list(3, limit); !errors.Is(err, archive.ErrGivenUp) {
				t.Errorf("the %s hides the loss, and lists %v: %v", name, runs, err)
			}
		}
	}
}

func TestManyLostVersionsTakeFewReads(t *testing.T) {
	archived, reads := archiveWithLosses(t, 452, 400, 250), 0
	archived.Store = countedReads{archived.Store, &reads}
	for _, versions := range []archive.Versions{ledger.Ledger{Store: archived}, participant.Area{Store: archived}} {
		for after, want := range map[uint64]uint64{0: 250, 248: 250, 250: 452} {
			reads = 0
			if next, err := archive.Next(t.Context(), versions, after); err != nil || next.GetVersion() != want || reads > 20 {
				t.Errorf("%T after %d: got %v in %d reads: %v", versions, after, next, reads, err)
			}
		}
	}
	delete(archived.Shelf.(memoryShelf), publish.VersionKey(401))
	if next, err := archive.Next(t.Context(), ledger.Ledger{Store: archived}, 250); !errors.Is(err, archive.ErrUnreadable) {
		t.Errorf("it passed over a missing file that was not given up, to %v: %v", next, err)
	}
}
