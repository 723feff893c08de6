package publish

import (
	"errors"
	"math"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
)

func TestTheNextVersionPassesOverVoidNumbersAndNoOthers(t *testing.T) {
	ledger := Ledger{Store: storetest.Memory{}}
	change := store.Change{Put: []store.Entry{store.Counter(latestKey, 6)}}
	for number, void := range map[uint64]bool{1: false, 2: true, 3: true, 4: false, 6: true} {
		change.Put = append(change.Put, store.Record(versionKey(number), &pb.Version{Number: number, Void: void}))
	}
	_, _ = ledger.Store.Write(t.Context(), change)
	for after, want := range map[uint64]uint64{0: 1, 1: 4, 2: 4, 3: 4, 5: 0, 6: 0} {
		if next, err := Next(t.Context(), ledger, after); err != nil || next.GetVersion() != want || (next == nil) != (want == 0) {
			t.Errorf("after %d: got %v, %v", after, next, err)
		}
	}
	for _, after := range []uint64{4, 7, math.MaxUint64} {
		if next, err := Next(t.Context(), ledger, after); !errors.Is(err, ErrNotFound) {
			t.Errorf("after %d: got %v, %v", after, next, err)
		}
	}
}
