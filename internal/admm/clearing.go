package admm

import "gonum.org/v1/gonum/mat"

// A point pairs an area's exports with the multipliers that call for them.
type point struct {
	ExportsMW, Multipliers table
}

// toward returns the point that lies the given share of the way from p to other.
func (p point) toward(other point, share float64) point {
	blend := func(from, to table) table {
		if len(from) == 0 {
			return nil
		}
		return tabulate(len(from), len(from[0]), func(i, t int) float64 {
			return from[i][t] + share*(to[i][t]-from[i][t])
		})
	}
	return point{blend(p.ExportsMW, other.ExportsMW), blend(p.Multipliers, other.Multipliers)}
}

// clear finds the flows at which the areas' supply curves meet, and sets every area's terms.
//
// An area's curve passes through its point (x, λ) with the slope W of its penalty, so the flows z
// minimise the sum of −λ·(z−x) + ½(z−x)ᵀW(z−x) within the ties' limits, and the area's new
// multipliers are λ − W(z−x). Ties' ramps couple the periods and are left to the areas.
func (r *Run) clear() {
	if len(r.Ties) == 0 {
		return
	}
	flows := newTable(len(r.Ties), r.Periods)
	x := make([]float64, len(r.Ties))
	for t := range r.Periods {
		for k := range x {
			x[k] = r.FlowsMW[k][t]
		}
		r.market(t).solve(x)
		for k := range x {
			flows[k][t] = x[k]
		}
	}
	r.FlowsMW = flows
	for _, a := range r.Areas {
		targets := r.exportsOf(a, flows)
		a.Terms = point{targets, tabulate(len(a.Ends), r.Periods, func(i, t int) float64 {
			return a.Curve.Multipliers[i][t] - a.Penalty.slope(targets, a.Curve.ExportsMW, i, t)
		})}
		a.followTargets()
	}
}

// market builds the clearing problem of one period.
func (r *Run) market(t int) boxQP {
	n := len(r.Ties)
	q := boxQP{mat.NewSymDense(n, nil), make([]float64, n), make([]float64, n), make([]float64, n)}
	for k, tie := range r.Ties {
		q.low[k], q.high[k] = tie.LowMW[t], tie.HighMW[t]
	}
	for _, a := range r.Areas {
		for i, one := range a.Ends {
			q.linear[one.Tie] -= one.Sign * a.Curve.Multipliers[i][t]
			for j, other := range a.Ends {
				weight := a.Penalty.weight(i, j, t)
				q.linear[one.Tie] -= one.Sign * weight * a.Curve.ExportsMW[j][t]
				if i <= j {
					sum := q.hessian.At(one.Tie, other.Tie) + one.Sign*other.Sign*weight
					q.hessian.SetSym(one.Tie, other.Tie, sum)
				}
			}
		}
	}
	return q
}
