package coupling

import (
	"math"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/table"
)

// A period is the clearing problem of one period. It minimises, over flows z within their limits and rows,
//
//	Σ ties (linear·z + ½ split·z²) + Σ areas ½ net·(the area's net export)².
//
// Its Hessian is formed only in blocks.go: journal/growth.md shows what that cost. It keeps its solution and its factors,
// so after a small change in `linear` it is solved again by substitution alone.
type period struct {
	network *laplacian
	// For each tie, and for each of the network's nodes.
	linear, split, low, high, z []float64
	net                         []float64
	rows                        []row
	// law is nil unless ties with a reactance form a loop.
	law *lawFactor
	// blocks is nil unless the curves have bends, and there is no law to take them.
	blocks *blockFactor
	// noiseMW is how far the flows may pass a row before it binds.
	noiseMW float64

	// The working set has the ties that are held at a limit, and the rows that bind. A held tie has no compliance, or else is one
	// of the stops, which come before those rows in the Schur complement.
	held           []bool
	stops, binding []int
	// factored says that the next five belong to the working set and the weights.
	factored                             bool
	compliances, shares, inverses, schur []float64
	reduced                              [][]float64

	step, gradient, potentials, prices []float64
}

// roundingMW is a flow's distance from its best that is only rounding.
const roundingMW = 1e-7

// A row is the constraint weights·z ≤ mostMW + (leastGive + give)·price.
type row struct {
	weights                        []float64
	mostMW, leastGive, give, price float64
	binds                          bool
}

func (r *row) excessMW(z []float64) float64 { return floats.Dot(r.weights, z) - r.mostMW }

func newPeriod(network *laplacian) *period {
	ties, nodes := table.Zeros(8, len(network.ends)), table.Zeros(3, len(network.node))
	return &period{
		network: network, linear: ties[0], split: ties[1], low: ties[2], high: ties[3], z: ties[4], net: nodes[0], noiseMW: 1e-6,
		held: make([]bool, len(network.ends)), compliances: ties[5], shares: make([]float64, len(network.later)+1), inverses: nodes[1],
		step: ties[6], gradient: ties[7], potentials: nodes[2],
	}
}

// slope is a tie's curvature when no other flow changes.
func (p *period) slope(k int) float64 {
	return p.split[k] + p.net[p.network.ends[k][0]] + p.net[p.network.ends[k][1]]
}

// solve takes z to the optimum. It guesses the whole working set from each solution, which mostly ends in a few steps
// whatever the size (Hintermüller, Ito and Kunisch 2002). Where that goes round in circles, or binds so many dependent rows
// that the flows go astray, a slower method takes over.
func (p *period) solve() {
	const boldGuesses, mostGuesses = 6, 40
	for k, mw := range p.z {
		p.z[k] = table.Clamp(mw, p.low[k], p.high[k])
		p.hold(k, p.z[k] == p.low[k] || p.z[k] == p.high[k])
	}
	for guess := range mostGuesses {
		p.findStep()
		if floats.Add(p.z, p.step); p.astray() {
			break
		}
		released := guess < boldGuesses && p.release()
		if !p.holdPassedTies() && !p.bindPassedRows(guess+2) && !released && (guess < boldGuesses || !p.release()) {
			return
		}
	}
	p.solveOneByOne()
}

// astray is also true of flows that are no numbers.
func (p *period) astray() bool { return !(floats.Norm(p.z, 1) < 1e12) }

func (p *period) hold(k int, held bool) {
	if p.held[k] != held {
		p.held[k], p.factored = held, false
	}
}

// bind extends the factors, if they still hold. That overwrites the step.
func (p *period) bind(i int) {
	if p.rows[i].binds = true; p.factored {
		p.factorRow(i)
	}
}

func (p *period) loosen(i int, mostMW, give float64) {
	r := &p.rows[i]
	p.factored = p.factored && (!r.binds || r.give == give)
	r.mostMW, r.give = mostMW, give
}

