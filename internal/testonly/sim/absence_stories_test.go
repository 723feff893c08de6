package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/testonly/toy"
)

// The comments in quotes name the simplifications of journal/standing-votes.md, to which these are the counter-examples.

var midnight = evening.Add(2 * time.Hour)

// newVoting is a story in which every area has given a standing vote with version 1, which begins in the evening.
func newVoting(t *testing.T) *story {
	s := newStory(t, 1)
	s.optIn(s.areas...)
	s.wantCommitted(s.submit(from(evening, dayAhead(time.Minute))), 1)
	s.runFor(time.Second)
	t.Cleanup(func() { s.bringBack(s.areas...) })
	return s
}

func (s *story) lose(groups ...*group) {
	for _, g := range groups {
		s.cutOff(g, 100*time.Hour, 100*time.Hour)
	}
}

func (s *story) bringBack(groups ...*group) {
	for _, g := range groups {
		s.cutOff(g, 0, 0)
	}
	s.runFor(3 * time.Second)
}

func (s *story) wantAbsent(submitted *submission, within time.Duration, areas ...string) *pb.Run {
	s.t.Helper()
	run := s.await(submitted)
	if run.GetOutcome() == pb.Run_OUTCOME_REFUSED || run == nil || !slices.Equal(run.Absent, areas) || took(run) > within {
		s.t.Fatalf("want %q absent within %v, got this after %v: %v (%v)", areas, within, took(run), run, submitted.err)
	}
	if frozen := len(areas)+len(run.Held) > 0; frozen != (run.NoGapBound != "") || frozen != (run.FrozenGapBound != nil) {
		s.t.Errorf("its bounds are wrong: %v", run)
	}
	return run
}

func (s *story) goOn() *submission { return s.submit(mayHold(dayAhead(15 * time.Minute))) }

func (s *story) rollTo(start time.Time) *submission {
	return s.submit(mayHold(from(start, dayAhead(15*time.Minute))))
}

// wantUncovered wants a refusal that does not wait for the deadline.
func (s *story) wantUncovered(submitted *submission, why string) {
	s.t.Helper()
	if s.wantNotHeld(submitted, why); took(submitted.run) > absentAfter+3*time.Second {
		s.t.Errorf("the refusal took %v", took(submitted.run))
	}
}

func (s *story) planInForce(g *group) (plan toy.Plan) {
	s.must(func() error {
		response, err := gateway.ReadPlan(ctx, s.gateway(g), g.area, &pb.GetPlanRequest{InForce: true})
		if err != nil {
			return err
		}
		return json.Unmarshal(response.Json, &plan)
	})
	return plan
}

func (s *story) ownVote(g *group) (vote *pb.StandingVote) {
	s.must(func() error {
		votes, err := gateway.StandingVotes(ctx, s.gateway(g))
		if len(votes) > 0 {
			vote = votes[0]
		}
		return err
	})
	return vote
}

func (s *story) changeGrid(change func(*pb.Grid)) {
	grid := toy.Grid(s.areaNames()...)
	change(grid)
	s.must(func() error { return s.frontend(&process{}).LoadGrid(ctx, grid) })
}

func (s *story) takeOut(tie string, at time.Time) {
	outage := &pb.ChangeTieOutagesRequest{Add: []*pb.TieOutage{{Tie: tie, From: timestamppb.New(at)}}}
	s.must(func() error { return s.frontend(&process{}).ChangeTieOutages(ctx, outage) })
}

func votes(g *group) func(step) bool {
	return func(at step) bool { return at.kind == endSend && at.leader.group == g && at.report.GetVote() != 0 }
}

// "Answer alone" and "volatile".
func TestRunsGoOnWithoutAnAreaUntilItReturns(t *testing.T) {
	s := newVoting(t)
	s.lose(s.north)
	if run := s.wantAbsent(s.goOn(), absentAfter, "north"); took(run) < 14*time.Second {
		t.Errorf("north was given only %v", took(run))
	}
	s.wantNoAnswer(s.north)
	s.must(func() error { return s.readInForce(s.north) })
	s.kill(s.north.leader())
	s.wantAbsent(s.submit(mayHold(intraday(time.Minute))), time.Second, "north")
	s.wantAbsent(s.submit(mayHold(whatIf(time.Minute))), time.Second, "north")
	s.wantRefused(s.submit(dayAhead(20*time.Second)), pb.Run_REFUSAL_DEADLINE, 3)
	s.kill(s.coordinator.leader())
	s.wantAbsent(s.goOn(), 4*time.Second, "north")
	s.bringBack(s.north)
	s.wantLatest(4, s.groups()...)
	s.wantAbsent(s.goOn(), time.Second)
}

