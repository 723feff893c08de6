package branchprice

import (
	"math"

	"tieline/internal/method/coupling"
	"tieline/internal/method/simplex"
	"tieline/internal/method/table"
)

// A Mixture is the optimum of a node's master programme.
type Mixture struct {
	Cost    float64
	FlowsMW table.Table
	Areas   []Share
	// PremiumMW is how far it has left the ranges, or has not matched the areas to the flows. It is zero if that is only noise.
	PremiumMW float64
	// Burning is set if some flow goes both ways at once, for the sake of its losses. BurntMW is the most that such flows lose in a period.
	Burning *Direction
	BurntMW float64
}

// A Share is one area's part of a mixture. SpreadMW is the mean distance of its columns from MW.
type Share struct {
	Cost                      float64
	MW, SpreadMW, Multipliers table.Table
}

// flows is the public part of the programme. Its costs are in typical prices.
type flows struct {
	simplex.Programme
	coupling *coupling.Coupling
	// ways has, by tie and period, the variable for the flow. With losses it has that for the forward flow, and then the backward one.
	ways [][][]int
}

func newFlows(c *coupling.Coupling, n *Node) *flows {
	f := &flows{coupling: c, ways: make([][][]int, len(c.Ties))}
	for k, tie := range c.Ties {
		for t := range c.Periods {
			lowMW, highMW := tie.LowMW[t], tie.HighMW[t]
			for _, d := range n.Directions {
				if d.Tie == k && d.Period == t && d.Sign > 0 {
					lowMW = max(lowMW, 0)
				} else if d.Tie == k && d.Period == t {
					highMW = min(highMW, 0)
				}
			}
			if tie.LossFactor == 0 {
				f.ways[k] = append(f.ways[k], []int{f.AddVariable(0, lowMW, highMW)})
			} else {
				f.ways[k] = append(f.ways[k], []int{f.AddVariable(0, max(lowMW, 0), max(highMW, 0)), f.AddVariable(0, max(-highMW, 0), max(-lowMW, 0))})
			}
		}
	}
	for _, constraint := range c.Constraints() {
		row := f.AddRow(0)
		f.AddVariable(0, constraint.LowMW, constraint.HighMW, simplex.Entry{Row: row, Value: -1})
		for _, term := range constraint.Terms {
			f.each(term.Tie, term.Period, term.Weight, 0, func(variable int, weight float64) { f.Add(row, variable, weight) })
		}
	}
	return f
}

// each visits the variables in ofFlow·flow + ofSize·|flow|.
func (f *flows) each(k, t int, ofFlow, ofSize float64, visit func(variable int, weight float64)) {
	for way, variable := range f.ways[k][t] {
		visit(variable, float64(1-2*way)*ofFlow+ofSize)
	}
}

// eachOf visits those in one entry of an area's table.
func (f *flows) eachOf(area, row, t int, visit func(variable int, weight float64)) {
	ends := f.coupling.Ends[area]
	if row < len(ends) {
		f.each(ends[row].Tie, t, ends[row].Sign, 0, visit)
		return
	}
	for _, end := range ends {
		if tie := f.coupling.Ties[end.Tie]; !tie.Market {
			f.each(end.Tie, t, end.Sign, tie.LossFactor/2, visit)
		}
	}
}

// MostEarned is the largest sum of the areas' multipliers times their tables, at any flows that a node allows. The areas' least
// values at those multipliers, less this, bound the cost of the node's schedules.
func (t *Tree) MostEarned(c *coupling.Coupling, n *Node, multipliers []table.Table) (float64, error) {
	f := newFlows(c, n)
	for area, own := range multipliers {
		for i, row := range own {
			for period, multiplier := range row {
				f.eachOf(area, i, period, func(variable int, weight float64) { f.Variables[variable].Cost -= weight * multiplier / t.Price })
			}
		}
	}
	solution, err := f.Solve()
	if err != nil {
		return 0, err
	}
	return -solution.Cost * t.Price, nil
}

// Mix solves a node's master programme. Every area must have a column. The error is simplex.ErrInfeasible if the node allows no flows.
func (t *Tree) Mix(c *coupling.Coupling, n *Node) (*Mixture, error) { return t.Near(c, n, math.Inf(1)) }

// Multipliers lists the areas'.
func (m *Mixture) Multipliers() []table.Table {
	return table.Each(m.Areas, func(s Share) table.Table { return s.Multipliers })
}

