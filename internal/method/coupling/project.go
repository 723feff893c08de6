package coupling

import (
	"slices"

	"tieline/internal/method/table"
)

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
	c.each(len(c.Ties), func(k int) { flowsMW[k] = c.Ties[k].nearest(wantedMW[k], ones, &tieWork{}) })
	return flowsMW
}
