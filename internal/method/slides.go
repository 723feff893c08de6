package method

import (
	"cmp"
	"math"

	"tieline/internal/method/table"
)

// On a day with price spikes, a large study without loops prices along ridges too: see ridges.go. An area with a full line is steep in one direction between
// its ties and flat in the others, and one weight for them all lets the flows slide only tens of MW a round. Here nothing but the
// ridges holds a flow back, so the flat directions keep more of their weight. journal/calls-before-closing.md has the measurements.

// slides reports whether the market prices in that way. A slow area is sent the others' curves, which must then be true ones.
// On a day without a spike it would take as many rounds, and dearer clearings.
func (m *market) slides() bool {
	return m.large() && !m.coupling.Meshed() && m.every(called) && m.pricesExceed(m.settings.Price.ValuationRange)
}

// A flatness has the share of its weights that a curve keeps off the ridges, and the difference in price that makes half a ridge.
type flatness struct{ share, ridgePrice float64 }

// flatnessIn takes an area's latest quote, and its weights in the period.
func (m *market) flatnessIn(quote table.Table, t int, weights []float64) flatness {
	typical := cmp.Or(m.TypicalPrice, 1)
	if !m.Sliding || len(weights) == 0 {
		return flatness{m.settings.Kirchhoff.FlatShare, m.settings.Kirchhoff.RidgePrice * typical}
	}
	s, price := m.settings.Slide, typical+math.Abs(quote.Net(t))/float64(len(weights))
	return flatness{table.Clamp(price/s.FlattestMW/weights[0], s.FlatShare, 1), s.RidgePrice * math.Sqrt(price*typical)}
}

// firmTies raises the weights on an area's ties to a share of those under which it prices a full line at once.
func (m *market) firmTies(a *area, share float64) {
	s := m.settings.Kirchhoff
	least := share * s.TieSlope * m.TypicalPrice * float64(a.Ties) / max(a.CapacityMW, 1)
	m.setPenalty(a, func(t int) (net, split float64) {
		dearness := max(m.usualPrice(a, a.Latest.Multipliers, t)/(s.OrdinaryPrices*m.TypicalPrice), 1)
		return a.Penalty.Net[t], max(a.Penalty.Split[t], least*math.Sqrt(dearness))
	})
}

// softenTies is residual balancing (He et al. 2000). Stiff weights bring the flows together, and soft ones get the prices right.
// Those on the net exports stay, or a spike's price would stop short while hundreds of MW were still unbalanced.
func (p *pricing) softenTies(m *market) {
	factor := m.settings.Slide.Softening
	for _, a := range m.Areas {
		m.setPenalty(a, func(t int) (net, split float64) { return a.Penalty.Net[t], factor * a.Penalty.Split[t] })
	}
	p.Softened -= math.Log(factor)
}

// tieShare is that of their full weights which the ties have in this round. The first targets are far from what any area can do.
func (p *pricing) tieShare(b *branch) float64 {
	share, s := math.Exp(-p.Softened), b.run.Settings.Kirchhoff
	if !b.run.Base.Warm {
		share *= math.Pow(s.OpeningGrowth, float64(min(p.Rounds-s.OpeningRounds, 0)))
	}
	return share
}

// followRise stiffens an area's weights by as much as its prices have passed their earlier highs, and returns the new highs. Supply
// steepens with the price, and secants only trail that: a scarce hour's price would take half as many rounds again to climb.
func (m *market) followRise(a *area, asked point, highs []float64) []float64 {
	const calmPrices = 2 // typical ones, below which a rise counts for little
	levels := table.Row(m.coupling.Periods, func(t int) float64 {
		return math.Abs(asked.Multipliers[:a.Ties].Net(t))/float64(max(a.Ties, 1)) + calmPrices*m.TypicalPrice
	})
	if len(highs) > 0 {
		levels = table.Row(len(levels), func(t int) float64 { return max(levels[t], highs[t]) })
		m.rescale(a, func(t int) float64 { return levels[t] / highs[t] })
	}
	return levels
}
