package sim

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/gateway"
)

// An area's replica dies after sending its flows, but before it has stored its multipliers.
// An area has no multipliers to lose, and its state was stored before its flows left.
func TestAReplicaDiesAfterSendingItsFlows(t *testing.T) {
	s := newStory(t, 10)
	run := s.submit(dayAhead(time.Minute))
	s.until(ordersRound(5), carryOn)

	var sent *pb.Answer
	s.until(func(at step) bool {
		sent = at.report.GetAnswer()
		return at.kind == endSend && at.area == "south" && sent != nil
	}, func(l *leader) {
		s.kill(l)
		state := sent.State
		t.Cleanup(func() {
			if sixth := s.workers[1].started[5]; sixth.Task.FromState != state || len(sixth.State) == 0 {
				t.Errorf("round 6 did not continue from the state behind round 5's flows: %v", sixth)
			}
		})
	})

	s.wantCommitted(run, 1)
	s.wantSolves(s.south, 11) // Ten rounds and the confirmation: none twice.
}

// A paused leader wakes up after it has been replaced, and issues a round for the second time.
func TestAPausedCoordinatorWakesAndIssuesRound87Again(t *testing.T) {
	s := newStory(t, 300)
	run := s.submit(dayAhead(time.Minute))
	s.until(ordersRound(87), s.usurpFor(2*time.Second))

	var issuedBy []uint64
	s.onStep = func(at step) {
		if at.kind == endSend && at.area == "north" && at.instruction.GetOrder().GetRound() == 87 {
			issuedBy = append(issuedBy, at.instruction.Epoch)
		}
		if at.report.GetEpoch() == 1 && len(issuedBy) > 0 {
			t.Errorf("an area obeyed the old leader: %v", at)
		}
	}
	outcome := s.wantCommitted(run, 1)

	if !slices.Equal(slices.Compact(issuedBy), []uint64{2, 1}) {
		t.Errorf("round 87 should have come from epoch 2 and then from epoch 1, not %v", issuedBy)
	}
	if outcome.Progress.Round != 301 || outcome.Progress.Solves["north"] != 301 {
		t.Errorf("the new leader lost count: %v", outcome.Progress)
	}
	s.wantSolves(s.north, 301)
}

func TestAGatewayRemembersTheEpochThroughItsOwnFailover(t *testing.T) {
	s := newStory(t, 300)
	run := s.submit(dayAhead(time.Minute))
	s.until(ordersRound(10), s.usurpFor(3*time.Second))
	old := s.coordinator.leader()
	s.until(ordersRound(20), carryOn)

	// The old leader is the only one that north's next leader hears from for a while.
	s.pause(s.coordinator.leader(), 5*time.Second)
	s.kill(s.north.leader())
	s.onStep = func(at step) {
		if at.area == "north" && at.report.GetEpoch() == old.epoch {
			t.Errorf("north obeyed the old leader: %v", at)
		}
	}
	s.wantCommitted(run, 1)
}

func TestALongSolveOutlivesBothLeaders(t *testing.T) {
	s := newStory(t, 2)
	s.workers[0].solveTime = 40 * time.Second
	run := s.submit(dayAhead(15 * time.Minute))
	s.until(ordersRound(2), carryOn)

	s.runFor(10 * time.Second)
	s.kill(s.coordinator.leader())
	s.runFor(10 * time.Second)
	s.kill(s.north.leader())

	s.wantCommitted(run, 1)
	s.wantSolves(s.north, 3)
}

func TestADeadWorkersJobMovesWithinTheLease(t *testing.T) {
	s := newStory(t, 1)
	first := s.workers[0]
	first.solveTime = time.Hour
	run := s.submit(dayAhead(time.Minute))
	s.runFor(time.Second)
	spare := s.hire(s.north, 10*ms)

	first.dead = true
	if !s.runUntil(2200*ms, func() bool { return len(spare.started) > 0 }) {
		t.Error("the spare worker is still idle")
	}
	s.wantCommitted(run, 1)
}

// On a machine with too few cores, every lease can run out before its solve ends.
func TestAStarvedWorkersLateResultCounts(t *testing.T) {
	s := newStory(t, 2)
	starved := s.workers[0]
	starved.tamper = func(*pb.FinishJobRequest) { starved.pausedUntil = s.now + 5*time.Second }

	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	s.wantSolves(s.north, 3)
}

func TestARunStaysWithTheWorkerThatIsWarmForIt(t *testing.T) {
	s := newStory(t, 30)
	second := s.hire(s.north, 10*ms)

	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	if a, b := len(s.workers[0].started), len(second.started); a != 0 && b != 0 {
		t.Errorf("the run was shared: %d and %d solves", a, b)
	}
}

func TestWhatIfsYieldToARunThatPublishes(t *testing.T) {
	s := newStory(t, 5)
	for _, worker := range s.workers {
		worker.solveTime = 10 * time.Second
	}
	for range 3 {
		s.submit(whatIf(10 * time.Minute))
	}
	s.runFor(time.Second)

	// Six solves of its own, and no time for even one of a what-if's.
	s.wantCommitted(s.submit(dayAhead(63*time.Second)), 1)
	for _, submitted := range s.submissions[:3] {
		if run := s.await(submitted); run.Outcome != pb.Run_OUTCOME_EVALUATED {
			t.Errorf("a what-if ended as %v", run)
		}
	}
}

func TestALongRunKeepsABoundedNumberOfStates(t *testing.T) {
	s := newStory(t, 500)
	run := s.submit(dayAhead(time.Minute))
	s.until(ordersPrepare, carryOn)

	const perResult, others = 2, 2 // Each has its state. The run has its inputs and one plan.
	if keys := len(s.north.read(store.Under("scratch/"))); keys != 200*perResult+others {
		t.Errorf("north holds %d keys for the run", keys)
	}
	s.wantCommitted(run, 1)
}