func TestARunWaitsForAnAreaThatHasNotOptedInAndSaysSo(t *testing.T) {
	s := newHolding(t)
	s.lose(s.north)
	run := s.goOn()
	s.runFor(absentAfter + time.Second)
	if stuck := run.run.Progress.Stuck; stuck != "north is out of reach, and cannot be held: it has no standing vote" {
		t.Errorf("the run says %q", stuck)
	}
	s.wantLatest(1, s.north)
	s.runFor(2 * time.Minute)
	s.bringBack(s.north)
	if stuck := s.wantAbsent(run, 3*time.Minute).Progress.Stuck; stuck != "" {
		t.Errorf("the run still says %q", stuck)
	}
}

func TestALeaderThatWasPausedTakesNobodyForAbsent(t *testing.T) {
	s := newVoting(t)
	run := s.goOn()
	s.until(ordersRound(1), s.pauseFor(time.Minute))
	s.wantAbsent(run, 2*time.Minute)
}

func TestACoordinatorThatDoubtsItsDiskPublishesNothingWithoutAnArea(t *testing.T) {
	s := newVoting(t)
	s.lose(s.north)
	run := s.goOn()
	s.until(ordersPrepare, func(l *leader) { s.unconfirmed = true; s.kill(l) })
	s.wantNotHeld(run, "may have versions that its disk lacks")
	s.wantAbsent(s.submit(mayHold(whatIf(time.Minute))), time.Second, "north")
	s.unconfirmed = false
	s.wantAbsent(s.goOn(), time.Second, "north")

	s.unconfirmed = true
	s.kill(s.coordinator.leader())
	run = s.goOn()
	s.runFor(10 * time.Second)
	s.unconfirmed = false
	s.wantAbsent(run, absentAfter, "north")
}

func TestSomebodyMustVoteInPerson(t *testing.T) {
	s := newVoting(t)
	s.lose(s.areas...)
	s.wantNotHeld(s.submit(mayHold(dayAhead(time.Minute))), "no other area is left")
}

// "Substitute".
func TestAnAreaThatIsLostBeforeItsVoteMakesTheRunNegotiateAgain(t *testing.T) {
	s := newVoting(t)
	run := s.goOn()
	s.until(ordersPrepare, func(*leader) { s.lose(s.north) })
	s.wantAbsent(run, absentAfter+time.Second, "north")
}

// "Replace on vote".
func TestAnAreaThatIsLostAfterItsVoteIsCoveredWhateverTheOutcome(t *testing.T) {
	for _, commits := range []bool{true, false} {
		s := newVoting(t)
		run := s.goOn()
		s.until(votes(s.north), func(*leader) { s.lose(s.north) })
		if !commits {
			s.pause(s.coordinator.leader(), time.Second)
			s.do(func() { s.cancel(run) })
		}
		if committed := s.await(run).Version != 0; committed != commits {
			t.Fatal(run.run)
		}
		s.wantAbsent(s.rollTo(midnight), absentAfter+time.Second, "north")
		if s.do(func() { run.err = s.readInForce(s.north) }); run.err == nil {
			t.Error("north names its flows, although it awaits a decision")
		}
	}
}

// "Own tail", "fresh tail" and "roll uncovered".
func TestTwoAbsentNeighboursCrossOneRoll(t *testing.T) {
	s := newVoting(t)
	s.lose(s.north)
	s.wantAbsent(s.goOn(), absentAfter, "north")
	s.lose(s.south)
	s.wantAbsent(s.goOn(), absentAfter, "north", "south")
	s.wantUncovered(s.rollTo(evening.Add(time.Hour)), "covers only a roll to 2030-01-02T00:00:00Z")
	s.wantAbsent(s.rollTo(midnight), time.Second, "north", "south")
	s.wantAbsent(s.submit(mayHold(intraday(time.Minute))), time.Second, "north", "south")
	s.wantUncovered(s.rollTo(midnight.Add(3*time.Hour)), "does not cover this run's periods")
}

