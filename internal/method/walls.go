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
	missMW := a.Terms.ExportsMW.Minus(a.Latest.ExportsMW)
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

// clear moves the flows inside the walls, from the middle of each tie's two ends.
func (c *closing) clear(b *branch) {
	const insideMW, testedShare = 0.01, 1.5
	m, s := b.Market, b.run.Settings.Close
	cuts := table.Each(c.Walls, func(w wall) coupling.Cut {
		cut := coupling.Cut{MostMW: w.MostMW - insideMW, Price: s.DetourMW}
		if w.Hint {
			cut.Price = s.HintMW
		} else if w.Round == b.StageRounds { // A conflict falls on the older walls, which tests them.
			cut.Price *= testedShare
		}
		for t := w.First; t < w.end(); t++ {
			for i, end := range m.Areas[w.Area].Ends {
				cut.Terms = append(cut.Terms, coupling.Term{Tie: end.Tie, Period: t, Weight: end.Sign * w.Normal[i][t-w.First]})
			}
		}
		return cut
	})
	flowsMW, priced := m.coupling.Inside(m.meanFlowsMW(), cuts)
	m.setFlows(flowsMW)
	c.Conflicts = c.conflicts(m, priced)
}

// A conflict is a certificate that some walls leave no room: weighted by their Shares, every schedule passes them by so many MW.
type conflict struct {
	Walls  []wall
	Shares []float64
	MW     float64
}

// conflicts gathers the walls with a high multiplier, in groups that share a flow directly or by way of a limit.
func (c *closing) conflicts(m *market, priced []coupling.Cut) []conflict {
	const dearShare, leastWeight = 0.2, 0.01
	dear := func(cut coupling.Cut) bool { return cut.Price > dearShare*m.settings.Close.DetourMW }
	groups, holders := newGroups(len(priced)), map[[2]int]int{}
	for n, cut := range priced {
		for _, term := range cut.Terms {
			if flow := [2]int{term.Tie, term.Period}; dear(cut) && math.Abs(term.Weight) > leastWeight {
				if other, known := holders[flow]; known {
					groups.join(n, other)
				}
				holders[flow] = n
			}
		}
	}
	conflicts := make([]conflict, len(priced))
	for n, w := range c.Walls {
		if k := &conflicts[groups.of(n)]; dear(priced[n]) {
			share := min(priced[n].Price/m.settings.Close.DetourMW, 1)
			k.Walls, k.Shares = append(k.Walls, w), append(k.Shares, share)
			k.MW += share * max(w.along(m.Areas[w.Area].Terms.ExportsMW)-w.MostMW, 0)
		}
	}
	return slices.Clone(slices.DeleteFunc(conflicts, func(k conflict) bool { return k.MW < closedMW/2+2*exactMW*float64(len(k.Walls)) }))
}

// periods marks those that the conflict bears on.
func (k *conflict) periods(count int) []bool {
	marked := make([]bool, count)
	for _, w := range k.Walls {
		for t := w.First; t < w.end(); t++ {
			marked[t] = true
		}
	}
	return marked
}

// beyondMW is how far an area's exports are beyond its walls in the conflict.
func (k *conflict) beyondMW(a *area) (sum float64) {
	for n, w := range k.Walls {
		if w.Area == a.Index {
			sum += k.Shares[n] * max(w.along(a.Latest.ExportsMW)-w.MostMW, 0)
		}
	}
	return sum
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
