package ledger

import (
	"context"
	"fmt"
	"runtime"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
)

func TestAListOfAThousandLargeRunsTakesLittleMemory(t *testing.T) {
	ledger, flows := Ledger{Store: storetest.Memory{}}, make([]*pb.Flow, 150)
	for i := range flows {
		flows[i] = &pb.Flow{Mw: make([]float64, 192)}
	}
	now := func(context.Context) (clock.Interval, error) { return clock.Interval{Latest: time.Unix(1, 0)}, nil }
	progress := &pb.Progress{Round: 17, Solves: map[string]uint32{}, History: []*pb.Progress_Sample{{Round: 1}}}
	for area := range 60 {
		progress.Solves[fmt.Sprint("area-", area)] = 17
	}
	for i := range 1000 {
		run := &pb.Run{Id: fmt.Sprintf("%04d", i), Request: &pb.SubmitRunRequest{}, Progress: progress}
		_, err := ledger.Accept(t.Context(), &Work{Run: run, Grid: &pb.Grid{Periods: 192}})
		if run.Flows = flows; err == nil {
			_, err = ledger.Refuse(t.Context(), run, Refusal{Reason: "why"}, now)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	runs, err := ledger.Runs(t.Context(), "", 1000)
	runtime.ReadMemStats(&after)
	mb := (after.TotalAlloc - before.TotalAlloc) >> 20
	if t.Logf("it allocated %d MB", mb); err != nil || len(runs) != 1000 || mb >= 50 {
		t.Fatalf("listed %d: %v", len(runs), err)
	}
	whole, err := ledger.Run(t.Context(), runs[0].Id)
	if err != nil || len(whole.Flows) != len(flows) || len(whole.Progress.History) != 1 {
		t.Fatalf("the run itself has lost something: %v", err)
	}
	if whole.Flows, whole.Progress.History = nil, nil; !proto.Equal(runs[0], whole) {
		t.Errorf("listed %v for %v", runs[0], whole)
	}
	var left []string
	if err := ledger.Prune(t.Context(), 990); err != nil || store.Read(t.Context(), ledger.Store, store.Names("summary/", &left)) != nil || len(left) != 990 {
		t.Errorf("%d summaries are left of 990 runs: %v", len(left), err)
	}
}
