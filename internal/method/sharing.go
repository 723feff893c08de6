package method

import (
	"cmp"
	"math"
	"slices"

	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// The pump hands a mismatch from one area to its neighbour, a round at a time. In a scarce hour most areas have
// nothing to spare, so it wanders for many rounds, and that is too long if each is a call to an engine. So where
// engines must be called again anyway, the mismatch is shared at once among the areas that have missed least
// often, and passed through the others.
type sharing struct {
	// Misses counts, by area and period, the times that it missed its net export, and Excesses those in which it
	// exported too much. TieMisses counts the misses on each of an area's ties.
	Misses, Excesses table.Table
	TieMisses        []table.Table
	// Strokes counts the times that a mismatch has been shared.
	Strokes int
}

// mostFirmings limits how far apart the reluctances lie, or the clearing would lose its accuracy.
const mostFirmings = 2

// startSharing returns nil unless there are ties, and engines are to confirm after plans that were only rounds of ADMM.
func startSharing(m *market) *sharing {
	if len(m.coupling.Ties) == 0 || m.coupling.Meshed() || len(m.chosen(func(a *area) bool { return a.IntegerOnly && a.ByRounds && a.Pinned })) < 2 {
		return nil
	}
	s := &sharing{Misses: table.Zeros(len(m.Areas), m.coupling.Periods), Excesses: table.Zeros(len(m.Areas), m.coupling.Periods)}
	for _, a := range m.Areas {
		s.TieMisses = append(s.TieMisses, table.Zeros(a.Ties, m.coupling.Periods))
	}
	return s
}

// noteMisses takes in a round, before the flows move. Once the other areas have had their rounds to follow the
// engines, they all count as having missed in any period that is still open.
func (s *sharing) noteMisses(m *market, othersHaveFailed bool) {
	mismatchesMW := m.mismatchesMW()
	for _, a := range m.Areas {
		offMW := a.Terms.ExportsMW.Map(a.offTargetMW)
		for t := range m.coupling.Periods {
			open := slices.ContainsFunc(mismatchesMW, func(row []float64) bool { return math.Abs(row[t]) > exactMW })
			if a.IntegerOnly && math.Abs(offMW.Net(t)) > toleratedMW/2 || called(a) && open && othersHaveFailed {
				if s.Misses[a.Index][t]++; offMW.Net(t) > 0 {
					s.Excesses[a.Index][t]++
				}
			}
			for i, row := range offMW {
				if a.IntegerOnly && math.Abs(row[t]) > toleratedMW/2 {
					s.TieMisses[a.Index][i][t]++
				}
			}
		}
	}
}

// isDue reports whether engines must be called again: two of them disagree, or the others have failed.
func (s *sharing) isDue(m *market, othersHaveFailed bool) bool {
	if s.Strokes >= m.settings.Sharing.MostStrokes {
		return false
	}
	for k, row := range m.mismatchesMW() {
		sides := m.coupling.Ties[k].Sides
		if m.Areas[sides[0].Area].IntegerOnly && m.Areas[sides[1].Area].IntegerOnly && (table.Table{row}).Largest() > toleratedMW {
			return true
		}
	}
	return othersHaveFailed
}

// share returns the flows that are nearest to the areas' latest exports, by their reluctance to leave them.
func (s *sharing) share(m *market) table.Table {
	s.Strokes++
	netSlopes, curves := s.netSlopes(m), make([]coupling.Curve, len(m.Areas))
	for i, a := range m.Areas {
		curves[i] = s.reluctance(m, a, netSlopes[i])
	}
	return m.coupling.Project(m.coupling.Clear(curves, m.FlowsMW))
}

// netSlopes says, by area and period, how unwilling it is to change its net export. Among those that have missed
// least often, the ones whose supply was still following the price, and whose weights are soft, take the most.
func (s *sharing) netSlopes(m *market) table.Table {
	settings, mismatchesMW := m.settings.Sharing, m.mismatchesMW()
	traders := slices.DeleteFunc(slices.Clone(m.Areas), func(a *area) bool { return a.Ties == 0 })
	slopes := table.Zeros(len(m.Areas), m.coupling.Periods)
	for t := range m.coupling.Periods {
		misses := func(a *area) float64 {
			if a.IntegerOnly && mismatchesMW.Net(t) > 0 { // An area that fell short can still back down.
				return s.Excesses[a.Index][t]
			}
			return s.Misses[a.Index][t]
		}
		readiest := slices.MinFunc(traders, func(a, o *area) int {
			return cmp.Or(cmp.Compare(misses(a), misses(o)), cmp.Compare(a.Penalty.Net[t], o.Penalty.Net[t]))
		})
		for _, a := range traders {
			stiffness := table.Clamp(math.Pow(a.Penalty.Net[t]/readiest.Penalty.Net[t], settings.WeightPower), 1, settings.MostStiffness)
			slopes[a.Index][t] = stiffness * math.Pow(settings.NetFirming, min(misses(a)-misses(readiest), mostFirmings))
		}
	}
	return slopes
}

// reluctance is a curve without prices. It lies a little beyond what the area missed by, since even the most
// reluctant area gets some share.
func (s *sharing) reluctance(m *market, a *area, netSlopes []float64) coupling.Curve {
	settings, slope := m.settings.Sharing, 1.0
	if a.Pinned {
		slope = settings.EngineSlope
	}
	curve := coupling.Curve{Multipliers: table.Zeros(a.Ties, m.coupling.Periods)}
	curve.ExportsMW = a.Latest.ExportsMW.Map(func(i, t int) float64 { return a.Latest.ExportsMW[i][t] + settings.Beyond*a.offTargetMW(i, t) })
	for _, net := range netSlopes {
		curve.Net, curve.Split = append(curve.Net, slope*net), append(curve.Split, slope*settings.TieShare)
	}
	curve.Own = curve.ExportsMW.Map(func(i, t int) float64 {
		return curve.Split[t] * math.Pow(settings.TieFirming, min(s.TieMisses[a.Index][i][t], mostFirmings))
	})
	return curve
}
