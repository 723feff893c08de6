package method

import (
	"math"

	"tieline/internal/method/table"
)

// plansAreNear is the stopping test for the areas that have a stand-in. It needs no bound. It takes their residuals at
// their latest real answers: how far the market has since moved their targets (primal) and their prices (dual). The product of
// the two estimates what the plans lose. Stiff weights make that small at any prices, and soft ones at any mismatch, so
// each is tested alone too. The tolerances widen as the calls add up, by no more than any other does.
func plansAreNear(b *branch) bool {
	r, m, s := b.run, b.Market, b.run.Settings.IntegerOnly
	if m.every(called) || !m.every(func(a *area) bool { return called(a) || a.Plan != nil }) {
		return m.every(called)
	}
	leniency := max(float64(r.SlowCalls.Count)/s.StrictCalls, 1)
	if !r.Budget.anySlow() {
		leniency /= 2
	}
	if most := r.Settings.Price.MostLeniency; leniency > most || r.Budget.hurried() && m.some(integerOnly) {
		leniency = most
	}
	tolerated := leniency
	if m.every(func(a *area) bool { return called(a) || r.mayFollow(a) && !a.ByRounds }) { // Their bands will take up the distance.
		tolerated = r.Settings.Price.MostLeniency
	}
	near := m.estimatedGap(standIn) <= tolerated*r.toleratedLoss(m) && m.relativeDualResidual() <= leniency*s.DualTolerance
	if r.mayRejectPlans() && m.some(m.planIsAstray) {
		return false
	}
	return (near || r.plansKeepSwinging(m)) && m.lastingLack(r.SlowCalls.Count, leniency) <= leniency*s.BalanceTolerance*m.pricingScale()
}

// mayRejectPlans reports whether plans that cannot be followed are worth another call.
func (r *Run) mayRejectPlans() bool {
	return r.SlowCalls.Count < r.Settings.SlowAreas.AstrayCalls && !r.Budget.late() && !r.Budget.hurried()
}

// plansKeepSwinging reports whether engines have had so many calls that no price balances their whole units. Pricing has then done all
// that it can once no lack lasts, and the areas must fit their units to one of those plans. That takes a search: see converged.
func (r *Run) plansKeepSwinging(m *market) bool {
	quick := func(a *area) bool { return called(a) && a.Ties > 0 && !r.isHeld(a.Index) }
	s, calls := r.Settings.IntegerOnly, float64(r.SlowCalls.Count)
	// A few large units swing from the start, and over a long horizon no proof takes the place of pricing.
	lumpy := calls >= s.StrictCalls+s.LastingCalls && r.tooLongToProve() && m.givesColumns(r, r.Settings.Sweep.MostRows)
	return (lumpy || r.SlowCalls.Count >= s.SwingingCalls) && m.some(integerOnly) && (m.some(quick) || m.every(steady))
}

// toleratedLoss is a share of the value traded, with scarce hours at their own prices. But whole units leave a loss at any prices, however little is
// traded, and most in scarce hours.
func (r *Run) toleratedLoss(m *market) float64 {
	share, lumps, traded := 1.0, 0.0, m.pricingScale()
	if m.some(func(a *area) bool { return a.ByRounds }) {
		share = admmStep // They move only that much of the way in a call.
	}
	for _, a := range m.Areas {
		for t := range m.coupling.Periods {
			scarcity := max(m.usualPrice(a, a.Terms.Multipliers, t)-2*m.TypicalPrice, 0)
			if traded += scarcity * math.Abs(a.Terms.ExportsMW.Net(t)) / 2; a.IntegerOnly {
				lumps += m.noiseMW(a) * (share*m.TypicalPrice + scarcity)
			}
		}
	}
	return max(share*r.Settings.SlowAreas.MostDistance*traded, min(lumps, r.Settings.IntegerOnly.MostLumps*traded))
}

// relativeDualResidual is the mean distance of the engines' prices from their terms, in usual prices.
func (m *market) relativeDualResidual() float64 {
	engines := m.with(m.chosen(integerOnly))
	cells := engines.sumOverEnds(func(*area, int, int) float64 { return 1 })
	return engines.sumOverEnds(func(a *area, i, t int) float64 {
		return math.Abs(a.offPrice(min(i, a.Ties-1), t)) / m.usualPrice(a, a.Terms.Multipliers, t) / cells // They quote none for market flows.
	})
}

