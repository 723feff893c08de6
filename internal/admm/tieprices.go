package admm

// TiePrices are what a MW for one period was worth on a tie when pricing ended, from FromPeriod on.
type TiePrices struct {
	// Middle is the price at which both areas proved their bounds.
	Middle []float64
	// Spread is the price in the tie's to_area less that in its from_area.
	Spread []float64
}

// tiePrices negates the multipliers, which are what an area pays to export.
func (r *Run) tiePrices() map[string]TiePrices {
	converged := r.Pricing.Converged
	if converged == nil {
		return nil
	}
	spreads := newTable(len(r.Ties), r.Periods)
	for i, a := range r.Areas {
		for row, e := range a.Ends {
			for t, multiplier := range converged.Curves[i].Multipliers[row] {
				spreads[e.Tie][t] += e.Sign * multiplier
			}
		}
	}
	middles := tabulate(len(r.Ties), r.Periods, func(k, t int) float64 { return -r.Pricing.Prices[k][t] })
	prices := make(map[string]TiePrices, len(r.Ties))
	for k, tie := range r.Ties {
		prices[tie.Name] = TiePrices{Middle: middles[k], Spread: spreads[k]}
	}
	return prices
}