func TestWithoutDataForTheTailAVoteCoversItsOwnHorizon(t *testing.T) {
	for trouble, arrange := range map[string]func(*story){
		"the grid has no data": func(s *story) {
			s.changeGrid(func(grid *pb.Grid) {
				grid.Start, grid.Ties[1].LimitMw = timestamppb.New(evening), []float64{2000, 1900, 1800}
			})
		},
		"no forecast": func(s *story) {
			s.workers[0].tamper = func(result *pb.FinishJobRequest) {
				if strings.Contains(result.Job, "tail") {
					result.Answer.Status, result.Failure = pb.Answer_STATUS_BAD_INPUT, "no forecast"
				}
			}
		},
		"other flows": func(s *story) {
			s.workers[0].tamper = func(result *pb.FinishJobRequest) {
				if strings.Contains(result.Job, "tail") {
					result.PlanJson = []byte(`{"flows": {"north-south": [-1, -1, -1]}}`)
				}
			}
		},
		"in time": func(s *story) {
			s.onStep = func(at step) {
				if ordersPrepare(at) && at.area == "north" {
					s.workers[0].solveTime = time.Hour
				}
			}
		},
		"has been accepted": func(s *story) { // A vote must not show the coordinator what the area could do beyond its ties' limits.
			s.changeGrid(func(grid *pb.Grid) {
				grid.Start, grid.Ties[0].LimitMw = timestamppb.New(evening), []float64{2000, 2000, 2000, 9000, 9000}
				grid.Ties[0].ReverseLimitMw = []float64{2000, 2000, 2000, -9000, -9000}
			})
		},
	} {
		t.Run(trouble, func(t *testing.T) {
			s := newVoting(t)
			arrange(s)
			s.wantCommitted(s.submit(dayAhead(time.Minute)), 2)
			if s.runFor(time.Second); !strings.Contains(s.ownVote(s.north).Trouble, trouble) {
				t.Errorf("north's operator is shown %v", s.ownVote(s.north))
			}
			s.lose(s.north)
			s.changeGrid(func(*pb.Grid) {})
			s.wantUncovered(s.rollTo(midnight), "does not cover this run's periods")
			s.wantAbsent(s.goOn(), time.Second, "north")
		})
	}
}

func TestATailKeepsTomorrowsOutagesRampsAndSharedLimits(t *testing.T) {
	s := newVoting(t)
	s.changeGrid(func(grid *pb.Grid) {
		grid.Start, grid.Ties[0].RampMw = timestamppb.New(evening), []float64{2000, 2000, 2000, 2000, 1}
		grid.Limits = []*pb.Limit{{Name: "corridor", LimitMw: []float64{2000, 2000, 2000, -7, -7}, Ties: []*pb.Limit_Weight{{Name: "south-west", Series: []float64{1}}}}}
	})
	s.takeOut("north-south", midnight.Add(2*time.Hour))
	s.commit(2, 2)
	s.lose(s.south)
	flows := s.wantAbsent(s.rollTo(midnight), absentAfter, "south").Flows
	if got := fmt.Sprintf("%.1f %.1f", flows[0].Mw[1:], flows[1].Mw[1:]); got != "[1.0 0.0] [-7.0 -7.0]" {
		t.Errorf("the new periods have %s", got)
	}
}

// "Zero the dead tie", "ignore limits" and "an island plan too".
func TestFrozenFlowsMustFitTheTies(t *testing.T) {
	for why, change := range map[string]func(*story){
		"on north-south in period 2 is outside that tie's limits of 0 to 0": func(s *story) { s.takeOut("north-south", midnight) },
		"north-south moves by 1.00 MW into period 1": func(s *story) {
			s.changeGrid(func(grid *pb.Grid) { grid.Ties[0].RampMw = []float64{0.5, 0.5, 0.5} })
		},
		"confirmed for other ties": func(s *story) { s.changeGrid(func(grid *pb.Grid) { grid.Ties = grid.Ties[1:] }) },
	} {
		t.Run(why, func(t *testing.T) {
			s := newVoting(t)
			s.lose(s.north)
			s.changeGrid(func(grid *pb.Grid) { grid.Ties[0].LimitMw = []float64{1500, 1500, 1500} })
			s.takeOut("south-west", evening)
			s.wantAbsent(s.goOn(), absentAfter, "north")
			change(s)
			s.wantUncovered(s.goOn(), why)
		})
	}
}

