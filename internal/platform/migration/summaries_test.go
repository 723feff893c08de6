package migration

import (
	"fmt"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

func TestEarlierRunsAreListedWithoutLoadingTheirFlows(t *testing.T) {
	const count = 2*summariesPerWrite + 1
	s, flows := storetest.Memory{}, []*pb.Flow{{Mw: make([]float64, 10_000)}}
	for i := range count {
		run := &pb.Run{Id: fmt.Sprintf("%03d", i), Outcome: pb.Run_OUTCOME_COMMITTED, Version: uint64(i + 1), Flows: flows}
		s["run/"+run.Id] = store.Record("run/"+run.Id, &records.Run{Run: run})
	}
	if err := toFormat8(t.Context(), archive.Archive{Store: s}); err != nil {
		t.Fatal(err)
	}
	loaded := 0
	runs, err := ledger.Ledger{Store: s}.Runs(store.WithMeter(t.Context(), func(bytes int) { loaded += bytes }), "", 1000)
	if err != nil || len(runs) != count || runs[0].Version != count || loaded > 100*count {
		t.Errorf("listed %d runs from %d bytes: %v", len(runs), loaded, err)
	}
}
