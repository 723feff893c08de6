package coupling

import (
	"slices"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/table"
)

// solveOneByOne is the dual active-set method (Goldfarb and Idnani 1983). It takes in one passed constraint at a time, and
// lets go of another before its multiplier turns negative. So it needs no feasible start, and seldom has more than one
// dependent row. Where many rows meet in the optimum, rounding can make it cycle or go astray there, and it is safe to stop.
//
// The constraints are numbered with the ties first, and then the rows.
func (p *period) solveOneByOne() {
	for k := range p.z {
		p.z[k] = table.Clamp(0, p.low[k], p.high[k])
		p.hold(k, p.low[k] == p.high[k])
	}
	for i := range p.rows {
		p.letGo(len(p.z) + i)
	}
	multipliers := make([]float64, len(p.z)+len(p.rows))
	goBack := p.remember()
	for range 20 * len(multipliers) {
		p.findStep()
		if floats.Add(p.z, p.step); p.astray() {
			break
		}
		if blocking := moveToward(multipliers, p.multipliers()); blocking >= 0 {
			p.letGo(blocking)
		} else if goBack = p.remember(); !p.takeInWorst() {
			break
		}
	}
	goBack()
	p.holdPassedTies()
}

// remember returns a way back to the present flows, working set and prices.
func (p *period) remember() (goBack func()) {
	z, held, rows := slices.Clone(p.z), slices.Clone(p.held), slices.Clone(p.rows)
	var pulls []float64
	if p.law != nil {
		pulls = slices.Clone(p.law.pulls)
	}
	return func() {
		if p.law != nil {
			copy(p.law.pulls, pulls)
		}
		copy(p.z, z)
		copy(p.held, held)
		copy(p.rows, rows)
		p.factor()
		p.findGradient()
		p.addRowPrices()
	}
}

// multipliers has those of the inequalities in the working set, at its optimum.
func (p *period) multipliers() []float64 {
	multipliers := make([]float64, len(p.z)+len(p.rows))
	p.findGradient()
	p.addRowPrices()
	for k, pull := range p.gradient {
		if !p.held[k] || p.low[k] == p.high[k] {
			continue
		}
		if p.z[k] == p.high[k] {
			pull = -pull
		}
		multipliers[k] = pull + roundingMW*p.slope(k)
	}
	for _, i := range p.binding {
		multipliers[len(p.z)+i] = p.rows[i].price
	}
	return multipliers
}

// moveToward goes as far as no number turns negative, and returns the one that has stopped it, or -1.
func moveToward(numbers, wanted []float64) (blocking int) {
	share, blocking := 1.0, -1
	for n, now := range numbers {
		if wanted[n] < 0 && now/(now-wanted[n]) <= share {
			share, blocking = now/(now-wanted[n]), n
		}
	}
	for n, now := range numbers {
		numbers[n] = max(now+share*(wanted[n]-now), 0)
	}
	return blocking
}

func (p *period) letGo(constraint int) {
	if i := constraint - len(p.z); i >= 0 {
		p.rows[i].binds, p.rows[i].price, p.factored = false, 0, false
	} else {
		p.hold(constraint, false)
	}
}

// takeInWorst holds the tie that is furthest beyond a limit, or else binds the worst row. It reports whether there was one.
func (p *period) takeInWorst() bool {
	worst, worstMW := -1, roundingMW
	for k, mw := range p.z {
		if beyondMW := max(p.low[k]-mw, mw-p.high[k]); beyondMW > worstMW {
			worst, worstMW = k, beyondMW
		}
	}
	if worst < 0 {
		return p.bindPassedRows(1)
	}
	p.z[worst] = table.Clamp(p.z[worst], p.low[worst], p.high[worst])
	p.hold(worst, true)
	return true
}
