package method

// The stopping test has two halves: the primal residual, which the coordinator can see, and the areas'
// optimality residuals, which take a call. Both are compared with the value traded.

// flowsMeet is the first half.
func (p *pricing) flowsMeet(b *branch) bool {
	m := b.Market
	return m.primalResidual() <= m.settings.Stop.MismatchTolerance*p.leniency(b)*m.valueTraded()
}

// converged is the second half, once the areas have proven their bounds.
func (p *pricing) converged(b *branch) bool {
	m, leniency := b.Market, p.leniency(b)
	if b.run.Budget.anySlow() { // To fail would cost it the calls that confirming may need.
		leniency = m.settings.Stop.MostLeniency
	}
	return m.optimalityResidual() <= m.settings.Stop.ResidualTolerance*leniency*m.valueTraded()
}

// worthTesting reports whether the first half holds, and an estimate suggests that the second will.
func (p *pricing) worthTesting(b *branch) bool {
	m, s, leniency := b.Market, b.run.Settings.Stop, p.leniency(b)
	if !p.flowsMeet(b) || p.Sweeps >= s.MostEstimatedSweeps {
		return p.flowsMeet(b)
	}
	tolerance := s.EstimateTolerance * leniency * leniency * m.valueTraded()
	if !b.run.Base.Warm {
		if leniency == 1 {
			tolerance = s.LeisurelyEstimateTolerance * m.valueTraded()
		}
		return m.sumOverEnds((*area).estimatedGap) <= tolerance
	}
	gaps, each := m.sumByTie((*area).estimatedGap), b.run.Settings.Warm.Unevenness*tolerance/float64(m.coupling.Periods)
	for t := range m.coupling.Periods {
		if gaps.Net(t) > each {
			return false
		}
	}
	return m.sumOverEnds((*area).estimatedGap) <= tolerance
}

// leniency widens the tolerances. Beyond its largest value the prices have not converged, and the run
// goes on. The gap bound holds whatever is accepted here.
func (p *pricing) leniency(b *branch) float64 {
	s, leniency := b.run.Settings.Stop, 1.0
	switch {
	case b.run.Budget.hurried():
		leniency = s.MostLeniency
	case b.run.Budget.anySlow():
		leniency = s.SlowLeniency
	}
	return min(max(leniency, float64(p.Sweeps)/s.StrictSweeps), s.MostLeniency)
}
