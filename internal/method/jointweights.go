package method

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// With its units fixed, an area's cost is flat along some rows and nearly vertical along others, and which those are
// differs by period. So in the joint dispatch each row has a weight of its own in each period. It follows the ratio of the
// move in its multiplier to that in its flow.

const (
	// Weights are in typical prices for a MW. The first two are those at the start, unless the area steers.
	firstWeight, firstSplitWeight, softestWeight, stiffestWeight = 0.02, 0.002, 1e-6, 0.5
	// A weight changes by its ratio to this power, and by at most this factor to that power.
	weightTrust, mostWeightFactor = 0.8, 10.0
	// Of a row's move, this share of the area's mean move and these MW say nothing of its own weight.
	noiseShare, finestMW = 0.5, 0.002
)

// A dispatchedArea is what the joint dispatch knows of one area.
type dispatchedArea struct {
	// Called is false for an area whose flows cannot change. Awaited says that it has yet to answer this round.
	Called, Awaited bool
	// Ties counts its rows of exports, and Moving those and any market flows that its dispatch can change.
	Ties, Moving int
	Weights      table.Table
	NetWeights   []float64

	Curve, Terms point
	// These are from its latest answer. Off is the distance from its terms, and Short is by period or empty.
	Latest, Off point
	Prices      table.Table
	Short       []bool

	// Quotes has the multipliers on the ties in its last few answers, for as long as its curve has ridges.
	Quotes []table.Table

	Window, Earlier window
	// Rises counts, for each period, the windows in a row over which its largest multiplier has climbed.
	Rises []int
	// Stated has its prices as of the last judgement, with NaN for any that is not known.
	Stated, StatedMultipliers table.Table
}

// A window has the means of an area's curves and of its distances from its terms, and the range of each price.
type window struct {
	Curve, Off      point
	Lowest, Highest table.Table
}

// newDispatchedArea takes the area as pricing left it.
func newDispatchedArea(m *market, a *area, start point, isCalled bool) *dispatchedArea {
	const vertical = 1e6
	typical, periods := cmp.Or(m.TypicalPrice, 1), m.coupling.Periods
	own := &dispatchedArea{Called: isCalled, Ties: a.Ties, Moving: a.Ties, Curve: start, Stated: m.unknownPrices(a)}
	if m.steers(a) {
		own.Moving = len(a.Ends)
	}
	own.NetWeights = slices.Repeat([]float64{firstWeight * typical}, periods)
	own.Weights = table.Of(len(a.Ends), periods, func(i, _ int) float64 {
		switch {
		case i < own.Ties:
			return firstSplitWeight * typical
		case i < own.Moving:
			return firstWeight * typical
		}
		return vertical * typical
	})
	if m.steers(a) && called(a) {
		within := func(weight float64) float64 {
			return table.Clamp(weight, softestWeight*typical, stiffestWeight*typical)
		}
		own.NetWeights, own.Weights = table.Each(a.Penalty.Net, within), table.Each(a.weights(), func(row []float64) []float64 { return table.Each(row, within) })
	}
	own.Earlier, own.Window, own.Rises = own.emptyWindow(), own.emptyWindow(), make([]int, periods)
	own.Earlier.Curve, own.Earlier.Lowest, own.Earlier.Highest = start, own.Window.Highest, own.Window.Lowest // Nothing is steady yet.
	return own
}

func (own *dispatchedArea) emptyWindow() window {
	rows, periods := len(own.Weights), len(own.NetWeights)
	none := point{table.Zeros(rows, periods), table.Zeros(rows, periods)}
	return window{none, none, everywhere(own.Ties, periods, math.Inf(1)), everywhere(own.Ties, periods, math.Inf(-1))}
}

func (own *dispatchedArea) curve() coupling.Curve {
	return coupling.Curve{
		ExportsMW: own.Curve.ExportsMW, Multipliers: own.Curve.Multipliers, Own: own.Weights, Net: own.NetWeights, MarketFlows: len(own.Weights) - own.Ties,
	}
}

func (own *dispatchedArea) terms() *pb.Terms {
	return &pb.Terms{
		TargetsMw: own.Terms.ExportsMW.Flatten(), Multipliers: own.Terms.Multipliers.Flatten(),
		TieWeights: own.Weights.Flatten(), NetWeights: slices.Clone(own.NetWeights),
	}
}

// note takes an answer. Any multipliers fit market flows that cannot change, so those are the ones that were sent.
func (own *dispatchedArea) note(latest point, prices table.Table, answer *pb.Answer) {
	latest.Multipliers = slices.Concat(latest.Multipliers[:own.Moving], own.Terms.Multipliers[own.Moving:])
	own.Latest, own.Off, own.Prices, own.Short, own.Awaited = latest, latest.minus(own.Terms), prices, answer.GetShortfall(), false
	if answer.GetPlansOnly() && !answer.GetNoSolverCall() {
		own.NetWeights = make([]float64, len(own.NetWeights)) // No bid can state them.
	}
}

