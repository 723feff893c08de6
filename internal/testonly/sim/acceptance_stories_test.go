package sim

import (
	"crypto/sha256"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/gateway"
	"tieline/internal/testonly/toy"
)

// acceptTies has the operators of some areas, or else of all, accept a grid.
func (w *world) acceptTies(scenario string, grid *pb.Grid, areas ...*group) {
	if len(areas) == 0 {
		areas = w.areas
	}
	request := &pb.AcceptTiesRequest{Grids: map[string]*pb.Grid{scenario: grid}}
	w.do(func() {
		for _, g := range areas {
			for {
				if _, err := acceptance.AcceptTies(ctx, w.anyReplica(g), g.area, request); err == nil {
					break
				}
				w.sleep(pollEvery)
			}
		}
	})
}

// gridWithLimit is the story's grid, with another limit on the tie from the north to the south.
func (s *story) gridWithLimit(mw float64) *pb.Grid {
	grid := toy.Grid(s.areaNames()...)
	grid.Ties[0].LimitMw = slices.Repeat([]float64{mw}, int(grid.Periods))
	return grid
}

func (s *story) dispatcherLoads(grid *pb.Grid) {
	s.do(func() {
		if err := s.frontend(&process{}).LoadGrid(ctx, grid); err != nil {
			s.t.Error(err)
		}
	})
}

func (s *story) answered(g *group) (runs []*pb.AnsweredRun) {
	s.do(func() { runs, _ = acceptance.List(ctx, s.anyReplica(g), 0) })
	return runs
}

func TestAWiderTieNeedsTheOperatorsAtBothEnds(t *testing.T) {
	s := newStory(t, 3)
	wide := s.gridWithLimit(1e6)
	s.dispatcherLoads(wide)
	s.acceptTies("", wide, s.north)
	run := s.wantRefused(s.submit(dayAhead(time.Minute)), pb.Run_REFUSAL_DECLINED, 0)
	if !slices.Equal(run.AreasAtFault, []string{"south"}) || !strings.Contains(run.Reason, "north-south") || !strings.Contains(run.Reason, "tieline load") {
		t.Errorf("the refusal does not say who must do what: %v", run)
	}
	s.wantSolves(s.south, 0)
	if entry := s.answered(s.south)[0]; entry.Run != run.Id || entry.Calls != 0 || !strings.Contains(entry.Declined, "1000000") {
		t.Errorf("the south lists %v", entry)
	}

	s.acceptTies("", wide, s.south)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
}

func TestNarrowingAndReturningNeedNobodysConsent(t *testing.T) {
	s := newStory(t, 3)
	for version, mw := range []float64{0, 100, 2000} {
		s.dispatcherLoads(s.gridWithLimit(mw))
		s.wantCommitted(s.submit(dayAhead(time.Minute)), uint64(version+1))
	}
}

func TestARemovedTieMayStayForItsPast(t *testing.T) {
	s := newStory(t, 3)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	without := toy.Grid(s.areaNames()...)
	without.Ties = without.Ties[1:]
	s.dispatcherLoads(without)
	s.acceptTies("", without)
	s.wantCommitted(s.submit(intraday(time.Minute)), 2)
}

func TestARunKeepsItsLimitsAndItsCountThroughAFailover(t *testing.T) {
	s := newStory(t, 20)
	submitted := s.submit(dayAhead(time.Minute))
	s.until(ordersRound(5), carryOn)
	s.acceptTies("", s.gridWithLimit(10))
	s.until(func(at step) bool { return at.leader.group == s.south && writes(endWrite, "/result/")(at) }, s.kill)
	run := s.wantCommitted(submitted, 1)
	entries := s.answered(s.south)
	if len(entries) != 1 || entries[0].Calls != run.Progress.Solves["south"] || entries[0].Limits.Ties[0].LimitMw != 2000 {
		t.Errorf("the south lists %v for a run with %v", entries, run.Progress.Solves)
	}
	s.wantRefused(s.submit(dayAhead(time.Minute)), pb.Run_REFUSAL_DECLINED, 1)
}

// A worker reads its inputs some time after it is offered a job. A hostile coordinator could have a
// job offered for an accepted brief, and then swap the brief.
func TestABriefThatIsWidenedInMidRunNeverReachesAWorker(t *testing.T) {
	s := newStory(t, 3)
	submitted := s.submit(dayAhead(time.Minute))
	var widened *pb.Instruction
	s.until(func(at step) bool {
		if at.area != "north" || !ordersRound(2)(at) {
			return false
		}
		widened = proto.CloneOf(at.instruction)
		return true
	}, carryOn)
	widened.Sequence += 1000
	brief := widened.GetOrder().Brief
	files := sha256.Sum256(s.north.read(store.Key("area"))[0].Value)
	accepted := gateway.InputsName(brief, files[:])
	brief.Ties[0].LimitMw[1] = 1e6
	north := s.north.leaders[0].gateway
	north.Receive(widened)

	if _, err := north.Inputs(&pb.GetInputsRequest{Run: brief.Run, Inputs: gateway.InputsName(brief, files[:])}); err == nil {
		t.Error("a worker could read the widened brief")
	}
	read, err := north.Inputs(&pb.GetInputsRequest{Run: brief.Run, Inputs: accepted})
	var inputs *pb.GetInputsResponse
	if err == nil {
		s.do(func() { inputs, err = read(ctx) })
	}
	if err != nil || inputs.Brief.Ties[0].LimitMw[1] != 2000 {
		t.Errorf("a worker was given %v, %v", inputs, err)
	}
	s.runFor(time.Second)
	if entry := s.answered(s.north)[0]; entry.Calls != 1 || entry.Declined == "" {
		t.Errorf("the north lists %v", entry)
	}
	s.do(func() { s.cancel(submitted) })
}

func TestACapOnWhatIfsHoldsForThoseThatComeTogether(t *testing.T) {
	s := newStory(t, 3)
	s.do(func() {
		if _, err := acceptance.CapWhatIfs(ctx, s.anyReplica(s.west), &pb.WhatIfCap{Most: 2, Per: durationpb.New(time.Minute)}); err != nil {
			t.Error(err)
		}
	})
	for range 5 {
		s.submit(whatIf(time.Minute))
	}
	refusals := map[pb.Run_Refusal]int{}
	for _, submitted := range s.submissions {
		refusals[s.await(submitted).Refusal]++
	}
	if refusals[pb.Run_REFUSAL_UNSPECIFIED] != 2 || refusals[pb.Run_REFUSAL_DECLINED] != 3 {
		t.Errorf("want two evaluated and three declined, got %v", refusals)
	}
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	s.runFor(time.Minute)
	if run := s.await(s.submit(whatIf(time.Minute))); run.Outcome != pb.Run_OUTCOME_EVALUATED {
		t.Errorf("a minute later the cap should have room, but got %v", run)
	}
}
