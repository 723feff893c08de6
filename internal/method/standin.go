package method

import (
	"math"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// While the others price, a supply curve stands in for a slow area. It passes through the area's latest
// answer. Its few answers cannot show its slopes, so it borrows those of the others: an hour that is
// scarce for them is likely to be scarce for it too.

func standIn(a *area) bool { return a.StandIn }

func called(a *area) bool { return !a.StandIn }

// plansWhole reports whether an area decides its units in whole plans only.
func (r *Run) plansWhole(a *area) bool {
	return (a.StandIn || banded(a) || r.twinned(a)) && a.Ties > 0 && !r.isHeld(a.Index)
}

// slowToDecide reports whether each of those plans is a long wait.
func (r *Run) slowToDecide(a *area) bool {
	return r.plansWhole(a) && (r.Budget.dearToCall(a.Index) || r.Twins[a.Index].Call > r.Settings.SlowAreas.BriefCall)
}

// explores reports whether an area's plans are only rounds of ADMM, which nobody will follow.
func explores(a *area) bool { return a.IntegerOnly && a.ByRounds }

func hasTangent(a *area) bool { return a.StandIn && a.Plan != nil && a.Plan.Bounded }

// hasPlanToFollow reports whether the flows will be pinned to the area's latest plan, unless it is called again.
func (a *area) hasPlanToFollow() bool {
	return a.StandIn && a.Plan != nil && !explores(a)
}

// chooseStandIns gives a stand-in to each area whose last call held the others up, or is still open.
func chooseStandIns(b *branch) {
	m := b.Market
	for _, a := range m.Areas {
		a.Band.Followed = false
		a.StandIn = a.IntegerOnly || b.Calls[a.Index] != nil || b.run.Budget.wasSlow(a.Index)
	}
	// An area can be told how all the others would respond only if they are there to respond.
	alone := len(m.chosen(standIn)) == 1
	others := m.chosen(func(a *area) bool { return called(a) && a.Known && len(a.Ends) > 0 })
	for _, a := range m.Areas {
		if !a.Known {
			m.guessCurve(a, others)
		}
		swings := a.ByRounds || b.run.SlowCalls.Setback
		if a.ByRounds = a.IntegerOnly && !alone || a.StandIn && swings; a.StandIn && !(a.ByRounds && a.Known) && !b.hasPricedInBand(a) {
			m.borrowWeights(a, others)
		}
	}
}

// guessCurve has an area that has never answered trade nothing at the others' mean price. That price is
// tempered, or it would run away wherever the others cannot do without this area.
func (m *market) guessCurve(a *area, others []*area) {
	limit, zeros := m.settings.Fix.TemperedPrices*m.TypicalPrice, table.Zeros(len(a.Ends), m.coupling.Periods)
	a.Curve = point{zeros, zeros.Map(func(i, t int) float64 {
		if i >= a.Ties {
			return 0
		}
		if len(others) == 0 {
			return -m.TypicalPrice
		}
		return table.Clamp(mean(others, func(o *area) float64 { return o.Curve.Multipliers.Net(t) / float64(o.Ties) }), -limit, limit)
	})}
	a.Latest = a.Curve
}

// borrowWeights takes the geometric mean of the others' weights, as multiples of their opening weights.
func (m *market) borrowWeights(a *area, others []*area) {
	m.setPenalty(a, func(t int) (net, split float64) {
		borrowed := func(weight func(*area) float64) float64 {
			multiple := math.Exp(mean(others, func(o *area) float64 { return math.Log(weight(o) / m.openingWeight(o)) }))
			return min(multiple*m.openingWeight(a), m.steepest(a, a.Curve.Multipliers, t))
		}
		net = borrowed(func(o *area) float64 { return o.Penalty.Net[t] })
		return net, max(m.settings.SlowAreas.SplitShare*net, borrowed(func(o *area) float64 { return o.Penalty.Split[t] }))
	})
}

// steepest limits a slope by the price that it starts from. Weights that have grown while a price was stuck are far above any
// true slope, and a slow area would then move only a few MW with each call. But a lack that lasts may double the price, however small it is.
func (m *market) steepest(a *area, multipliers table.Table, t int) float64 {
	mw := max(m.settings.SlowAreas.SteepestShare*a.CapacityMW, m.noiseMW(a))
	if m.Streaks != nil && math.Abs(m.Streaks[t]) >= m.settings.IntegerOnly.LastingCalls && a.ByRounds && math.Abs(m.lackingMW(t)) > m.noiseMW(a) {
		mw = min(mw, math.Abs(m.lackingMW(t))/float64(len(m.chosen(standIn))))
	}
	return m.usualPrice(a, multipliers, t) / mw
}

// usualPrice adds the size of an area's mean price in a period to the typical one, so that it is never zero.
func (m *market) usualPrice(a *area, multipliers table.Table, t int) float64 {
	return m.TypicalPrice + math.Abs(multipliers.Net(t))/float64(max(a.Ties, 1))
}

func mean(areas []*area, term func(*area) float64) float64 {
	return (&market{Areas: areas}).sum(term) / float64(max(len(areas), 1))
}

// distance is the estimated gap of the stand-ins: how far their targets and multipliers have moved from
// the slow areas' latest real answers.
func (m *market) distance() float64 {
	return m.estimatedGap(func(a *area) bool { return a.StandIn && !a.IntegerOnly })
}

// readyForPlans reports whether the slow areas must be heard, and the others have come to rest.
func (p *pricing) readyForPlans(b *branch) bool {
	m, s := b.Market, b.run.Settings.SlowAreas
	if m.some(b.keepsUp) { // Whole plans never come to rest.
		return p.Rounds >= s.MostStaleness || p.Rounds >= m.settings.IntegerOnly.QuickRounds && !plansAreNear(b)
	}
	// Bids describe the others better for each round, so they take those that are brief beside an engine's call.
	free := m.some(integerOnly) && float64(p.Rounds)*float64(b.run.Budget.roundTime()) <= m.settings.IntegerOnly.RestShare*float64(b.run.Budget.dearCall())
	rested := (p.Rounds > 3 || p.Rounds > 1 && !m.some(b.pricesInBand)) && !free && (p.looksConverged(b) || m.estimatedGap(called) <= s.RestShare*m.estimatedGap(standIn))
	return m.some(standIn) && (p.Rounds >= s.MostStaleness || rested && !plansAreNear(b))
}

// enginesAreDue is for rounds that are too long for the others to come to rest between an engine's calls. They then price
// for no longer than its call takes. One that has never been called comes first, since only its pace can show who is slow.
func (p *pricing) enginesAreDue(b *branch) bool {
	budget := b.run.Budget
	return budget.roundsAreLong() && b.Market.some(func(a *area) bool {
		return a.IntegerOnly && !b.run.isHeld(a.Index) && time.Duration(p.Rounds)*budget.lastRound() >= budget.Paces[a.Index].Last
	}) && !plansAreNear(b)
}

// confirmedState names the state that has the area's confirmed plan. That of a bound has none.
func (a *area) confirmedState() uint64 {
	if a.Pinned && a.Plan != nil && a.State == a.Plan.BoundState {
		return a.Plan.State
	}
	return a.State
}

// pinPlans pins the plans that the others are to follow. An integer-only area whose plan was only a round of
// ADMM, or whose calls are quick, will be called again to confirm, and keeps its stand-in until then.
func pinPlans(b *branch) {
	for _, a := range b.Market.chosen(standIn) {
		p := a.Plan
		a.Pinned, a.Latest.ExportsMW, a.Shortfall = true, p.ExportsMW, p.Shortfall
		if a.Residual, a.State, a.Confirmed = p.Residual, p.BoundState, p.Confirmed; a.meshed() { // No neighbour could follow its plan tie by tie.
			a.Pinned, a.Curve.ExportsMW = false, a.withNetOf(a.Curve.ExportsMW, p.ExportsMW.Net)
			b.Market.stiffenArea(a, b.run.Settings.Fix.RungStiffening)
		}
		if a.IntegerOnly && (a.ByRounds || !a.Confirmed || !b.run.Budget.dearToCall(a.Index)) {
			a.Pinned, a.Confirmed, a.Shortfall = false, false, nil
		}
	}
}

// presumeSlowAreas pins any other area that is dear to call, as if it will meet its targets. A quick engine confirms as
// the areas without a stand-in do.
func presumeSlowAreas(b *branch) {
	for _, a := range b.Market.Areas {
		if a.StandIn && !a.Pinned && (!a.IntegerOnly || b.run.Budget.dearToCall(a.Index)) {
			a.Pinned, a.Confirmed, a.Latest.ExportsMW, a.Shortfall = true, false, a.Terms.ExportsMW, nil
		}
	}
}

// pinned leaves out an area whose plan has been left behind, since it has to be called again anyway.
func pinned(a *area) bool { return a.Pinned && (a.Confirmed || a.Plan == nil && !a.meshed()) }

// turnedSlow reports whether an area that is called in every round has been slow twice running, and should rather be
// asked for a plan. That throws an attempt away, so it is done once in a run.
func turnedSlow(b *branch) bool {
	return !b.run.SlowCalls.Interrupted && b.Market.some(func(a *area) bool { return called(a) && !banded(a) && b.run.Budget.slow(a.Index) })
}

func interruptAttempt(b *branch) stage {
	b.run.SlowCalls.Interrupted = true
	return returnToPricing(b)
}

// keepsUp reports whether an engine is quick enough to plan in each of the rounds between a slower area's calls.
func (b *branch) keepsUp(a *area) bool {
	return a.IntegerOnly && a.Plan != nil && !b.run.Budget.dearToCall(a.Index) && b.run.Budget.anySlow()
}

// pricingTask is an area's part in a round of pricing, or nil.
func (b *branch) pricingTask(a *area) *pb.Task {
	switch {
	case called(a), b.pricesInBand(a):
		return priceTask(a)
	case b.keepsUp(a):
		return b.Market.planTask(a)
	}
	return nil
}