func TestFreeTiesMakeRoomUnderASharedLimitOrTheRefusalNamesIt(t *testing.T) {
	s := newVoting(t)
	s.method = coordinator.ADMM
	s.kill(s.coordinator.leader())
	s.lose(s.north)
	limit := func(mw float64) {
		s.changeGrid(func(grid *pb.Grid) {
			grid.Limits = []*pb.Limit{{Name: "corridor", LimitMw: []float64{mw}, Ties: []*pb.Limit_Weight{
				{Name: "north-south", Series: []float64{1}}, {Name: "south-west", Series: []float64{1}},
			}}}
		})
	}
	limit(-100)
	if flows := s.wantAbsent(s.goOn(), 2*absentAfter, "north").Flows; flows[0].Mw[2]+flows[1].Mw[2] > -99.5 {
		t.Errorf("the flows are %v", flows)
	}
	limit(-2000)
	s.wantUncovered(s.goOn(), "corridor")
}

func TestARunWithAScenarioSaysThatAnAbsentAreaHasIgnoredIt(t *testing.T) {
	s, request := newVoting(t), mayHold(dayAhead(time.Minute))
	s.must(func() error { return s.frontend(&process{}).LoadScenario(ctx, gale, nil) })
	s.must(func() error { return s.revisePatch(s.north) })
	s.lose(s.north)
	request.Scenario = gale
	if run := s.wantAbsent(s.submit(request), absentAfter, "north"); !strings.Contains(fmt.Sprint(run.Warnings), "north was absent") {
		t.Errorf("its warnings are %q", run.Warnings)
	}
}

func TestARunThatDropsAScenarioSaysThatAnAbsentAreaHasKeptIt(t *testing.T) {
	s, request := newVoting(t), dayAhead(time.Minute)
	s.must(func() error { return s.frontend(&process{}).LoadScenario(ctx, gale, nil) })
	s.must(func() error { return s.revisePatch(s.north) })
	request.Scenario = gale
	s.wantCommitted(s.submit(request), 2)
	s.lose(s.north)
	if run := s.wantAbsent(s.goOn(), absentAfter, "north"); !strings.Contains(fmt.Sprint(run.Warnings), "may still follow") {
		t.Errorf("its warnings are %q", run.Warnings)
	}
}

func (s *story) wantAudited(by, text string) {
	s.t.Helper()
	s.must(func() error {
		log, err := audit.List(ctx, s.anyReplica(s.coordinator), &pb.ListAuditRequest{Limit: 1})
		if entry := log.GetEntries()[0]; entry.By != by || entry.Text != text {
			s.t.Errorf("the log ends with %v", entry)
		}
		return err
	})
}

// "Check at the start".
func TestARevocationRacesTheDecision(t *testing.T) {
	s := newVoting(t)
	s.lose(s.north)
	run := s.goOn()
	s.until(beforeDecision, func(*leader) { s.stall = time.Second })
	s.must(func() error { return s.telephone(s.north) })
	s.wantUncovered(run, "its standing vote of version 1 has been revoked")
	s.wantAudited("", "revoked the standing votes of north up to version 1 and in run "+run.run.Id)
}

func TestAfterARevocationTheNextVoteStands(t *testing.T) {
	for _, revoke := range []func(*world, *group) error{(*world).telephone, (*world).trip} {
		s := newVoting(t)
		s.must(func() error { return revoke(s.world, s.north) })
		s.runFor(5 * time.Second)
		s.lose(s.north)
		s.wantUncovered(s.submit(mayHold(whatIf(time.Minute))), "has been revoked")
		s.bringBack(s.north)
		s.commit(2, 2)
		s.lose(s.north)
		s.wantAbsent(s.goOn(), absentAfter, "north")
	}
}

