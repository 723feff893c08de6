package coordinator

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// An earlier release may have left the flows before a horizon only in the archive. While that cannot be read, each end
// ramps from its own record. If an outage may then make a tie trip, the leader asks the tie's ends for those records
// before it negotiates. See journal/bug-w1-carried-state.md.

// recalling is the part of a run that asks for them.
type recalling struct {
	// unrecalled has the areas that have yet to reply.
	unrecalled []string
	// recalled has the replies about the version recalledOf. One is nil if the area cannot say.
	recalled   map[string]*pb.StartingFlows
	recalledOf uint64
}

// withRecalledTrips gives each tie that may trip the ramp that both its ends need, or notes which ends have yet to say.
func (r *run) withRecalledTrips(grid *pb.Grid, past publish.Base) (*pb.Grid, error) {
	if r.recalledOf != past.Version.Number {
		r.recalled, r.recalledOf = map[string]*pb.StartingFlows{}, past.Version.Number
	}
	grid, unrecalled := proto.CloneOf(grid), map[string]bool{}
	for _, tie := range tiesThatMayTrip(r.submittedGrid, past) {
		k := slices.IndexFunc(grid.Ties, func(other *pb.Tie) bool { return other.Name == tie.Name })
		if k < 0 {
			continue
		}
		ramp, known, awaited := slices.Clone(tie.RampMw), false, false
		for _, area := range []string{tie.FromArea, tie.ToArea} {
			if reply, replied := r.recalled[area]; !replied {
				unrecalled[area], awaited = true, true
			} else if reply != nil {
				known = true
				for period, mw := range rampFrom(reply.Flows, tie, r.submittedGrid, past) {
					ramp[period] = max(ramp[period], mw)
				}
			}
		}
		if !known && !awaited {
			return nil, fmt.Errorf("%w, and neither end of %s can say what it carried: keep a period, or roll the horizon", publish.ErrCarriedArchived, tie.Name)
		}
		grid.Ties[k].RampMw = ramp
	}
	r.unrecalled = slices.Sorted(maps.Keys(unrecalled))
	return grid, nil
}

// rampFrom returns a tie's ramp under its outages, for an end that has this record. One that lacks the tie starts from flow_t0_mw.
func rampFrom(record []*pb.Flow, tie *pb.Tie, grid *pb.Grid, past publish.Base) []float64 {
	grid = &pb.Grid{Start: grid.Start, Periods: grid.Periods, PeriodMinutes: grid.PeriodMinutes, Outages: grid.Outages, Ties: []*pb.Tie{proto.CloneOf(tie)}}
	if flows := publish.FlowsOn(grid.Ties, record); len(flows) > 0 {
		grid.Ties[0].FlowT0Mw = &flows[0].Mw[0]
	}
	return withOutages(grid, 0, past).Ties[0].RampMw
}

func asksForStartingFlows(order *pb.Instruction) bool {
	return order.GetOrder().GetHold().GetStartingFlows()
}

// recallStartingFlows asks the areas that have yet to reply, and begins the negotiation once all have.
func (l *Leader) recallStartingFlows(r *run) {
	if len(r.unrecalled) == 0 || r.phase != negotiating {
		return
	}
	awaited := slices.DeleteFunc(slices.Clone(r.unrecalled), func(area string) bool { _, replied := r.recalled[area]; return replied })
	if len(awaited) == 0 {
		l.negotiate(r, l.inherited(r))
		awaited = r.unrecalled
	}
	for _, area := range awaited {
		if !r.orders.awaits(area) {
			l.order(r, area, &pb.Order{Branch: publish.HoldBranch, Want: &pb.Order_Hold{Hold: &pb.HoldQuestion{StartingFlows: true}}})
		}
	}
	if len(awaited) > 0 {
		history := r.progress.GetHistory()
		r.progress = r.total(r.negotiation.Progress())
		r.progress.History, r.progress.WaitingFor = history, awaited
	}
}

// noteStartingFlows only records a reply, because an effect may be using the negotiation.
func (r *run) noteStartingFlows(area string, open *pb.Instruction, reply *pb.StartingFlows) {
	r.orders.remove(area, open)
	if slices.ContainsFunc(reply.GetFlows(), func(flow *pb.Flow) bool { return len(flow.GetMw()) != 1 || !finite(flow.Mw[0]) }) {
		reply = nil
	}
	r.recalled[area] = reply
}
