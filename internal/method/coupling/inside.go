package coupling

import (
	"math"
	"slices"
	"sync/atomic"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/boxqp"
	"tieline/internal/method/table"
)

// A Cut bounds a weighted sum of flows from above. It may span periods, and it gives way at its Price for each MW.
type Cut struct {
	Terms         []Term
	MostMW, Price float64
	// SlackMW is an excess that is by itself no reason to move any flow.
	SlackMW float64
	// Cuts with one Owner bound a copy of the flows, which leaves them by Give times what their multipliers move the flows.
	Owner int
	Give  float64
}

// ExcessMW is how far some flows pass the cut.
func (cut *Cut) ExcessMW(flowsMW table.Table) float64 {
	sum := -cut.MostMW
	for _, term := range cut.Terms {
		sum += term.Weight * flowsMW[term.Tie][term.Period]
	}
	return sum
}

// Inside returns the allowed flows that minimise half the squared distance from the wanted ones, plus what the cuts charge for
// any excess. It also returns the cuts with their multipliers as their prices, and after them the limits and ramps that it met.
// It ignores the loop law.
//
// Most cuts and limits are far from binding. So it takes in those that the flows come near, and goes on until they pass no other.
// journal/closing.md has the measurements.
func (c *Coupling) Inside(wantedMW table.Table, cuts []Cut) (flowsMW table.Table, priced []Cut) {
	const mostPasses, hardness, accuracy, noiseShare, nearShare = 12, 1e3, 1e-3, 0.02, 0.1
	const roughPasses, roughMW = 2, 20
	hardPrice := hardness
	all, multipliers, taken := slices.Clone(cuts), make([]float64, len(cuts)), make([]bool, len(cuts))
	for _, cut := range cuts {
		hardPrice = max(hardPrice, hardness*cut.Price)
	}
	knownLimits := map[[3]int]bool{}
	flowsMW = wantedMW
	for pass := range mostPasses {
		// The largest excess in a period says how far its flows may yet move, and how accurately they need to be found.
		passedMW, movedMW := make([]float64, c.Periods), flowsMW.Minus(wantedMW)
		notePassed := func(cut *Cut) {
			mw := cut.ExcessMW(flowsMW)
			for _, term := range cut.Terms {
				if t := term.Period; mw > passedMW[t] && mw > max(negligibleMW, cut.SlackMW) && !movedMW.Exceeds(t, mw/noiseShare) {
					passedMW[t] = mw
				}
			}
		}
		c.eachLimit(flowsMW, make([]float64, c.Periods), func(name [3]int, cut Cut) {
			if !knownLimits[name] {
				notePassed(&cut)
			}
		})
		for n := range cuts {
			if !taken[n] {
				notePassed(&cuts[n])
			}
		}
		// Each pass is as dear as the first. After long moves the areas will show other walls anyway, and Project mends the limits.
		if worstMW := floats.Max(passedMW); worstMW == 0 || pass >= roughPasses && movedMW.Largest() > max(roughMW, worstMW/nearShare/2) {
			break
		}
		nearMW := table.Row(c.Periods, func(t int) float64 {
			if mw := floats.Max(passedMW[max(t-2, 0):min(t+3, c.Periods)]); mw > 0 {
				return -nearShare * mw
			}
			return math.Inf(1)
		})
		for n, cut := range cuts {
			taken[n] = taken[n] || cut.ExcessMW(flowsMW) > nearMW[cut.Terms[0].Period]
		}
		c.eachLimit(flowsMW, nearMW, func(name [3]int, cut Cut) {
			if cut.Price = hardPrice; !knownLimits[name] {
				knownLimits[name], all, multipliers, taken = true, append(all, cut), append(multipliers, 0), append(taken, true)
			}
		})
		parts := slices.DeleteFunc(c.apart(all, taken), func(p part) bool { return floats.Max(passedMW[p.first:p.end]) == 0 })
		c.eachInTurn(len(parts), func(n int) {
			own := table.Each(parts[n].cuts, func(n int) Cut { return all[n] })
			excessesMW, prices := table.Each(own, func(cut Cut) float64 { return cut.ExcessMW(wantedMW) }), table.Each(own, func(cut Cut) float64 { return cut.Price })
			for i, y := range boxqp.Minimise(c.products(own), excessesMW, prices, max(negligibleMW, accuracy*floats.Max(excessesMW))) {
				multipliers[parts[n].cuts[i]] = y
			}
		})
		flowsMW = table.Each(wantedMW, slices.Clone)
		for n, cut := range all {
			for _, term := range cut.Terms {
				flowsMW[term.Tie][term.Period] -= multipliers[n] * c.stepOf(term)
			}
		}
	}
	for n, y := range multipliers {
		all[n].Price = y
	}
	return c.Project(flowsMW), all
}

