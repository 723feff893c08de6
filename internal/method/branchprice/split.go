package branchprice

import (
	"math"

	"tieline/internal/method/table"
)

// A plan that is further than this from its targets has missed them.
const missedMW = 0.004

// highest returns the entry of an area's share that has the highest positive score, among those in which its columns differ.
func (t *Tree) highest(area int, share Share, score func(i, period int) float64) (split Split, found bool) {
	first, end := t.Areas[area].rows(share.MW)
	best := 0.0
	for i := first; i < end; i++ {
		for period, spreadMW := range share.SpreadMW[i] {
			if own := score(i, period); spreadMW > sameMW && own > best {
				split, best = Split{Area: area, Row: i, Period: period, MW: share.MW[i][period]}, own
			}
		}
	}
	return split, best > 0
}

// WidestSplit is where the columns in an area's share of a mixture differ the most.
func (t *Tree) WidestSplit(area int, share Share) (Split, bool) {
	return t.highest(area, share, func(i, period int) float64 { return share.SpreadMW[i][period] })
}

// SplitAtMiss is where the plan that an area has made for a mixture's flows has missed them the most. It
// notes a hole there, since nothing as good is nearer on either side.
func (t *Tree) SplitAtMiss(area int, share Share, planMW table.Table) (Split, bool) {
	offMW := func(i, period int) float64 { return math.Abs(planMW[i][period] - share.MW[i][period]) }
	split, found := t.highest(area, share, func(i, period int) float64 {
		// Columns that are far nearer than the plan show that there is no hole. The premium has only been too low.
		if offMW(i, period) <= missedMW || share.SpreadMW[i][period] < offMW(i, period)/2 {
			return 0
		}
		return min(offMW(i, period), share.SpreadMW[i][period])
	})
	if found {
		mw := offMW(split.Row, split.Period)
		t.Areas[area].Holes = append(t.Areas[area].Holes, Hole{split.Row, split.Period, split.MW - mw, split.MW + mw})
	}
	return split, found
}

// SplitInHole is where a mixture lies deepest in a known hole, and mixes columns from beyond it. No area need be asked to find that again.
func (t *Tree) SplitInHole(mixture *Mixture) (Split, bool) {
	for area, share := range mixture.Areas {
		split, found := t.highest(area, share, func(i, period int) (deepest float64) {
			for _, h := range t.Areas[area].Holes {
				depthMW := min(share.MW[i][period]-h.LowMW, h.HighMW-share.MW[i][period])
				if h.Row == i && h.Period == period && depthMW > missedMW && share.SpreadMW[i][period] >= depthMW {
					deepest = max(deepest, depthMW)
				}
			}
			return deepest
		})
		if found {
			return split, true
		}
	}
	return Split{}, false
}
