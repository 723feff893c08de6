package coupling

import "math"

// A Constraint keeps a weighted sum of flows within a range. Either end may be infinite.
type Constraint struct {
	Terms         []Term
	LowMW, HighMW float64
}

// A Term is one flow's part in a Constraint.
type Term struct {
	Tie, Period int
	Weight      float64
}

// Constraints lists all but the ties' own limits, for a linear programme: the ramps, the shared limits and the loop law.
func (c *Coupling) Constraints() (constraints []Constraint) {
	within := func(t int, weights []float64, lowMW, highMW float64) {
		constraint := Constraint{LowMW: lowMW, HighMW: highMW}
		for k, weight := range weights {
			if weight != 0 {
				constraint.Terms = append(constraint.Terms, Term{k, t, weight})
			}
		}
		constraints = append(constraints, constraint)
	}
	for t := range c.Periods {
		for k, tie := range c.Ties {
			switch mw := tie.RampMW[t]; {
			case math.IsInf(mw, 1):
			case t == 0:
				constraints = append(constraints, Constraint{[]Term{{k, t, 1}}, tie.InitialMW - mw, tie.InitialMW + mw})
			default:
				constraints = append(constraints, Constraint{[]Term{{k, t, 1}, {k, t - 1, -1}}, -mw, mw})
			}
		}
		for l, limit := range c.Limits {
			within(t, c.Weights(l, t), math.Inf(-1), limit.MostMW[t])
		}
		if c.Meshed() {
			for _, weights := range c.law(t).rows() {
				within(t, weights, 0, 0)
			}
		}
	}
	return constraints
}
