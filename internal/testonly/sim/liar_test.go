package sim

import (
	"context"
	"errors"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

// liar is one of the coordinator's three replicas. As a follower it knows what has been decided, and which
// plans the areas have been asked to prepare, but not the secret of a run that has not committed.
type liar struct {
	*schedule
	lying bool
	// silent says that it only ever keeps versions back, and is always the quickest to reply.
	silent bool
	// proposed has the version that each area was last asked to vote for.
	proposed map[string]*pb.Version
}

func TestSchedulesWithALyingReplica(t *testing.T) {
	// Only about one schedule in 300 exposes a gateway that asks a single replica.
	simulateAll(t, *schedules/2, simulate, lyingReplica)
}

func lyingReplica(s *schedule) {
	l := &liar{schedule: s, lying: true, silent: s.chance(0.3), proposed: map[string]*pb.Version{}}
	s.liar, s.weather.loss = l, max(s.weather.loss, 0.15) // An area must miss some news to need an inquiry.
	s.after(storm, nil, func() { l.lying = false })
	for _, g := range s.areas {
		s.kill(g.leader()) // The next has a majority to ask.
	}
	if s.chance(0.2) { // Then only a majority can vouch for the versions that it has missed.
		lost := pick(&s.scheduler, s.areas...)
		s.planRestore(func() func() { return s.backUp(lost) })
	}
	s.alsoOnStep = func(at step) {
		if prepare := at.instruction.GetOrder().GetPrepare(); prepare != nil && at.kind == endSend {
			l.proposed[at.area] = &pb.Version{Number: prepare.Key.BaseVersion + 1, Key: prepare.Key, Flows: prepare.Flows}
		}
		if at.report.GetVote() == pb.Vote_VOTE_PREPARED && at.kind == endSend && l.lying && !l.silent && l.proposed[at.area] != nil {
			key := l.proposed[at.area].Key
			news := l.lie(at.area, &pb.Inquiry{InstalledVersion: key.BaseVersion, Runs: []string{key.Run}}, key.BaseVersion)
			instruction := &pb.Instruction{Epoch: at.report.Epoch, Body: &pb.Instruction_Decisions{Decisions: news}}
			s.after(s.latency(), &at.leader.process, func() { at.leader.gateway.Receive(instruction) })
		}
	}
}

// lie says that every run is over, and may add a version: the one that the area has voted for, or one that it never saw.
func (l *liar) lie(area string, inquiry *pb.Inquiry, latest uint64) *pb.Decisions {
	installed := inquiry.InstalledVersion
	lie := &pb.Decisions{LatestVersion: latest}
	for _, run := range inquiry.Runs {
		lie.Endings = append(lie.Endings, &pb.Decisions_Ending{Run: run})
	}
	invented := &pb.Version{Number: installed + 1, Key: &pb.PlanKey{Run: "invented", BaseVersion: installed}}
	for _, flow := range l.proposed[area].GetFlows() {
		invented.Flows = append(invented.Flows, &pb.Flow{Tie: flow.Tie, Mw: slices.Repeat([]float64{-1}, len(flow.Mw))})
	}
	if version := pick(&l.scheduler, nil, invented, l.proposed[area]); version.GetNumber() == installed+1 {
		lie.LatestVersion, lie.Versions = max(latest, version.Number), []*pb.Version{version}
	}
	return lie
}

// first is the reply of whichever replica is the quickest.
func (l *liar) first(g *group, inquiry *pb.Inquiry, truth *pb.Decisions) *pb.Decisions {
	if l.lying && truth != nil && l.silent {
		return &pb.Decisions{LatestVersion: inquiry.InstalledVersion, OpenRuns: truth.OpenRuns}
	} else if l.lying && truth != nil && l.chance(0.5) {
		return l.lie(g.area, inquiry, truth.LatestVersion)
	}
	return truth
}

// poller is a gateway's Poll, in a world with a liar. That is the first to reply.
func (w *world) poller(g *group) func(context.Context, *pb.Inquiry, func(*pb.Decisions) bool) error {
	if w.liar == nil {
		return nil
	}
	return func(_ context.Context, inquiry *pb.Inquiry, agrees func(*pb.Decisions) bool) error {
		agreed := 0
		for replica := range groupSize {
			reply, err := w.askCoordinator(ctx, g, inquiry)
			if err == nil && inquiry.WantsEpoch {
				reply.Epoch = w.coordinator.epoch
			}
			if replica == 0 {
				reply = w.liar.first(g, inquiry, reply)
			}
			if err == nil && agrees(reply) {
				if agreed++; agreed > groupSize/2 {
					return nil
				}
			}
		}
		return errors.New("no majority agrees")
	}
}
