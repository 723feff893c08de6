package method

import (
	"math"
	"slices"

	"tieline/internal/method/table"
)

// The stopping test values a mismatch at the present prices, and only confirming shows what it costs to close. Where an area's
// supply has a step, its last few MW can cost more than all the rest, as when it sheds load. Areas that are called in every round
// bid such a cost down against each other. One with a stand-in is called too seldom for that, and a band cannot switch a unit. Either
// may have had the power to spare. So once the cost is known, its solver is asked to close the same mismatch for less.
// journal/one-stand-in.md has the measurements.

// needsRelief reports whether the flows that the areas have just confirmed are worth that.
func needsRelief(b *branch) bool {
	r, m := b.run, b.Market
	first := !b.Attempt.Relieved && !holding(b) && (r.Best == nil || r.Best.Held)
	return first && (m.some(standIn) || m.some(banded)) && !r.Coupling.Meshed() &&
		m.some(func(a *area) bool { return r.strain(a) > 0 })
}

// strain is what an area's dearest MW cost beyond its converged price. It is zero unless moves at such prices have lost
// much, or the area is an engine, whose plan was whole before it moved. What rounding loses is left to improving.
func (r *Run) strain(a *area) (price float64) {
	e := r.Equilibrium
	if r.isHeld(a.Index) || a.MarginalCosts == nil || a.Ties == 0 {
		return 0
	}
	priced, loss, movedMW := e.Market.Areas[a.Index], 0.0, toleratedMW
	for t := range r.Coupling.Periods {
		off := math.Abs(a.MarginalCosts.Net(t)-priced.Curve.Multipliers.Net(t)) / float64(a.Ties)
		if mw := math.Abs(a.Latest.ExportsMW.Net(t) - priced.Latest.ExportsMW.Net(t)); off > r.leastStrain(a)*e.Market.TypicalPrice {
			price, loss, movedMW = max(price, off), loss+off*mw, movedMW+mw
		}
	}
	if a.IntegerOnly && !r.Budget.dearToCall(a.Index) {
		loss = math.Inf(1)
	}
	if min(loss, a.Residual-priced.Residual) <= max(r.Settings.SlowAreas.StrainShare*e.Market.valueOfExports(e.Market.carriedMW), r.Settings.Improve.GoodEnoughMoney) {
		return 0
	}
	if a.IntegerOnly {
		return max(price, (a.Residual-priced.Residual)/movedMW)
	}
	return price
}

// leastStrain is in typical prices. A mild one is no reason to outlast the user's time for improving.
func (r *Run) leastStrain(a *area) float64 {
	switch {
	case !r.Budget.late() && !r.Budget.userTimeEndsIn(r.Budget.reliefTime()):
		return r.Settings.SlowAreas.MildStrain
	case a.IntegerOnly:
		return 1
	}
	return r.Settings.Fix.TemperedPrices
}

// startRelieving confirms again. The strained areas leave any flow that is dear at the converged prices, and the slow ones
// are offered half of what that has cost. The run keeps the cheaper of the two outcomes.
func startRelieving(b *branch) stage {
	r, m := b.run, b.Market
	b.Attempt.Relieved = true
	strains := table.Each(m.Areas, r.strain)
	for i, a := range m.Areas {
		if banded(a) { // Its band has had its say. What it has to spare lies in other units, which only its solver can choose.
			a.StandIn, a.Band.Followed = true, false
		}
		if strains[i] > 0 {
			a.Confirmed, a.Latest.Multipliers = false, r.Equilibrium.Market.Areas[i].Curve.Multipliers
		}
	}
	c := startConfirming(b).(*confirming)
	c.Strains, c.Pump.HeldUntil = strains, -1
	return c
}

// inRelief keeps the premiums below that cost, and raises a stand-in's toward it. What the others have declined twice, a
// strained area takes back.
func (c *confirming) inRelief(a *area, t int, premium float64) float64 {
	const twice = 4
	switch misses := c.Pump.Misses[t]; {
	case c.Strains == nil || misses > 2*twice:
		return premium
	case c.Strains[a.Index] > 0 && misses >= twice:
		return max(premium, 2*c.Strains[a.Index])
	case c.Strains[a.Index] > 0:
		return min(premium, c.Strains[a.Index]/4)
	case a.StandIn:
		return slices.Max(c.Strains) / 2
	}
	return min(premium, slices.Max(c.Strains)/2)
}

// relieving reports whether that is under way. It is part of the first attempt, so the time for improving does not cut it short.
func (r *Run) relieving() bool {
	c, ok := r.Branches[0].Stage.(*confirming)
	return ok && c.Strains != nil && r.Budget.affordsRelief()
}
