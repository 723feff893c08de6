package method

import (
	"cmp"
	"math"
	"slices"

	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// On a loop, an area's cost is flat along some rows and nearly vertical along others, and which those are differs by period. So each
// row has a weight of its own in each period. ADMM may diverge if those change in every round, so the rounds come in windows.
// Each starts from the mean of the last, which damps ADMM's spirals, and under new weights. journal/joint-prices.md and journal/meshed-ending.md have the measurements.

const (
	// A problem that needs many rounds moves slowly, so its windows are twice as long from then on.
	windowRounds, quickRounds = 10, 100
	// The share of the way from its terms to its answer that an area's curve moves.
	windowStep = 0.9
	// Weights are in typical prices for a MW.
	softestWeight, stiffestWeight = 1e-6, 0.5
	// A weight changes by its ratio to this power, and by at most this factor to that power.
	weightTrust, mostWeightFactor = 0.8, 10.0
	// Of a row's move, this share of the area's mean move and these MW say nothing of its own weight.
	noiseShare, finestMW = 0.5, 0.002
)

// windows is the state of those rounds, besides their market. The first few are cleared along ridges.
type windows struct {
	Rounds, RidgedRounds int
	// By area: the mean of its curves in the present window so far, and in the last.
	Means, Earlier []point
}

func startWindows(m *market, ridgedRounds int) *windows {
	m.forgetQuotes()
	w := &windows{RidgedRounds: ridgedRounds, Earlier: table.Each(m.Areas, func(a *area) point { return a.Curve })}
	w.Means = table.Each(w.Earlier, point.zero)
	return w
}

// steady ends a round of pricing. Its own rules change the weights after every answer. That is quicker, but among many full
// lines it can keep the rounds swinging for ever. So if they have not done it soon, windows take over.
func (p *pricing) steady(m *market) {
	if p.Windows != nil {
		p.Windows.absorb(m, func(a *area) bool { return p.Heard[a.Index] })
	} else if p.Rounds >= m.settings.Kirchhoff.StrainingRounds && m.some(m.steers) && m.every(called) {
		p.Windows = startWindows(m, 0)
	}
}

// length is that of the present window.
func (w *windows) length() int {
	if w.Rounds > quickRounds {
		return 2 * windowRounds
	}
	return windowRounds
}

func (w *windows) ended() bool { return w.Rounds%w.length() == 0 }

// absorb is the areas' half of a round, once the chosen ones have answered their terms.
func (w *windows) absorb(m *market, chosen func(*area) bool) {
	w.Rounds++
	for i, a := range m.Areas {
		if chosen(a) {
			if a.noteQuote(); w.Rounds >= w.RidgedRounds || !m.steers(a) {
				a.Quotes = nil
			}
			a.Curve = a.Terms.toward(a.Latest, windowStep)
			copy(a.Curve.ExportsMW[m.movingRows(a):], a.Latest.ExportsMW[m.movingRows(a):])
		}
		mean := w.Means[i].plus(1/float64(w.length()), a.Curve)
		if w.Means[i] = mean; !w.ended() {
			continue
		}
		if chosen(a) {
			m.reweigh(a, mean.minus(w.Earlier[i]), mean.Multipliers)
			if a.Quotes == nil { // Along ridges it makes headway, half of which the mean would give up.
				a.Curve = mean
			}
		}
		w.Earlier[i], w.Means[i] = mean, mean.zero()
	}
}

func (m *market) windowCurve(a *area) coupling.Curve { return m.alongRidges(m.curve(a), a.Quotes) }

// movingRows counts the area's exports, and any market flows that its dispatch can change.
func (m *market) movingRows(a *area) int {
	if m.steers(a) {
		return len(a.Ends)
	}
	return a.Ties
}

// reweigh has each weight follow the ratio of the move in its multiplier to that in its flow.
func (m *market) reweigh(a *area, move point, levels table.Table) {
	typical, moving := cmp.Or(m.TypicalPrice, 1), m.movingRows(a)
	weights, netWeights := a.weights(), slices.Clone(a.Penalty.Net)
	follow := func(weight, price, mw, noiseMW, level float64) float64 {
		ratio := (math.Abs(price)/weight + noiseMW) / (math.Abs(mw) + noiseMW)
		weight *= math.Pow(table.Clamp(ratio, 1/mostWeightFactor, mostWeightFactor), weightTrust)
		return table.Clamp(weight, softestWeight*typical, stiffestWeight*max(typical, math.Abs(level)))
	}
	for t := range netWeights {
		mw, prices := move.ExportsMW.Column(t)[:moving], move.Multipliers.Column(t)[:moving]
		if netWeights[t] > 0 { // That weight answers for the move that all the ties' multipliers share.
			common := softMean(move.Multipliers, weights[:a.Ties], t)
			for i := range a.Ties {
				prices[i] -= common
			}
			netWeights[t] = follow(netWeights[t], common, move.ExportsMW[:a.Ties].Net(t), finestMW, softMean(levels, weights[:a.Ties], t))
		}
		energy := 0.0
		for i := range mw {
			energy += (mw[i]*mw[i]*weights[i][t] + prices[i]*prices[i]/weights[i][t]) / float64(2*len(mw))
		}
		for i := range mw {
			weights[i][t] = follow(weights[i][t], prices[i], mw[i], noiseShare*math.Sqrt(energy/weights[i][t])+finestMW, levels[i][t])
		}
	}
	a.setWeights(netWeights, weights)
}

// setWeights gives each row a weight of its own.
func (a *area) setWeights(net []float64, own table.Table) {
	a.Penalty.Net, a.Firmness = net, nil
	plain := a.weights()
	a.Firmness = own.Map(func(i, t int) float64 { return own[i][t] / plain[i][t] })
}

// softMean is over the rows of the weights, and counts the softest the most.
func softMean(values, weights table.Table, t int) float64 {
	sum, compliance := 0.0, 0.0
	for i := range weights {
		sum, compliance = sum+values[i][t]/weights[i][t], compliance+1/weights[i][t]
	}
	return sum / compliance
}

func (p point) plus(share float64, other point) point {
	add := func(to, more table.Table) table.Table {
		return to.Map(func(i, t int) float64 { return to[i][t] + share*more[i][t] })
	}
	return point{add(p.ExportsMW, other.ExportsMW), add(p.Multipliers, other.Multipliers)}
}

func (p point) minus(other point) point { return p.plus(-1, other) }

func (p point) zero() point { return p.minus(p) }
