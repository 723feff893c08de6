package method

import (
	"math"

	"tieline/internal/method/table"
)

// An equilibrium is the market at the end of pricing, from which every attempt at a schedule starts.
type equilibrium struct {
	Market *market
	// Prices has a row for each tie and each limit, at which the areas proved their bounds.
	Prices      table.Table
	ValueTraded float64
	// SlowGap is the part of any gap that the slow areas' plans and tangents leave, and no attempt mends.
	// Where ties are many, it is the part that pricing has left, since that stops early there.
	SlowGap float64
	// Unavoidable has the residual that every plan of an area must have, if it has been asked: see gap.go.
	Unavoidable map[int]float64
	// LooseBound says that the bound is too wide to tell how good any flows are: see onlyTheBoundIsLoose.
	LooseBound bool
	// Converged is false for an inherited market that has passed no stopping test on today's data.
	Converged bool
}

func newEquilibrium(m *market, prices table.Table) *equilibrium {
	m.BoundLimitPrices = m.coupling.LimitPrices(prices)
	e := &equilibrium{Market: m.copy(), Prices: prices, ValueTraded: m.valueTraded()}
	if !m.every(called) {
		agreed := m.copy()
		for _, a := range agreed.Areas {
			a.Latest.ExportsMW = a.Terms.ExportsMW // What the mismatch is worth would swamp it, either way.
			if a.IntegerOnly {                     // Its bound may be so wide that the rounding of a residual would look like a loss.
				a.Residual *= roundingFactor
			}
		}
		e.SlowGap = agreed.gap()
	}
	return e
}

func pricesHaveConverged(b *branch) bool {
	return b.run.Equilibrium != nil && b.run.Equilibrium.Converged
}

// tempered returns an area's latest multipliers, kept within a few times their usual size.
func (b *branch) tempered(a *area) table.Table {
	e, most := b.run.Equilibrium, b.run.Settings.Fix.TemperedPrices
	if b.Market.steers(a) {
		most = b.run.Settings.Kirchhoff.TemperedPrices
	}
	return a.Latest.Multipliers.Map(func(i, t int) float64 {
		limit := most * (e.Market.TypicalPrice + math.Abs(e.Prices[a.Ends[i].Tie][t]))
		return table.Clamp(a.Latest.Multipliers[i][t], -limit, limit)
	})
}

func (b *branch) returnToEquilibrium() {
	m := b.run.Equilibrium.Market.copy()
	m.continueFrom(b.Market)
	b.Market = m
}

// continueFrom has the areas go on from their states in a later market, which hold the same bounds, because a
// gateway does not keep old states for ever.
func (m *market) continueFrom(later *market) {
	for i, a := range m.Areas {
		if called(a) {
			a.State, a.ConfirmedResidual = later.Areas[i].State, later.Areas[i].ConfirmedResidual
		}
	}
}

// returnToPricing takes up the prices again where they were left. An agreement that was reached under
// prices that had not converged is dropped.
func returnToPricing(b *branch) stage {
	b.returnToEquilibrium()
	stopAll(b.run.Branches[1:])
	if !pricesHaveConverged(b) {
		b.run.Equilibrium, b.run.Best = nil, nil
	}
	return startPricing(b)
}
