package method

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// An area that misses a firm target, or meets it only at a good part of the premium, is at the edge of what it can do.
// The rise in its prices is the normal of that edge, as in a feasibility cut of Benders' method. Flows that lie inside all
// such walls close a mismatch in one step, where the pump would hand it from area to area. journal/twins.md has the measurements.

// walls has those of each period.
type walls [][]coupling.Wall

const (
	// A price that has risen by this share of the premium shows a wall although the target was met.
	strainedShare = 0.4
	// After a miss the flows stay inside the wall by a margin, and by a share of the miss up to a limit.
	wallMarginMW, wallShare, mostWallMarginMW = 0.05, 0.02, 1
	// A wall that was only touched yields far more than one that was hit.
	strainedGive, missedGive = 1e-2, 1e-5
)

// with returns these walls and those that the area's latest answer shows.
func (w walls) with(a *area, task *pb.ConfirmTask, firm bool) walls {
	w = slices.Clone(w)
	offered, premiums := table.Unflatten(task.GetMultipliers(), a.Ties, len(w)), table.Unflatten(task.GetPremiums(), a.Ties, len(w))
	for t := range w {
		normal, exportsMW, missedMW, strained := make([]float64, a.Ties), make([]float64, a.Ties), 0.0, false
		for i := range a.Ties {
			normal[i], exportsMW[i] = offered[i][t]-a.MarginalCosts[i][t], a.Latest.ExportsMW[i][t]
			if offMW := a.offTargetMW(i, t); math.Abs(offMW) > firmMW { // Not every solver has prices to show that with.
				normal[i], missedMW = math.Copysign(max(premiums[i][t], math.Abs(normal[i])), -offMW), missedMW+math.Abs(offMW)
			}
			strained = strained || math.Abs(normal[i]) > strainedShare*premiums[i][t]
		}
		if strained {
			floats.Scale(1/floats.Norm(normal, math.Inf(1)), normal)
			cut := coupling.Wall{Area: a.Index, Normal: normal, MostMW: floats.Dot(normal, exportsMW), Give: strainedGive}
			if missedMW > 0 {
				cut.Give, cut.Firm = missedGive, firm
				cut.MostMW -= min(wallMarginMW+wallShare*missedMW, mostWallMarginMW)
			}
			w[t] = append(slices.Clip(w[t]), cut)
		}
	}
	return w
}

// nearest returns the flows inside the walls that cost least to move to from the anchor. Walls may contradict each other
// or the ties' limits, and then give way.
func (w walls) nearest(m *market, anchorMW table.Table) table.Table {
	anchored := func(a *area) table.Table { return m.coupling.Exports(a.Index, anchorMW) }
	return w.clear(m, anchorMW, anchored, func(a *area, _ int) float64 { return m.openingWeight(a) })
}

// clear takes curves without prices, whose slopes say how unwilling each area is to leave some exports.
func (w walls) clear(m *market, startMW table.Table, exportsMW func(*area) table.Table, slope func(a *area, t int) float64) table.Table {
	const clearings = 8
	curves := table.Each(m.Areas, func(a *area) coupling.Curve {
		net := table.Row(len(w), func(t int) float64 { return slope(a, t) })
		split := table.Row(len(w), func(t int) float64 { return m.settings.SlowAreas.SplitShare * net[t] })
		return coupling.Curve{ExportsMW: exportsMW(a), Multipliers: table.Zeros(a.Ties, len(w)), Net: net, Own: slices.Repeat(table.Table{split}, a.Ties)}
	})
	walled, flowsMW, rents := m.coupling.Within(w), startMW, table.Table(nil)
	for range clearings { // Where ramps bind, each is a step of an iteration.
		flowsMW, rents = walled.Clear(curves, flowsMW, rents)
	}
	return m.coupling.Project(flowsMW)
}

func (w walls) without(gone func(coupling.Wall) bool) walls {
	return table.Each(w, func(own []coupling.Wall) []coupling.Wall { return slices.DeleteFunc(slices.Clone(own), gone) })
}

// yielder returns the one area that is to choose another unit commitment because the flows pass walls, or nil. If several shared a lack
// of one MW, each would start a unit for it. One that has missed by choice has rounded a marginal unit down, and so comes first.
func (w walls) yielder(m *market, flowsMW table.Table, tried map[int]bool) (yielder *area) {
	excessesMW, least := m.coupling.Within(w).ExcessesMW(flowsMW)[len(m.coupling.Limits):], math.Inf(1)
	for t := range w {
		for n, wall := range w[t] {
			reluctance := m.Areas[wall.Area].Penalty.Net[t] / excessesMW[n][t]
			if wall.Firm {
				reluctance = -1 / reluctance
			}
			if _, again := tried[wall.Area]; !again && excessesMW[n][t] > 2*wallMarginMW && reluctance < least {
				yielder, least = m.Areas[wall.Area], reluctance
			}
		}
	}
	return yielder
}

// The pump hands a mismatch from one area to its neighbour, a round at a time. In a scarce hour most areas have nothing to
// spare, so it wanders for many rounds, and that is too long if each is a call to an engine. So where engines must be called
// again anyway, the mismatch is shared at once, within the walls that the areas have shown.

// dearEngine reports whether an area is to confirm after plans that were only rounds of ADMM.
func dearEngine(a *area) bool { return explores(a) && a.Pinned }

// shares reports whether engines must be called again: two of them disagree, or the others have failed to follow them.
// In the end the pump takes over, since only its jumps find a unit commitment that is hard to hit.
func (p *pump) shares(b *branch, mismatchesMW table.Table) bool {
	m, due := b.Market, b.StageRounds > p.HeldUntil
	for k := range m.coupling.Ties {
		from, to := m.ends(k)
		due = due || dearEngine(from) && dearEngine(to) && mismatchesMW[k:k+1].Largest() > toleratedMW
	}
	return p.Walls != nil && due && b.StageRounds < m.settings.Confirm.Patience
}

// sharedMW returns the flows that are nearest to the areas' latest exports. Quick areas take the most, and then those with
// soft weights, whose supply was still following the price.
func (p *pump) sharedMW(m *market) table.Table {
	return p.Walls.clear(m, m.FlowsMW, func(a *area) table.Table { return a.Latest.ExportsMW }, func(a *area, t int) float64 {
		if a.Pinned {
			return m.settings.SlowAreas.Premium * a.Penalty.Net[t]
		}
		return a.Penalty.Net[t]
	})
}
