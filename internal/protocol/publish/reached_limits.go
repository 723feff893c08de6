package publish

import (
	"cmp"
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// reachedMW is how far inside a limit that binds the agreed flows may lie.
const reachedMW = 0.5

// ReachedLimits returns the shared limits that hold an area's ties. It goes only by the flows and prices that the detail has,
// so it reveals nothing that has been taken out of that.
func ReachedLimits(area string, detail *pb.GetDetailResponse) *pb.ReachedLimits {
	reached := &pb.ReachedLimits{}
	for range detail.GetGrid().GetPeriods() {
		reached.Periods = append(reached.Periods, &pb.ReachedLimits_Period{})
	}
	prices := map[string][]float64{}
	for _, price := range detail.Run.GetShadowPrices() {
		prices[price.Limit] = price.PerMwh
	}
	for _, limit := range detail.GetGrid().GetLimits() {
		sumsMW, own := LimitedSums(limit, detail.Grid, detail.Flows, area)
		for t, period := range reached.Periods {
			mw := sumsMW[t]
			switch limitMW, price := ValueAt(limit.LimitMw, t, math.NaN()), ValueAt(prices[limit.Name], t, math.NaN()); {
			case !own[t] || math.IsInf(limitMW, 1):
			case price > 0 || mw >= limitMW-reachedMW:
				period.Reached = append(period.Reached, &pb.ReachedLimits_Reached{Limit: limit.Name, LimitMw: limitMW, ShadowPerMwh: price})
			case math.IsNaN(mw):
				period.Hidden++
			}
		}
	}
	for _, period := range reached.Periods {
		slices.SortStableFunc(period.Reached, func(a, b *pb.ReachedLimits_Reached) int { return cmp.Compare(b.ShadowPerMwh, a.ShadowPerMwh) })
	}
	return reached
}

// LimitedSums returns, by period, what a limit bounds, and whether it weighs on one of an area's ties. A sum is NaN if it
// needs a flow that is not given.
func LimitedSums(limit *pb.Limit, grid *pb.Grid, flows []*pb.Flow, area string) (sumsMW []float64, own []bool) {
	ties, areas, flowsMW := map[string][]float64{}, map[string][]float64{}, map[string][]float64{}
	for _, weight := range limit.Ties {
		ties[weight.Name] = weight.Series
	}
	for _, weight := range limit.NetExports {
		areas[weight.Name] = weight.Series
	}
	for _, flow := range flows {
		flowsMW[flow.Tie] = flow.Mw
	}
	sumsMW, own = make([]float64, grid.Periods), make([]bool, grid.Periods)
	for _, tie := range grid.Ties {
		direct, from, to, flowMW := ties[tie.Name], areas[tie.FromArea], areas[tie.ToArea], flowsMW[tie.Name]
		for t := 0; t < len(own) && len(direct)+len(from)+len(to) > 0; t++ {
			if weight := ValueAt(direct, t, 0) + ValueAt(from, t, 0) - ValueAt(to, t, 0); weight != 0 {
				sumsMW[t] += weight * ValueAt(flowMW, t, math.NaN())
				own[t] = own[t] || tie.FromArea == area || tie.ToArea == area
			}
		}
	}
	return sumsMW, own
}

// ValueAt reads a series that has a number for each period, one for all, or none.
func ValueAt(series []float64, period int, missing float64) float64 {
	if len(series) == 0 {
		return missing
	}
	return series[min(period, len(series)-1)]
}
