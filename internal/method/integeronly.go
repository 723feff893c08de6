package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// An integer-only area has an engine that takes a staircase of bids on each tie and returns a whole plan.
// It has no relaxation to price with, so however quick it is, it takes part as a slow area does: through
// the plan stage, with a stand-in between its calls. This file has what differs. journal/integer-only.md
// has the measurements.

func integerOnly(a *area) bool { return a.IntegerOnly }

// noteKind takes in what an answer says of the area's solver. It reports whether the run must start over,
// because the area cannot do a task that the run has counted on.
func (b *branch) noteKind(a *area, task *pb.Task, answer *pb.Answer) (startOver bool) {
	declined := answer.GetStatus() == pb.Answer_STATUS_PLANS_ONLY
	a.IntegerOnly = declined || answer.GetPlansOnly()
	b.run.Budget.Paces[a.Index].Engine = a.IntegerOnly
	if declined && task.GetQuote() != nil {
		zeros := table.Zeros(len(a.Ends), b.run.Coupling.Periods)
		a.Latest = point{zeros, zeros.Map(func(int, int) float64 { return -answer.GetTypicalPrice() })}
		return false
	}
	return declined
}

// foldNetWeights moves the weight on net export onto the ties, since a bid is for one tie alone. The
// terms then charge as much as before for exports that miss all their targets alike.
func (m *market) foldNetWeights(a *area, terms *pb.Terms) {
	periods := m.coupling.Periods
	for n := range terms.TieWeights {
		terms.TieWeights[n] += m.settings.IntegerOnly.NetShare * float64(a.Ties) * terms.NetWeights[n%periods]
	}
	clear(terms.NetWeights)
}

// temper limits the prices of a whole plan. They are those of one unit commitment, under which the last
// MW can cost anything, although another commitment would have it at an ordinary price.
func (m *market) temper(a *area, asked point) {
	multipliers := a.Latest.Multipliers
	a.Latest.Multipliers = multipliers.Map(func(i, t int) float64 {
		limit := m.settings.IntegerOnly.TemperedPrices * (m.TypicalPrice + math.Abs(asked.Multipliers[i][t]))
		return table.Clamp(multipliers[i][t], asked.Multipliers[i][t]-limit, asked.Multipliers[i][t]+limit)
	})
}

// learnByRounds takes in a plan as pricing takes in a relaxed answer. The weights also grow a little with
// each call, as in target cascading, because whole plans have no prices at which they agree exactly.
func (m *market) learnByRounds(a *area, earlier, asked point, calls int) {
	s, step := m.settings.IntegerOnly, m.settings.Price.Step
	if float64(calls) > s.StrictCalls+1 { // Over-relaxation goes round in circles where a supply curve has a step.
		step = admmStep
	}
	a.Curve = asked.toward(a.Latest, step)
	m.followSecants(a, earlier, uint32(calls))
	m.stiffenWhereStuck(a, earlier, asked, 1)
	m.setPenalty(a, func(t int) (net, split float64) {
		net, split = (1+s.Growth)*a.Penalty.Net[t], (1+s.Growth)*a.Penalty.Split[t]
		// Its bids hold the split between its ties stiffly. If that has a price, a softer curve would overshoot.
		if prices := a.Latest.Multipliers[:a.Ties]; slices.ContainsFunc(prices, func(row []float64) bool { return !m.alike(row[t], prices[0][t], m.settings.Price.ZoneSpreads[0]) }) {
			split = max(split, net)
		}
		if !a.IntegerOnly {
			return net, split
		}
		// Under any steeper weights the stopping test could pass at prices that are far apart.
		steepest := m.steepest(a, a.Curve.Multipliers, t)
		return min(net, steepest), min(split, steepest)
	})
}

// enginePremium is soft in an integer-only area's first call to confirm, so that the flows can move to what
// it finds dear to change. After that it is as firm as can do no harm: all that is still open is worth a small
// share of the value traded. A lesser premium would leave misses that are within the engine's own tolerance.
func (c *confirming) enginePremium(b *branch, a *area) float64 {
	s, calls := b.run.Settings, c.PinnedCalls[a.Index]
	if calls == 0 {
		return 1
	}
	harmless := s.IntegerOnly.FirmShare * b.run.Budget.haste() * b.run.Equilibrium.ValueTraded / (b.Market.TypicalPrice * max(c.MissedMW, toleratedMW))
	return min(max(harmless, math.Pow(s.Confirm.PremiumGrowth, float64(calls))), s.IntegerOnly.MostPremium*math.Pow(s.Confirm.PremiumGrowth, float64(calls-1)))
}

// replans reports whether an engine plans in each round of an attempt's fix stage, because the same targets would only lead it
// to the same plan. Dear calls are spent on that only if no area is quick.
func (b *branch) replans(a *area) bool {
	return b.Attempt.Number > 0 && a.IntegerOnly && (!b.run.Budget.dearToCall(a.Index) || b.run.Budget.lastRound() == 0)
}

// noGapBound says why the best agreement's gap is only an estimate, or returns "" if it is proven.
func (r *Run) noGapBound() string {
	names := r.namesOf(func(i int) bool { return r.Equilibrium.Market.Areas[i].Unproven })
	if len(names) == 0 {
		return ""
	}
	return describeNames(names, "the engine of %s proves no bound", "the engines of %s prove no bounds", "the engines of %d areas prove no bounds")
}

// awaitsPrices reports whether some area can say what its old plan is worth only once it has made a new one.
func awaitsPrices(b *branch) bool {
	return !pricesHaveConverged(b) && slices.ContainsFunc(b.Market.Areas, integerOnly)
}