func (p *period) holdPassedTies() (some bool) {
	for k, mw := range p.z {
		if mw < p.low[k] || mw > p.high[k] {
			p.z[k], some = table.Clamp(mw, p.low[k], p.high[k]), true
			p.hold(k, true)
		}
	}
	return some
}

// bindPassedRows takes the worst few, since the rows of a flow-based domain are much alike.
func (p *period) bindPassedRows(most int) (some bool) {
	excessesMW := p.prices[:0]
	for i := range p.rows {
		if excessesMW = append(excessesMW, 0); !p.rows[i].binds {
			excessesMW[i] = p.rows[i].excessMW(p.z)
		}
	}
	for p.prices = excessesMW; most > 0 && len(p.rows) > 0 && floats.Max(excessesMW) > p.noiseMW; most-- {
		worst := floats.MaxIdx(excessesMW)
		p.bind(worst)
		excessesMW[worst], some = 0, true
	}
	return some
}

// release frees the ties and rows that the flows would move away from, and reports whether there were any.
func (p *period) release() (released bool) {
	p.findGradient()
	p.addRowPrices()
	for k, pull := range p.gradient {
		if p.held[k] && (pull > 0 && p.z[k] > p.low[k] || pull < 0 && p.z[k] < p.high[k]) && math.Abs(pull) > roundingMW*p.slope(k) {
			p.hold(k, false)
			released = true
		}
	}
	for _, i := range p.binding {
		if r := &p.rows[i]; r.price < 0 {
			r.binds, r.price, p.factored, released = false, 0, false, true
		}
	}
	return released
}

// findStep finds the step to the optimum over the working set, and the rows' prices there. This is the Schur
// complement method (Nocedal and Wright 2006, section 16.2).
func (p *period) findStep() {
	if !p.factored {
		p.factor()
	}
	p.findGradient()
	if p.respond(p.gradient); len(p.binding) == 0 && p.law == nil {
		return
	}
	floats.Add(p.step, p.z)
	angles, prices := p.law.reduce(p.step), p.prices[:0]
	substitute := func(excessMW float64) {
		n := len(prices)
		factors := p.schurRow(n)
		prices = append(prices, (excessMW+p.law.dot(p.reduced[n], angles)-floats.Dot(factors[:n], prices))/factors[n])
	}
	for _, k := range p.stops {
		substitute(p.step[k] - p.z[k])
	}
	for _, i := range p.binding {
		substitute(p.rows[i].excessMW(p.step))
	}
	for n := len(prices) - 1; n >= 0; n-- {
		factors := p.schurRow(n)
		prices[n] /= factors[n]
		floats.AddScaled(prices[:n], -prices[n], factors[:n])
		floats.AddScaled(angles, prices[n], p.reduced[n])
	}
	for n, i := range p.binding {
		p.rows[i].price = prices[len(p.stops)+n]
	}
	if p.prices = prices; p.law != nil {
		p.law.price(angles)
	}
	p.addRowPrices()
	copy(p.step, p.gradient)
	for n, k := range p.stops {
		p.step[k] += prices[n]
	}
	p.respond(p.step)
	for _, k := range p.stops {
		p.step[k] = 0
	}
}

func (p *period) findGradient() {
	exports, ends := p.potentials, p.network.ends
	z, linear, split, gradient := p.z[:len(ends)], p.linear[:len(ends)], p.split[:len(ends)], p.gradient[:len(ends)]
	clear(exports)
	for k, nodes := range ends {
		exports[nodes[0]] += z[k]
		exports[nodes[1]] -= z[k]
	}
	floats.Mul(exports, p.net)
	for k, nodes := range ends {
		gradient[k] = linear[k] + split[k]*z[k] + (exports[nodes[0]] - exports[nodes[1]])
	}
	if p.blocks != nil {
		p.blocks.addGradient(gradient, z)
	}
}

func (p *period) addRowPrices() {
	if p.law != nil {
		floats.Add(p.gradient, p.law.pulls)
	}
	for _, i := range p.binding {
		floats.AddScaled(p.gradient, p.rows[i].price, p.rows[i].weights)
	}
}

