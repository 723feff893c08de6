package method

import (
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// keeping is there because flows must not swing without cause. The areas check their plans of the base
// version against today's data. Those whose plans have fallen then hold the flows: they confirm new plans
// for the same ones. That is the run's first agreement, and its gap is proven on today's data: first at
// the inherited prices, and if that leaves it wide, again once the prices have converged.
type keeping struct {
	// Plans are copies of the areas, whose latest answers are their plans of the base version.
	Plans []*area
	Asked []bool
}

func baseMayStand(b *branch) bool {
	return b.run.Base.FlowsMW != nil && !b.run.Base.Fell && !awaitsPrices(b)
}

func startKeeping(b *branch) stage {
	r, m := b.run, b.Market
	if !pricesHaveConverged(b) {
		for _, a := range m.Areas {
			a.BoundMultipliers = r.Coupling.Rows(a.Index, r.Base.Prices)
		}
		r.Equilibrium = newEquilibrium(m, r.Base.Prices)
	}
	b.Attempt = attempt{Holding: true}
	k := &keeping{Plans: m.copy().Areas, Asked: make([]bool, len(m.Areas))}
	for _, a := range k.Plans {
		a.Residual, a.Confirmed, a.StandIn = 0, true, false
	}
	return k
}

func (*keeping) name() stageName { return keepStage }

func (k *keeping) step(b *branch) event {
	r, plans := b.run, b.Market.with(k.Plans)
	standing := plans.every(confirmed)
	switch everyoneAsked := plans.every(func(a *area) bool { return k.Asked[a.Index] }); {
	case b.StageRounds == 0:
		k.ask(b, func(a *area) bool { return b.Attempt.Repairing || !r.Budget.wasSlow(a.Index) })
	case b.Attempt.Repairing:
		return planFell
	case standing && everyoneAsked:
		if r.consider(b, plans) {
			return finished
		} else if len(b.Calls) == 0 { // The networks have changed, so the same dispatch causes other flows.
			return planFell
		}
	case standing && (pricesHaveConverged(b) || plans.optimalityResidual() <= r.goodEnoughToKeep()):
		// A slow area's call is dear, so it is asked only once the others' plans stand, and either the run
		// may end on them or a new schedule is about to be compared with them.
		k.ask(b, func(a *area) bool { return !k.Asked[a.Index] })
	case standing:
		return undecided
	case !standing && everyoneAsked && !r.Budget.anySlow() && r.Settings.Warm.HoldingRounds > 0:
		return planFell
	default:
		return stuck
	}
	return pending
}

func (k *keeping) ask(b *branch, chosen func(*area) bool) {
	b.ask(func(a *area) *pb.Task {
		if !chosen(a) {
			return nil
		}
		k.Asked[a.Index] = true
		return &pb.Task{Kind: &pb.Task_Keep{Keep: &pb.KeepTask{
			TargetsMw: b.run.Coupling.Exports(a.Index, b.run.Base.FlowsMW).Flatten(), Multipliers: a.BoundMultipliers.Flatten(),
		}}}
	})
}

func (k *keeping) learn(b *branch, a *area, _ *pb.Task, answer *pb.Answer) {
	plan := k.Plans[a.Index]
	b.Market.record(plan, answer)
	plan.State, plan.Residual, plan.Confirmed = a.State, a.Residual, answer.GetStatus() == pb.Answer_STATUS_SOLVED
}

// startHolding has the areas whose plans have fallen confirm new ones at the base version's flows,
// starting from its unit commitments. After a small update that is enough.
func startHolding(b *branch) stage {
	before := b.Market.Areas
	b.Market = b.Market.with(b.Stage.(*keeping).Plans)
	for i, a := range b.Market.Areas {
		a.StandIn, a.Pinned = before[i].StandIn, before[i].StandIn // A slow area confirms last.
		a.Latest.Multipliers = a.Curve.Multipliers
	}
	b.Market.setFlows(b.run.Base.FlowsMW)
	return startConfirming(b)
}

func holding(b *branch) bool { return b.Attempt.Holding }

// goodEnoughToKeep is the gap within which the base version's flows stay. One that is no wider than the
// base's own will do. But that was for more periods, and the remaining ones are not allowed much over
// their share of it, or late in the day it would hide any saving.
func (r *Run) goodEnoughToKeep() float64 {
	share := 1.5 * float64(r.Coupling.Periods) / float64(max(r.Base.AttainedPeriods, 1))
	return max(r.Settings.Warm.GoodEnoughGap*r.Equilibrium.ValueTraded, min(roundingFactor, share)*r.Base.AttainedGap)
}

func (r *Run) hopelessToKeep(gap float64) bool { return gap > 3*r.goodEnoughToKeep() }

// keptCheaply reports whether the run may end on the base version's flows. If it needed new plans or new
// prices for that, the data have changed, and the base's own gap no longer shows that nothing can be gained.
func keptCheaply(b *branch) bool {
	r, enough := b.run, b.run.goodEnoughToKeep()
	if (b.Stage.name() != keepStage || pricesHaveConverged(b)) && !r.Budget.dear() {
		enough = r.Settings.Warm.GoodEnoughGap * r.Equilibrium.ValueTraded
	}
	return holding(b) && r.Best != nil && r.Best.GapBound <= enough
}

// negotiate goes on to look for new flows. If the base's could not be held, or only with new plans that are
// far too dear, they are not tried again.
func negotiate(b *branch) stage {
	if best := b.run.Best; best == nil || b.Stage.name() == confirmStage && b.run.hopelessToKeep(best.GapBound) {
		b.run.Base.Fell = true
	}
	if pricesHaveConverged(b) {
		return startAttempt(b)
	}
	return returnToPricing(b)
}

// standingFlows returns the base's flows over the open periods, or nil if they break today's limits.
func (r *Run) standingFlows(base []*pb.Flow) table.Table {
	const noiseMW = 1e-6
	var flowsMW table.Table
	for _, tie := range r.Coupling.RealTies() {
		whole := tie.FlowIn(base)
		if len(whole) != r.FromPeriod+r.Coupling.Periods {
			return nil
		}
		for t, mw := range whole[r.FromPeriod:] {
			if mw < tie.LowMW[t]-noiseMW || mw > tie.HighMW[t]+noiseMW {
				return nil
			}
		}
		flowsMW = append(flowsMW, whole[r.FromPeriod:])
	}
	return flowsMW
}