// "Revoke the current vote".
func TestARevocationCoversAVoteThatAwaitsItsDecision(t *testing.T) {
	s := newVoting(t)
	run := s.submit(dayAhead(15 * time.Minute))
	s.until(beforeDecision, func(*leader) { s.stall = time.Minute })
	s.must(func() error { return s.trip(s.north) })
	s.runFor(40 * time.Second)
	s.wantAudited("the gateway of north", "revoked the standing votes of north up to version 1 and in run "+run.run.Id)
	s.lose(s.north)
	s.wantCommitted(run, 2)
	s.wantUncovered(s.goOn(), "its standing vote of version 2 has been revoked")
}

// "Revoke locally".
func TestARevocationCountsOnlyOnceItIsRecorded(t *testing.T) {
	s := newVoting(t)
	s.lose(s.north)
	s.must(func() error { return s.trip(s.north) })
	s.wantAbsent(s.goOn(), absentAfter, "north")
	if vote := s.ownVote(s.north); !vote.Revoked || !strings.Contains(vote.Trouble, toy.Tripped) {
		t.Errorf("north's operator is shown %v", vote)
	}
	s.wantNoAnswer(s.north)
}

func TestAnAreaRevokesAVoteThatItCannotOrWillNotKeep(t *testing.T) {
	for why, change := range map[string]func(*story){
		"no longer sets standing_vote": func(s *story) {
			s.must(func() error {
				_, err := areafiles.LoadArea(ctx, s.anyReplica(s.north), "north", &pb.LoadAreaRequest{Json: []byte(`{"standing_vote": false}`)})
				return err
			})
		},
		"no worker has planned again": func(s *story) {
			s.dismiss(s.north)
			s.must(func() error { return s.loadArea(s.north) })
		},
		"a restore has lost": func(s *story) { s.backUp(s.north)() },
	} {
		t.Run(why, func(t *testing.T) {
			s := newVoting(t)
			change(s)
			if s.runFor(restoreTakes + 5*time.Second); !strings.Contains(s.ownVote(s.north).GetTrouble(), why) {
				t.Errorf("north's operator is shown %v", s.ownVote(s.north))
			}
			s.lose(s.north)
			s.wantUncovered(s.goOn(), "has been revoked")
		})
	}
}

func TestAnAreaThatIsCutOffPlansAgainAtItsFrozenFlows(t *testing.T) {
	s := newVoting(t)
	s.lose(s.north)
	s.kill(s.north.leader()) // The next has never heard of a coordinator.
	before := s.planInForce(s.north)
	s.must(func() error { return s.loadArea(s.north) })
	if vote := s.ownVote(s.north); !vote.Replanning {
		t.Errorf("north's operator is shown %v", vote)
	}
	s.wantAbsent(s.rollTo(midnight), absentAfter, "north")
	s.adopt()
	after := s.planInForce(s.north)
	if vote := s.ownVote(s.north); vote.Revoked || vote.Replanning || after.Data == before.Data || fmt.Sprint(after.FlowsMW) != fmt.Sprint(before.FlowsMW) {
		t.Errorf("north has %v after %v, and %v", after, before, vote)
	}
	if s.bringBack(s.north); s.planInForce(s.north).Data != after.Data || s.planInForce(s.north).StartUnixMS != midnight.UnixMilli() {
		t.Errorf("north has installed %v", s.planInForce(s.north))
	}
}

func TestEachMissedVersionHasThePlanAndTheFilesOfItsTime(t *testing.T) {
	s := newVoting(t)
	s.lose(s.north)
	want := map[uint64]string{}
	commit := func(run *submission) {
		want[s.wantAbsent(run, absentAfter, "north").Version] = s.planInForce(s.north).Data
		s.runFor(time.Minute)
	}
	revise := func(from uint32) {
		if s.must(func() error { return s.loadArea(s.north) }); s.adoptFrom(&from) != nil {
			t.Fatal("the plan was not adopted")
		}
		s.runFor(time.Minute)
	}
	commit(s.goOn())
	revise(1)
	revise(1) // No version has the one before.
	commit(s.submit(keeping(1)))
	commit(s.rollTo(midnight))
	s.kill(s.north.leader())
	revise(3)
	commit(s.submit(keeping(1)))
	revise(4)
	newest := s.planInForce(s.north).Data
	s.bringBack(s.north)
	for version, data := range want {
		s.must(func() error {
			var plan toy.Plan
			got, err := gateway.ReadPlan(ctx, s.gateway(s.north), "north", &pb.GetPlanRequest{Of: &pb.GetPlanRequest_Version{Version: version}, WithInputs: true})
			if err = errors.Join(err, json.Unmarshal(got.GetJson(), &plan)); err == nil && (plan.Data != data || string(got.Inputs.AreaJson) != data) {
				t.Errorf("version %d was for %s, but has a plan for %s and the file %s", version, data, plan.Data, got.Inputs.AreaJson)
			}
			return err
		})
	}
	if plan := s.planInForce(s.north); plan.Data != newest || plan.StartUnixMS != midnight.UnixMilli() {
		t.Errorf("north follows %v, and not its plan for %s", plan, newest)
	}
	s.must(func() error {
		earlier, err := s.gateway(s.north).RolledFromPlan(ctx, &pb.Brief{BaseVersion: 5, RolledFromVersion: 3})
		if earlier != nil {
			t.Error("north's workers would take its starting state from a plan that it has replaced")
		}
		return err
	})
}

