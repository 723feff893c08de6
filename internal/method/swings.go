package method

import (
	"math"
	"slices"

	"tieline/internal/method/table"
)

// An engine whose units are large jumps from one side of its target to the other, and each jump moves the price by the
// weights times its size. The weights follow the secants, which such jumps make steep, so the swings never die down.
// A run that has gone on like that therefore shortens its steps, as the subgradient method does. The price then closes in
// on the one at which the engine is torn between its plans, and the stopping test can pass there.

// dampSwings lowers the ceiling on the weights of each period in which an engine's plan has jumped back and its price has
// turned. It raises the ceiling again where a price keeps moving one way, since that still has far to go.
func (m *market) dampSwings() {
	ceilings := make([]float64, m.coupling.Periods)
	copy(ceilings, m.MostWeights)
	for t := range ceilings {
		drifts := func(a *area) bool { return a.IntegerOnly && a.Ties > 0 && a.priceIsDrifting(t) }
		swings := func(a *area) bool { return a.IntegerOnly && m.jumpedBack(a, t) && !drifts(a) }
		switch {
		case slices.ContainsFunc(m.Areas, swings):
			ceilings[t] = m.settings.Price.Softening * m.stiffestWeight(t)
		case slices.ContainsFunc(m.Areas, drifts):
			ceilings[t] *= m.settings.Penalty.StuckGrowth
		}
	}
	m.MostWeights = ceilings
	m.stiffen(1) // This lowers the weights to their new ceilings.
}

// jumpedBack reports whether an area's latest plan has left the one before for exactly the net export of an earlier one, although
// its ties had room. That is the mark of whole units. Plans that merely never settle must not be let through by soft weights.
func (m *market) jumpedBack(a *area, t int) bool {
	if len(a.PlannedBeforeMW) == 0 {
		return false
	}
	netMW, lowMW, highMW := a.Latest.ExportsMW[:a.Ties].Net(t), 0.0, 0.0
	for _, end := range a.Ends[:a.Ties] {
		tie := m.coupling.Ties[end.Tie]
		lowMW += min(end.Sign*tie.LowMW[t], end.Sign*tie.HighMW[t])
		highMW += max(end.Sign*tie.LowMW[t], end.Sign*tie.HighMW[t])
	}
	return min(netMW-lowMW, highMW-netMW, a.movedMW(a.PlannedBeforeMW[len(a.PlannedBeforeMW)-1], t)) > m.noiseMW(a) &&
		slices.ContainsFunc(a.PlannedBeforeMW, func(plan table.Table) bool { return a.movedMW(plan, t) <= exactMW })
}

func (m *market) stiffestWeight(t int) (weight float64) {
	for _, a := range m.Areas {
		if a.Ties > 0 {
			weight = max(weight, a.Penalty.Net[t], a.Penalty.Split[t])
		}
	}
	return weight
}

func (m *market) mostWeight(t int) float64 {
	if m.MostWeights == nil || m.MostWeights[t] == 0 {
		return math.Inf(1)
	}
	return m.MostWeights[t]
}
