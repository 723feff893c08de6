package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/testonly/toy"
)

// In these stories a run must not publish a plan that its area has not confirmed for it.

// bookForTomorrow loads a file with which north can keep its flows, but cannot meet any tail.
func (s *story) bookForTomorrow() {
	const booked = "booked"
	s.solver = func(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
		if job.Frozen.GetBrief().GetStartUnixMs() == midnight.UnixMilli() && strings.Contains(string(inputs.AreaJson), booked) {
			return &pb.FinishJobRequest{Job: job.Id, Answer: &pb.Answer{Status: pb.Answer_STATUS_NOT_CONFIRMED}, Failure: booked}
		}
		return toy.Solve(inputs, job)
	}
	s.must(func() error { return s.loadAreaWith(s.north, `, "`+booked+`": true`) })
	s.runFor(5 * time.Second)
}

func keeping(periods uint32) *pb.SubmitRunRequest {
	request := mayHold(dayAhead(15 * time.Minute))
	request.FromPeriod = periods
	return request
}

func TestATailThatHasFailedIsNotVotedForAgain(t *testing.T) {
	s := newVoting(t)
	s.bookForTomorrow()
	if inForce := s.readPlan(&pb.GetPlanRequest{InForce: true}); inForce.RolledJson != nil {
		t.Errorf("north is told to follow %s tomorrow", inForce.RolledJson)
	}
	s.commit(2, 2)
	if vote := s.ownVote(s.north); vote.Revoked || vote.RolledStart != nil || !strings.Contains(vote.Trouble, "booked") {
		t.Errorf("north's operator is shown %v", vote)
	}
	s.lose(s.north)
	s.wantUncovered(s.rollTo(midnight), "does not cover this run's periods")
	s.wantAbsent(s.goOn(), time.Second, "north")
}

func TestNoAreaIsHeldAcrossARollOnARevokedVote(t *testing.T) {
	for name, revoke := range map[string]func(*story){
		"by the area":     (*story).bookForTomorrow,
		"by a dispatcher": func(s *story) { s.must(func() error { return s.telephone(s.north) }) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newVoting(t)
			revoke(s)
			s.dismiss(s.north)
			s.wantNotHeld(s.rollTo(midnight), "has been revoked")
			s.wantHeld(s.goOn(), time.Second, "north")
		})
	}
}

func TestARevocationRacesTheDecisionOnAHeldRoll(t *testing.T) {
	s := newVoting(t)
	s.dismiss(s.north)
	run := s.rollTo(midnight)
	s.until(beforeDecision, func(*leader) { s.stall = time.Second })
	s.must(func() error { return s.telephone(s.north) })
	s.wantNotHeld(run, "has been revoked")
}

func TestAVoteCoversKeptPeriodsOnlyIfTheyWereConfirmedOnItsFiles(t *testing.T) {
	s := newVoting(t)
	s.must(func() error { return s.loadArea(s.north) })
	s.wantCommitted(s.submit(keeping(1)), 2)
	s.wantCommitted(s.submit(keeping(2)), 3)
	s.lose(s.north)
	s.wantUncovered(s.goOn(), "is confirmed only from period 1")
	s.wantUncovered(s.submit(mayHold(whatIf(time.Minute))), "is confirmed only from period 1")
	s.wantAbsent(s.submit(keeping(1)), time.Second, "north")
	s.wantAbsent(s.rollTo(midnight), time.Second, "north")
}

// narrowTomorrow forces 500 MW on a tie that may move by 400 MW a period, and gives it a limit for the tail.
func (s *story) narrowTomorrow(mw float64) {
	s.changeGrid(func(grid *pb.Grid) {
		tie := grid.Ties[0]
		grid.Start, tie.RampMw = timestamppb.New(evening), slices.Repeat([]float64{400}, 5)
		tie.LimitMw, tie.ReverseLimitMw = []float64{500, 500, 500, mw, mw}, []float64{-500, -500, -500, 0, 0}
	})
}

func TestAVoteHasNoTailThatBreaksARampLimit(t *testing.T) {
	s := newVoting(t)
	s.narrowTomorrow(10)
	s.commit(2, 2)
	if vote := s.ownVote(s.north); !strings.Contains(vote.Trouble, "north-south cannot ramp") {
		t.Errorf("north's operator is shown %v", vote)
	}
	s.lose(s.north)
	s.changeGrid(func(grid *pb.Grid) { // Unless the ramp is raised, no run could have any flows.
		tie := grid.Ties[0]
		grid.Start, tie.RampMw = timestamppb.New(evening), slices.Repeat([]float64{500}, 5)
		tie.LimitMw, tie.ReverseLimitMw = []float64{500, 500, 500, 10, 10}, []float64{-500, -500, -500, 0, 0}
	})
	s.wantUncovered(s.rollTo(midnight), "does not cover this run's periods")
}

