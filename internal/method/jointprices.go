package method

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/table"
)

// A dispatchedArea has what shows whether an area's prices in the joint dispatch are known.
type dispatchedArea struct {
	// Called is false for an area whose flows cannot change. Awaited says that it has yet to answer this round.
	Called, Awaited bool

	// These are from its latest answer. Off is the distance from its terms, and Short is by period or empty.
	Multipliers, Prices table.Table
	Off                 point
	Short               []bool
	Leverage            table.Table

	// MeanOff is over the present span, and Ranges are those of its prices in that and the last.
	MeanOff point
	Ranges  [2]priceRange
	// Rises counts, for each period, the windows in a row over which its largest multiplier has climbed, to Largest.
	Rises   []int
	Largest []float64
	// Stated has its prices as of the last judgement, with NaN for any that is not known.
	Stated, StatedMultipliers table.Table
}

type priceRange struct{ Lowest, Highest table.Table }

func newDispatchedArea(m *market, a *area, isCalled bool) *dispatchedArea {
	periods := m.coupling.Periods
	own := &dispatchedArea{Called: isCalled, Stated: m.unknownPrices(a), MeanOff: a.Curve.zero(), Rises: make([]int, periods), Largest: make([]float64, periods)}
	low, high := everywhere(a.Ties, periods, math.Inf(-1)), everywhere(a.Ties, periods, math.Inf(1))
	own.Ranges = [2]priceRange{{high, low}, {low, high}} // Nothing is steady yet.
	return own
}

// absorb takes in a round that is one of so many in its span.
func (own *dispatchedArea) absorb(rounds int) {
	was := own.Ranges[0]
	own.MeanOff, own.Ranges[0] = own.MeanOff.plus(1/float64(rounds), own.Off), priceRange{
		was.Lowest.Map(func(i, t int) float64 { return min(was.Lowest[i][t], own.Prices[i][t]) }),
		was.Highest.Map(func(i, t int) float64 { return max(was.Highest[i][t], own.Prices[i][t]) }),
	}
}

// noteRises takes the mean of the area's multipliers in a window.
func (own *dispatchedArea) noteRises(multipliers table.Table) {
	for t, was := range own.Largest {
		if own.Rises[t], own.Largest[t] = own.Rises[t]+1, floats.Norm(multipliers.Column(t), math.Inf(1)); !(own.Largest[t] > risingFactor*was) {
			own.Rises[t] = 0
		}
	}
}

func (own *dispatchedArea) endSpan() {
	ties, periods := len(own.Prices), len(own.Rises)
	own.MeanOff, own.Ranges = own.MeanOff.zero(), [2]priceRange{{everywhere(ties, periods, math.Inf(1)), everywhere(ties, periods, math.Inf(-1))}, own.Ranges[0]}
}

// isExact reports whether the latest answer is so near to its terms that its prices need not have been steady.
// A small price can be the difference of large multipliers, so each of them must be exact to a share of the smallest price.
func (own *dispatchedArea) isExact(t int, leastPrice float64) bool {
	offMW := table.Row(len(own.Leverage), func(i int) float64 { return own.Off.ExportsMW[i][t] * own.Leverage[i][t] })
	return floats.Norm(own.Off.Multipliers.Column(t), math.Inf(1)) <= exactShare*own.smallestPrice(t, leastPrice) &&
		floats.Norm(offMW, math.Inf(1)) <= exactlyMW
}

// leverage gives the MW that one of each row stands for. A full tie limits all the trade of which it carries a share. So if it is weak,
// a distance that would be nothing on another tie hides that limit, and its rent.
func (m *market) leverage(a *area) table.Table {
	leverage := everywhere(len(a.Ends), m.coupling.Periods, 1)
	for n, i := range m.coupling.Meshes[a.Index].Ends {
		k := a.Ends[i].Tie
		tie := m.coupling.Ties[k]
		for t, mw := range m.FlowsMW[k] {
			if widthMW := tie.HighMW[t] - tie.LowMW[t]; widthMW > 0 && min(tie.HighMW[t]-mw, mw-tie.LowMW[t]) <= balancedMW {
				leverage[i][t] = max(strongMW/max(math.Abs(mw), balancedMW), 1)
				leverage[a.Ties+n][t] = leverage[i][t]
			}
		}
	}
	return leverage
}

// rests reports whether the span's mean distance from the area's terms is within some MW, and within a share of each multiplier or of a least price.
func (own *dispatchedArea) rests(t int, mw, share, leastPrice float64) bool {
	off, smallest := own.MeanOff, own.smallestPrice(t, leastPrice)
	for i, row := range off.Multipliers {
		if !(math.Abs(row[t]) <= share*max(math.Abs(own.Multipliers[i][t]), smallest) && math.Abs(off.ExportsMW[i][t])*own.Leverage[i][t] <= mw) {
			return false
		}
	}
	return true
}

func (own *dispatchedArea) smallestPrice(t int, leastPrice float64) float64 {
	return max(leastPrice, slices.Min(table.Each(own.Prices.Column(t), math.Abs)))
}

func (own *dispatchedArea) isServed(t int) bool { return len(own.Short) == 0 || !own.Short[t] }

// runsAway reports a multiplier that is high and keeps climbing. It would take hundreds of rounds to reach the charge for a shortfall.
func (own *dispatchedArea) runsAway(t int, typical float64) bool {
	return own.Rises[t] >= risingWindows && own.Largest[t] > runawayPrices*typical
}

func (own *dispatchedArea) isSteady(i, t int, leastPrice float64) bool {
	now, before := own.Ranges[0], own.Ranges[1]
	return max(now.Highest[i][t], before.Highest[i][t])-min(now.Lowest[i][t], before.Lowest[i][t]) <= steadyShare*max(math.Abs(own.Prices[i][t]), leastPrice)
}

// state keeps a price that was known before, for as long as it stays where it was and no shortfall is near.
func (own *dispatchedArea) state(typical float64, short []bool, known func(i, t int) bool) {
	const zeroShare = 1e-5 // of the typical price. A smaller one is what the rounds have left of zero.
	own.Stated = own.Prices.Map(func(i, t int) float64 {
		price, was := own.Prices[i][t], own.Stated[i][t]
		if !known(i, t) {
			return knownIf(!short[t] && math.Abs(price-was) <= steadyShare*max(math.Abs(was), leastShare*typical), was)
		}
		if math.Abs(price) < zeroShare*typical {
			return 0
		}
		return price
	})
	own.StatedMultipliers = own.Multipliers
}
