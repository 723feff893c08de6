package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// plain says nothing of the past. Its horizon of three hours began so many hours before dawn.
func plain(deadline time.Duration, hoursAgo time.Duration) *pb.SubmitRunRequest {
	return &pb.SubmitRunRequest{Deadline: durationpb.New(deadline), Start: timestamppb.New(dawn.Add(-hoursAgo * time.Hour))}
}

// slowDown makes solves outlast the network's delays, so that the run which starts first ends first.
func (s *story) slowDown() {
	for _, worker := range s.workers {
		worker.solveTime = 200 * ms
	}
}

func (s *story) wantWarning(run *pb.Run, words string) {
	s.t.Helper()
	if got := strings.Join(run.Warnings, "; "); !strings.Contains(got, words) || words == "" && got != "" {
		s.t.Errorf("want the warning %q, got %q", words, got)
	}
}

func TestARunKeepsTheHoursThatHaveBegunUnlessItIsToldOtherwise(t *testing.T) {
	s := newStory(t, 2)
	s.runFor(time.Second)
	first := s.wantCommitted(s.submit(plain(time.Minute, 1)), 1)
	second := s.wantCommitted(s.submit(plain(3*time.Hour, 1)), 2)
	if first.Request.FromPeriod != 0 || second.Request.FromPeriod != 2 || !slices.Equal(first.Flows[0].Mw[:2], second.Flows[0].Mw[:2]) {
		t.Errorf("%v does not keep two hours of %v", second, first)
	}

	told := plain(time.Minute, 1)
	told.RewritePast = true
	third := s.wantCommitted(s.submit(told), 3)
	s.wantWarning(third, "periods 0 to 1 anew")
	if third.Request.FromPeriod != 0 {
		t.Errorf("the run was told to plan every hour: %v", third)
	}
}

func TestARunIsTurnedAwayWhenEveryHourHasBegun(t *testing.T) {
	s := newStory(t, 1)
	s.wantCommitted(s.submit(plain(time.Minute, 5)), 1)
	late := s.submit(plain(time.Minute, 5))
	if s.await(late); late.err == nil || !strings.Contains(late.err.Error(), "every period of version 1 has begun") {
		t.Errorf("got %v, %v", late.run, late.err)
	}
}

func TestARunWithNoPastKeepsTheOneThatAnotherGivesIt(t *testing.T) {
	for name, then := range map[string]func(*story){
		"under one leader":   func(*story) {},
		"through a failover": func(s *story) { s.until(afterDecision, s.usurpFor(time.Second)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 3)
			s.slowDown()
			quick := s.submit(plain(time.Minute, 1))
			s.until(ordersRound(2), carryOn)
			overtaken := s.submit(plain(time.Minute, 1))
			then(s)
			first, second := s.wantCommitted(quick, 1), s.wantCommitted(overtaken, 2)
			s.wantWarning(second, "keeps 2 periods")
			if second.Request.FromPeriod != 2 || !slices.Equal(first.Flows[0].Mw[:2], second.Flows[0].Mw[:2]) {
				t.Errorf("%v does not keep two hours of %v", second, first)
			}
		})
	}
}

func TestARunThatNamesNoHorizonFollowsARoll(t *testing.T) {
	s := newStory(t, 3)
	s.slowDown()
	s.wantCommitted(s.submit(startingAt(dawn.Add(time.Hour))), 1)
	rolling := s.submit(startingAt(dawn.Add(2 * time.Hour)))
	s.until(ordersRound(2), carryOn)
	open, named := s.submit(&pb.SubmitRunRequest{Deadline: durationpb.New(time.Minute)}), s.submit(plain(time.Minute, -1))
	rolled := s.wantCommitted(rolling, 2)
	if run := s.wantCommitted(open, 3); !run.Start.AsTime().Equal(rolled.Start.AsTime()) {
		t.Errorf("the run begins at %v", run.Start)
	}
	if run := s.await(named); run.GetRefusal() != pb.Run_REFUSAL_HORIZON_MOVED {
		t.Errorf("a run for the old horizon gave %v", run)
	}
}

func TestWorkersAreToldWhatCameBeforeTheHorizon(t *testing.T) {
	s := newStory(t, 3)
	first := s.wantCommitted(s.submit(startingAt(dawn)), 1)
	s.wantCommitted(s.submit(startingAt(dawn.Add(2*time.Hour))), 2)
	s.north.write(store.Change{Put: []store.Entry{store.Counter(participant.LastOldPlanKey, 3)}}) // An earlier build made both plans.
	third := s.submit(startingAt(dawn.Add(2 * time.Hour)))
	s.until(ordersPrepare, carryOn)
	told := false
	for _, inputs := range s.workers[0].inputs {
		if brief := inputs.Brief; brief.BaseVersion == 2 {
			earlierMW := publish.PlannedFlows(inputs.RolledFromPlanJson)[first.Flows[0].Tie]
			told = brief.Rolled && brief.StartingFlows[0].Mw[0] == first.Flows[0].Mw[1] && slices.Equal(earlierMW, first.Flows[0].Mw)
		}
	}
	if s.wantCommitted(third, 3); !told {
		t.Errorf("the worker has %v", s.workers[0].inputs)
	}
}

