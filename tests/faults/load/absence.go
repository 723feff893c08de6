package load

import (
	"context"
	"maps"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// RevokeVote has a dispatcher revoke an area's standing vote.
func (l *Load) RevokeVote(area string) {
	l.anyOf(l.cluster.Members(record.Coordinator), func(node *testbed.Node) record.Call {
		call := record.Call{Op: record.RevokeVote, Node: node.Name, Absent: area}
		return l.perform(call, runTimeout, func(ctx context.Context, _ *record.Call) error {
			_, err := node.Coordinator.RevokeStandingVote(ctx, &pb.RevokeStandingVoteRequest{Area: area})
			return err
		})
	})
}

// TryWithout makes one run that would go on without any area that has a standing vote.
func (l *Load) TryWithout(deadline time.Duration) {
	r, last := l.request("without"), l.inForce()
	r.AllowHold, r.Scenario, r.FromPeriod, r.Deadline = true, last.Scenario, last.FromPeriod, deadline
	l.dispatch(r)
}

func (l *Load) readInForce(node *testbed.Node, _ uint64) record.Call {
	call := record.Call{Op: record.ReadInForce, Node: node.Name}
	return l.perform(call, readTimeout, func(ctx context.Context, call *record.Call) error {
		reply, err := node.Gateway.GetSchedule(ctx, &pb.GetScheduleRequest{InForce: true})
		if err == nil {
			call.Version, call.Body = reply.GetSchedule().GetVersion(), l.keepFlows(reply.GetSchedule().GetFlows())
			for _, flow := range reply.GetSchedule().GetFlows() {
				flow.Mw = slices.Concat(flow.Mw, flow.TailMw)[len(flow.TailMw):]
			}
			call.Rolled = l.keepFlows(reply.GetSchedule().GetFlows())
		}
		return err
	})
}

// keepReadingVotes notes what one replica says of them. A gateway revokes its own without any client.
func (l *Load) keepReadingVotes(node *testbed.Node) {
	for l.ctx.Err() == nil {
		l.perform(record.Call{Op: record.ReadVotes, Node: node.Name}, runTimeout, func(ctx context.Context, call *record.Call) error {
			status, err := node.Status(ctx)
			for _, vote := range status.GetStandingVotes() {
				call.Votes = append(call.Votes, record.Vote{
					Area: vote.Area, Version: vote.Version, CoversRoll: vote.RolledStart != nil, Revoked: vote.Revoked, Replanning: vote.Replanning,
					Trouble: vote.Trouble,
				})
			}
			return err
		})
		Sleep(l.ctx, time.Second)
	}
}

// tiesThatTrip leaves out the first voter's. A trip of its tie stops all runs without an area, and outages are frequent.
func (l *Load) tiesThatTrip(ties map[string]record.Tie) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(ties)), func(name string) bool {
		return len(l.voters) > 0 && (ties[name].From == l.voters[0] || ties[name].To == l.voters[0])
	})
}

// DemandAll waits until a run has committed in which every area took part.
func (l *Load) DemandAll() error {
	r := l.request("all")
	return l.awaitAfter(func() { l.dispatches.Go(func() { l.dispatch(r) }) }, record.MustCommit, "")
}

// Voters are the areas that give standing votes.
func (l *Load) Voters() []string { return l.voters }

// NonVoters are the others.
func (l *Load) NonVoters() []string {
	return slices.DeleteFunc(slices.Clone(l.cluster.Groups()[1:]), func(area string) bool { return slices.Contains(l.voters, area) })
}
