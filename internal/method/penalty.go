package method

import (
	"cmp"
	"math"

	"tieline/internal/method/table"
)

// A penalty is, for each period, the matrix W = Split·I + Net·11ᵀ over an area's ties. Net weighs
// the area's net export, which its generators must follow. Split weighs the division between its
// ties, which matters only while its network is congested. Plain consensus ADMM has Net = 0.
type penalty struct {
	Net, Split []float64
}

// openingWeight is the weight on an area's net export before anything is known of its costs.
func (m *market) openingWeight(a *area) float64 {
	return m.settings.Penalty.OpeningSlope * m.TypicalPrice / max(a.CapacityMW, 1)
}

// setPenalty gives the area new weights for each period, and keeps them within their range.
func (m *market) setPenalty(a *area, weights func(t int) (net, split float64)) {
	const farPrices, mostFactor = 1e3, 4 // Solvers fail under more.
	const steep = 30                     // opening weights
	s, opening := m.settings.Penalty, m.openingWeight(a)
	p := penalty{make([]float64, m.coupling.Periods), make([]float64, m.coupling.Periods)}
	for t := range p.Net {
		net, split := weights(t)
		most := s.Stiffest * opening
		if called(a) { // A price far above the money scale could otherwise only creep.
			most *= table.Clamp(m.usualPrice(a, a.Terms.Multipliers, t)/(farPrices*cmp.Or(m.TypicalPrice, 1)), 1, mostFactor)
		}
		p.Net[t] = table.Clamp(net, s.Softest*opening, most)
		if a.Ties == 1 { // It has no split, so no secant would ever bring this weight down again.
			split = s.OpeningSplitShare * p.Net[t]
		}
		least := s.LeastSplitShare * p.Net[t]
		if called(a) && m.large() { // At its limit an area is vertical in its net export, but may still pass any power from tie to tie.
			least *= table.Clamp(steep*opening/p.Net[t], s.LeastSplitShare, 1)
		}
		p.Split[t] = table.Clamp(split, least, most)
	}
	if a.Penalty = p; a.Steering == 0 {
		a.Steering = m.settings.Kirchhoff.Steering
	}
}

// rescale multiplies both of an area's weights by a factor for each period.
func (m *market) rescale(a *area, factor func(t int) float64) {
	m.setPenalty(a, func(t int) (net, split float64) { return a.Penalty.Net[t] * factor(t), a.Penalty.Split[t] * factor(t) })
}

func (m *market) stiffenArea(a *area, factor float64) {
	m.rescale(a, func(int) float64 { return factor })
}

func (m *market) stiffen(factor float64) {
	for _, a := range m.Areas {
		m.stiffenArea(a, factor)
	}
}

// noiseMW is the size of a move that says nothing of the area's costs.
func (m *market) noiseMW(a *area) float64 {
	s := m.settings.Penalty
	return table.Clamp(a.CapacityMW/s.NoiseDivisor, s.LeastNoiseMW, s.MostNoiseMW)
}

// stiffenWhereStuck raises a weight sharply where the area is off its targets the same way as in its
// earlier answer, nearly as far, and has hardly moved. The price of such a period has far to go, as in
// a spike, and it goes only by the weight times the mismatch in each round. Where it has instead moved about as far as it
// is off, it is sliding along a full line. Then the flows have far to go, and the weight is multiplied by ifSliding.
func (m *market) stiffenWhereStuck(a *area, earlier, asked point, ifSliding float64) {
	s, was := m.settings.Penalty, a.OffMW
	a.OffMW = a.Latest.ExportsMW.Minus(asked.ExportsMW)
	if was == nil {
		return
	}
	movedMW := a.Latest.ExportsMW.Minus(earlier.ExportsMW)
	if m.steers(a) {
		m.firmWhereStuck(a, was, movedMW)
		return
	}
	factor := func(weight float64, product func(x, y table.Table) float64) float64 {
		const noisePrice = 0.03 // in typical prices. Flows that slide for less only wander.
		switch now, before := product(a.OffMW, a.OffMW), product(was, was); {
		case min(now, before) <= m.noiseMW(a)*m.noiseMW(a) || product(a.OffMW, was) <= s.StuckShare*before:
		case product(movedMW, movedMW) < now/4:
			return s.StuckGrowth
		case product(movedMW, a.OffMW) > s.StuckShare*now && weight*math.Sqrt(now) > noisePrice*m.TypicalPrice:
			return ifSliding
		}
		return 1
	}
	m.setPenalty(a, func(t int) (net, split float64) {
		ofNets := func(x, y table.Table) float64 { return x[:a.Ties].Net(t) * y[:a.Ties].Net(t) }
		ofSplits := func(x, y table.Table) float64 {
			sum := -ofNets(x, y) / float64(a.Ties)
			for i := range a.Ties {
				sum += x[i][t] * y[i][t]
			}
			return sum
		}
		net, split = a.Penalty.Net[t], a.Penalty.Split[t]
		return net * factor(net, ofNets), split * factor(split, ofSplits)
	})
}

// followSecants moves the weights toward the slopes that the area showed between an earlier answer
// and its latest. It has given so many answers, and the moves fade as they grow more.
func (m *market) followSecants(a *area, earlier point, answers uint32) {
	if len(a.Ends) == 0 {
		return
	}
	s, noiseMW := m.settings.Penalty, m.noiseMW(a)
	moved := func(weight, squaredPrice, squaredMW float64) float64 {
		ratio := (math.Sqrt(squaredPrice)/weight + noiseMW) / (math.Sqrt(squaredMW) + noiseMW)
		ratio = table.Clamp(ratio, 1/s.StuckGrowth, s.StuckGrowth)
		return weight * math.Pow(ratio, s.Trust/(1+float64(answers)/s.FadingAnswers))
	}
	m.setPenalty(a, func(t int) (net, split float64) {
		move := a.movementSince(earlier, t)
		if split = a.Penalty.Split[t]; !m.steers(a) { // Otherwise the secant is flat, and the loop law is what holds its ties: see ridges.go.
			split = moved(split, move.splitPrice, move.splitMW)
		}
		return moved(a.Penalty.Net[t], move.meanPrice, move.netMW), split
	})
}

// A movement holds the squared changes between two answers in one period.
type movement struct {
	netMW, meanPrice, splitMW, splitPrice float64
}

// movementSince counts each row as if it had the area's ordinary weight, whatever its own firmness.
func (a *area) movementSince(before point, t int) movement {
	after, net, meanPrice, ties := a.Latest, 0.0, 0.0, 0.0
	for i := range a.Ties {
		net += after.ExportsMW[i][t] - before.ExportsMW[i][t]
		meanPrice += (after.Multipliers[i][t] - before.Multipliers[i][t]) / a.firmness(i, t)
		ties += 1 / a.firmness(i, t)
	}
	meanPrice /= ties
	m := movement{netMW: net * net, meanPrice: meanPrice * meanPrice}
	for i := range a.Ties {
		firmness := a.firmness(i, t)
		export, price := after.ExportsMW[i][t]-before.ExportsMW[i][t]-net/(ties*firmness), after.Multipliers[i][t]-before.Multipliers[i][t]-meanPrice
		m.splitMW, m.splitPrice = m.splitMW+export*export*firmness, m.splitPrice+price*price/firmness
	}
	return m
}
