package coupling

import (
	"iter"
	"slices"

	"tieline/internal/method/table"
)

// Curve is an area's linear supply curve. It passes through the point (x, λ) with the slope
// W = diag(Own) + Net·11ᵀ in each period, so at exports z the area's multipliers are λ − W(z − x).
type Curve struct {
	ExportsMW, Multipliers, Own table.Table
	Net                         []float64
	// MarketFlows counts the last rows, which are no part of the net export.
	MarketFlows int
	// Each of these is nil, or has some directions d over the area's first rows for each period. A ridge adds d·dᵀ to W, and
	// a valley takes it off. W must stay positive definite.
	Ridges, Valleys []table.Table
}

// slopes returns the two weights that bear on a row, and netMW sums a period over the rows that are exports.
func (c *Curve) slopes(i, t int) (net, split float64) {
	if i < len(c.Own)-c.MarketFlows {
		return c.Net[t], c.Own[i][t]
	}
	return 0, c.Own[i][t]
}

func (c *Curve) netMW(exportsMW table.Table, t int) float64 {
	return exportsMW[:len(exportsMW)-c.MarketFlows].Net(t)
}

// MultipliersAt returns the multipliers that call for the given exports.
func (c *Curve) MultipliersAt(exportsMW table.Table) table.Table {
	movedMW := table.Row(len(c.Net), func(t int) float64 { return c.netMW(exportsMW, t) - c.netMW(c.ExportsMW, t) })
	multipliers := exportsMW.Map(func(i, t int) float64 {
		net, split := c.slopes(i, t)
		return c.Multipliers[i][t] - (split*(exportsMW[i][t]-c.ExportsMW[i][t]) + net*movedMW[t])
	})
	for t := range c.Net {
		for sign, shares := range c.bends(t) {
			climbed := sign * (along(shares, exportsMW, t) - along(shares, c.ExportsMW, t))
			for i, share := range shares {
				multipliers[i][t] -= share * climbed
			}
		}
	}
	return multipliers
}

// bends yields a period's ridges and valleys, each after its sign in W.
func (c *Curve) bends(t int) iter.Seq2[float64, []float64] {
	return func(yield func(float64, []float64) bool) {
		for n, byPeriod := range [][]table.Table{c.Ridges, c.Valleys} {
			for i := 0; byPeriod != nil && i < len(byPeriod[t]); i++ {
				if !yield(float64(1-2*n), byPeriod[t][i]) {
					return
				}
			}
		}
	}
}

func along(ridge []float64, exportsMW table.Table, t int) (sum float64) {
	for i, share := range ridge {
		sum += share * exportsMW[i][t]
	}
	return sum
}

// Clear finds the flows at which the areas' curves meet. They minimise the sum over areas of
// −λ·(z−x) + ½(z−x)ᵀW(z−x) within the ties' limits and ramps, and the shared limits. Where ramps bind, those may be
// passed by a little, and this is one step of an iteration. So it also returns the rents from which the next begins:
// a table of prices with those of the ties' ramps, and of the limits.
func (c *Coupling) Clear(curves []Curve, startMW, startRents table.Table) (flowsMW, rents table.Table) {
	return c.ClearWithin(curves, startMW, startRents, nil)
}

// ClearWithin is Clear, but goes on until it has the given accuracy, unless that is nil.
func (c *Coupling) ClearWithin(curves []Curve, startMW, startRents table.Table, accuracy *Accuracy) (flowsMW, rents table.Table) {
	h := c.newHorizon(startMW, startRents, func(p *period, t int) { c.fill(p, curves, t) })
	// With limits it is dear to find out that a ramp which held the last flows still binds.
	if len(c.Limits) > 0 && c.passesRamps(startMW, -rampNoiseMW) || !h.clearApart() {
		h.startRamps(startMW, startRents)
		h.followRamps()
		h.pin(1, c.LimitPrices(h.rents()))
		h.enforceLimits()
		if accuracy != nil && len(c.Limits) > 0 {
			return h.refine(curves, accuracy)
		}
		if h.largeWithoutLoops() {
			h.unpin()
		}
	}
	return h.flowsMW(), h.rents()
}

