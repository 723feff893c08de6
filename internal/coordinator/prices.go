package coordinator

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// borderPrices turns an agreement's multipliers into prices over the whole horizon. The periods
// before them keep the prices that the base version had, like its flows.
func borderPrices(grid *pb.Grid, multipliers map[string][]float64, base []*pb.Price) []*pb.Price {
	var prices []*pb.Price
	for _, tie := range grid.Ties {
		own := multipliers[tie.Name]
		if len(own) == 0 {
			continue
		}
		perMWh := slices.Repeat([]float64{math.NaN()}, int(grid.Periods)-len(own))
		if i := slices.IndexFunc(base, func(price *pb.Price) bool { return price.Tie == tie.Name }); i >= 0 {
			copy(perMWh, base[i].PerMwh)
		}
		for _, multiplier := range own {
			// A multiplier is what an area pays to export a MW for one period.
			perMWh = append(perMWh, -multiplier*60/grid.PeriodMinutes)
		}
		prices = append(prices, &pb.Price{Tie: tie.Name, PerMwh: perMWh})
	}
	return prices
}
