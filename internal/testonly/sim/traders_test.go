package sim

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/testonly/toy"
)

var traders = map[string]toy.Trader{
	"north": {Price: 20, Slope: 0.05, Fixing: -3, Residual: 5000},
	"south": {Price: 30, Slope: 0.05, Residual: 5000},
	"west":  {Price: 45, Slope: 0.05, Fixing: 3, Residual: 5000},
}

// Package method negotiates here between three areas that have something to trade. Some of them consent to
// offers, and in half of the schedules the one in the middle is slow, so that it follows them in its band.
func TestSchedulesWithOffersAndBands(t *testing.T) {
	var turns, bandPlans atomic.Int64
	ofThreeWithTheMethod := func(seed uint64, twist func(*schedule), trace func(string, ...any)) *schedule {
		return simulate(10*seed+5, twist, trace)
	}
	simulateAll(t, *schedules/100, ofThreeWithTheMethod, func(s *schedule) {
		seldomRestore(s)
		s.solver = func(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
			result := traders[inputs.Area].Solve(inputs, job)
			if len(job.Task.GetOffer().GetBids().GetShifts()) > 0 {
				turns.Add(1)
			} else if job.Task.InBand && result.PlanJson != nil {
				bandPlans.Add(1)
			}
			return result
		}
		slowSouth := s.chance(0.5)
		for _, k := range s.workers {
			if k.solveTime = s.upTo(10 * ms); slowSouth && k.group.area == "south" {
				k.solveTime = 4 * time.Second
			}
		}
		for _, g := range s.areas {
			g.sharesOffers = s.chance(0.8)
			s.spawn(&process{}, func() {
				for s.loadArea(g) != nil {
					s.sleep(pollEvery)
				}
			})
		}
		s.alsoOnStep = func(at step) {
			if at.report.GetAnswer().GetOfferedMw() != nil && !at.leader.group.sharesOffers {
				s.promises.broken(private, "%s makes an offer to which it has not consented", at.area)
			}
		}
		s.longer = 10 * storm
		// The last run has only a minute, which is too few calls of a slow area. So this one must commit beside it.
		s.sometime(s.longer, func() {
			patient := s.submit(dayAhead(time.Hour))
			for s.submissions = append(s.submissions, patient); !patient.done; {
				s.sleep(pollEvery)
			}
			if patient.run.GetOutcome() != pb.Run_OUTCOME_COMMITTED && !slices.ContainsFunc(s.groups(), amnesia) {
				s.promises.broken("liveness", "a run with an hour ended as %v (%v)", patient.run, patient.err)
			}
			for _, k := range s.workers {
				k.solveTime = min(k.solveTime, 10*ms)
			}
		})
		for range 6 {
			s.after(s.upTo(s.longer), nil, s.strike)
		}
	})
	t.Logf("%d turns against the others' offers, and %d plans from a band", turns.Load(), bandPlans.Load())
	if *onlySeed == 0 && !t.Failed() && (turns.Load() == 0 || bandPlans.Load() == 0) {
		t.Error("the schedules prove nothing without both")
	}
}
