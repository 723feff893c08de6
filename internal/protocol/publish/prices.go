package publish

import (
	"math"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
)

// End prices travel with their tie's flow. So the certificate covers them, each area keeps those of its own ties, and a
// restore recovers them.

// PricedFlows returns the flows with their ties' end prices.
func PricedFlows(flows []*pb.Flow, prices []*pb.Price) (priced []*pb.Flow) {
	for _, flow := range flows {
		priced = append(priced, &pb.Flow{Tie: flow.Tie, Mw: flow.Mw})
		if i := slices.IndexFunc(prices, func(price *pb.Price) bool { return price.Tie == flow.Tie }); i >= 0 {
			priced[len(priced)-1].Prices = &pb.EndPrices{
				FromPerMwh: withOneNaN(prices[i].FromPerMwh), ToPerMwh: withOneNaN(prices[i].ToPerMwh), Agreed: prices[i].Agreed,
			}
		}
	}
	return priced
}

// withOneNaN gives every unknown price the bits that it has after a passage through JSON, since a hash covers them.
func withOneNaN(series []float64) []float64 {
	series = slices.Clone(series)
	for t, price := range series {
		if math.IsNaN(price) {
			series[t] = math.NaN()
		}
	}
	return series
}

// PricesOf returns a version's border prices. One that a restore has rebuilt has them only in its flows.
func PricesOf(flows []*pb.Flow, basis *records.Basis) (prices []*pb.Price) {
	if len(basis.GetPrices()) > 0 {
		return basis.Prices
	}
	for _, flow := range flows {
		if ends := flow.Prices; ends != nil {
			price := &pb.Price{Tie: flow.Tie, FromPerMwh: ends.FromPerMwh, ToPerMwh: ends.ToPerMwh, Agreed: ends.Agreed}
			DeriveMiddles(price, 0)
			prices = append(prices, price)
		}
	}
	return prices
}

// DeriveMiddles sets the middles and the spreads from a period on. Earlier ones stay, since they may be from a
// version that has no end prices.
func DeriveMiddles(price *pb.Price, first int) {
	price.PerMwh, price.SpreadPerMwh = KeptPast(price.PerMwh, first), KeptPast(price.SpreadPerMwh, first)
	for t := first; t < min(len(price.FromPerMwh), len(price.ToPerMwh)); t++ {
		from, to := price.FromPerMwh[t], price.ToPerMwh[t]
		price.PerMwh, price.SpreadPerMwh = append(price.PerMwh, (from+to)/2), append(price.SpreadPerMwh, to-from)
	}
}

// KeptPast returns the first periods of a series, with NaN for any that it lacks.
func KeptPast(series []float64, periods int) []float64 {
	past := slices.Repeat([]float64{math.NaN()}, periods)
	copy(past, series)
	return past
}
