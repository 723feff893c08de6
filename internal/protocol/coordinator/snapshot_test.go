package coordinator

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

// hangingShelf gives up on each read when shelf.Folder does.
type hangingShelf struct{ archive.Shelf }

func (hangingShelf) Get(string) (archive.File, error) {
	time.Sleep(3 * time.Second)
	return archive.File{}, errors.New("it could not be read in time")
}

func TestALeaderReadsRunsThatGoBackThroughAnUpgradeInTimeThoughTheArchiveHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		grid, s := &pb.Grid{Periods: 4, PeriodMinutes: 60}, storetest.Memory{}
		change := store.Change{Put: []store.Entry{store.Counter("archived", 1), store.Counter(store.LatestKey, 3)}}
		book := ledger.Ledger{Store: archive.Archive{Store: s, Shelf: hangingShelf{}}}
		for number := uint64(2); number <= 3; number++ { // As an earlier release left them.
			id := fmt.Sprint("run-", number)
			key := &pb.PlanKey{Run: "earlier", BaseVersion: number - 1, StartUnixMs: 3_600_000, PeriodMs: 3_600_000}
			base := publish.Base{Version: &pb.Version{Number: number, Key: key}, Basis: &records.Basis{Grid: grid}}
			change.Put = append(change.Put,
				store.Record(fmt.Sprintf("version/%012d", number), base.Version), store.Record(fmt.Sprintf("basis/%012d", number), base.Basis))
			run := &pb.Run{Id: id, Request: &pb.SubmitRunRequest{BackToVersion: number}}
			if _, err := book.Accept(t.Context(), &ledger.Work{Run: run, Grid: grid, BackTo: base}); err != nil {
				t.Fatal(err)
			}
		}
		_, _ = s.Write(t.Context(), change)

		began := time.Now()
		read, err := readSnapshot(t.Context(), book, publish.Base{}, nil)
		if took := time.Since(began); err != nil || len(read.fresh) != 2 || took >= machine.EffectTimeout {
			t.Errorf("it read %d runs in %v, and has %v for that: %v", len(read.fresh), took, machine.EffectTimeout, err)
		}
	})
}