func TestATailMustKeepARampLimitThatIsLoweredDuringAnAbsence(t *testing.T) {
	s := newVoting(t)
	s.narrowTomorrow(100)
	s.commit(2, 2)
	s.lose(s.north)
	s.changeGrid(func(grid *pb.Grid) {
		tie := grid.Ties[0]
		grid.Start, tie.RampMw, tie.LimitMw = timestamppb.New(evening), slices.Repeat([]float64{300}, 5), []float64{500, 500, 500, 100, 100}
	})
	s.wantUncovered(s.rollTo(midnight), "moves by 400.00 MW into period 1")
}

func TestFlowsThatBreakARampLimitAreNeverProposed(t *testing.T) {
	s := newStory(t, 1) // The toy negotiation moves each flow by 1 MW a period, whatever its ramp.
	s.changeGrid(func(grid *pb.Grid) { grid.Ties[0].RampMw = []float64{0.1, 0.1, 0.1} })
	s.wantNotHeld(s.submit(dayAhead(time.Minute)), "the agreed flow on north-south moves by 1.00 MW into period 1")
}

func TestAfterTheCoordinatorsRestoreAHeldAreasTiesAreStillCompared(t *testing.T) {
	for name, change := range map[string]func(*story){
		"losses": func(s *story) {
			s.changeGrid(func(grid *pb.Grid) { grid.Ties[0].LossFactor = 0.2; s.acceptTies("", grid) })
		},
		"an outage": func(s *story) { s.takeOut("north-south", evening) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newVoting(t)
			restore := s.backUp(s.coordinator)
			s.commit(2, 2)
			restore()
			s.awaitOperators()
			change(s)
			s.dismiss(s.north, s.south)
			s.wantNotHeld(s.goOn(), "was confirmed for other tie")
		})
	}
}

func TestAnExpelledAreasVoteEndsForGood(t *testing.T) {
	s := newVoting(t)
	s.lose(s.north)
	s.expelled = []string{"north"}
	s.wantUncovered(s.goOn(), "it has been expelled")
	s.expelled = nil
	s.wantUncovered(s.goOn(), "has been revoked")
}

func TestARevocationEndsTheVotesOfTheOpenRunsAndOfNoOthers(t *testing.T) {
	s := newVoting(t)
	s.lose(s.north)
	refused := s.submit(dayAhead(5 * time.Second))
	s.runFor(time.Second)
	s.must(func() error { return s.telephone(s.north) })
	s.wantRefused(refused, pb.Run_REFUSAL_DEADLINE, 1)
	s.bringBack(s.north)
	s.commit(2, 2)
	s.lose(s.north)
	s.wantAbsent(s.goOn(), absentAfter, "north")

	first, second := s.submit(dayAhead(time.Minute)), s.submit(dayAhead(2*time.Minute))
	s.runFor(time.Second)
	s.must(func() error { return s.telephone(s.north) })
	s.bringBack(s.north)
	s.wantCommitted(first, 4)
	s.wantCommitted(second, 5)
	s.lose(s.north)
	s.wantUncovered(s.goOn(), "its standing vote of version 5 has been revoked")
}

func TestAnAreaThatAwaitsADecisionRevokesTheVoteThatItCannotKeep(t *testing.T) {
	s := newVoting(t)
	s.solver = func(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
		if job.Run == "standing" && job.Frozen.Brief.BaseVersion == 2 {
			return &pb.FinishJobRequest{Job: job.Id, Answer: &pb.Answer{Status: pb.Answer_STATUS_NOT_CONFIRMED}}
		}
		return toy.Solve(inputs, job)
	}
	run := s.goOn()
	s.until(votes(s.north), func(*leader) { s.lose(s.north) })
	s.wantCommitted(run, 2)
	s.must(func() error { return s.loadArea(s.north) })
	if s.runFor(10 * time.Second); !s.ownVote(s.north).Revoked {
		t.Errorf("north's operator is shown %v", s.ownVote(s.north))
	}
}

