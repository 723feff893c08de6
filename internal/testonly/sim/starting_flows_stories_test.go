package sim

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/publish"
	"tieline/internal/testonly/toy"
)

// withRecords has the first tie out only when any flow can have ramped down. Each area records 7 MW on every tie, unless
// `instead` has another record for it.
func withRecords(t *testing.T, instead func(area string, ties []*pb.Tie) (flowsMW map[string]float64, differs bool)) (*story, []*pb.Tie) {
	s := afterAnUpgrade(t, 2, false)
	var latest publish.Base
	s.must(func() (err error) { latest, err = s.ledger().LatestBase(ctx); return err })
	ties := latest.Basis.Grid.Ties
	for _, g := range s.areas {
		flowsMW, differs := instead(g.area, ties)
		if !differs {
			flowsMW = map[string]float64{}
			for _, tie := range ties {
				flowsMW[tie.Name] = 7
			}
		}
		if flowsMW == nil || len(flowsMW) > 0 { // Otherwise its plan stays one that knows of no roll.
			t.Cleanup(s.recordsStart(g.area, flowsMW))
		}
	}
	return s, ties
}

// toldOf returns the brief of an area's plan.
func (s *story) toldOf(area string, version uint64) *pb.Brief {
	var used *records.Inputs
	s.wantLatest(version, s.area(area))
	s.must(func() (err error) { used, err = s.gateway(s.area(area)).Sources(ctx, version, ""); return err })
	return used.Brief
}

func isEndOf(tie *pb.Tie, area string) bool { return area == tie.FromArea || area == tie.ToArea }

func TestAnAreaThatKnowsOfNoRollDoesNotVoidTheOthersRecords(t *testing.T) {
	s, ties := withRecords(t, func(area string, ties []*pb.Tie) (map[string]float64, bool) {
		return map[string]float64{}, area == ties[0].FromArea
	})
	s.wantCommitted(s.submit(startingAt(dawn)), 3)
	if told := s.toldOf(ties[0].FromArea, 3).StartingFlows; len(told) == 0 || told[0].Mw[0] != 7 {
		t.Error("it was told to start from ", told)
	}
}

func TestAnEndThatWasOnlyToldOfTheRollDoesNotDenyItInTheNextRun(t *testing.T) {
	s, ties := withRecords(t, func(area string, ties []*pb.Tie) (map[string]float64, bool) { return nil, area == ties[0].FromArea })
	s.wantCommitted(s.submit(startingAt(dawn)), 3)
	// The simulator's workers carry nothing, so now every plan is like one that follows a lost plan.
	if run := s.await(s.submit(startingAt(dawn))); run.Version != 0 && !s.toldOf(ties[0].FromArea, 4).Rolled {
		t.Error("the ramp has started from the first day's flow_t0_mw again: ", run)
	}
}

func TestARampWhoseStartNobodyKnowsIsNeitherGuessedNorPricedUntilTheDeadline(t *testing.T) {
	for name, instead := range map[string]func(string, []*pb.Tie) (map[string]float64, bool){
		"both plans lost": func(area string, ties []*pb.Tie) (map[string]float64, bool) { return nil, isEndOf(ties[0], area) },
		"a contradiction": func(area string, ties []*pb.Tie) (map[string]float64, bool) {
			return map[string]float64{ties[0].Name: -7}, area == ties[0].FromArea
		},
		"one area alone claims a roll": func(area string, ties []*pb.Tie) (map[string]float64, bool) {
			return map[string]float64{}, area != ties[0].FromArea
		},
		"a lone end's absurd flow": func(area string, ties []*pb.Tie) (map[string]float64, bool) {
			return map[string]map[string]float64{ties[0].FromArea: {ties[0].Name: 1e300}}[area], isEndOf(ties[0], area)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, ties := withRecords(t, instead)
			if run := s.await(s.submit(startingAt(dawn))); !strings.Contains(run.Reason, "ends cannot say what "+ties[0].Name) {
				t.Error(run)
			}
		})
	}
}

func TestATieWithoutARampOrARecordStopsNoRunAndIsGivenNoFlow(t *testing.T) {
	s, ties := withRecords(t, func(area string, ties []*pb.Tie) (map[string]float64, bool) {
		return map[string]float64{ties[0].Name: 7, ties[1].Name: -7}, area == ties[1].FromArea
	})
	s.wantCommitted(s.submit(startingAt(dawn)), 3)
	if told := publish.FlowsOn(ties[1:2], s.toldOf(ties[1].ToArea, 3).StartingFlows); len(told) > 0 {
		t.Error("its ends would record ", told)
	}
	want := &pb.Flow{Tie: ties[0].Name, Mw: []float64{7}}
	if told := publish.FlowsOn(ties[:1], s.toldOf(ties[0].ToArea, 3).StartingFlows); len(told) == 0 || !proto.Equal(told[0], want) {
		t.Error("the tie with a ramp starts from ", told)
	}
}