// lastingLack is the largest value of the engines' primal residual in a period whose price is still on its way, as that of
// a scarce hour is. Once a lack has turned into a surplus, what is left is the size of whole units, and no price would mend that.
// A turn in the first calls says nothing, since those rest on a guess.
func (m *market) lastingLack(calls int, leniency float64) (largest float64) {
	lasting, engines := m.settings.IntegerOnly.LastingCalls, m.with(m.chosen(explores))
	for t, streak := range m.Streaks {
		if needed := min(lasting, float64(calls)-lasting-1); needed <= 0 || streak*math.Copysign(1, m.lackingMW(t)) >= needed {
			largest = max(largest, engines.sum(func(a *area) float64 {
				targetMW := a.Terms.ExportsMW[:a.Ties].Net(t)
				noiseMW := max(m.noiseMW(a), leniency*m.settings.SlowAreas.MostDistance*math.Abs(targetMW))
				return max(math.Abs(a.Latest.ExportsMW[:a.Ties].Net(t)-targetMW)-noiseMW, 0) * m.usualPrice(a, a.Terms.Multipliers, t)
			}))
		}
	}
	return largest
}

// noteStreaks is for each round of slow calls.
func (m *market) noteStreaks() {
	streaks := make([]float64, m.coupling.Periods)
	copy(streaks, m.Streaks)
	for t, streak := range streaks {
		sign := math.Copysign(1, m.lackingMW(t))
		streaks[t] = sign * (max(sign*streak, 0) + 1)
	}
	m.Streaks, m.LackedMW = streaks, table.Row(len(streaks), m.lackingMW)
}

// lackingMW is how much more the areas' latest answers import in a period than they export.
func (m *market) lackingMW(t int) float64 {
	return -m.sum(func(a *area) float64 { return a.Latest.ExportsMW[:a.Ties].Net(t) })
}

// followLack stiffens the engines in each period whose price has far to go, since every call that it takes is dear. After
// the first plans, those are the periods with high prices. Later they are those in which a call has left much of a lasting lack.
// No price may more than double in a call.
func (m *market) followLack(first bool) {
	s := m.settings.IntegerOnly
	for _, a := range m.chosen(explores) {
		m.rescale(a, func(t int) float64 {
			factor, price, lackMW := 1.0, m.usualPrice(a, a.Curve.Multipliers, t), m.lackingMW(t)
			if first {
				factor = math.Pow(max(price/m.TypicalPrice-s.Convexity, 1), s.Convexity)
			} else if lackMW/m.LackedMW[t] > s.LastingShare && math.Abs(m.Streaks[t])+1 >= s.LastingCalls {
				factor = m.settings.Price.Stiffening
			}
			most := min(m.steepest(a, a.Curve.Multipliers, t), price*float64(len(m.Areas))/math.Abs(lackMW))
			return max(1, min(factor, most/a.Penalty.Net[t]))
		})
	}
}

// slowGapIsWide reports whether the slow areas' plans and tangents leave a gap that is worth another call to them.
func (r *Run) slowGapIsWide(e *equilibrium) bool {
	return e.Market.some(hasTangent) && !r.Budget.late() && !r.Budget.userTimeEndsIn(0) &&
		e.SlowGap > max(r.Settings.Improve.GoodEnoughMoney, r.Settings.SlowAreas.ExcusedGap*e.ValueTraded)
}

// onlyTangentsAreLoose reports whether that call had better prove a bound at the market's prices. A second plan that passes its test would hardly
// change again, and two tangents that meet on a tie lose the difference of their prices on all its spare capacity.
func (r *Run) onlyTangentsAreLoose(e *equilibrium) bool {
	m := e.Market
	return r.slowGapIsWide(e) && (r.SlowCalls.Count > 1 || len(m.chosen(hasTangent)) > 1 && m.distance() <= r.toleratedLoss(m))
}

func (m *market) forgetTangents() {
	for _, a := range m.chosen(hasTangent) {
		a.Plan = new(*a.Plan)
		a.Plan.Bounded = false
	}
}

// worthAnotherPlan holds for as long as the plans still narrow such a gap.
func (r *Run) worthAnotherPlan(e *equilibrium) bool {
	narrowing := r.SlowCalls.LastGap == 0 || e.SlowGap < r.Settings.Settle.StalledShare*r.SlowCalls.LastGap
	r.SlowCalls.LastGap = e.SlowGap
	return narrowing && r.slowGapIsWide(e)
}

// planIsAstray tests the primal residual of a slow area whose network is congested. Its prices may be right although its plan divides its
// exports quite otherwise than the targets do, and its neighbours' networks may be unable to follow that. A band mends that itself.
func (m *market) planIsAstray(a *area) bool {
	if !a.hasPlanToFollow() || a.Band.Offered || a.IntegerOnly || a.meshed() {
		return false
	}
	dividedMW, offMW, tradedMW := a.withNetOf(a.Terms.ExportsMW, a.Plan.ExportsMW.Net), 0.0, 0.0
	for i, row := range a.Plan.ExportsMW {
		for t, mw := range row {
			if tradedMW += max(math.Abs(mw), m.leastTradeMW(a)); !a.hasOnePrice(t) {
				offMW += math.Abs(mw - dividedMW[i][t])
			}
		}
	}
	return offMW > m.settings.Price.MismatchTolerance*m.settings.Price.MostLeniency*tradedMW
}