func TestAFrozenEndHasThePricesThatItLastStated(t *testing.T) {
	s := newVoting(t)
	s.method = coordinator.ADMM
	s.kill(s.coordinator.leader())
	stated := ""
	s.solver = func(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
		result := toy.Solve(inputs, job)
		if job.Run == "standing" {
			result.PlanJson = append([]byte("{"+stated), result.PlanJson[1:]...)
		}
		return result
	}
	wantPrices := func(want string) {
		t.Helper()
		if got := fmt.Sprint(s.await(s.submit(keeping(1))).Flows[0].Prices.FromPerMwh); got != want {
			t.Errorf("north has the prices %s, and not %s", got, want)
		}
	}
	s.await(s.goOn())
	s.lose(s.north)
	wantPrices("[30 30 30]")
	s.bringBack(s.north)
	s.dismiss(s.north)
	wantPrices("[30 30 30]")
	for _, c := range [][2]string{{"", "[30 NaN NaN]"}, {`"x-end_prices": {"north-south": [80, 90, null]},`, "[30 90 NaN]"}} {
		stated = c[0]
		s.hire(s.north, 10*ms)
		s.runFor(time.Second)
		s.wantAbsent(s.goOn(), time.Minute)
		s.must(func() error { return s.loadArea(s.north) })
		s.runFor(5 * time.Second)
		s.dismiss(s.north)
		wantPrices(c[1])
		s.lose(s.north)
		wantPrices(c[1])
		s.bringBack(s.north)
	}
}

func TestAGatewayThatIsRestoredInMidRunGivesItsWorkersTheFilesThatItRecords(t *testing.T) {
	s := newStory(t, 3)
	s.commit(1, 1)
	restore := s.backUp(s.north)
	s.workers[1].solveTime = restoreTakes + 20*time.Second
	run := s.submit(dayAhead(15 * time.Minute))
	s.runFor(time.Second)
	restore()
	s.runFor(restoreTakes + 5*time.Second)
	s.must(func() error { return s.loadArea(s.north) })
	s.wantCommitted(run, 2)
	s.wantLatest(2, s.north)
	if plan, files := s.planOf(2), s.readPlan(&pb.GetPlanRequest{WithInputs: true}).Inputs.AreaJson; plan.Data != string(files) {
		t.Errorf("the plan is for %s, and is stored as made from %s", plan.Data, files)
	}
}

func TestAnAreaThatCannotCatchUpStaysAbsent(t *testing.T) {
	s := newVoting(t)
	s.lose(s.north)
	s.wantAbsent(s.goOn(), absentAfter, "north")
	s.north.cannotInquire = true
	s.bringBack(s.north)
	s.wantAbsent(s.goOn(), absentAfter, "north")
	s.wantAbsent(s.goOn(), time.Second, "north")
	s.north.cannotInquire = false
	s.runFor(3 * time.Second)
	s.wantAbsent(s.goOn(), time.Second)
}

func TestANewLeaderGoesOnCountingAnAreasSilence(t *testing.T) {
	s := newVoting(t)
	s.lose(s.north)
	run := s.goOn()
	s.runFor(13 * time.Second)
	s.kill(s.coordinator.leader())
	s.wantAbsent(run, absentAfter+4*time.Second, "north")
}

func TestARunThatWaitsForADeadAreaHoldsBackNoOther(t *testing.T) {
	for _, fail := range []func(*story){func(s *story) { s.lose(s.north) }, func(s *story) { s.dismiss(s.north) }} {
		s := newVoting(t)
		fail(s)
		s.submit(dayAhead(5 * time.Minute))
		s.runFor(absentAfter)
		if run := s.wantCommitted(s.goOn(), 2); took(run) > time.Second {
			t.Errorf("the run took %v", took(run))
		}
	}
}

func TestAVoteCoversTheRollThatDropsARemovedTie(t *testing.T) {
	for _, fail := range []func(*story){func(s *story) { s.lose(s.north) }, func(s *story) { s.dismiss(s.north) }} {
		s := newVoting(t)
		s.changeGrid(func(grid *pb.Grid) {
			grid.Ties = slices.Insert(grid.Ties, 1, proto.CloneOf(grid.Ties[0]))
			grid.Ties[1].Name += "-old"
			s.acceptTies("", grid)
		})
		s.commit(2, 2)
		s.changeGrid(func(*pb.Grid) {})
		s.wantCommitted(s.submit(keeping(1)), 3)
		fail(s)
		s.wantCommitted(s.rollTo(midnight), 4)
		s.wantCommitted(s.goOn(), 5)
		s.bringBack(s.north)
		for _, version := range []uint64{4, 5} {
			if flows := s.planOf(version).FlowsMW; len(flows) != 1 {
				t.Errorf("version %d has the flows %v", version, flows)
			}
			s.promises.confirmed["north"+string(s.readPlan(ofVersion(version)).Json)] = true // but for that idle tie
		}
	}
}
