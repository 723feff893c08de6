package sim

import (
	"bytes"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator"
)

// bulky is a negotiation whose checkpoints are far too large, and so are tried about once in half a minute.
type bulky struct{ coordinator.Negotiation }

func (b bulky) Checkpoint() []byte {
	return append(b.Negotiation.Checkpoint(), bytes.Repeat([]byte(" "), 2*store.MaxChangeBytes)...)
}

func TestALargeRunShowsItsProgressBetweenItsCheckpoints(t *testing.T) {
	for name, c := range map[string]struct {
		request func(time.Duration) *pb.SubmitRunRequest
		within  time.Duration
	}{"publishing": {dayAhead, 3 * time.Second}, "what-if": {whatIf, 11 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 1000)
			plain := s.method.New
			s.method.New = func(problem method.Problem) coordinator.Negotiation { return bulky{plain(problem)} }
			s.kill(s.coordinator.leader()) // The next leader has this method.
			submitted := s.submit(c.request(time.Hour))
			s.until(ordersRound(20), carryOn)
			s.runUntil(c.within, func() bool { return false })
			s.do(func() {
				run, err := s.ledger().Run(ctx, submitted.run.Id)
				if err != nil || run.Outcome != pb.Run_OUTCOME_UNSPECIFIED || run.Progress.GetRound() < 20 {
					t.Errorf("%v after round 20, the run is %v in round %d (%v)", c.within, run.GetOutcome(), run.GetProgress().GetRound(), err)
				}
				s.cancel(submitted)
			})
		})
	}
}
