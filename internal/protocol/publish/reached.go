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
	flowsMW, prices := map[string][]float64{}, map[string][]float64{}
	for _, flow := range detail.Flows {
		flowsMW[flow.Tie] = flow.Mw
	}
	for _, price := range detail.Run.GetShadowPrices() {
		prices[price.Limit] = price.PerMwh
	}
	limited := LimitedTies(detail.Grid)
	for _, limit := range detail.GetGrid().GetLimits() {
		weightOf := weightsOf(limit)
		for t, period := range reached.Periods {
			mw, isOwn := 0.0, false
			for _, tie := range limited[limit.Name] {
				if weight := weightOf(tie, t); weight != 0 {
					mw, isOwn = mw+weight*ValueAt(flowsMW[tie.Name], t, math.NaN()), isOwn || tie.FromArea == area || tie.ToArea == area
				}
			}
			switch limitMW, price := ValueAt(limit.LimitMw, t, math.NaN()), ValueAt(prices[limit.Name], t, math.NaN()); {
			case !isOwn || math.IsInf(limitMW, 1):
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

// weightsOf returns a limit's weights on the ties alone, since a net export is a sum of flows.
func weightsOf(limit *pb.Limit) func(tie *pb.Tie, period int) float64 {
	ties, areas := map[string][]float64{}, map[string][]float64{}
	for _, weight := range limit.Ties {
		ties[weight.Name] = weight.Series
	}
	for _, weight := range limit.NetExports {
		areas[weight.Name] = weight.Series
	}
	return func(tie *pb.Tie, t int) float64 {
		return ValueAt(ties[tie.Name], t, 0) + ValueAt(areas[tie.FromArea], t, 0) - ValueAt(areas[tie.ToArea], t, 0)
	}
}

// ValueAt reads a series that has a number for each period, one for all, or none.
func ValueAt(series []float64, period int, missing float64) float64 {
	if len(series) == 0 {
		return missing
	}
	return series[min(period, len(series)-1)]
}
