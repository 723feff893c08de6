package method

import (
	"math"
	"slices"

	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// Pricing stops on money, so a lack of a few MW in a large system can pass unseen. It shows when the pump cannot close it.

// noteMiss counts the rounds in a row in which every area has had its say, and that have closed nothing.
func (c *confirming) noteMiss(b *branch) {
	if mw := b.Market.totalMismatchMW(); c.PinnedRound == b.StageRounds || b.Market.every(called) {
		if c.Stalls++; c.MissedMW == 0 || mw < c.MissedMW-toleratedMW/2 {
			c.Stalls = 0
		}
		c.MissedMW = mw
	}
}

// triesAProof opens a certificate, once in each attempt of a run that has no agreement, when the pump stalls or is given up.
func (c *confirming) triesAProof(b *branch) bool {
	r, enough := b.run, b.run.Settings.Confirm.ExactRounds
	if r.Budget.anySlow() || r.Budget.roundsAreLong() {
		enough = 2
	}
	if c.Stalls < enough && !c.Pump.inVain(b) || c.TriedAProof || r.Best != nil || holding(b) {
		return false
	}
	c.TriedAProof = true
	askAlong(b, c.Pump.unbalancedZones(b))
	return true
}

// unbalancedZones guesses the direction in which the multipliers would run away, from the periods that the pump could
// not close. It is the same on every tie of the areas that could still have passed the mismatch among themselves.
// Where a shared limit stops them, its toll brings the direction down to zero at the far end.
func (p *pump) unbalancedZones(b *branch) table.Table {
	m := b.Market
	direction, mismatchesMW := table.Zeros(len(m.coupling.Ties), m.coupling.Periods), m.mismatchesMW()
	free, tolls := m.coupling.FreeTies(m.FlowsMW, exactMW/10), table.Zeros(len(direction), m.coupling.Periods)
	excessesMW := m.coupling.ExcessesMW(m.FlowsMW)
	blocked := m.coupling.Tolls(excessesMW.Map(func(l, t int) float64 { return max(excessesMW[l][t]+toleratedMW, 0) }))
	for t, misses := range p.Misses {
		closed := m.every(confirmed) && !slices.ContainsFunc(mismatchesMW, func(row []float64) bool { return math.Abs(row[t]) > exactMW })
		if closed || 2*misses < slices.Max(p.Misses) {
			continue
		}
		sign, zone := math.Copysign(1, p.Pushes.Net(t)), []*area{}
		for _, a := range m.Areas {
			if a.shortIn(t) {
				sign, zone = -1, append(zone, a)
			} else if slices.ContainsFunc(a.Ends, func(end coupling.End) bool {
				return p.Pushes[end.Tie][t] != 0 && m.isFree(end.Tie, t) && (free[t][end.Tie] || sign*end.Sign*blocked[end.Tie][t] > 0)
			}) {
				zone = append(zone, a)
			}
		}
		for k, pushes := range p.Pushes {
			if pushes[t] != 0 {
				direction[k][t] = sign
			}
		}
		for n := 0; n < len(zone) && b.Attempt.Number%2 == 0; n++ { // Every other attempt allows for networks that cannot pass it.
			for i, end := range zone[n].Ends[:zone[n].Ties] {
				direction[end.Tie][t] = sign
				if m.isFree(end.Tie, t) {
					tolls[end.Tie][t] += end.Sign * sign
				}
				if other, _ := m.neighbour(zone[n], i); free[t][end.Tie] && !slices.Contains(zone, other) {
					zone = append(zone, other)
				}
			}
		}
	}
	middles := direction.Map(func(k, t int) float64 { return direction[k][t] * (1 - math.Abs(tolls[k][t])/2) })
	return append(middles, m.coupling.ShadowPrices(m.FlowsMW, tolls)...)
}