func TestWhatIfsOutliveARollAndAFailover(t *testing.T) {
	s := newStory(t, 3)
	s.limit(frontend.Limits{RunningWhatIfs: 1})
	s.slowDown()
	first := s.wantCommitted(s.submit(startingAt(dawn)), 1)
	rolling := s.submit(startingAt(dawn.Add(time.Hour)))
	s.until(ordersRound(1), carryOn)
	request := intraday(time.Minute)
	request.WhatIf = true
	running, queued := s.submit(request), s.submit(whatIf(time.Minute))
	s.until(afterDecision, s.usurpFor(time.Second))
	s.wantCommitted(rolling, 2)
	for _, submitted := range []*submission{running, queued} {
		run := s.await(submitted)
		if from := run.Request.FromPeriod; run.Outcome != pb.Run_OUTCOME_EVALUATED || !slices.Equal(run.Flows[0].Mw[:from], first.Flows[0].Mw[:from]) {
			t.Errorf("%v does not continue %v", run, first)
		}
	}
}

func TestAWhatIfResumesOnItsOwnVersionThoughAnotherHasCommitted(t *testing.T) {
	for name, start := range map[string]time.Time{"the same horizon": dawn, "a roll": dawn.Add(time.Hour)} {
		t.Run(name, func(t *testing.T) {
			const rounds = 40
			s := newPools(t, rounds, 2, 10*ms)
			first := s.wantCommitted(s.submit(startingAt(dawn)), 1)
			request := s.slowScenario(time.Second, 70*time.Second) // too little to begin again
			request.FromPeriod = 1
			submitted := s.submit(request)
			s.runFor(5 * time.Second)
			s.wantCommitted(s.submit(startingAt(start)), 2)
			s.until(ordersRound(rounds-5), s.usurpFor(time.Second))
			if run := s.await(submitted); run.Outcome != pb.Run_OUTCOME_EVALUATED || run.Flows[0].Mw[0] != first.Flows[0].Mw[0] {
				t.Errorf("%v does not continue %v", run, first)
			}
		})
	}
}

// An upgrade can leave a checkpoint that the new leader cannot use.
func TestAWhatIfThatCannotResumeAfterARollBeginsAgainOnItsOwnVersion(t *testing.T) {
	s := newPools(t, 20, 2, 10*ms)
	s.method.Restore = func([]byte) (coordinator.Negotiation, error) { return nil, errors.New("it is of another build") }
	s.limit(frontend.Limits{})
	first := s.wantCommitted(s.submit(startingAt(dawn)), 1)
	request := s.slowScenario(time.Second, time.Hour)
	request.FromPeriod = 1
	submitted := s.submit(request)
	s.runFor(5 * time.Second)
	s.wantCommitted(s.submit(startingAt(dawn.Add(time.Hour))), 2)
	s.until(ordersRound(15), s.usurpFor(time.Second))
	if run := s.await(submitted); run.Outcome != pb.Run_OUTCOME_EVALUATED || run.Flows[0].Mw[0] != first.Flows[0].Mw[0] {
		t.Errorf("%v does not continue %v", run, first)
	}
}

func TestARunThatDropsAScenarioSaysSo(t *testing.T) {
	s := newStory(t, 3)
	s.slowDown()
	s.do(func() { _ = s.frontend(&process{}).LoadScenario(ctx, "storm", &pb.GridPatch{}) })
	storm := func() *submission {
		request := dayAhead(time.Minute)
		request.Scenario = "storm"
		return s.submit(request)
	}
	first := storm()
	s.until(ordersRound(2), carryOn)
	overtaken := s.submit(dayAhead(time.Minute))
	s.wantWarning(s.wantCommitted(first, 1), "")
	s.wantWarning(s.wantCommitted(overtaken, 2), `drops scenario "storm"`)

	s.wantCommitted(storm(), 3)
	s.wantWarning(s.wantCommitted(storm(), 4), "")
	s.wantWarning(s.await(s.submit(whatIf(time.Minute))), "")
	s.wantWarning(s.wantCommitted(s.submit(intraday(time.Minute)), 5), `drops scenario "storm"`)
	s.wantWarning(s.wantCommitted(s.submit(intraday(time.Minute)), 6), "")
}

func TestAnOvertakenRunDoesNotPutATrippedTieBackInService(t *testing.T) {
	s := newStory(t, 3)
	s.do(func() { _ = s.frontend(&process{}).LoadScenario(ctx, "slow", &pb.GridPatch{}) })
	s.hire(s.north, 10*ms)
	for _, worker := range s.workers {
		worker.scenarioTimes = map[string]time.Duration{"slow": 2 * time.Second}
	}
	request := dayAhead(time.Minute)
	request.Scenario = "slow"
	slow := s.submit(request)
	s.until(ordersRound(1), carryOn)
	s.do(func() {
		trip := &pb.ChangeTieOutagesRequest{Add: []*pb.TieOutage{{Tie: "north-south", FromPeriod: 1}}}
		if err := s.frontend(&process{}).ChangeTieOutages(ctx, trip); err != nil {
			t.Error(err)
		}
	})
	s.wantCommitted(s.submit(dayAhead(30*time.Second)), 1)
	s.wantCommitted(slow, 2)
	s.do(func() {
		if latest, err := s.ledger().LatestBase(ctx); err != nil || !slices.Equal(latest.Basis.Grid.Ties[0].LimitMw, []float64{2000, 0, 0}) {
			t.Errorf("version 2 rests on %v, %v", latest.Basis, err)
		}
	})
}