func TestAHeldAreaCrossesARollOnItsStandingVote(t *testing.T) {
	s := newVoting(t)
	s.dismiss(s.north)
	s.wantHeld(s.goOn(), 8*time.Second, "north")
	s.wantHeld(s.rollTo(midnight), time.Second, "north")
	s.wantHeld(s.goOn(), time.Second, "north")
	s.wantNotHeld(s.rollTo(midnight.Add(3*time.Hour)), "does not cover this run's periods")
	s.lose(s.north)
	s.wantAbsent(s.goOn(), absentAfter, "north")
	s.bringBack(s.north)
	s.wantHeld(s.goOn(), time.Second, "north")
	s.takeOut("north-south", midnight)
	s.wantNotHeld(s.goOn(), "outside that tie's limits")
}

func TestAVoteLasts96VersionsAndTheAreaCatchesUpFromTheArchive(t *testing.T) {
	s := newVoting(t)
	s.coordinator.shelf = shelf{}
	s.kill(s.coordinator.leader())
	s.lose(s.north)
	s.runFor(2 * absentAfter)
	for range 96 {
		s.wantAbsent(s.goOn(), time.Second, "north")
		s.must(func() error {
			_, err := archive.Archive{Store: replica{s.world, s.coordinator, 0, nil}, Shelf: s.coordinator.shelf}.MoveOne(ctx, 10, archive.Alone, ledger.KeptCarried)
			return err
		})
	}
	s.wantUncovered(s.goOn(), "has lasted its 96 versions")
	s.cutOff(s.north, 0, 0)
	s.runFor(10 * time.Second)
	s.lose(s.north)
	s.wantLatest(97, s.north) // With no vote left, it answers alone again.
	s.bringBack(s.north)
	s.wantAbsent(s.submit(mayHold(intraday(time.Minute))), time.Second)
}

func TestAnAreaThatReturnsWhileTheArchiveFailsKeepsItsPlans(t *testing.T) {
	s := newVoting(t)
	s.coordinator.shelf = shelf{}
	s.kill(s.coordinator.leader())
	s.lose(s.north)
	s.runFor(2 * absentAfter)
	for _, start := range []time.Time{evening, evening, midnight, midnight, midnight} {
		s.wantAbsent(s.rollTo(start), time.Second, "north")
	}
	s.archiveAllButOne(s.coordinator)
	files := maps.Clone(s.coordinator.shelf)
	clear(s.coordinator.shelf)
	s.bringBack(s.north)
	s.wantLatest(6, s.north)
	maps.Copy(s.coordinator.shelf, files)
	planOf := func(version uint64) (plan []byte) {
		s.must(func() (err error) { _, plan, err = s.gateway(s.north).Plan(ctx, version); return err })
		return plan
	}
	for version, like := range map[uint64]uint64{2: 1, 3: 1, 4: 6, 5: 6} {
		if !slices.Equal(planOf(version), planOf(like)) {
			t.Errorf("version %d lacks the plan of version %d", version, like)
		}
	}
}

