package recovery

import (
	"context"
	"errors"
	"math"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/protocol/publish/participant"
)

func TestTheNextVersionPassesOverVoidNumbersAndNoOthers(t *testing.T) {
	ledger := ledger.Ledger{Store: storetest.Memory{}}
	change := store.Change{Put: []store.Entry{store.Counter(publish.LatestKey, 6)}}
	for number, void := range map[uint64]bool{1: false, 2: true, 3: true, 4: false, 6: true} {
		change.Put = append(change.Put, store.Record(publish.VersionKey(number), &pb.Version{Number: number, Void: void}))
	}
	_, _ = ledger.Store.Write(t.Context(), change)
	for after, want := range map[uint64]uint64{0: 1, 1: 4, 2: 4, 3: 4, 5: 0, 6: 0} {
		if next, err := archive.Next(t.Context(), ledger, after); err != nil || next.GetVersion() != want || (next == nil) != (want == 0) {
			t.Errorf("after %d: got %v, %v", after, next, err)
		}
	}
	for _, after := range []uint64{4, 7, math.MaxUint64} {
		if next, err := archive.Next(t.Context(), ledger, after); !errors.Is(err, publish.ErrNotFound) {
			t.Errorf("after %d: got %v, %v", after, next, err)
		}
	}
}

type countedReads struct {
	store.Store
	reads *int
}

func (c countedReads) Read(ctx context.Context, spans []store.Span) ([][]store.Entry, error) {
	*c.reads++
	return c.Store.Read(ctx, spans)
}

func TestManyVoidNumbersTakeFewReads(t *testing.T) {
	const last = 452
	for _, archived := range []uint64{0, 250, last} {
		ctx, reads, memory, shelf := t.Context(), 0, storetest.Memory{}, memoryShelf{}
		change := store.Change{Put: []store.Entry{store.Counter(publish.LatestKey, last), store.Counter(publish.InstalledKey, last), store.Counter(archive.ArchivedKey, archived)}}
		for number := uint64(1); number <= last; number++ {
			entry := store.Record(publish.VersionKey(number), &pb.Version{Number: number, Key: &pb.PlanKey{}, Void: number != 1 && number != last})
			if number <= archived {
				_ = shelf.Put(entry.Key, "", entry.Value)
			} else {
				change.Put = append(change.Put, entry)
			}
		}
		_, _ = memory.Write(ctx, change)
		shelved := archive.Archive{Store: countedReads{memory, &reads}, Shelf: shelf}
		for _, versions := range []archive.Versions{ledger.Ledger{Store: shelved}, participant.Area{Store: shelved}} {
			reads = 0
			if next, err := archive.Next(ctx, versions, 1); err != nil || next.GetVersion() != last || reads > 20 {
				t.Errorf("%T with %d archived: got %v in %d reads: %v", versions, archived, next, reads, err)
			}
		}
		reads = 0
		if runs, err := (participant.Area{Store: shelved}).Committed(ctx, last+1, 5); err != nil || len(runs) != 2 || runs[1].Version != 1 || reads > 20 {
			t.Errorf("with %d archived, an area lists %v in %d reads: %v", archived, runs, reads, err)
		}
		if delete(shelf, publish.VersionKey(177)); archived > 0 {
			if next, err := archive.Next(ctx, ledger.Ledger{Store: shelved}, 1); !errors.Is(err, archive.ErrUnreadable) {
				t.Errorf("it passed over a missing file, to %v: %v", next, err)
			}
		}
	}
}
