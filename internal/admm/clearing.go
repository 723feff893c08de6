package admm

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
	flows := r.balance()
	r.FlowsMW = flows
	for _, a := range r.Areas {
		targets := r.exportsOf(a, flows)
		a.Terms = point{targets, tabulate(len(a.Ends), r.Periods, func(i, t int) float64 {
			return a.Curve.Multipliers[i][t] - a.Penalty.slope(targets, a.Curve.ExportsMW, i, t)
		})}
		a.followTargets()
	}
}
