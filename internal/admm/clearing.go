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
	flows, e := newTable(len(r.Ties), r.Periods), r.newExchange()
	z := make([]float64, len(r.Ties))
	for t := range r.Periods {
		for k := range z {
			z[k] = r.FlowsMW[k][t]
		}
		r.quote(e, t)
		e.solve(z)
		for k := range z {
			flows[k][t] = z[k]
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

func (r *Run) newExchange() *exchange {
	rows := newTable(4, len(r.Ties))
	e := &exchange{
		areas: make([][2]int, len(r.Ties)), net: make([]float64, len(r.Areas)),
		linear: rows[0], split: rows[1], low: rows[2], high: rows[3],
	}
	for index, a := range r.Areas {
		for _, end := range a.Ends {
			if end.Sign > 0 {
				e.areas[end.Tie][0] = index
			} else {
				e.areas[end.Tie][1] = index
			}
		}
	}
	e.network = newLaplacian(len(r.Areas), e.areas)
	return e
}

// quote gives the exchange the limits and curves of one period.
func (r *Run) quote(e *exchange, t int) {
	for k, tie := range r.Ties {
		e.linear[k], e.split[k], e.low[k], e.high[k] = 0, 0, tie.LowMW[t], tie.HighMW[t]
	}
	for index, a := range r.Areas {
		net, split, netMW := a.Penalty.Net[t], a.Penalty.Split[t], a.Curve.ExportsMW.net(t)
		e.net[index] = net
		for i, end := range a.Ends {
			e.linear[end.Tie] -= end.Sign * (a.Curve.Multipliers[i][t] + split*a.Curve.ExportsMW[i][t] + net*netMW)
			e.split[end.Tie] += split
		}
	}
}
