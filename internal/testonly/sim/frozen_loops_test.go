package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/gateway/areafiles"
)

// tests/cluster/test_frozen_loops.py has real networks. Here the loop is two parallel ties of north's, which are both frozen.
func newWithALoop(t *testing.T) *story {
	s := newStory(t, 1)
	s.optIn(s.areas...)
	s.doubleATie(1)
	for _, g := range s.areas {
		s.loadConsenting(g, "")
	}
	s.wantCommitted(s.submit(from(evening, dayAhead(time.Minute))), 1)
	s.runFor(time.Second)
	t.Cleanup(func() { s.bringBack(s.north) })
	return s
}

func (s *story) doubleATie(reactance float64) {
	s.changeGrid(func(grid *pb.Grid) {
		grid.Ties[0].Reactance = &reactance
		twin := proto.CloneOf(grid.Ties[0])
		twin.Name += "-2"
		grid.Ties = slices.Insert(grid.Ties, 1, twin)
		s.acceptTies("", grid)
	})
}

func (s *story) loadConsenting(g *group, more string) {
	s.must(func() error {
		file := []byte(`{"standing_vote": true, "share_market_flows": true` + more + "}")
		_, err := areafiles.LoadArea(ctx, s.anyReplica(g), g.area, &pb.LoadAreaRequest{Json: file})
		return err
	})
}

func TestRunsGoOnWithoutAnAreaThatCarriesLoopFlows(t *testing.T) {
	s := newWithALoop(t)
	s.lose(s.north)
	s.wantAbsent(s.goOn(), absentAfter, "north")
	s.kill(s.coordinator.leader())
	s.wantAbsent(s.submit(keeping(1)), time.Minute, "north")
}

func TestNoVoteCoversAnotherReactanceInTheAreasLoops(t *testing.T) {
	s := newWithALoop(t)
	s.lose(s.north)
	s.doubleATie(2)
	s.wantUncovered(s.goOn(), "other reactances")
}

func TestNewFilesEndTheVoteOfAnAreaThatCarriesLoopFlows(t *testing.T) {
	s := newWithALoop(t)
	s.loadConsenting(s.north, `, "x-note": 1`)
	s.runFor(10 * time.Second)
	if vote := s.ownVote(s.north); !vote.Revoked || !strings.Contains(vote.Trouble, "market flows") {
		t.Errorf("north's operator is shown %v", vote)
	}
	s.lose(s.north)
	s.wantUncovered(s.goOn(), "revoked")
}

func TestNoRunUnderWayHoldsBackTheRevocationOfAnAreaThatCarriesLoopFlows(t *testing.T) {
	s := newWithALoop(t)
	s.lose(s.south)
	s.submit(from(evening, dayAhead(5*time.Minute)))
	s.runFor(time.Second)
	s.loadConsenting(s.north, `, "x-note": 1`)
	s.runFor(3 * time.Second)
	if vote := s.ownVote(s.north); !vote.Revoked {
		t.Errorf("north's operator is shown %v", vote)
	}
	s.bringBack(s.south)
}

func TestTheVoteOfAnAreaThatCarriesLoopFlowsCoversARoll(t *testing.T) {
	s := newWithALoop(t)
	s.lose(s.north)
	run := s.await(s.rollTo(midnight))
	if strings.Contains(run.GetReason(), "does not cover this run's periods") {
		t.Skip("known issue H1512: An area that carries loop flows cannot be held or absent across a roll, or after its own files have changed. It must take part in that one run.")
	}
	t.Errorf("known issue H1512 is gone, if this run committed: %v", run)
}