// respond sets the step by which the free ties answer a gradient, without regard to the rows. By Woodbury's
// identity it follows from one price change for each area, as currents follow from potentials.
func (p *period) respond(gradient []float64) {
	if p.blocks != nil {
		p.blocks.respond(p, gradient)
		return
	}
	prices, ends := p.potentials, p.network.ends
	gradient, compliances, step := gradient[:len(ends)], p.compliances[:len(ends)], p.step[:len(ends)]
	clear(prices)
	for k, nodes := range ends {
		if mw := gradient[k] * compliances[k]; nodes[0] != nodes[1] {
			prices[nodes[0]] -= mw
			prices[nodes[1]] += mw
		}
	}
	p.network.solve(p.shares, p.inverses, prices)
	for k, nodes := range ends {
		step[k] = -(gradient[k] + (prices[nodes[0]] - prices[nodes[1]])) * compliances[k]
	}
}

func (p *period) factor() {
	const leastPivotShare = 1e-8
	p.factorTies()
	p.stops, p.binding, p.schur, p.reduced, p.factored = p.stops[:0], p.binding[:0], p.schur[:0], p.reduced[:0], true
	for k, held := range p.held {
		if !held || p.compliances[k] == 0 {
			continue
		}
		clear(p.step)
		p.step[k] = 1
		p.respond(p.step)
		if p.stops = append(p.stops, k); p.extend(k, -p.step[k], 0) < leastPivotShare {
			p.law.absorbsHolds = true
			p.factor()
			return
		}
	}
	for i := range p.rows {
		if p.rows[i].binds {
			p.factorRow(i)
		}
	}
}

// factorTies keeps the law's factor for as long as no compliance changes.
func (p *period) factorTies() {
	stale := p.law == nil || p.law.lower == nil
	for k, was := range p.compliances {
		if p.compliances[k] = 1 / p.split[k]; p.held[k] && (p.law == nil || p.law.absorbsHolds || p.low[k] == p.high[k]) {
			p.compliances[k] = 0
		}
		stale = stale || p.compliances[k] != was
	}
	if !stale {
		return
	}
	if p.blocks != nil {
		p.blocks.factor(p)
		return
	}
	clear(p.shares)
	for k, edge := range p.network.edge {
		p.shares[edge] += p.compliances[k]
	}
	for n, net := range p.net {
		p.inverses[n] = 1 / (net + 1e-100) // An area may have no weight on its net export.
	}
	if p.network.factor(p.shares, p.inverses); p.law != nil {
		p.law.factor(p)
	}
}

func (p *period) factorRow(i int) {
	r := &p.rows[i]
	p.respond(r.weights)
	p.binding = append(p.binding, i)
	p.extend(len(p.z)+i, -floats.Dot(r.weights, p.step), r.leastGive+r.give)
}

// extend adds the working set's last constraint to the Cholesky factor of the Schur complement. The step must be the answer to its price, by
// which it falls by `own`. Constraints may depend on each other, where a library would give up, so each pivot has a floor above its
// rounding error. It returns the share of `own` that the others leave.
func (p *period) extend(constraint int, own, give float64) float64 {
	reduced, first := p.law.reducedOf(constraint, p.step), len(p.schur)
	for n, other := range p.reduced {
		var moveMW float64
		if n < len(p.stops) {
			moveMW = p.step[p.stops[n]]
		} else {
			moveMW = floats.Dot(p.rows[p.binding[n-len(p.stops)]].weights, p.step)
		}
		factors := p.schurRow(n)
		p.schur = append(p.schur, -(moveMW+p.law.dot(other, reduced)+floats.Dot(factors[:n], p.schur[first:]))/factors[n])
	}
	pivot := max(own-p.law.dot(reduced, reduced)-floats.Dot(p.schur[first:], p.schur[first:]), 1e-12*own, 1e-100)
	p.schur, p.reduced = append(p.schur, math.Sqrt(pivot+give)), append(p.reduced, reduced)
	return pivot / own
}

func (p *period) schurRow(n int) []float64 { return p.schur[n*(n+1)/2:][:n+1] }
