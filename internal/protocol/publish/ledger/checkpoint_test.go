package ledger

import (
	"context"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
)

// delaying times out on every write, and keeps the last for later.
type delaying struct {
	store.Store
	late store.Change
}

func (d *delaying) Write(_ context.Context, change store.Change) (bool, error) {
	d.late = change
	return false, context.DeadlineExceeded
}

func TestACheckpointThatLandsLateUndoesNoProgress(t *testing.T) {
	ctx, memory := t.Context(), storetest.Memory{}
	_, _ = memory.Write(ctx, store.Change{Put: Opening(&Work{Run: &pb.Run{Id: "run"}, Grid: &pb.Grid{}})})
	slow, ledger := &delaying{Store: memory}, Ledger{Store: memory}
	_ = Ledger{Store: slow}.Save(ctx, "run", &records.Checkpoint{}, &pb.Progress{Round: 1}, nil)
	if err := ledger.Save(ctx, "run", &records.Checkpoint{}, &pb.Progress{Round: 2}, nil); err != nil {
		t.Fatal(err)
	}
	_, _ = memory.Write(ctx, slow.late)
	if run, err := ledger.Run(ctx, "run"); err != nil || run.Progress.GetRound() != 2 {
		t.Errorf("got %v, %v", run, err)
	}
}