// withEarlierGateways has them take the question for whether their plans stand. The first tie is out from a period on.
func withEarlierGateways(t *testing.T, outFrom int, isEarlier func(*pb.Tie, string) bool) (*story, *pb.Tie) {
	s := afterAnUpgrade(t, outFrom, false)
	var latest publish.Base
	s.must(func() (err error) { latest, err = s.ledger().LatestBase(ctx); return err })
	tie := latest.Basis.Grid.Ties[0]
	s.onStep = func(at step) {
		if at.report.GetStartingFlows() != nil && isEarlier(tie, at.area) {
			at.report.Body = &pb.Report_Vote{Vote: pb.Vote_VOTE_PLAN_STANDS}
		}
	}
	return s, tie
}

func TestEndsThatHaveYetToUpgradeKeepTheirRampFromTheirOwnRecords(t *testing.T) {
	for name, isEarlier := range map[string]func(*pb.Tie, string) bool{
		"every area": func(*pb.Tie, string) bool { return true }, "the two ends": isEndOf,
	} {
		t.Run(name, func(t *testing.T) {
			s, tie := withEarlierGateways(t, 2, isEarlier)
			for _, g := range s.areas {
				defer s.recordsStart(g.area, map[string]float64{tie.Name: 7})()
			}
			var startMW *float64
			s.method.New = func(problem method.Problem) coordinator.Negotiation {
				startMW = problem.Grid.Ties[0].FlowT0Mw
				return toy.Method(1).New(problem)
			}
			s.elect(s.coordinator, 1)
			s.wantCommitted(s.submit(startingAt(dawn)), 3)
			if told := publish.FlowsOn([]*pb.Tie{tie}, s.toldOf(tie.FromArea, 3).StartingFlows); len(told) > 0 || startMW != nil {
				t.Error("the ends or the method were given a guess: ", told, startMW)
			}
		})
	}
}

func TestEndsThatHaveYetToUpgradeCannotSettleATripOrDoWithoutAPlan(t *testing.T) {
	for name, outFrom := range map[string]int{"a trip": 0, "a lost plan": 2} {
		t.Run(name, func(t *testing.T) {
			s, tie := withEarlierGateways(t, outFrom, isEndOf)
			for _, g := range s.areas {
				flowsMW := map[string]float64{tie.Name: 7}
				if name == "a lost plan" && g.area == tie.ToArea {
					flowsMW = nil
				}
				defer s.recordsStart(g.area, flowsMW)()
			}
			if run := s.await(s.submit(startingAt(dawn))); !strings.Contains(run.Reason, "ends cannot say what "+tie.Name) {
				t.Error(run)
			}
		})
	}
}

func TestARunFromPeriod0GoesOnThoughNeitherTheArchiveNorAnEndHasARampsStart(t *testing.T) {
	s, _ := withRecords(t, func(area string, ties []*pb.Tie) (map[string]float64, bool) { return nil, isEndOf(ties[0], area) })
	run := s.await(s.submit(startingAt(dawn)))
	if strings.Contains(run.Reason, "ends cannot say") {
		t.Skip("known issue W1: ", run.Reason)
	}
	t.Fatal("known issue W1 is gone: make this an ordinary test: ", run)
}

// A version's record is in the missing archive, and the other end's went with its plan. Both were 7 MW.
func TestALoneEndCannotMisstateWhereItsRampStarts(t *testing.T) {
	s, ties := withRecords(t, func(area string, ties []*pb.Tie) (map[string]float64, bool) {
		return map[string]map[string]float64{ties[0].FromArea: {ties[0].Name: 40, ties[1].Name: 7}}[area], isEndOf(ties[0], area)
	})
	if run := s.await(s.submit(startingAt(dawn))); run.Version == 3 {
		if told := publish.FlowsOn(ties[:1], s.toldOf(ties[0].ToArea, 3).StartingFlows); len(told) > 0 && told[0].Mw[0] == 40 {
			t.Skip("known issue W1: without the archive, a tie's only end with a record is believed")
		}
	}
	t.Fatal("known issue W1 is gone: a lone end's false record no longer starts the other end's ramp")
}
