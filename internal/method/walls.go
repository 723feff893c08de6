package method

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// With its units fixed, an area's exports range over a polyhedron. Where it misses a target, or meets one only at about the premium,
// it is on the edge of that. The pull of its marginal costs is the normal there, as in a feasibility cut of Benders' method.

// A wall says that an area keeps Normal·exports ≤ MostMW, over some periods from the First.
type wall struct {
	Area, First int
	Normal      table.Table
	MostMW      float64
	// Round is the one that showed it. A Hint is one period's part of a longer wall, and is cheap to pass.
	Round int
	Hint  bool
}

func (w *wall) end() int { return w.First + len(w.Normal[0]) }

func (w *wall) along(exportsMW table.Table) (sum float64) {
	for i, row := range w.Normal {
		sum += floats.Dot(row, exportsMW[i][w.First:w.end()])
	}
	return sum
}

func (w *wall) replaces(old wall) bool {
	const alike = 0.02
	return old.Area == w.Area && old.First == w.First && old.end() == w.end() && old.Hint == w.Hint && (w.Hint || old.Normal.Minus(w.Normal).Largest() < alike)
}

// moveWalls takes any that the area's latest exports have passed to those. They were not true, or were of other units.
func (c *closing) moveWalls(a *area) {
	for n := range c.Walls {
		if w := &c.Walls[n]; w.Area == a.Index {
			w.MostMW = max(w.MostMW, w.along(a.Latest.ExportsMW))
		}
	}
}

// wallsShown splits the pull of an area's latest answer. As one wall it would be certain, but would say little of each period.
// A ramp pulls two periods in opposite ways, so only those are kept together.
func wallsShown(a *area, task *pb.ConfirmTask, periods int) (walls []wall) {
	const noiseShare, firmShare, ownShare = 0.05, 0.5, 1.5
	pull, premiums := table.Unflatten(task.GetMultipliers(), len(a.Ends), periods).Minus(a.MarginalCosts), task.GetPremiums()
	missMW := table.Unflatten(task.GetTargetsMw(), len(a.Ends), periods).Minus(a.Latest.ExportsMW)
	size := func(t int) float64 {
		if t < 0 || t >= periods || !missMW.Exceeds(t, exactMW) && !pull.Exceeds(t, noiseShare*premiums[t]) {
			return 0
		}
		return floats.Norm(pull.Column(t), math.Inf(1))
	}
	opposed := func(t, u int) float64 {
		if size(t) == 0 || size(u) == 0 || floats.Dot(pull.Column(t), pull.Column(u)) >= 0 {
			return 0
		}
		return size(u)
	}
	add := func(first, end int, hint bool) {
		normal, largest := normalOf(table.Each(pull, func(row []float64) []float64 { return row[first:end] }))
		w := wall{Area: a.Index, First: first, Normal: normal, Hint: hint}
		if w.MostMW = w.along(a.Latest.ExportsMW); largest > 0 && (w.along(missMW) > exactMW/10 || !hint && largest > firmShare*premiums[first]) {
			walls = append(walls, w)
		}
	}
	for t := range periods { // What its ramps do not explain of a period's pull is a wall by itself.
		if whole, held := size(t), opposed(t, t-1)+opposed(t, t+1); held > 0 && whole > ownShare*held {
			add(t, t+1, false)
			for _, row := range pull {
				row[t] *= held / whole
			}
		}
	}
	for first, end := 0, 1; first < periods; first, end = end, end+1 {
		for opposed(end-1, end) > 0 {
			end++
		}
		if size(first) > 0 {
			add(first, end, false)
		}
		for t := first; t < end && end > first+1; t++ {
			add(t, t+1, true)
		}
	}
	return walls
}

// normalOf scales a pull to a largest entry of 1. Small differences between ties are costs, and would only make flows go round in circles.
func normalOf(pull table.Table) (normal table.Table, largest float64) {
	const costShare = 0.06
	normal, largest = table.Each(pull, slices.Clone), pull.Largest()
	for t := range pull[0] {
		column := pull.Column(t)
		if floats.Max(column)-floats.Min(column) < costShare*largest {
			column = slices.Repeat([]float64{floats.Sum(column) / float64(len(column))}, len(column))
		}
		for i, entry := range column {
			normal[i][t] = entry / largest
		}
	}
	return normal, largest
}

// cut states the wall in flows.
func (w *wall) cut(m *market, price float64) coupling.Cut {
	const insideMW = 0.01
	cut := coupling.Cut{MostMW: w.MostMW - insideMW, SlackMW: 1.5 * insideMW, Price: price, Owner: w.Area}
	for t := w.First; t < w.end(); t++ {
		for i, end := range m.Areas[w.Area].Ends {
			cut.Terms = append(cut.Terms, coupling.Term{Tie: end.Tie, Period: t, Weight: end.Sign * w.Normal[i][t-w.First]})
		}
	}
	return cut
}

// clear moves the flows inside the walls, from the middle of each tie's two ends. It notes by how much they still pass them.
func (c *closing) clear(b *branch) {
	const testedShare, dearShare = 1.5, 0.2
	m, s := b.Market, b.run.Settings.Close
	meansMW := m.meanFlowsMW()
	fromMW := meansMW.Map(func(k, t int) float64 {
		if c.ProbesMW[t] != 0 {
			return m.FlowsMW[k][t]
		}
		return meansMW[k][t]
	})
	flowsMW, priced := m.coupling.Inside(fromMW, table.Each(c.Walls, func(w wall) coupling.Cut {
		if w.Hint {
			return w.cut(m, s.HintMW)
		} else if w.Round == b.StageRounds { // A conflict falls on the older walls, which tests them.
			return w.cut(m, testedShare*s.DetourMW)
		}
		return w.cut(m, s.DetourMW)
	}))
	m.setFlows(flowsMW)
	c.ConflictsMW, c.ProbesMW = make([]float64, m.coupling.Periods), make([]float64, m.coupling.Periods)
	for n, w := range c.Walls {
		if priced[n].Price > dearShare*s.DetourMW {
			c.ConflictsMW[w.First] += max(w.along(m.Areas[w.Area].Terms.ExportsMW)-w.MostMW, 0)
		}
	}
}

// probe has all the areas show their walls at once in a period in which most have shown one on the same side. Each is asked for all
// that was missed there. The clearings would share that out, and so would take several rounds to find how little room is left.
func (c *closing) probe(m *market, missedMW []float64) {
	const crowdShare, leastMW, mostMW = 0.5, 3, 200
	sides := table.Zeros(len(m.Areas), len(missedMW))
	for _, w := range c.Walls {
		for t := w.First; t < w.end(); t++ {
			if net := w.Normal.Net(t - w.First); math.Abs(net) > float64(len(w.Normal))/2 {
				sides[w.Area][t] = math.Copysign(1, net)
			}
		}
	}
	for t, mw := range missedMW {
		if lean := sides.Net(t); !c.Probed[t] && mw > leastMW && math.Abs(lean) >= max(crowdShare*float64(len(m.Areas)), 2) {
			c.Probed[t], c.ProbesMW[t] = true, math.Copysign(min(mw, mostMW), lean)
		}
	}
}

// groups is a union-find structure.
type groups []int

func newGroups(count int) groups {
	g := make(groups, count)
	for n := range g {
		g[n] = n
	}
	return g
}

func (g groups) of(n int) int {
	for ; g[n] != n; n = g[n] {
		g[n] = g[g[n]]
	}
	return n
}

func (g groups) join(n, other int) { g[g.of(other)] = g.of(n) }
