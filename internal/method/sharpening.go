package method

import (
	"math"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// The stopping test is in money, so it passes while an area waits at a step in its costs, a few MW from its target,
// for a price that is only on its way to the next step. Such a price proves a narrow gap, but is nobody's marginal cost.
//
// A period's prices are sharp if every end of every tie has answered within sharpMW of its target, at a marginal cost
// within sharpShare of its price. They are then the exact multipliers of a problem whose demands and costs differ
// from the real ones by no more than that.
const (
	sharpMW    = toleratedMW
	sharpShare = 0.02
	// A period's weights change by this factor when one of its two residuals is so many times the other.
	balancingFactor = 3
	// The stage ends after so many rounds, or this share of the run's time.
	mostSharpeningRounds = 30
	sharpeningTimeShare  = 0.03
	// Dear rounds are not begun unless so many fit into that time.
	fewestDearRounds = 5
)

// sharpening goes on with ADMM for the sake of the published prices. It balances the residuals of each period
// (Boyd et al. 2011, section 3.4.1) with weights that would not suit the later stages, so those get only its curves.
type sharpening struct {
	// EndsAt is the time that will be left when it must end.
	EndsAt time.Duration
	// Wishes has the factor that each period's residuals called for in the last round.
	Wishes []float64
	// GaveUp says that an area has failed to answer.
	GaveUp bool
}

// sharpPrices has what publishedPrices would give for the Periods that have been sharp, and the areas' curves there.
type sharpPrices struct {
	Periods          []bool
	Middles, Spreads table.Table
	Curves           []point
	// Reached has the last round's prices, sharp or not. It is nil in the checkpoint of an earlier build.
	Reached table.Table
}

// worthSharpening reports whether some price is in doubt, and rounds are cheap enough to be spent on that.
func worthSharpening(b *branch) bool {
	r, m := b.run, b.Market
	if !r.Budget.affordsSharpening(fewestDearRounds, r.Budget.part(sharpeningTimeShare)) || r.Budget.hurried() || r.Budget.late() ||
		!m.every(func(a *area) bool { return called(a) && !a.IntegerOnly && !a.meshed() }) {
		return false
	}
	return m.anywhere(func(a *area, t int) bool {
		primal, dual := m.bluntness(a, t)
		return max(primal, dual) > 1
	})
}

// bluntness has an area's primal and dual residuals in one period, as multiples of what is sharp.
func (m *market) bluntness(a *area, t int) (primal, dual float64) {
	for i := range a.Ends {
		price := max(math.Abs(a.Terms.Multipliers[i][t]), m.TypicalPrice/m.settings.Price.ValuationRange)
		primal, dual = max(primal, math.Abs(a.offTargetMW(i, t))/sharpMW), max(dual, math.Abs(a.offPrice(i, t))/(sharpShare*price))
	}
	return primal, dual
}

func startSharpening(b *branch) stage {
	r, m := b.run, b.Market
	ties, periods := len(r.Coupling.Ties), r.Coupling.Periods
	sharp := &sharpPrices{Periods: make([]bool, periods), Middles: table.Zeros(ties, periods), Spreads: table.Zeros(ties, periods)}
	for _, a := range m.Areas {
		sharp.Curves = append(sharp.Curves, a.Curve)
	}
	r.Equilibrium.Sharp, m.LeastWeights = sharp, nil
	return &sharpening{Wishes: make([]float64, periods), EndsAt: r.Budget.Left - r.Budget.part(sharpeningTimeShare)}
}

func (*sharpening) name() stageName { return sharpenStage }

func (s *sharpening) step(b *branch) event {
	r, m := b.run, b.Market
	if !s.GaveUp {
		m.clear()
		primal, dual := make([]float64, r.Coupling.Periods), make([]float64, r.Coupling.Periods)
		for _, a := range m.Areas {
			for t := range primal {
				p, d := m.bluntness(a, t)
				primal[t], dual[t] = max(primal[t], p), max(dual[t], d)
			}
		}
		sharp := r.Equilibrium.Sharp
		sharp.take(m, func(t int) bool { return max(primal[t], dual[t]) <= 1 })
		if slices.Contains(sharp.Periods, false) && b.StageRounds < mostSharpeningRounds && r.Budget.affordsSharpening(1, r.Budget.Left-s.EndsAt) && !s.outOfTime(r) {
			s.balance(m, primal, dual)
			m.clear()
			b.ask(priceTask)
			return pending
		}
	}
	b.endRound()
	for i, a := range r.Equilibrium.Market.Areas { // So the schedule, and the next run, start from what is published.
		a.Curve = r.Equilibrium.Sharp.Curves[i]
	}
	b.returnToEquilibrium()
	return finished
}

func (s *sharpening) outOfTime(r *Run) bool { return r.Budget.Left < s.EndsAt }

// balance stiffens the periods whose prices have far to go, and softens those whose flows have. Near the solution the
// two residuals take turns to be the larger, and to follow that would keep the swing alive. So it takes two rounds.
func (s *sharpening) balance(m *market, primal, dual []float64) {
	factors := slices.Repeat([]float64{1}, len(primal))
	for t := range factors {
		wish := 1.0
		if primal[t] > max(1, balancingFactor*dual[t]) {
			wish = balancingFactor
		} else if dual[t] > max(1, balancingFactor*primal[t]) {
			wish = 1.0 / balancingFactor
		}
		if wish == s.Wishes[t] {
			factors[t] = wish
		}
		s.Wishes[t] = wish
	}
	for _, a := range m.Areas {
		m.rescale(a, func(t int) float64 { return factors[t] })
	}
}

func (*sharpening) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	asked := b.Market.asked(a, task.GetPrice().GetTerms())
	b.Market.record(a, answer)
	a.Curve = asked.toward(a.Latest, admmStep)
}

// giveUpSharpening withdraws the calls of an area that is keeping the run from its schedule.
func (b *branch) giveUpSharpening() {
	if s, ok := b.Stage.(*sharpening); ok && len(b.Calls) > 0 && s.outOfTime(b.run) {
		clear(b.Calls)
		s.GaveUp = true
	}
}

// take keeps the market's prices for the periods that are sharp.
func (p *sharpPrices) take(m *market, isSharp func(t int) bool) {
	middles, spreads := (&equilibrium{Market: m, Prices: m.meanMultipliers(), Converged: true}).publishedPrices()
	p.Reached = middles
	p.Middles, p.Spreads = splice(isSharp, middles, p.Middles), splice(isSharp, spreads, p.Spreads)
	for i, a := range m.Areas {
		p.Curves[i] = point{splice(isSharp, a.Terms.ExportsMW, p.Curves[i].ExportsMW), splice(isSharp, a.Terms.Multipliers, p.Curves[i].Multipliers)}
	}
	for t := range p.Periods {
		p.Periods[t] = p.Periods[t] || isSharp(t)
	}
}
