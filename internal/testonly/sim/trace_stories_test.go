package sim

import (
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// wantTrace wants every round from the first on, at least so many, and a history that has stayed short.
func (s *story) wantTrace(submitted *submission, rounds int) {
	s.t.Helper()
	var trace *pb.GetTraceResponse
	var run *pb.Run
	s.do(func() {
		trace, _ = s.ledger().Trace(ctx, submitted.run.Id)
		run, _ = s.ledger().Run(ctx, submitted.run.Id)
	})
	if history := len(run.Progress.History); len(trace.GetSamples()) < rounds || trace.Thinned || history > 300 {
		s.t.Fatalf("want %d rounds, got %d, and %d in the history", rounds, len(trace.GetSamples()), history)
	}
	for i, sample := range trace.Samples {
		if sample.Round != uint32(i+1) {
			s.t.Fatalf("line %d is %v", i+1, sample)
		}
	}
}

func TestATraceHasEveryRoundWhateverBecomesOfTheRunOrItsLeaders(t *testing.T) {
	for name, request := range map[string]func(time.Duration) *pb.SubmitRunRequest{"committed": dayAhead, "evaluated": whatIf, "cancelled": dayAhead} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 700)
			run := s.submit(request(time.Hour))
			s.until(writes(startWrite, "trace/"), s.kill)
			s.until(writes(endWrite, "trace/"), s.kill)
			s.until(ordersRound(450), s.usurpFor(2*time.Second))
			s.until(ordersRound(600), carryOn)
			s.wantTrace(run, 500)
			if name == "cancelled" {
				s.do(func() { s.cancel(run) })
				s.await(run)
				s.wantTrace(run, 500)
				return
			}
			s.await(run)
			s.wantTrace(run, 701)
		})
	}
}

func TestOnlyRecentLongRunsKeepPagesOfTheirTraces(t *testing.T) {
	s := newStory(t, 150)
	run := s.submit(dayAhead(time.Hour))
	s.await(run)
	if s.wantTrace(run, 151); len(s.coordinator.read(store.Under("trace/"))) > 0 {
		t.Error("a short run has stored a page")
	}

	s = newStory(t, 250)
	old := s.submit(dayAhead(time.Hour))
	s.await(old)
	recent := s.submit(dayAhead(time.Hour))
	s.await(recent)
	s.do(func() {
		_ = s.ledger().Prune(ctx, 1)
		if trace, err := s.ledger().Trace(ctx, old.run.Id); err != nil || !trace.Thinned || len(trace.Samples) != 200 {
			t.Errorf("the old run has %d lines (%v)", len(trace.GetSamples()), err)
		}
	})
	s.wantTrace(recent, 251)
}
