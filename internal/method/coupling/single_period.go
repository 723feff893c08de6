package coupling

import (
	"math"

	"tieline/internal/method/table"
)

// Period returns the coupling of one period alone, which must have no loops. Each tie has only the flows that its ramps can join
// to those of the periods that are decided.
func (c *Coupling) Period(t int, flowsMW table.Table, decided []bool) *Coupling {
	one := &Coupling{Periods: 1, Ends: c.Ends, Meshes: c.Meshes}
	for k, tie := range c.Ties {
		lowMW, highMW := tie.LowMW[t], tie.HighMW[t]
		for _, step := range []int{-1, 1} {
			for other, rampMW := t+step, 0.0; other >= 0 && other < c.Periods && !math.IsInf(rampMW, 1); other += step {
				rampMW += tie.RampMW[max(other, other-step)]
				if lowMW, highMW = max(lowMW, tie.LowMW[other]-rampMW), min(highMW, tie.HighMW[other]+rampMW); decided[other] {
					lowMW, highMW = max(lowMW, flowsMW[k][other]-rampMW), min(highMW, flowsMW[k][other]+rampMW)
				}
			}
		}
		sinceStartMW := 0.0
		for _, mw := range tie.RampMW[:t+1] {
			sinceStartMW += mw
		}
		lowMW, highMW = max(lowMW, tie.InitialMW-sinceStartMW), min(highMW, tie.InitialMW+sinceStartMW)
		tie.LowMW, tie.HighMW, tie.RampMW = []float64{min(lowMW, highMW)}, []float64{highMW}, []float64{math.Inf(1)}
		one.Ties = append(one.Ties, tie)
	}
	now := func(w Weight) Weight { return Weight{w.Index, []float64{at(w.Series, t)}} }
	for _, limit := range c.Limits {
		one.Limits = append(one.Limits, Limit{Ties: table.Each(limit.Ties, now), Areas: table.Each(limit.Areas, now), MostMW: limit.MostMW[t : t+1]})
	}
	return one
}
