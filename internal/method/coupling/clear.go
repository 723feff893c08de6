package coupling

import "tieline/internal/method/table"

// Curve is an area's linear supply curve. It passes through the point (x, λ) with the slope
// W = Split·I + Net·11ᵀ in each period, so at exports z the area's multipliers are λ − W(z − x).
type Curve struct {
	ExportsMW, Multipliers table.Table
	Net, Split             []float64
	// Own, unless it is nil, takes the place of Split with a slope for each row.
	Own table.Table
	// MarketFlows counts the last rows, which are no part of the net export.
	MarketFlows int
}

// slopes returns the two weights that bear on a row, and netMW sums a period over the rows that are exports.
func (c Curve) slopes(i, t int) (net, split float64) {
	switch {
	case c.Own == nil:
		return c.Net[t], c.Split[t]
	case i < len(c.Own)-c.MarketFlows:
		return c.Net[t], c.Own[i][t]
	}
	return 0, c.Own[i][t]
}

func (c Curve) netMW(exportsMW table.Table, t int) float64 {
	return exportsMW[:len(exportsMW)-c.MarketFlows].Net(t)
}

// MultipliersAt returns the multipliers that call for the given exports.
func (c Curve) MultipliersAt(exportsMW table.Table) table.Table {
	return exportsMW.Map(func(i, t int) float64 {
		net, split := c.slopes(i, t)
		return c.Multipliers[i][t] - (split*(exportsMW[i][t]-c.ExportsMW[i][t]) + net*(c.netMW(exportsMW, t)-c.netMW(c.ExportsMW, t)))
	})
}

// Clear finds the flows at which the areas' curves meet. They minimise the sum over areas of
// −λ·(z−x) + ½(z−x)ᵀW(z−x) within the ties' limits and ramps. The search begins at startMW, which
// must be within the limits.
func (c *Coupling) Clear(curves []Curve, startMW table.Table) table.Table {
	flowsMW, _ := c.ClearAgain(curves, startMW, nil)
	return flowsMW
}

// ClearAgain is Clear as one step of an iteration. It also returns the rents of the ties' ramps, by tie and
// period, from which the next clearing begins. They are nil if no ramp binds.
func (c *Coupling) ClearAgain(curves []Curve, startMW, startRents table.Table) (flowsMW, rents table.Table) {
	flowsMW = c.clearPeriods(curves, startMW, func(*periodProblem, int) {})
	for k, tie := range c.Ties {
		if tie.breaksRamps(flowsMW[k]) {
			return c.clearOverRamps(curves, startMW, startRents)
		}
	}
	return flowsMW, nil
}

// clearPeriods clears each period by itself, once the caller has adjusted its problem.
func (c *Coupling) clearPeriods(curves []Curve, startMW table.Table, adjust func(p *periodProblem, t int)) table.Table {
	flowsMW := table.Zeros(len(c.Ties), c.Periods)
	if len(c.Ties) == 0 {
		return flowsMW
	}
	problem, z := c.newPeriodProblem(), make([]float64, len(c.Ties))
	for t := range c.Periods {
		c.fill(problem, curves, t)
		adjust(problem, t)
		for k := range z {
			// Rounding can leave a flow just outside, where no share of a step of zero would reach the limit.
			z[k] = table.Clamp(startMW[k][t], problem.low[k], problem.high[k])
		}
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
	if c.Meshed() {
		p.law = c.law(t).rows
	}
	for area, curve := range curves {
		netMW := curve.netMW(curve.ExportsMW, t)
		p.net[area] = curve.Net[t]
		for i, end := range c.Ends[area] {
			net, split := curve.slopes(i, t)
			p.linear[end.Tie] -= end.Sign * (curve.Multipliers[i][t] + split*curve.ExportsMW[i][t] + net*netMW)
			p.split[end.Tie] += split
		}
	}
}