// A day has 96 slots here. Areas drop out and return at random, and leaders die, but no slot may be refused.
func TestATimetableGoesOnThroughADayOfAbsences(t *testing.T) {
	const slot, hour = 20 * time.Second, 8 * time.Minute
	s := newStory(t, 1)
	s.optIn(s.areas...)
	grid := toy.Grid(s.areaNames()...)
	grid.Periods, grid.PeriodMinutes = 8, hour.Minutes()
	for _, tie := range grid.Ties {
		tie.LimitMw = slices.Repeat(tie.LimitMw[:1], 8)
		tie.ReverseLimitMw = tie.LimitMw
	}
	s.acceptTies("", grid)
	s.must(func() error { return s.frontend(&process{}).LoadGrid(ctx, grid) })
	s.runTo(3*hour - slot/2)
	s.do(func() {
		s.setTimetable(&pb.Timetable{
			Day: durationpb.New(4 * hour), IntradayEvery: durationpb.New(slot), AllowHold: true,
			DayAheadCloses: durationpb.New(2 * hour), DayAheadTakes: durationpb.New(slot),
		})
	})
	s.runFor(slot)
	for range 96 {
		if g := pick(&s.scheduler, s.north, s.south); s.now > 5*hour+hour/2 && s.now < 6*hour+slot || s.chance(0.2) { // Both miss the roll.
			s.lose(g)
		} else if s.chance(0.3) {
			s.cutOff(g, 0, 0)
		} else if s.chance(0.2) {
			s.kill(pick(&s.scheduler, s.groups()...).leader())
		}
		s.runFor(slot)
	}
	s.do(func() { s.setTimetable(nil) })
	s.bringBack(s.areas...)
	rolled := slices.IndexFunc(s.promises.slotRuns, func(run *pb.Run) bool { return run.Start.AsTime().After(dawn) })
	for _, run := range s.promises.slotRuns {
		if s.promises.decided(run); run.Version == 0 {
			t.Errorf("a slot was refused: %v", run.Reason)
		}
	}
	if s.auditRolls(); len(s.promises.slotRuns) < 96 || rolled < 0 || len(s.promises.slotRuns[rolled].Absent) != 2 {
		t.Errorf("of %d slots, number %d rolled the horizon", len(s.promises.slotRuns), rolled)
	}
}

// "Restore without the absent area", "no carry-over" and "a restore keeps the votes".
func TestARestoredCoordinatorWaitsForAbsentAreasAndCopiesTheirTies(t *testing.T) {
	s := newVoting(t)
	restore := s.backUp(s.coordinator)
	s.lose(s.north, s.south)
	s.wantAbsent(s.goOn(), absentAfter, "north", "south")
	rolled := s.wantAbsent(s.rollTo(midnight), time.Second, "north", "south")
	s.runFor(time.Second)
	restore()
	s.runFor(restoreTakes + 2*absentAfter)
	s.wantNoAnswer(s.coordinator)
	s.bringBack(s.north, s.south)
	s.awaitOperators()
	if schedule, err := s.latest(s.coordinator); !publish.SameMW(schedule.GetFlows(), rolled.Flows) || !proto.Equal(schedule.Start, rolled.Start) {
		t.Errorf("the coordinator has %v (%v) after %v", schedule, err, rolled)
	}
	s.wantLatest(2+frozen.VoteLasts, s.groups()...) // The west alone cannot rule out that it went on for as long as the votes last.
}

func TestARestoreEndsEveryStandingVote(t *testing.T) {
	s := newStory(t, 1)
	s.optIn(s.north) // With more votes, the numbers that they allow would be passed over too.
	s.wantCommitted(s.submit(from(evening, dayAhead(time.Minute))), 1)
	defer s.bringBack(s.north)
	restore := s.backUp(s.coordinator)
	s.must(func() error { return s.telephone(s.north) })
	restore()
	s.awaitOperators()
	s.lose(s.north)
	s.wantUncovered(s.goOn(), "has been revoked")
}

// "Today's doubt" and "skip one number".
func TestARestoreGivesUpEveryNumberThatStandingVotesAllow(t *testing.T) {
	s := newVoting(t)
	restores := []func(){s.backUp(s.coordinator), s.backUp(s.west)}
	s.lose(s.north, s.south)
	s.wantAbsent(s.goOn(), absentAfter, "north", "south")
	s.wantAbsent(s.goOn(), time.Second, "north", "south")
	for _, restore := range restores {
		restore()
	}
	s.bringBack(s.north, s.south)
	s.awaitOperators()
	s.wantLatest(98, s.groups()...)
	s.wantVoid(3)
	s.commit(99, 99)
}
