package coupling

import "tieline/internal/method/table"

// Curve is an area's linear supply curve. It passes through the point (x, λ) with the slope
// W = Split·I + Net·11ᵀ in each period, so at exports z the area's multipliers are λ − W(z − x).
type Curve struct {
	ExportsMW, Multipliers table.Table
	Net, Split             []float64
}

// MultipliersAt returns the multipliers that call for the given exports.
func (c Curve) MultipliersAt(exportsMW table.Table) table.Table {
	return exportsMW.Map(func(i, t int) float64 {
		return c.Multipliers[i][t] - (c.Split[t]*(exportsMW[i][t]-c.ExportsMW[i][t]) + c.Net[t]*(exportsMW.Net(t)-c.ExportsMW.Net(t)))
	})
}

// Clear finds the flows at which the areas' curves meet. They minimise the sum over areas of
// −λ·(z−x) + ½(z−x)ᵀW(z−x) within the ties' limits and ramps. The search begins at startMW, which
// must be within the limits.
func (c *Coupling) Clear(curves []Curve, startMW table.Table) table.Table {
	flowsMW := c.clearPeriods(curves, startMW, func(*periodProblem, int) {})
	for k, tie := range c.Ties {
		if tie.breaksRamps(flowsMW[k]) {
			return c.clearOverRamps(curves, startMW)
		}
	}
	return flowsMW
}

// clearPeriods clears each period by itself, once the caller has adjusted its problem.
func (c *Coupling) clearPeriods(curves []Curve, startMW table.Table, adjust func(p *periodProblem, t int)) table.Table {
	flowsMW := table.Zeros(len(c.Ties), c.Periods)
	if len(c.Ties) == 0 {
		return flowsMW
	}
	problem, z := c.newPeriodProblem(), make([]float64, len(c.Ties))
	for t := range c.Periods {
		for k := range z {
			z[k] = startMW[k][t]
		}
		c.fill(problem, curves, t)
		adjust(problem, t)
		problem.solve(z)
		for k := range z {
			flowsMW[k][t] = z[k]
		}
	}
	return flowsMW
}

func (c *Coupling) newPeriodProblem() *periodProblem {
	rows := table.Zeros(4, len(c.Ties))
	p := &periodProblem{net: make([]float64, len(c.Ends)), linear: rows[0], split: rows[1], low: rows[2], high: rows[3]}
	for _, tie := range c.Ties {
		p.areas = append(p.areas, [2]int{tie.Sides[0].Area, tie.Sides[1].Area})
	}
	p.network = newLaplacian(len(c.Ends), p.areas)
	return p
}

// fill gives the problem the limits and curves of one period.
func (c *Coupling) fill(p *periodProblem, curves []Curve, t int) {
	for k, tie := range c.Ties {
		p.linear[k], p.split[k], p.low[k], p.high[k] = 0, 0, tie.LowMW[t], tie.HighMW[t]
	}
	for area, curve := range curves {
		net, split, netMW := curve.Net[t], curve.Split[t], curve.ExportsMW.Net(t)
		p.net[area] = net
		for i, end := range c.Ends[area] {
			p.linear[end.Tie] -= end.Sign * (curve.Multipliers[i][t] + split*curve.ExportsMW[i][t] + net*netMW)
			p.split[end.Tie] += split
		}
	}
}
