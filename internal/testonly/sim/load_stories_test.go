package sim

import (
	"context"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish/ledger"
)

// Each read is a round trip between replicas, and effects and calls time out within seconds. One
// that made a read for each run would, with enough runs, start again for ever.
const (
	manyRuns = 100
	fewReads = 10
)

func (s *story) submitMany(deadline time.Duration) (ids []string) {
	s.workers[0].solveTime = 2 * deadline
	for range manyRuns {
		s.submit(whatIf(deadline))
	}
	s.runFor(time.Second)
	for _, submitted := range s.submissions {
		ids = append(ids, submitted.run.Id)
	}
	return ids
}

func TestANewLeaderTakesUpManyRunsInAFewReads(t *testing.T) {
	s := newStory(t, 1)
	s.submitMany(5 * time.Second)
	s.kill(s.coordinator.leader())
	reads := 0
	s.until(func(at step) bool {
		if at.kind == readStore && at.leader.group == s.coordinator {
			reads++
		}
		return at.instruction.GetOrder() != nil
	}, carryOn)
	if reads > fewReads {
		t.Errorf("it made %d reads before its first order", reads)
	}
}

type countingStore struct {
	store.Store
	reads int
}

func (c *countingStore) Read(ctx context.Context, spans []store.Span) ([][]store.Entry, error) {
	c.reads++
	return c.Store.Read(ctx, spans)
}

func TestCallsAboutManyRunsTakeAFewReads(t *testing.T) {
	s := newStory(t, 1)
	ids := s.submitMany(3 * time.Second)
	counted := &countingStore{Store: replica{world: s.world, group: s.coordinator}}
	ledger := ledger.Ledger{Store: counted}

	var open []*pb.Run
	s.do(func() { open, _ = ledger.Runs(ctx, "", manyRuns) })
	s.runFor(3 * time.Second)
	var decisions *pb.Decisions
	s.do(func() { decisions, _ = ledger.Decisions(ctx, "north", &pb.Inquiry{Runs: ids}) })

	if len(open) != manyRuns || len(decisions.GetEndings()) != manyRuns || counted.reads > fewReads {
		t.Errorf("%d runs and %d endings took %d reads", len(open), len(decisions.GetEndings()), counted.reads)
	}
}
