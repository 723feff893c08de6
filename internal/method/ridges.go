package method

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// The loop law decides how an area's export divides among its ties, and the area does not care until one of its lines is full.
// Under soft weights on its ties it passes round such a line as if each tie had a phase shifter, and that line's price
// takes a hundred rounds to rise. Under stiff ones no flow moves without a price, and the prices are never right.
//
// So the area is sent stiff weights, and the clearing takes them for true only along a few ridges. A full line makes
// the area's prices on its ties differ in one fixed proportion, so its recent quotes span those. In every other direction
// the curve is nearly flat, as the area's cost is. journal/hundreds-of-ties.md has the measurements.

// pricingCurve is an area's supply curve while its quotes are those of its relaxation.
func (m *market) pricingCurve(a *area) coupling.Curve {
	if !m.Sliding && (!m.steers(a) || !called(a)) {
		return m.curve(a)
	}
	return m.alongRidges(m.curve(a), a.Quotes)
}

// alongRidges flattens a curve in the directions that no quote shows. The quotes have a row for each tie, and the latest comes first.
func (m *market) alongRidges(c coupling.Curve, quotes []table.Table) coupling.Curve {
	if len(quotes) == 0 {
		return c
	}
	ties := len(quotes[0])
	c.Own, c.Net, c.Ridges = table.Each(c.Own, slices.Clone), slices.Clone(c.Net), make([]table.Table, len(c.Net))
	for t := range c.Net {
		weights := c.Own[:ties].Column(t)
		compliance := floats.Sum(table.Each(weights, func(weight float64) float64 { return 1 / weight }))
		f := m.flatnessIn(quotes[0], t, weights)
		c.Net[t] += (1 - f.share) / compliance
		c.Ridges[t] = m.ridges(quotes, t, weights, compliance, f)
		for i := range ties {
			c.Own[i][t] *= f.share
		}
	}
	return c
}

// ridges makes the quotes orthogonal to one price on all ties and to each other, in the metric of the weights. A
// direction in which they differ by little, or last did long ago, has only a share of those weights.
func (m *market) ridges(quotes []table.Table, t int, weights []float64, compliance float64, f flatness) (ridges table.Table) {
	const leastShare = 0.1
	s, roots := m.settings.Kirchhoff, table.Each(weights, math.Sqrt)
	basis := table.Table{table.Each(roots, func(root float64) float64 { return 1 / (root * math.Sqrt(compliance)) })}
	noise := f.ridgePrice * f.ridgePrice * compliance / float64(len(weights))
	for _, quote := range quotes {
		rest := floats.DivTo(make([]float64, len(weights)), quote.Column(t), roots)
		for _, known := range basis {
			floats.AddScaled(rest, -floats.Dot(rest, known), known)
		}
		square := floats.Dot(rest, rest)
		if share := square / (square + noise); share > leastShare && len(basis) < len(weights) {
			floats.Scale(1/math.Sqrt(square), rest)
			basis, ridges = append(basis, rest), append(ridges, floats.MulTo(make([]float64, len(weights)), rest, roots))
			floats.Scale(math.Sqrt(share*(1-f.share)), ridges[len(ridges)-1])
		}
		noise /= s.RidgeFading
	}
	return ridges
}

// holdTies raises the weights on the ties of an area that steers to where they belong in this round. Secants along its market flows would
// mislead, since its dispatch can hardly move most combinations of those.
func (p *pricing) holdTies(b *branch, a *area) {
	m, s := b.Market, b.run.Settings.Kirchhoff
	share, bySecants := p.tieShare(b), s.TieNets*median(a.Penalty.Net)
	m.setPenalty(a, func(t int) (net, split float64) {
		price := max(m.TypicalPrice, m.usualPrice(a, a.Latest.Multipliers[:a.Ties], t)/s.OrdinaryPrices)
		return a.Penalty.Net[t], max(a.Penalty.Split[t], share*max(bySecants, s.TieSlope*price*float64(a.Ties)/max(a.CapacityMW, 1)))
	})
}
