package coordinator

import (
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
)

// addTail gives a proposal's flows their tails. A tie that cannot ramp from its last flow into the new periods' limits gets none.
func (l *Leader) addTail(r *run, proposal *records.Proposal) {
	if r.tailPeriods() == 0 {
		return
	}
	proposed := publish.Base{Version: &pb.Version{Key: proposal.Key, Flows: proposal.Flows}, Basis: proposal.Basis}
	from := int(r.grid.Periods - r.tailPeriods())
	// The roll opens earlier periods than the tail, and so takes no outage that begins with the tail for a trip.
	open := max(int(r.Request.FromPeriod)-int(r.tailPeriods()), 0)
	grid, err := gridrules.GridAfter(gridrules.LeaveOut(r.submittedGrid.Rolled, gridrules.Without(r.submittedGrid.Areas, r.grid.Areas)), open, proposed)
	if err != nil {
		return
	}
	past, stated := l.pastOf(r), proto.CloneOf(&pb.Grid{Ties: grid.Ties}).Ties
	wantedMW := table.Zeros(len(grid.Ties), int(r.tailPeriods()))
	var earlier []*pb.Flow
	if shift, leadsIn := past.Shift(r.horizon()); leadsIn {
		earlier = publish.FrozenFlows(past.Version.Flows, shift)
	}
	for k, tie := range grid.Ties {
		if flow := flowOn(tie.Name, proposal.Flows); flow != nil {
			wantedMW[k] = likeTheDayBefore(flow.Mw, from)
		}
		// A tail that stays is quick to confirm again. But an end that could not confirm it is given another to try.
		failed := func(area string) bool {
			return past.StandingVote(area) != nil && past.StandingVote(area).RolledStart == nil
		}
		was, held := flowOn(tie.Name, earlier).GetTailMw(), publish.IsHeld(tie, r.held)
		if len(was) == len(wantedMW[k]) && (held || !failed(tie.FromArea) && !failed(tie.ToArea)) {
			if copy(wantedMW[k], was); held {
				grid.Ties[k] = publish.Fixed(tie, slices.Concat(make([]float64, from), was))
			}
		}
		if grid.Ties[k].Reactance = nil; gridrules.HasRamp(tie) { // An end ramps from its own last flow.
			tie.RampMw[from] = max(tie.RampMw[from]-publish.ToleranceMW, 0)
		}
	}
	for _, flow := range proposal.Flows {
		flow.TailMw = make([]float64, r.tailPeriods())
	}
	for k, mw := range coupling.New(grid, from, proposed.FlowsIn(grid)...).Project(wantedMW) {
		tie, flow := grid.Ties[k], flowOn(grid.Ties[k].Name, proposal.Flows)
		if flow == nil {
			continue
		}
		for t := range flow.TailMw {
			flow.TailMw[t] = table.Clamp(mw[t], -tie.ReverseLimitMw[from+t], tie.LimitMw[from+t])
		}
		if frozen.CheckTie(stated[k], slices.Concat(flow.Mw[r.tailPeriods():], flow.TailMw), from) != nil {
			flow.TailMw = nil
		}
	}
}

// likeTheDayBefore continues a flow with its own periods from a given one on. The step from its last is spread over a quarter of
// those, since a plan ends with only the units on that its last period needs.
func likeTheDayBefore(mw []float64, from int) []float64 {
	tailMW, stepMW := slices.Clone(mw[from:]), mw[len(mw)-1]-mw[max(from-1, 0)]
	for t := range tailMW {
		tailMW[t] += stepMW * max(1-4*float64(t)/float64(len(tailMW)), 0)
	}
	return tailMW
}

// keepAbsentFlows leaves an absent area's flows as they were to the last bit, and their tails even if the grid no longer
// has data for them.
func (r *run) keepAbsentFlows(flows []*pb.Flow) {
	shift, _ := r.past.Shift(r.horizon())
	for _, area := range r.absent {
		for _, kept := range publish.FrozenFlows(publish.FlowsOn(publish.TiesOf(area, r.grid), r.past.Version.Flows), shift) {
			flow := flowOn(kept.Tie, flows)
			if flow.Mw = kept.Mw; shift == 0 || len(kept.TailMw) > 0 {
				flow.TailMw = kept.TailMw
			}
		}
	}
}

// tailPeriods counts those that the next roll adds, or is 0 if the run's version has no tail.
func (r *run) tailPeriods() uint32 {
	if rolled := r.submittedGrid.GetRolled(); rolled != nil {
		return uint32(r.horizon().PeriodAt(rolled.Start.AsTime()))
	}
	return 0
}

func flowOn(tie string, flows []*pb.Flow) *pb.Flow {
	if i := slices.IndexFunc(flows, func(flow *pb.Flow) bool { return flow.Tie == tie }); i >= 0 {
		return flows[i]
	}
	return nil
}