// eachLimit offers as cuts the limits and ramps that the flows pass by more than so much in their period. A name ends with that.
func (c *Coupling) eachLimit(flowsMW table.Table, leastMW []float64, offer func(name [3]int, cut Cut)) {
	const shared, own, ramp = 0, 1, 3
	for k, tie := range c.RealTies() {
		for t, mw := range flowsMW[k] {
			for n, sign := range [2]float64{1, -1} {
				mostMW := max(sign*tie.LowMW[t], sign*tie.HighMW[t])
				if t == 0 {
					mostMW = min(mostMW, sign*tie.InitialMW+tie.RampMW[0])
				} else if sign*(mw-flowsMW[k][t-1])-tie.RampMW[t] > leastMW[t] {
					offer([3]int{ramp + n, k, t}, Cut{Terms: []Term{{k, t - 1, -sign}, {k, t, sign}}, MostMW: tie.RampMW[t]})
				}
				if tie.LowMW[t] < tie.HighMW[t] && sign*mw-mostMW > leastMW[t] {
					offer([3]int{own + n, k, t}, Cut{Terms: []Term{{k, t, sign}}, MostMW: mostMW})
				}
			}
		}
	}
	for l, excessesMW := range c.ExcessesMW(flowsMW) {
		for t, mw := range excessesMW {
			if mw <= leastMW[t] {
				continue
			}
			cut := Cut{Terms: []Term{{Period: t}}, MostMW: c.Limits[l].MostMW[t]}
			for k, weight := range c.Weights(l, t) {
				if weight != 0 {
					cut.Terms = append(cut.Terms, Term{k, t, weight})
				}
			}
			offer([3]int{shared, l, t}, cut)
		}
	}
}

// A part has the cuts of some periods that no cut joins to any others.
type part struct {
	first, end int
	cuts       []int
}

// apart lists the largest first. It needs each cut's terms in the order of their periods.
func (c *Coupling) apart(cuts []Cut, taken []bool) (parts []part) {
	starting := make([][]int, c.Periods)
	for n, cut := range cuts {
		if t := cut.Terms[0].Period; taken[n] {
			starting[t] = append(starting[t], n)
		}
	}
	for t, own := range starting {
		for _, n := range own {
			if len(parts) == 0 || parts[len(parts)-1].end <= t {
				parts = append(parts, part{first: t})
			}
			p, terms := &parts[len(parts)-1], cuts[n].Terms
			p.cuts, p.end = append(p.cuts, n), max(p.end, terms[len(terms)-1].Period+1)
		}
	}
	slices.SortStableFunc(parts, func(a, b part) int { return len(b.cuts) - len(a.cuts) })
	return parts
}

// stepOf is how far a term's flow moves for a unit of its cut's multiplier. One that has no choice stays.
func (c *Coupling) stepOf(term Term) float64 {
	if tie := &c.Ties[term.Tie]; tie.LowMW[term.Period] == tie.HighMW[term.Period] {
		return 0
	}
	return term.Weight
}

// products has, for each pair of cuts, how far one's multiplier takes the flows inside the other.
func (c *Coupling) products(cuts []Cut) boxqp.Matrix {
	byFlow := map[[2]int][]boxqp.Entry{}
	for n, cut := range cuts {
		for _, term := range cut.Terms {
			flow := [2]int{term.Tie, term.Period}
			byFlow[flow] = append(byFlow[flow], boxqp.Entry{Column: n, Value: term.Weight})
		}
	}
	matrix, places := make(boxqp.Matrix, len(cuts)), make([]int, len(cuts))
	for n, cut := range cuts {
		var row []boxqp.Entry
		for _, term := range cut.Terms {
			for _, other := range byFlow[[2]int{term.Tie, term.Period}] {
				if at := places[other.Column]; at >= len(row) || row[at].Column != other.Column {
					places[other.Column], row = len(row), append(row, boxqp.Entry{Column: other.Column})
				}
				row[places[other.Column]].Value += c.stepOf(term) * other.Value
			}
		}
		for at, entry := range row {
			if other := &cuts[entry.Column]; other.Owner == cut.Owner {
				row[at].Value *= 1 + min(cut.Give, other.Give)
			}
		}
		matrix[n] = row
	}
	return matrix
}

// eachInTurn is each for calls of very unequal length. A core takes the next whenever it is free.
func (c *Coupling) eachInTurn(n int, call func(i int)) {
	var next atomic.Int64
	c.Each(mostCores, func(int) {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			call(i)
		}
	})
}
