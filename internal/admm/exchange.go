package admm

import "math"

// An exchange is the clearing problem of one period. It minimises, over flows z within their limits,
//
//	Σ ties (linear·z + ½ split·z²) + Σ areas ½ net·(the area's net export)².
//
// Its Hessian is never formed: journal/growth.md shows what that cost.
type exchange struct {
	// For each tie. Its flow is an export of the first of its two areas.
	areas                    [][2]int
	linear, split, low, high []float64
	// For each area.
	net     []float64
	network *laplacian
}

// solve improves z, which is within the limits, to the optimum by the primal active-set method
// (Nocedal and Wright 2006, section 16.5). It holds and releases many ties in one step where it can,
// so that a larger grid needs no more steps.
func (e *exchange) solve(z []float64) {
	held := make([]bool, len(z))
	for k := range z {
		held[k] = z[k] == e.low[k] || z[k] == e.high[k]
	}
	// Rounding can make the method cycle. Every iterate is feasible, so stopping early is safe.
	gradient := e.gradient(z)
	for range 10 * (len(z) + 1) {
		blocked := e.move(z, e.newtonStep(gradient, held), gradient, held)
		if gradient = e.gradient(z); !blocked && !e.release(z, gradient, held) {
			return
		}
	}
}

// curvature multiplies by the Hessian.
func (e *exchange) curvature(z []float64) []float64 {
	exports, product := make([]float64, len(e.net)), make([]float64, len(z))
	for k, ends := range e.areas {
		exports[ends[0]] += z[k]
		exports[ends[1]] -= z[k]
	}
	for k, ends := range e.areas {
		product[k] = e.split[k]*z[k] + e.net[ends[0]]*exports[ends[0]] - e.net[ends[1]]*exports[ends[1]]
	}
	return product
}

func (e *exchange) gradient(z []float64) []float64 {
	gradient := e.curvature(z)
	for k := range gradient {
		gradient[k] += e.linear[k]
	}
	return gradient
}

// newtonStep returns the step to the optimum over the ties that are not held. By Woodbury's identity
// it follows from one price change for each area, as currents follow from potentials.
func (e *exchange) newtonStep(gradient []float64, held []bool) []float64 {
	toGround, prices := make([]float64, len(e.net)), make([]float64, len(e.net))
	for a, net := range e.net {
		toGround[a] = 1 / max(net, 1e-100) // an anchored area has no weight on its net export
	}
	for k, ends := range e.areas {
		if !held[k] {
			e.network.connect(ends[0], ends[1], 1/e.split[k])
			prices[ends[0]] -= gradient[k] / e.split[k]
			prices[ends[1]] += gradient[k] / e.split[k]
		}
	}
	e.network.solve(toGround, prices)
	step := make([]float64, len(gradient))
	for k, ends := range e.areas {
		if !held[k] {
			step[k] = -(gradient[k] + prices[ends[0]] - prices[ends[1]]) / e.split[k]
		}
	}
	return step
}

// move takes the step, holds the ties that it drives to a limit, and reports whether there were any.
// If the step as the limits cut it would not go downhill, it is halved, but never to less than what
// brings the first tie to its limit.
func (e *exchange) move(z, step, gradient []float64, held []bool) (blocked bool) {
	room := func(k int) float64 { // the share of the step that the tie can take
		if reached := clamp(z[k]+step[k], e.low[k], e.high[k]); reached != z[k]+step[k] {
			return (reached - z[k]) / step[k]
		}
		return math.Inf(1)
	}
	least, length := 1.0, 1.0
	for k := range z {
		least = min(least, room(k))
	}
	for length > least && !e.descends(z, step, length, gradient) {
		if length /= 2; length < max(least, 1e-3) {
			length = least
		}
	}
	for k := range z {
		share := length
		if room(k) <= length {
			share, held[k], blocked = 1, true, true // past its limit, so that it lands exactly on it
		}
		z[k] = clamp(z[k]+share*step[k], e.low[k], e.high[k])
	}
	return blocked
}

func (e *exchange) descends(z, step []float64, length float64, gradient []float64) bool {
	taken, change := make([]float64, len(z)), 0.0
	for k := range z {
		taken[k] = clamp(z[k]+length*step[k], e.low[k], e.high[k]) - z[k]
	}
	for k, bend := range e.curvature(taken) {
		change += taken[k] * (gradient[k] + bend/2)
	}
	return change < 0
}

// release frees the held ties that would move away from their limits, and reports whether there were any.
func (e *exchange) release(z, gradient []float64, held []bool) (released bool) {
	const negligibleMW = 1e-7
	for k, ends := range e.areas {
		weight := e.split[k] + e.net[ends[0]] + e.net[ends[1]]
		if held[k] && math.Abs(clamp(z[k]-gradient[k]/weight, e.low[k], e.high[k])-z[k]) > negligibleMW {
			held[k], released = false, true
		}
	}
	return released
}
