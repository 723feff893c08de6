package coupling

import (
	"gonum.org/v1/gonum/mat"
)

// Responses returns a matrix over each area's rows for one period: how much the others' multipliers would rise for each MW that it
// moves, if they followed their curves and the flows the loop law. No entry exceeds `steepest` by much. The ties' limits and ramps are
// left out, except that a closed tie cannot move. It returns nil if the weights are too far apart to tell.
func (c *Coupling) Responses(curves []Curve, t int, steepest float64) (responses []*mat.Dense) {
	law, ties := c.law(t).rows(), len(c.Ties)
	system, own := mat.NewDense(ties+len(law), ties+len(law), nil), make([]*mat.Dense, len(curves))
	for area, ends := range c.Ends {
		if len(ends) == 0 {
			continue
		}
		own[area] = curves[area].matrix(t)
		for i, one := range ends {
			for j, other := range ends {
				system.Set(one.Tie, other.Tie, system.At(one.Tie, other.Tie)+one.Sign*other.Sign*own[area].At(i, j))
			}
		}
	}
	for k, tie := range c.Ties {
		if tie.LowMW[t] == tie.HighMW[t] {
			system.Set(k, k, system.At(k, k)+steepest)
		}
		for l, row := range law {
			system.Set(ties+l, k, row[k])
			system.Set(k, ties+l, row[k])
		}
	}
	var compliance mat.Dense
	if compliance.Inverse(system) != nil {
		return nil
	}
	for area, ends := range c.Ends {
		if responses = append(responses, &mat.Dense{}); len(ends) == 0 {
			continue
		}
		seen := mat.NewDense(len(ends), len(ends), nil)
		seen.Apply(func(i, j int, _ float64) float64 {
			return ends[i].Sign * ends[j].Sign * compliance.At(ends[i].Tie, ends[j].Tie)
		}, seen)
		for i := range ends {
			seen.Set(i, i, seen.At(i, i)+1/steepest)
		}
		if responses[area].Inverse(seen) != nil {
			return nil
		}
		responses[area].Sub(responses[area], own[area])
	}
	return responses
}

// matrix spells out the weights of one period.
func (c *Curve) matrix(t int) *mat.Dense {
	rows := len(c.Own)
	weights := mat.NewDense(rows, rows, nil)
	for i := range rows {
		net, own := c.slopes(i, t)
		for j := range rows - c.MarketFlows {
			weights.Set(i, j, net)
		}
		weights.Set(i, i, net+own)
	}
	return weights
}
