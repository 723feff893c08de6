package admm

import "math"

// A penalty is, for each period, the matrix W = Split·I + Net·11ᵀ over an area's ties. Net weighs
// the area's net export, which its generators must follow. Split weighs the division between its
// ties, which matters only while its network is congested. Plain consensus ADMM has Net = 0.
type penalty struct {
	Net, Split []float64
}

const (
	// A secant estimate moves a weight by at most this factor, before it is damped.
	largestSecantFactor = 4
	// Split stays above this share of Net, so that flows round a loop stay determined.
	leastSplitShare = 0.01
	// Weights stay within these multiples of the opening weight, which keeps solvers accurate.
	softest, stiffest = 1e-3, 1e6
)

// openingPenalty lets the price move by half of its typical size over the area's whole capacity.
func openingPenalty(typicalPrice, capacityMW float64, periods int) penalty {
	p := penalty{make([]float64, periods), make([]float64, periods)}
	for t := range periods {
		p.Net[t] = openingWeight(typicalPrice, capacityMW)
		p.Split[t] = 0.3 * p.Net[t]
	}
	return p
}

func openingWeight(typicalPrice, capacityMW float64) float64 {
	return 0.5 * typicalPrice / max(capacityMW, 1)
}

// slope returns entry (i, t) of W(x − z).
func (p penalty) slope(x, z table, i, t int) float64 {
	return p.Split[t]*(x[i][t]-z[i][t]) + p.Net[t]*(x.net(t)-z.net(t))
}

// scaled multiplies each period's weights by its two factors, and keeps them within their range.
func (p penalty) scaled(opening float64, factors func(t int) (net, split float64)) penalty {
	q := penalty{make([]float64, len(p.Net)), make([]float64, len(p.Net))}
	for t := range p.Net {
		net, split := factors(t)
		q.Net[t] = clamp(p.Net[t]*net, softest*opening, stiffest*opening)
		q.Split[t] = clamp(p.Split[t]*split, leastSplitShare*q.Net[t], stiffest*opening)
	}
	return q
}

func (r *Run) rescale(a *area, factors func(t int) (net, split float64)) {
	a.Penalty = a.Penalty.scaled(openingWeight(r.TypicalPrice, a.CapacityMW), factors)
}

// stiffenArea multiplies every weight of one area.
func (r *Run) stiffenArea(a *area, factor float64) {
	r.rescale(a, func(int) (float64, float64) { return factor, factor })
}

func (r *Run) stiffen(factor float64) {
	for _, a := range r.Areas {
		r.stiffenArea(a, factor)
	}
}

// noiseMW is the size of a move that says more of the breakpoints in a solver's piecewise-linear
// penalty than of the area's costs.
func noiseMW(capacityMW float64) float64 { return clamp(capacityMW/200, 0.05, 2) }

// secantFactors compares the weights with the slopes that an area showed between two answers.
// Each period is pooled with its neighbours, because a single period's cost is piecewise linear.
// `trust` damps the move.
func (p penalty) secantFactors(before, after point, stillMW, trust float64) func(int) (float64, float64) {
	moves := make([]movement, len(p.Net))
	for t := range moves {
		moves[t] = movementBetween(before, after, t)
	}
	return func(t int) (net, split float64) {
		var pooled movement
		for _, m := range moves[max(t-1, 0):min(t+2, len(moves))] {
			pooled.netMW += m.netMW
			pooled.meanPrice += m.meanPrice
			pooled.splitMW += m.splitMW
			pooled.splitPrice += m.splitPrice
		}
		return math.Pow(secantFactor(p.Net[t], pooled.meanPrice, pooled.netMW, stillMW), trust),
			math.Pow(secantFactor(p.Split[t], pooled.splitPrice, pooled.splitMW, stillMW), trust)
	}
}

// A movement holds the squared changes between two answers in one period.
type movement struct {
	netMW, meanPrice, splitMW, splitPrice float64
}

func movementBetween(before, after point, t int) movement {
	ties := float64(len(after.ExportsMW))
	net := after.ExportsMW.net(t) - before.ExportsMW.net(t)
	meanPrice := (after.Multipliers.net(t) - before.Multipliers.net(t)) / ties
	m := movement{netMW: net * net, meanPrice: meanPrice * meanPrice}
	for i := range after.ExportsMW {
		export := after.ExportsMW[i][t] - before.ExportsMW[i][t] - net/ties
		price := after.Multipliers[i][t] - before.Multipliers[i][t] - meanPrice
		m.splitMW += export * export
		m.splitPrice += price * price
	}
	return m
}

// secantFactor is the ratio of the slope shown to the weight, or 1 if nothing moved.
func secantFactor(weight, squaredPrice, squaredMW, stillMW float64) float64 {
	priceAsMW := math.Sqrt(squaredPrice) / weight
	ratio := (priceAsMW + stillMW) / (math.Sqrt(squaredMW) + stillMW)
	return clamp(ratio, 1.0/largestSecantFactor, largestSecantFactor)
}
