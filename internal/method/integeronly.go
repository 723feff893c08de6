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

// noteKind takes in what an answer says of the area's solver. It reports whether the run must start over,
// because the area cannot do a task that the run has counted on.
func (b *branch) noteKind(a *area, task *pb.Task, answer *pb.Answer) (startOver bool) {
	declined := answer.GetStatus() == pb.Answer_STATUS_PLANS_ONLY
	a.IntegerOnly = declined || answer.GetPlansOnly()
	b.run.Budget.Paces[a.Index].IntegerOnly = a.IntegerOnly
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
	s := m.settings.IntegerOnly
	a.Curve = asked.toward(a.Latest, s.Step)
	m.followSecants(a, earlier, uint32(calls))
	m.stiffenWhereStuck(a, earlier, asked)
	m.setPenalty(a, func(t int) (net, split float64) {
		net, split = s.Growth*a.Penalty.Net[t], s.Growth*a.Penalty.Split[t]
		// Its bids hold the split between its ties stiffly. If that has a price, a softer curve would overshoot.
		if m.splitHasAPrice(a) {
			split = max(split, s.CongestedSplitShare*net)
		}
		return net, split
	})
}

// splitHasAPrice reports whether the area's latest prices differed between its ties in any period.
func (m *market) splitHasAPrice(a *area) bool {
	prices := a.Latest.Multipliers[:a.Ties]
	return prices.Map(func(i, t int) float64 { return prices[i][t] - prices[0][t] }).Largest() > slices.Max(m.settings.Price.ZoneSpreads)*m.TypicalPrice
}

// rescaleMoney sets the money scale from the first plans, where no area could quote.
func (m *market) rescaleMoney() {
	if price := m.quotedPrice(); price > 0 {
		m.TypicalPrice = price
	}
	m.openPenalties()
}

// noGapBound says why the best agreement's gap is only an estimate, or returns "" if it is proven.
func (r *Run) noGapBound() string {
	var names []string
	for _, a := range r.Equilibrium.Market.Areas {
		if a.Unproven {
			names = append(names, r.Names[a.Index])
		}
	}
	if len(names) == 0 {
		return ""
	}
	return describeNames(names, "the engine of %s proves no bound", "the engines of %s prove no bounds", "the engines of %d areas prove no bounds")
}

// awaitsPrices reports whether some area can say what its old plan is worth only once it has made a new one.
func awaitsPrices(b *branch) bool {
	return !pricesHaveConverged(b) && slices.ContainsFunc(b.run.Budget.Paces, func(p pace) bool { return p.IntegerOnly })
}