func TestAnAreaThatLosesItsStatesStartsAfresh(t *testing.T) {
	for name, moment := range map[string]func(step) bool{"in a round": ordersRound(3), "before it prepares": ordersPrepare} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 5)
			run := s.submit(dayAhead(time.Minute))
			s.until(moment, func(*leader) {
				s.kill(s.south.leader())
				s.south.write(store.Change{Delete: []store.Span{store.Under("scratch/")}})
			})
			s.wantCommitted(run, 1)
		})
	}
}

func TestAnAnswerThatIsNotFiniteIsAskedForAgain(t *testing.T) {
	s := newStory(t, 0)
	s.method = coordinator.ADMM
	s.kill(s.coordinator.leader())
	west := s.workers[2]
	spoil := func(result *pb.FinishJobRequest) { result.Answer.Residual = math.NaN() }

	west.tamper = func(result *pb.FinishJobRequest) {
		spoil(result)
		west.tamper = nil
	}
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)

	west.tamper = spoil
	if run := s.wantRefused(s.submit(dayAhead(time.Minute)), pb.Run_REFUSAL_AREA_FAILED, 1); run.AreasAtFault[0] != "west" {
		t.Errorf("the fault is west's: %v", run)
	}
}

func TestReportsThatAreOutOfTurnChangeNothing(t *testing.T) {
	s := newStory(t, 5)
	s.workers[2].solveTime = time.Hour
	run := s.submit(dayAhead(5 * time.Second))
	s.onStep = func(at step) {
		if at.kind != endSend || at.instruction == nil {
			return
		}
		// West replies to every instruction, those for its neighbours included, in every wrong way.
		answer := &pb.Report_Answer{Answer: &pb.Answer{Status: pb.Answer_STATUS_SOLVED}}
		epoch, sequence := at.instruction.Epoch, at.instruction.Sequence
		s.toCoordinator(0, func(m coordinator.Machine) {
			m.Receive("west", &pb.Report{Epoch: epoch, Sequence: sequence})
			m.Receive("west", &pb.Report{Epoch: epoch, Sequence: sequence, Body: &pb.Report_Vote{Vote: pb.Vote_VOTE_PREPARED}})
			m.Receive("west", &pb.Report{Epoch: epoch + 1, Sequence: sequence, Body: answer})
			m.Receive("a stranger", &pb.Report{Epoch: epoch, Sequence: sequence, Body: answer})
			if at.area != "west" {
				m.Receive("west", &pb.Report{Epoch: epoch, Sequence: sequence, Body: answer})
			}
		})
	}

	reason := s.wantRefused(run, pb.Run_REFUSAL_DEADLINE, 0).Reason
	if !strings.Contains(reason, "price stage, at round 1,") || strings.Contains(reason, "mismatch") || !strings.HasSuffix(reason, "waiting for west") {
		t.Errorf("the reason is %q", reason)
	}
}

// buggy panics at its first answer.
type buggy struct{ coordinator.Negotiation }

func (buggy) Receive(method.CallName, *pb.Answer, time.Duration) error { panic(plantedPanic) }

func TestAPanicRefusesOneRunAndNoOther(t *testing.T) {
	s := newStory(t, 20)
	sound := s.method.New
	s.method.New = func(problem method.Problem) coordinator.Negotiation {
		if problem.FromPeriod > 0 {
			return buggy{sound(problem)}
		}
		return sound(problem)
	}
	s.kill(s.coordinator.leader())
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)

	doomed, bystander := s.submit(intraday(30*time.Second)), s.submit(dayAhead(time.Minute))
	s.wantRefused(doomed, pb.Run_REFUSAL_COORDINATOR_FAILED, 1)
	s.wantCommitted(bystander, 2)
}

func TestASimulationDoesNotSurviveAPanicThatItsCoordinatorDoes(t *testing.T) {
	s := newStory(t, 3)
	defer func() {
		if recover() == nil {
			t.Error("the panic went unnoticed")
		}
	}()
	s.coordinatorTerm(s.coordinator.leader(), replica{}).Log.Error("a run panicked", "cause", "index out of range")
}

func TestTheTextOfAnErrorStaysInItsArea(t *testing.T) {
	s := newStory(t, 2)
	s.workers[1].tamper = func(result *pb.FinishJobRequest) {
		result.Answer.Status, result.Failure = pb.Answer_STATUS_BAD_INPUT, secret+" has no ramp"
	}
	run := s.wantRefused(s.submit(dayAhead(time.Minute)), pb.Run_REFUSAL_BAD_INPUT, 0)

	var text string
	s.do(func() { text, _ = gateway.ReadFailure(ctx, s.anyReplica(s.south), run.Id) })
	if text != secret+" has no ramp" || strings.Contains(run.String(), secret) {
		t.Errorf("south has %q, and the coordinator %v", text, run)
	}
}

func TestAnOrderThatArrivesAfterTheOutcomeIsNotCarriedOut(t *testing.T) {
	s := newStory(t, 2)
	run := s.submit(dayAhead(time.Minute))
	var order *pb.Instruction
	s.until(func(at step) bool { order = at.instruction; return ordersRound(1)(at) && at.area == "north" }, carryOn)
	s.wantCommitted(run, 1)
	s.runFor(time.Second)

	s.cutOff(s.north, time.Second, time.Second) // No agenda tells it that the run is over.
	s.north.leader().gateway.Receive(order)
	s.runFor(time.Second)
	s.wantSolves(s.north, 3)
}