// fill gives a period the areas' curves, and the loop law.
func (c *Coupling) fill(p *period, curves []Curve, t int) {
	c.addLaw(p, t)
	for area := range curves {
		curve := &curves[area]
		netMW := curve.netMW(curve.ExportsMW, t)
		p.net[c.network.node[area]] = curve.Net[t]
		for i, end := range c.Ends[area] {
			net, split := curve.slopes(i, t)
			p.linear[end.Tie] -= end.Sign * (curve.Multipliers[i][t] + split*curve.ExportsMW[i][t] + net*netMW)
			p.split[end.Tie] += split
		}
		for sign, shares := range curve.bends(t) {
			b := bend{c.Ends[area][:len(shares)], shares, sign}
			if b.addTo(p.linear, -sign*along(shares, curve.ExportsMW, t)); p.law != nil {
				p.law.addBend(b)
			} else {
				c.blocksOf(p).addBend(area, b)
			}
		}
	}
}

// ClearApart clears the chosen periods without their ramps, and leaves the others as they are.
func (c *Coupling) ClearApart(curves []Curve, startMW table.Table, chosen []bool) table.Table {
	h := c.newHorizon(startMW, nil, func(p *period, t int) { c.fill(p, curves, t) })
	h.Each(h.Periods, func(t int) {
		if chosen[t] {
			h.periods[t].solve()
			h.periods[t].dropFactors()
		}
	})
	return h.flowsMW()
}

// Project returns the flows within all limits and ramps that are nearest to the wanted ones. It ignores the loop law.
func (c *Coupling) Project(wantedMW table.Table) table.Table { return c.ProjectSparing(wantedMW, nil) }

// ProjectSparing is Project, except that some areas' flows make way for a shared limit far less than the others.
// If they did not at all, a tie on which it weighs very little would be moved very far.
func (c *Coupling) ProjectSparing(wantedMW table.Table, spared func(area, t int) bool) table.Table {
	flowsMW, h := c.project(wantedMW, spared, projectedMW)
	if h != nil && spared != nil { // Under such unequal weights, the steps over the ramps would take long to finish.
		return c.Project(flowsMW)
	}
	return flowsMW
}

// project also returns the horizon that it solved, if the limits called for one.
func (c *Coupling) project(wantedMW table.Table, spared func(area, t int) bool, withinMW float64) (table.Table, *horizon) {
	const sparedWeight, pinnedShare, mostTries = 100, 1e-6, 20
	flowsMW := c.projectTies(wantedMW)
	if !c.passesLimits(flowsMW, withinMW) {
		return flowsMW, nil
	}
	h := c.newHorizon(flowsMW, nil, func(p *period, t int) {
		p.noiseMW = withinMW / 2
		for k := range c.Ties {
			sides := c.Ties[k].Sides
			if p.split[k] = 1; spared != nil && (spared(sides[0].Area, t) || spared(sides[1].Area, t)) {
				p.split[k] = sparedWeight
			}
			p.linear[k] = -p.split[k] * flowsMW[k][t]
		}
	})
	if h.clearApart() {
		return h.flowsMW(), h
	}
	h.startRamps(h.flowsMW(), nil)
	for range mostTries {
		h.draw()
		h.followRamps()
		h.pin(pinnedShare, nil)
		if flowsMW = c.projectTies(h.flowsMW()); spared != nil || !c.passesLimits(flowsMW, withinMW) {
			break
		}
	}
	return flowsMW, h
}

// projectTies takes each tie to within its own limits and ramps.
func (c *Coupling) projectTies(wantedMW table.Table) table.Table {
	flowsMW, ones := make(table.Table, len(c.Ties)), slices.Repeat([]float64{1}, c.Periods)
	c.Each(len(c.Ties), func(k int) { flowsMW[k] = c.Ties[k].nearest(wantedMW[k], ones, &tieWork{}) })
	return flowsMW
}
