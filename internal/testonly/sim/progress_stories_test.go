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

// bulky is a negotiation whose checkpoints are padded.
type bulky struct {
	coordinator.Negotiation
	padding *int
}

func (b bulky) Checkpoint() []byte {
	return append(b.Negotiation.Checkpoint(), bytes.Repeat([]byte(" "), *b.padding)...)
}

// withBulkyRun returns a story whose one run has reached round 20, and a look at that run's progress.
func withBulkyRun(t *testing.T, request *pb.SubmitRunRequest, padding *int) (*story, func() *pb.Progress) {
	s := newStory(t, 100_000)
	plain := s.method.New
	s.method.New = func(problem method.Problem) coordinator.Negotiation { return bulky{plain(problem), padding} }
	s.kill(s.coordinator.leader()) // The next leader has this method.
	submitted := s.submit(request)
	s.until(ordersRound(20), carryOn)
	t.Cleanup(func() { s.do(func() { s.cancel(submitted) }) })
	return s, func() (progress *pb.Progress) {
		s.do(func() {
			run, err := s.ledger().Run(ctx, submitted.run.Id)
			if err != nil || run.Outcome != pb.Run_OUTCOME_UNSPECIFIED {
				t.Errorf("the run is %v (%v)", run.GetOutcome(), err)
			}
			progress = run.GetProgress()
		})
		return progress
	}
}

func never() bool { return false }

func TestARunWithTheLargestCheckpointsShowsItsProgress(t *testing.T) {
	for name, c := range map[string]struct {
		request func(time.Duration) *pb.SubmitRunRequest
		within  time.Duration
	}{"publishing": {dayAhead, 5 * time.Second}, "what-if": {whatIf, 33 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			s, progress := withBulkyRun(t, c.request(time.Hour), new(4<<20))
			s.runUntil(c.within, never)
			if now := progress(); now.GetRound() < 20 || now.GetCheckpointFailing() {
				t.Errorf("%v after round 20, clients see round %d", c.within, now.GetRound())
			}
		})
	}
}

// A failover would take back any progress that was shown.
func TestARunSaysThatItsCheckpointsFailAndShowsNoProgressUntilOneIsStored(t *testing.T) {
	padding := store.MaxChangeBytes
	s, progress := withBulkyRun(t, dayAhead(time.Hour), &padding)
	s.runUntil(20*time.Second, never)
	if now := progress(); now.GetRound() > 0 || !now.GetCheckpointFailing() {
		t.Errorf("clients see round %d, and a failure: %t", now.GetRound(), now.GetCheckpointFailing())
	}
	padding = 0
	s.runUntil(20*time.Second, never)
	if now := progress(); now.GetRound() < 20 || now.GetCheckpointFailing() {
		t.Errorf("afterwards they see round %d, and a failure: %t", now.GetRound(), now.GetCheckpointFailing())
	}
}
