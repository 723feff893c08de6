package coordinator

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
)

// borderPrices gives an agreement's prices for a MWh, over the whole horizon. The periods before
// them keep the prices that the base version had, like its flows.
func borderPrices(grid *pb.Grid, agreed map[string]method.TiePrices, base []*pb.Price) (prices []*pb.Price) {
	join := func(past, perPeriod []float64) []float64 {
		perMWh := keptPast(past, int(grid.Periods)-len(perPeriod))
		for _, price := range perPeriod {
			perMWh = append(perMWh, price*60/grid.PeriodMinutes)
		}
		return perMWh
	}
	for _, tie := range grid.Ties {
		own, found := agreed[tie.Name]
		if !found {
			continue
		}
		var was *pb.Price
		if i := slices.IndexFunc(base, func(price *pb.Price) bool { return price.Tie == tie.Name }); i >= 0 {
			was = base[i]
		}
		prices = append(prices, &pb.Price{
			Tie: tie.Name, PerMwh: join(was.GetPerMwh(), own.Middle), SpreadPerMwh: join(was.GetSpreadPerMwh(), own.Spread),
		})
	}
	return prices
}

// physicalFlows extends an agreement's physical flows over the whole horizon in the same way.
func physicalFlows(grid *pb.Grid, agreed, base []*pb.Flow) (flows []*pb.Flow) {
	for _, flow := range agreed {
		var pastMW []float64
		if i := slices.IndexFunc(base, func(was *pb.Flow) bool { return was.Tie == flow.Tie }); i >= 0 {
			pastMW = base[i].Mw
		}
		flows = append(flows, &pb.Flow{Tie: flow.Tie, Mw: append(keptPast(pastMW, int(grid.Periods)-len(flow.Mw)), flow.Mw...)})
	}
	return flows
}

// keptPast returns the first periods of a series, with NaN for any that it lacks.
func keptPast(series []float64, periods int) []float64 {
	past := slices.Repeat([]float64{math.NaN()}, periods)
	copy(past, series)
	return past
}
