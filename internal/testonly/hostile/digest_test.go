package hostile

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
	"tieline/internal/testonly/toy"
)

// The far tie is full throughout, which is the first thing that a rival would guess.
func TestAnAreaCannotConfirmAGuessOfAnotherTiesFlowsByTheDigest(t *testing.T) {
	b, grid := newBench(t), toy.Grid("rogue", "south", "west")
	far := grid.Ties[1]
	far.LimitMw = []float64{0, 0.5, 0.5}
	must(t, b.LoadGrid(t.Context(), grid))
	b.lead()
	run := b.submit()
	var told *pb.Prepare
	b.serve(func(l letter) {
		if prepare := l.GetOrder().GetPrepare(); prepare != nil && l.area == "rogue" {
			told = prepare
		}
		b.obey(l)
	})
	schedule, err := b.Ledger.Schedule(t.Context(), 1)
	must(t, err)
	guess := &pb.Flow{Tie: far.Name, Mw: far.LimitMw}
	if b.outcome(run) != pb.Run_OUTCOME_COMMITTED || !proto.Equal(schedule.Flows[1], guess) {
		t.Fatalf("the guess must be right, but the flows are %v", schedule.Flows)
	}
	if publish.Digest(append(told.Flows, guess)) == told.Key.Digest {
		t.Skip("known issue S20: the digest tells an area that a tie which is not its own is full")
	}
	t.Fatal("known issue S20 is gone: make this an ordinary test, once a coordinator of the protocol before can recover such versions")
}