// step is the area's half of a round of ADMM, which is one of so many in its window.
func (own *dispatchedArea) step(rounds int, withRidges bool) {
	w, share := &own.Window, 1/float64(rounds)
	if own.Quotes = withQuote(own.Quotes, own.Latest.Multipliers[:own.Ties]); !withRidges || own.Moving == own.Ties {
		own.Quotes = nil
	}
	own.Curve = own.Terms.toward(own.Latest, dispatchStep)
	copy(own.Curve.ExportsMW[own.Moving:], own.Latest.ExportsMW[own.Moving:])
	w.Curve, w.Off = w.Curve.plus(share, own.Curve), w.Off.plus(share, own.Off)
	w.Lowest = w.Lowest.Map(func(i, t int) float64 { return min(w.Lowest[i][t], own.Prices[i][t]) })
	w.Highest = w.Highest.Map(func(i, t int) float64 { return max(w.Highest[i][t], own.Prices[i][t]) })
}

func (p point) plus(share float64, other point) point {
	add := func(to, more table.Table) table.Table {
		return to.Map(func(i, t int) float64 { return to[i][t] + share*more[i][t] })
	}
	return point{add(p.ExportsMW, other.ExportsMW), add(p.Multipliers, other.Multipliers)}
}

func (p point) minus(other point) point { return p.plus(-1, other) }

// isExact reports whether the latest answer is so near to its terms that its prices need not have been steady.
// A small price can be the difference of large multipliers, so each of them must be exact to a share of the smallest price.
func (own *dispatchedArea) isExact(t int, leastPrice float64) bool {
	return floats.Norm(own.Off.Multipliers.Column(t), math.Inf(1)) <= exactShare*own.smallestPrice(t, leastPrice) &&
		floats.Norm(own.Off.ExportsMW.Column(t), math.Inf(1)) <= exactlyMW
}

// rests reports whether the window's mean distance from the area's terms is within some MW, and within a share of each multiplier or of a least price.
func (own *dispatchedArea) rests(t int, mw, share, leastPrice float64) bool {
	off, smallest := own.Window.Off, own.smallestPrice(t, leastPrice)
	for i, row := range off.Multipliers {
		if !(math.Abs(row[t]) <= share*max(math.Abs(own.Terms.Multipliers[i][t]), smallest) && math.Abs(off.ExportsMW[i][t]) <= mw) {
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
	return own.Rises[t] >= risingWindows && floats.Norm(own.Terms.Multipliers.Column(t), math.Inf(1)) > runawayPrices*typical
}

func (own *dispatchedArea) isSteady(i, t int, leastPrice float64) bool {
	now, before := own.Window, own.Earlier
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
	own.StatedMultipliers = own.Latest.Multipliers
}

// restart ends a window.
func (own *dispatchedArea) restart(typical float64) {
	move, weights := own.Window.Curve.minus(own.Earlier.Curve), table.Each(own.Weights, slices.Clone)
	own.NetWeights = slices.Clone(own.NetWeights)
	for t := range own.NetWeights {
		mw, prices := move.ExportsMW.Column(t)[:own.Moving], move.Multipliers.Column(t)[:own.Moving]
		follow := func(weight, price, mw, noiseMW, level float64) float64 {
			ratio := (math.Abs(price)/weight + noiseMW) / (math.Abs(mw) + noiseMW)
			weight *= math.Pow(table.Clamp(ratio, 1/mostWeightFactor, mostWeightFactor), weightTrust)
			return table.Clamp(weight, softestWeight*typical, stiffestWeight*max(typical, math.Abs(level)))
		}
		levels := own.Window.Curve.Multipliers.Column(t)
		if own.Rises[t]++; !(floats.Norm(levels, math.Inf(1)) > risingFactor*floats.Norm(own.Earlier.Curve.Multipliers.Column(t), math.Inf(1))) {
			own.Rises[t] = 0
		}
		if own.NetWeights[t] > 0 { // That weight answers for the move that all the ties' multipliers share.
			common := own.meanOverTies(prices, t)
			for i := range own.Ties {
				prices[i] -= common
			}
			own.NetWeights[t] = follow(own.NetWeights[t], common, move.ExportsMW[:own.Ties].Net(t), finestMW, own.meanOverTies(levels, t))
		}
		energy := 0.0
		for i := range mw {
			energy += (mw[i]*mw[i]*weights[i][t] + prices[i]*prices[i]/weights[i][t]) / float64(2*len(mw))
		}
		for i := range mw {
			weights[i][t] = follow(weights[i][t], prices[i], mw[i], noiseShare*math.Sqrt(energy/weights[i][t])+finestMW, levels[i])
		}
	}
	own.Weights, own.Curve, own.Earlier, own.Window = weights, own.Window.Curve, own.Window, own.emptyWindow()
}

// meanOverTies counts the softest rows the most.
func (own *dispatchedArea) meanOverTies(values []float64, t int) float64 {
	sum, compliance := 0.0, 0.0
	for i := range own.Ties {
		sum, compliance = sum+values[i]/own.Weights[i][t], compliance+1/own.Weights[i][t]
	}
	return sum / compliance
}