// Near keeps the multipliers within some distance of the node's center (Marsten et al. 1975).
func (t *Tree) Near(c *coupling.Coupling, n *Node, radius float64) (*Mixture, error) {
	f, parts := newFlows(c, n), make([]part, len(t.Areas))
	for area := range parts {
		parts[area] = t.addArea(f, n, area, radius)
	}
	solution, err := f.Solve()
	if err != nil {
		return nil, err
	}
	mixture, widestMW := &Mixture{Cost: solution.Cost * t.Price, FlowsMW: table.Zeros(len(c.Ties), c.Periods)}, 10*sameMW
	burntMW := make([]float64, c.Periods)
	for k, row := range f.ways {
		for period, ways := range row {
			f.each(k, period, 1, 0, func(variable int, weight float64) { mixture.FlowsMW[k][period] += weight * solution.Values[variable] })
			mw := min(solution.Values[ways[0]], solution.Values[ways[len(ways)-1]])
			if len(ways) > 1 && mw > widestMW {
				mixture.Burning, widestMW = &Direction{Tie: k, Period: period}, mw
			}
			burntMW[period] += 2 * c.Ties[k].LossFactor * mw
			mixture.BurntMW = max(mixture.BurntMW, burntMW[period])
		}
	}
	for area, p := range parts {
		share, paidMW := t.share(c, area, p, solution)
		if mixture.Areas = append(mixture.Areas, share); paidMW > missedMW/2 {
			mixture.PremiumMW += paidMW
		}
	}
	return mixture, nil
}

// A part finds one area in the programme. Its links are the rows that match the entries of its table to the flows.
type part struct {
	links     []link
	weights   []int     // of its columns
	outsideMW []float64 // of each
	unmatched []int
}

type link struct{ row, i, period int }

// addArea lets a link be missed for half the premium. No multiplier is then high enough to pay an area for leaving its ranges.
func (t *Tree) addArea(f *flows, n *Node, area int, radius float64) (p part) {
	c, a := f.coupling, &t.Areas[area]
	first, end := 0, len(c.Ends[area])
	if a.ByDraw { // Any market flows are constants, which only its columns show.
		first, end = end-len(c.Meshes[area].Ends), end+1
	}
	for i := first; i < end; i++ {
		for period := range c.Periods {
			row := f.AddRow(0)
			p.links = append(p.links, link{row, i, period})
			f.eachOf(area, i, period, func(variable int, weight float64) { f.Add(row, variable, weight) })
			for _, sign := range []float64{-1, 1} {
				cost := table.Clamp(sign*n.Center[area][i][period]+radius, -n.Premium/2, n.Premium/2)
				p.unmatched = append(p.unmatched, f.AddVariable(cost/t.Price, 0, math.Inf(1), simplex.Entry{Row: row, Value: sign}))
			}
		}
	}
	one := f.AddRow(1)
	lowMW, highMW := n.Ranges(c, area)
	for _, column := range a.Columns {
		outsideMW, entries := column.OutsideMW(lowMW, highMW), make([]simplex.Entry, 0, len(p.links)+1)
		weight := f.AddVariable((column.Cost+n.Premium*outsideMW)/t.Price, 0, math.Inf(1), append(entries, simplex.Entry{Row: one, Value: 1})...)
		for _, l := range p.links {
			f.Add(l.row, weight, -column.MW[l.i][l.period])
		}
		p.weights, p.outsideMW = append(p.weights, weight), append(p.outsideMW, outsideMW)
	}
	return p
}

// share also returns the MW for which the area pays a premium.
func (t *Tree) share(c *coupling.Coupling, area int, p part, solution *simplex.Solution) (s Share, paidMW float64) {
	rows, columns := len(c.Ends[area])+1, t.Areas[area].Columns
	s = Share{MW: table.Zeros(rows, c.Periods), SpreadMW: table.Zeros(rows, c.Periods), Multipliers: table.Zeros(rows, c.Periods)}
	for _, l := range p.links {
		s.Multipliers[l.i][l.period] = solution.Duals[l.row] * t.Price
	}
	for _, variable := range p.unmatched {
		paidMW += solution.Values[variable]
	}
	for j, variable := range p.weights {
		if weight := solution.Values[variable]; weight > 0 {
			s.Cost, paidMW = s.Cost+weight*columns[j].Cost, paidMW+weight*p.outsideMW[j]
			s.MW = s.MW.Map(func(i, t int) float64 { return s.MW[i][t] + weight*columns[j].MW[i][t] })
		}
	}
	for j, variable := range p.weights {
		if weight := solution.Values[variable]; weight > 0 {
			s.SpreadMW = s.MW.Map(func(i, t int) float64 { return s.SpreadMW[i][t] + weight*math.Abs(columns[j].MW[i][t]-s.MW[i][t]) })
		}
	}
	return s, paidMW
}
