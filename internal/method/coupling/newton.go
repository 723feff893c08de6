package coupling

import (
	"math"

	"gonum.org/v1/gonum/floats"
)

// findStep finds the step to the optimum over the working set, and the rows' prices there. This is the Schur
// complement method (Nocedal and Wright 2006, section 16.2).
func (p *period) findStep() {
	if !p.factored {
		p.factor()
	}
	p.findGradient()
	if p.respond(p.gradient); len(p.binding) == 0 {
		return
	}
	floats.Add(p.step, p.z)
	prices := p.prices[:0]
	for n, i := range p.binding {
		factors := p.schurRow(n)
		prices = append(prices, (p.rows[i].excessMW(p.step)-floats.Dot(factors[:n], prices))/factors[n])
	}
	for n := len(prices) - 1; n >= 0; n-- {
		factors := p.schurRow(n)
		p.rows[p.binding[n]].price = prices[n] / factors[n]
		floats.AddScaled(prices[:n], -prices[n]/factors[n], factors[:n])
	}
	p.prices = prices
	p.addRowPrices()
	p.respond(p.gradient)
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
}

func (p *period) addRowPrices() {
	for _, i := range p.binding {
		floats.AddScaled(p.gradient, p.rows[i].price, p.rows[i].weights)
	}
}

// respond sets the step by which the free ties answer a gradient, without regard to the rows. By Woodbury's
// identity it follows from one price change for each area, as currents follow from potentials.
func (p *period) respond(gradient []float64) {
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
	clear(p.shares)
	for k, edge := range p.network.edge {
		if p.compliances[k] = 0; !p.held[k] {
			p.compliances[k] = 1 / p.split[k]
			p.shares[edge] += p.compliances[k]
		}
	}
	for n, net := range p.net {
		p.inverses[n] = 1 / (net + 1e-100) // An area may have no weight on its net export.
	}
	p.network.factor(p.shares, p.inverses)
	p.binding, p.schur, p.factored = p.binding[:0], p.schur[:0], true
	for i := range p.rows {
		if p.rows[i].binds {
			p.factorRow(i)
		}
	}
}

// factorRow extends the Cholesky factor of the Schur complement. Rows may depend on each other, where a library would
// give up, so each pivot has a floor above its rounding error.
func (p *period) factorRow(i int) {
	r, first := &p.rows[i], len(p.schur)
	p.respond(r.weights)
	for n, j := range p.binding {
		factors := p.schurRow(n)
		p.schur = append(p.schur, -(floats.Dot(p.rows[j].weights, p.step)+floats.Dot(factors[:n], p.schur[first:]))/factors[n])
	}
	own := -floats.Dot(r.weights, p.step)
	pivot := max(own-floats.Dot(p.schur[first:], p.schur[first:]), 1e-12*own, 1e-100) + r.leastGive + r.give
	p.schur, p.binding = append(p.schur, math.Sqrt(pivot)), append(p.binding, i)
}

func (p *period) schurRow(n int) []float64 { return p.schur[n*(n+1)/2:][:n+1] }
