package coupling

import (
	"math"

	"tieline/internal/method/table"
)

// A periodProblem is the clearing problem of one period. It minimises, over flows z within their limits,
//
//	Σ ties (linear·z + ½ split·z²) + Σ areas ½ net·(the area's net export)².
//
// Its Hessian is never formed: journal/growth.md shows what that cost.
type periodProblem struct {
	// For each tie. Its flow is an export of the first of its two areas.
	areas                    [][2]int
	linear, split, low, high []float64
	// For each area.
	net     []float64
	network *laplacian
	// The flows must also make each of these rows zero: see kirchhoff.go.
	law table.Table
}

// solve improves z, which is within the limits, to the optimum by the primal active-set method
// (Nocedal and Wright 2006, section 16.5). It holds and releases many ties in one step where it can,
// so that a larger grid needs no more steps.
func (p *periodProblem) solve(z []float64) {
	held := make([]bool, len(z))
	for k := range z {
		held[k] = z[k] == p.low[k] || z[k] == p.high[k]
	}
	if len(p.law) > 0 {
		p.solveWithLaw(z, held)
		return
	}
	// Rounding can make the method cycle. Every iterate is feasible, so stopping early is safe.
	gradient := p.gradient(z)
	for range 10 * (len(z) + 1) {
		blocked := p.move(z, p.newtonStep(gradient, held), gradient, held)
		if gradient = p.gradient(z); !blocked && !p.release(z, gradient, held) {
			return
		}
	}
}

// curvature multiplies by the Hessian.
func (p *periodProblem) curvature(z []float64) []float64 {
	exports, product := make([]float64, len(p.net)), make([]float64, len(z))
	for k, ends := range p.areas {
		exports[ends[0]] += z[k]
		exports[ends[1]] -= z[k]
	}
	for k, ends := range p.areas {
		product[k] = p.split[k]*z[k] + p.net[ends[0]]*exports[ends[0]] - p.net[ends[1]]*exports[ends[1]]
	}
	return product
}

func (p *periodProblem) gradient(z []float64) []float64 {
	gradient := p.curvature(z)
	for k := range gradient {
		gradient[k] += p.linear[k]
	}
	return gradient
}

// newtonStep returns the step to the optimum over the ties that are not held. By Woodbury's identity
// it follows from one price change for each area, as currents follow from potentials.
func (p *periodProblem) newtonStep(gradient []float64, held []bool) []float64 {
	toGround, prices := make([]float64, len(p.net)), make([]float64, len(p.net))
	for a, net := range p.net {
		toGround[a] = 1 / max(net, 1e-100) // an area may have no weight on its net export
	}
	for k, ends := range p.areas {
		if !held[k] {
			p.network.connect(ends[0], ends[1], 1/p.split[k])
			prices[ends[0]] -= gradient[k] / p.split[k]
			prices[ends[1]] += gradient[k] / p.split[k]
		}
	}
	p.network.solve(toGround, prices)
	step := make([]float64, len(gradient))
	for k, ends := range p.areas {
		if !held[k] {
			step[k] = -(gradient[k] + prices[ends[0]] - prices[ends[1]]) / p.split[k]
		}
	}
	return step
}

// move takes the step, holds the ties that it drives to a limit, and reports whether there were any.
// If the step as the limits cut it would not go downhill, it is halved, but never to less than what
// brings the first tie to its limit.
func (p *periodProblem) move(z, step, gradient []float64, held []bool) (blocked bool) {
	room := func(k int) float64 { // the share of the step that the tie can take
		if reached := table.Clamp(z[k]+step[k], p.low[k], p.high[k]); reached != z[k]+step[k] {
			return (reached - z[k]) / step[k]
		}
		return math.Inf(1)
	}
	least, length := 1.0, 1.0
	for k := range z {
		least = min(least, room(k))
	}
	for length > least && !p.descends(z, step, length, gradient) {
		if length /= 2; length < max(least, 1e-3) {
			length = least
		}
	}
	for k := range z {
		share := length
		if room(k) <= length {
			share, held[k], blocked = 1, true, true // past its limit, so that it lands exactly on it
		}
		z[k] = table.Clamp(z[k]+share*step[k], p.low[k], p.high[k])
	}
	return blocked
}

func (p *periodProblem) descends(z, step []float64, length float64, gradient []float64) bool {
	taken, change := make([]float64, len(z)), 0.0
	for k := range z {
		taken[k] = table.Clamp(z[k]+length*step[k], p.low[k], p.high[k]) - z[k]
	}
	for k, bend := range p.curvature(taken) {
		change += taken[k] * (gradient[k] + bend/2)
	}
	return change < 0
}

// release frees the held ties that would move away from their limits, and reports whether there were any.
func (p *periodProblem) release(z, gradient []float64, held []bool) (released bool) {
	const negligibleMW = 1e-7
	for k, ends := range p.areas {
		weight := p.split[k] + p.net[ends[0]] + p.net[ends[1]]
		if held[k] && math.Abs(table.Clamp(z[k]-gradient[k]/weight, p.low[k], p.high[k])-z[k]) > negligibleMW {
			held[k], released = false, true
		}
	}
	return released
}