func TestARunThatFollowsARollKeepsTheHourThatHasBegunMeanwhile(t *testing.T) {
	s := newPools(t, 5, 2, 10*ms)
	s.wantCommitted(s.submit(startingAt(dawn)), 1)
	s.runFor(time.Hour - time.Minute)
	submitted := s.submit(s.slowPlain(30*time.Second, 3*time.Hour))
	s.runFor(90 * time.Second)
	s.wantCommitted(s.submit(startingAt(dawn.Add(time.Hour))), 2)
	if run := s.wantKept(submitted, 3, 1); !run.Start.AsTime().Equal(dawn.Add(time.Hour)) {
		t.Errorf("the run begins at %v", run.Start)
	}
}

func TestARunThatFindsNoLeaderUntilItsDeadlineIsRefusedForThat(t *testing.T) {
	s := newPools(t, 5, 2, 10*ms)
	s.method.Restore = func([]byte) (coordinator.Negotiation, error) { return nil, errors.New("it is of another build") }
	s.limit(frontend.Limits{})
	s.wantCommitted(s.submit(startingAt(dawn)), 1)
	submitted := s.submit(s.slowPlain(time.Second, 110*time.Minute))
	s.until(ordersRound(1), func(*leader) { s.loseMajority(s.coordinator, 2*time.Hour) })
	s.runFor(2 * time.Hour)
	if run := s.await(submitted); run.GetRefusal() != pb.Run_REFUSAL_DEADLINE {
		t.Errorf("got %v", run)
	}
}

// slowPlain is a publishing run that says nothing of its horizon or its past.
func (s *story) slowPlain(solveTime, deadline time.Duration) *pb.SubmitRunRequest {
	request := s.slowScenario(solveTime, deadline)
	request.WhatIf = false
	return request
}

func TestAWhatIfThatWasQueuedThroughARollNamesTheVersionThatItContinues(t *testing.T) {
	for name, before := range map[string]uint64{"a version": 1, "no version": 0} {
		t.Run(name, func(t *testing.T) {
			s := newPools(t, 20, 2, 10*ms)
			s.limit(frontend.Limits{RunningWhatIfs: 1})
			if before > 0 {
				s.wantCommitted(s.submit(startingAt(dawn)), 1)
			}
			request := s.slowScenario(time.Second, time.Hour)
			request.Start = timestamppb.New(dawn)
			ahead := s.submit(request)
			s.runFor(time.Second)
			queued := s.submit(proto.CloneOf(request))
			s.runFor(time.Second)
			s.wantCommitted(s.submit(startingAt(dawn.Add(time.Hour))), before+1)
			s.await(ahead)
			s.until(ordersRound(10), s.usurpFor(time.Second))
			run := s.await(queued)
			var briefs []*pb.Brief
			for _, worker := range s.workers {
				for _, inputs := range worker.inputs {
					if inputs.Brief.Run == run.Id {
						briefs = append(briefs, inputs.Brief)
					}
				}
			}
			misleads := func(brief *pb.Brief) bool { return brief.BaseVersion != before || brief.BackToVersion != 0 }
			if run.Outcome != pb.Run_OUTCOME_EVALUATED || len(briefs) == 0 || slices.ContainsFunc(briefs, misleads) {
				t.Errorf("%v had the briefs %v", run, briefs)
			}
		})
	}
}

func TestATiesOutageIsDatedOnceByTheFirstStart(t *testing.T) {
	for name, giveAStart := range map[string]func(*story){
		"of the grid": func(s *story) { s.changeGrid(func(grid *pb.Grid) { grid.Start = timestamppb.New(dawn) }) },
		"of a run":    func(s *story) { s.wantCommitted(s.submit(startingAt(dawn)), 1) },
	} {
		s := newStory(t, 1)
		var listed *pb.ListTieOutagesResponse
		list := func() (err error) { listed, err = s.frontend(&process{}).TieOutages(ctx); return err }
		s.must(list)
		s.must(func() error {
			return s.frontend(&process{}).ChangeTieOutages(ctx, &pb.ChangeTieOutagesRequest{Add: []*pb.TieOutage{{Tie: listed.Ties[0], FromPeriod: 1, UntilPeriod: 2}}})
		})
		giveAStart(s)
		if s.must(list); !listed.Outages[0].Until.AsTime().Equal(dawn.Truncate(24 * time.Hour).Add(2 * time.Hour)) {
			t.Errorf("after the start %s, the outages are %v", name, listed.Outages)
		}
	}
}
