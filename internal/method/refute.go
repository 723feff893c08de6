package method

import (
	"math"
	"slices"
)

// The stopping test values a mismatch at the present prices. So a few MW that are lacking in a scarce hour pass it, and
// only confirming shows what they cost: one area gives in at a hundred times the price, as by shedding load. Areas that
// are all called in every round bid that up against each other. One with a stand-in is not called often enough, and
// may have had the power to spare. Such an agreement refutes the prices, so the run takes them up again from there.

// refutesPrices reports whether the agreement in the branch's market does, and then starts the run over.
func refutesPrices(b *branch) bool {
	r, e, s := b.run, b.run.Equilibrium, b.run.Settings.SlowAreas
	if holding(b) || r.Best != nil && !r.Best.Held || r.Refutations >= s.MostRefutations || e.Market.every(called) ||
		r.within(b.Market.gap(), s.RefutingGap) {
		return false
	}
	// Prices that have passed a strained period's own test stand, if relief.go or sparing.go can still ask a pinned area to ease the strain.
	relievable := slices.ContainsFunc(b.Market.Areas, pinned) && mayRelieve(b)
	doubtful := func(t int, movedMW float64) bool {
		tested := relievable && e.Market.leastWeight(t) > 0 && r.SlowCalls.Count < s.StrainedCalls
		return !tested && e.Market.leftOpen(t, movedMW)
	}
	refuted, m := false, e.Market.copy()
	m.LeastWeights, m.StrainedMW = make([]float64, m.coupling.Periods), make([]float64, m.coupling.Periods)
	copy(m.LeastWeights, e.Market.LeastWeights)
	copy(m.StrainedMW, e.Market.StrainedMW)
	for i, a := range m.Areas {
		refuted = m.learnStrain(a, b.Market.Areas[i], doubtful) || refuted
	}
	if refuted {
		r.Refutations++
		m.stiffen(1) // This raises the weights to their new floors.
		held := r.Best
		e.Market = m
		if r.reprice(); held != nil { // The base version's flows remain to be compared, as in negotiate.
			r.Best, held.Areas = held, nil
		}
	}
	return refuted
}

// learnStrain moves an area's supply curve to what it confirmed, in the periods in which it had to leave its last
// answer at far more than the usual price. It reports whether there were any.
func (m *market) learnStrain(a, confirmed *area, doubtful func(t int, movedMW float64) bool) bool {
	if confirmed.MarginalCosts == nil || a.Ties == 0 {
		return false
	}
	was, now := a.Latest, point{confirmed.Latest.ExportsMW, confirmed.MarginalCosts}
	slopes := make([]float64, m.coupling.Periods)
	for t := range slopes {
		movedMW := now.ExportsMW[:a.Ties].Net(t) - was.ExportsMW[:a.Ties].Net(t)
		rise := (was.Multipliers[:a.Ties].Net(t) - now.Multipliers[:a.Ties].Net(t)) / float64(a.Ties)
		if math.Abs(movedMW) > max(toleratedMW, m.noiseMW(a)) && doubtful(t, movedMW) && rise*movedMW > 0 && math.Abs(rise) > m.settings.Fix.TemperedPrices*m.usualPrice(a, was.Multipliers, t) {
			slopes[t], m.StrainedMW[t] = rise/movedMW, math.Abs(movedMW)
			m.LeastWeights[t] = max(m.LeastWeights[t], m.settings.SlowAreas.StrainShare*slopes[t])
		}
	}
	strained := func(t int) bool { return slopes[t] > 0 }
	a.Curve = point{splice(strained, now.ExportsMW, a.Curve.ExportsMW), splice(strained, now.Multipliers, a.Curve.Multipliers)}
	a.Latest = point{splice(strained, now.ExportsMW, was.ExportsMW), splice(strained, now.Multipliers, was.Multipliers)}
	if slices.Max(slopes) == 0 {
		return false
	}
	// Its curve is the chord between the two answers. A softer one would send the flows far past the first.
	m.setPenalty(a, func(t int) (net, split float64) { return max(a.Penalty.Net[t], slopes[t]), a.Penalty.Split[t] })
	return true
}

// leastWeight keeps the weights of such a period stiff. Under soft ones the same mismatch would pass the test again.
// But the true price may be far below the one that the strain showed, and a floor for that one would let the flows move only
// a few MW in a call. So the floor is no higher than one at which the same mismatch moves the present price by half.
func (m *market) leastWeight(t int) float64 {
	if m.LeastWeights == nil || m.LeastWeights[t] == 0 {
		return 0
	}
	price := 0.0
	for _, a := range m.Areas {
		if a.Ties > 0 {
			price = max(price, m.usualPrice(a, a.Curve.Multipliers, t))
		}
	}
	return min(m.LeastWeights[t], price/2/m.StrainedMW[t])
}

// strainedPricesAgree tests the dual residual in each of those periods. Stiff weights keep an area at its target whatever
// its own price is, and a mean over all periods would hide that. But an area whose whole units fix its flow has no
// one price, and under such weights a fraction of a MW looks like a wide difference for ever. So the test lapses after many calls.
func strainedPricesAgree(b *branch, chosen func(*area) bool) bool {
	m := b.Market
	if b.run.SlowCalls.Count >= m.settings.SlowAreas.StrainedCalls {
		return true
	}
	tolerance := m.settings.Price.MostLeniency * m.settings.IntegerOnly.DualTolerance
	return !m.anywhere(func(a *area, t int) bool {
		if m.leastWeight(t) == 0 || a.Ties == 0 || !chosen(a) {
			return false
		}
		off := (a.Latest.Multipliers[:a.Ties].Net(t) - a.Terms.Multipliers[:a.Ties].Net(t)) / float64(a.Ties)
		return math.Abs(off) > tolerance*m.usualPrice(a, a.Terms.Multipliers, t)
	})
}

// leftOpen reports whether pricing ended with much of that move still lacking in a period. Otherwise whole
// units have caused it since, and no price would mend that.
func (m *market) leftOpen(t int, movedMW float64) bool { return m.lackingMW(t)/movedMW > 0.5 }

// lackingMW is how much more the areas' latest answers import in a period than they export.
func (m *market) lackingMW(t int) (lackingMW float64) {
	for _, a := range m.Areas {
		lackingMW -= a.Latest.ExportsMW[:a.Ties].Net(t)
	}
	return lackingMW
}
