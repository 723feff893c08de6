package gridrules

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/protocol/publish"
)

// A tie has tripped if today's limits exclude even its flow in the period before a run's first open one. In a run from
// period 0 the ends and the method lack that period's limits, and go by those of period 0. So they would take any
// narrowing that the ramp cannot follow for a trip, and the coordinator must tell the two apart.

// TakenForTripped begins a warning. The rest gives a tie's flow away, so operators are not shown it.
const TakenForTripped = "the run takes a tie for tripped, since its first step can no longer be avoided"

// BeyondRamp begins a reason that goes on to give the tie's flow, which other areas may not know.
const BeyondRamp = "a tie cannot ramp into its limits"

var ErrBeyondRamp = errors.New(BeyondRamp)

// tiesBefore returns the limits in the period before a placed grid's horizon. It leaves out a tie for which the
// grid has none or those of period 0 say the same, and one that was out and so may move as it must.
func tiesBefore(grid, placed *pb.Grid) (ties []*pb.Tie) {
	earlier := publish.HorizonOf(placed, placed.Start)
	earlier.Start = earlier.Start.Add(-earlier.Period)
	wasOut := func(o *pb.TieOutage) bool { return o.From != nil && touches(o, earlier, 0) }
	if span := grid.ForgottenOutages; span != nil && wasOut(span) {
		return nil
	}
	for k, tie := range placed.Ties {
		was := tieOver(grid, grid.Ties[k], earlier.Start, 1)
		gap, _ := firstGap(grid, grid.Ties[k], earlier.Start, 0, 1)
		same := was.LimitMw[0] == tie.LimitMw[0] && was.ReverseLimitMw[0] == tie.ReverseLimitMw[0]
		out := slices.ContainsFunc(grid.Outages, func(o *pb.TieOutage) bool { return o.Tie == tie.Name && wasOut(o) })
		if HasRamp(tie) && gap == nil && !same && !out {
			ties = append(ties, &pb.Tie{Name: tie.Name, LimitMw: was.LimitMw, ReverseLimitMw: was.ReverseLimitMw})
		}
	}
	return ties
}

// checkFirstSteps checks that each tie which has not tripped can ramp from its starting flow into the limits of period 0.
// The grid has its outages applied, and the flows may be off by rounding.
func checkFirstSteps(grid *pb.Grid, before []*pb.Tie, starting []*pb.Flow) error {
	for _, was := range before {
		k := slices.IndexFunc(grid.Ties, func(tie *pb.Tie) bool { return tie.Name == was.Name })
		flows := publish.FlowsOn([]*pb.Tie{was}, starting)
		if k < 0 || len(flows) == 0 || !HasRamp(grid.Ties[k]) {
			continue
		}
		tie, mw := grid.Ties[k], flows[0].Mw[0]
		if stepMW := beyondFirstLimits(tie, mw); beyondFirstLimits(was, mw) <= coupling.RoundingMW && stepMW > tie.RampMw[0]+coupling.RoundingMW {
			return beyondRamp(tie, stepMW, 0)
		}
	}
	return nil
}

// JudgeRamps says why a run's ties have no flows within their ramps. `submitted` is its grid before GridAfter.
// Readiness asks the same of the runs that it drafts.
func JudgeRamps(run *pb.Run, grid, submitted *pb.Grid, past publish.Base) error {
	from := int(run.Request.FromPeriod)
	starting := past.StartingFlows(grid.Ties, publish.HorizonOf(grid, grid.Start), from)
	if from == 0 {
		if err := judgeFirstSteps(run, grid, submitted.TiesBefore, starting, past); err != nil {
			return err
		}
	}
	// Until a run continues a version, flow_t0_mw is no published flow from which a tie could have tripped.
	mayTrip := from > 0 || grid.Start != nil && past.Version.GetNumber() > 0
	for _, tie := range grid.Ties {
		before := tie.FlowT0Mw
		if flows := publish.FlowsOn([]*pb.Tie{tie}, starting); len(flows) > 0 {
			before = &flows[0].Mw[0]
		} else if from > 0 {
			before = nil
		}
		if err := checkReach(tie, before, from, mayTrip); err != nil {
			return err
		}
	}
	return nil
}

// checkReach follows the range of flows that a tie's ramps reach, with the allowances of its ends' workers.
func checkReach(tie *pb.Tie, beforeMW *float64, from int, mayTrip bool) error {
	if !HasRamp(tie) {
		return nil
	}
	least, most := math.Inf(-1), math.Inf(1)
	if beforeMW != nil {
		mw := *beforeMW
		if before := max(from-1, 0); mayTrip && max(mw-tie.LimitMw[before], -tie.ReverseLimitMw[before]-mw) > coupling.RoundingMW {
			mw = min(max(mw, -tie.ReverseLimitMw[from]-tie.RampMw[from]), tie.LimitMw[from]+tie.RampMw[from])
		}
		least, most = mw, mw
	}
	for t := from; t < len(tie.RampMw); t++ {
		low, high, ramp := -tie.ReverseLimitMw[t], tie.LimitMw[t], tie.RampMw[t]
		if stepMW := max(least-high, low-most); stepMW > ramp+coupling.RoundingMW {
			return beyondRamp(tie, stepMW, t)
		}
		least, most = max(least-ramp-coupling.RoundingMW, low), min(most+ramp+coupling.RoundingMW, high)
	}
	return nil
}

func beyondRamp(tie *pb.Tie, stepMW float64, period int) error {
	return fmt.Errorf("%w: %s would have to move by %.2f MW into period %d, and its ramp_mw is %g: "+
		"raise that in grid.json, or record an outage if the tie has tripped", ErrBeyondRamp, tie.Name, stepMW, period, tie.RampMw[period])
}

// judgeFirstSteps refuses only a step that can still be avoided.
func judgeFirstSteps(run *pb.Run, grid *pb.Grid, before []*pb.Tie, starting []*pb.Flow, past publish.Base) error {
	err := checkFirstSteps(grid, before, starting)
	if err == nil {
		return nil
	}
	// No later slot could avoid the step either, so to refuse would leave the whole horizon without a schedule.
	hasBegun := run.Slot != nil && !run.Slot.Closes.AsTime().Before(grid.Start.AsTime())
	if !hasBegun && checkFirstSteps(withCommittedSteps(grid, starting, past), before, starting) != nil {
		return err
	}
	Warn(run, "%s: %v", TakenForTripped, err)
	return nil
}

// withCommittedSteps lets each tie make again the first step that a version on the same horizon has made into today's limits.
func withCommittedSteps(grid *pb.Grid, starting []*pb.Flow, past publish.Base) *pb.Grid {
	if shift, leadsIn := past.Shift(publish.HorizonOf(grid, grid.Start)); !leadsIn || shift != 0 {
		return grid
	}
	grid, committed := proto.CloneOf(grid), past.FlowsIn(grid)
	for _, tie := range grid.Ties {
		from, to := publish.FlowsOn([]*pb.Tie{tie}, starting), publish.FlowsOn([]*pb.Tie{tie}, committed)
		if HasRamp(tie) && len(from) > 0 && len(to) > 0 && len(to[0].Mw) > 0 && beyondFirstLimits(tie, to[0].Mw[0]) <= coupling.RoundingMW {
			tie.RampMw[0] = max(tie.RampMw[0], math.Abs(to[0].Mw[0]-from[0].Mw[0]))
		}
	}
	return grid
}

func beyondFirstLimits(tie *pb.Tie, mw float64) float64 {
	return max(mw-tie.LimitMw[0], -tie.ReverseLimitMw[0]-mw)
}
