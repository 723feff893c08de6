package frozen

import (
	"fmt"
	"math"

	pb "tieline/internal/gen/tieline/v1"
)

// These checks share no arithmetic with the method. Each is written so that a NaN fails.
const (
	// roundingMW is how far a valid plan may pass a tie's limit.
	roundingMW = 0.005 + 1e-9
	// agreedMW is how far apart a tie's ends may agree, and so how far a negotiation's flows may pass any limit.
	agreedMW = 0.5
)

// CheckFlows is the last guard before a version is proposed, however its flows were reached. It checks their open periods
// against each tie's limits and ramps, and against the shared limits. The grid has its outages applied.
func CheckFlows(grid *pb.Grid, flows []*pb.Flow, from int) error {
	byTie := map[string][]float64{}
	for _, flow := range flows {
		byTie[flow.Tie] = flow.Mw
	}
	for _, tie := range grid.Ties {
		if err := checkTie(tie, byTie[tie.Name], from, agreedMW); err != nil {
			return fmt.Errorf("the agreed %w", err)
		}
	}
	return checkSharedLimits(grid, byTie, from)
}

// CheckTie checks a flow that no end will validate against this tie, and so allows only for rounding. Its error begins
// with the word "flow".
func CheckTie(tie *pb.Tie, flowMW []float64, from int) error { return checkTie(tie, flowMW, from, 0) }

func checkTie(tie *pb.Tie, flowMW []float64, from int, slackMW float64) error {
	if len(flowMW) != len(tie.LimitMw) {
		return fmt.Errorf("flow on %s has %d periods, and not %d", tie.Name, len(flowMW), len(tie.LimitMw))
	}
	beyondMW := func(mw float64, period int) float64 {
		return max(mw-tie.LimitMw[period], -tie.ReverseLimitMw[period]-mw)
	}
	for period := from; period < len(flowMW); period++ {
		mw, before := flowMW[period], tie.FlowT0Mw
		if !(beyondMW(mw, period) <= slackMW+roundingMW) {
			return fmt.Errorf("flow of %.2f MW on %s in period %d is outside that tie's limits of %g to %g MW",
				mw, tie.Name, period, 0-tie.ReverseLimitMw[period], tie.LimitMw[period])
		}
		if period > 0 {
			before = &flowMW[period-1]
		}
		if len(tie.RampMw) == 0 || before == nil {
			continue
		}
		rampMW := tie.RampMw[period]
		if period == from && beyondMW(*before, max(period-1, 0)) > roundingMW { // Today's limits exclude the past: it has tripped.
			rampMW = max(rampMW, beyondMW(*before, period))
		}
		if stepMW := math.Abs(mw - *before); !(stepMW <= rampMW+slackMW+2*roundingMW) {
			return fmt.Errorf("flow on %s moves by %.2f MW into period %d, and that tie's ramp_mw is %g", tie.Name, stepMW, period, tie.RampMw[period])
		}
	}
	return nil
}

func checkSharedLimits(grid *pb.Grid, byTie map[string][]float64, from int) error {
	for period := from; period < int(grid.Periods) && len(grid.Limits) > 0; period++ {
		at := func(series []float64) float64 { return series[min(period, len(series)-1)] }
		exportsMW := map[string]float64{}
		for _, tie := range grid.Ties {
			exportsMW[tie.FromArea] += byTie[tie.Name][period]
			exportsMW[tie.ToArea] -= byTie[tie.Name][period]
		}
		for _, limit := range grid.Limits {
			excessMW := -at(limit.LimitMw)
			for _, tie := range limit.Ties {
				if mw := byTie[tie.Name]; mw != nil {
					excessMW += at(tie.Series) * mw[period]
				}
			}
			for _, area := range limit.NetExports {
				excessMW += at(area.Series) * exportsMW[area.Name]
			}
			if !(excessMW <= agreedMW) {
				return fmt.Errorf("the agreed flows would pass limit %s in period %d", limit.Name, period)
			}
		}
	}
	return nil
}
