package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// keeping is there because flows must not swing without cause. The areas check their plans of the base
// version against today's data, and prove bounds. If that shows a narrow gap, the run ends. If it shows that
// new plans at the same flows may have one, the areas hold the flows: they confirm such plans. Only otherwise
// does the run look for new flows. It comes here first with the inherited prices, and again once the prices
// have converged, since those may be all that has changed.
type keeping struct {
	// Plans are copies of the areas, whose latest answers are their plans of the base version.
	Plans []*area
	Asked []bool
	// Step is the one in which they have been checked.
	Step pb.Task_Step
}

// allowedGap is the most at which the base version's flows can stay: their gap may exceed the one that the
// last search reached by a saving that is not worth a move. That search covered more periods, so only about
// the remaining ones' share of its gap counts. Otherwise it would hide any saving late in the day. A search that was
// cut short sets no standard, so its gap counts only as far as it is narrow.
func (r *Run) allowedGap() float64 {
	share := r.Settings.Warm.UnevenGap * float64(r.Coupling.Periods) / float64(max(r.Base.AttainedPeriods, 1))
	attained := r.Base.AttainedGap
	if !r.Base.Searched {
		attained = min(attained, r.Settings.Improve.NarrowGap*r.Equilibrium.ValueTraded)
	}
	if r.Base.Unchanged {
		attained = max(attained, r.Base.Settled.Gap)
	}
	return min(share, roundingFactor)*attained + r.worthwhileSaving()
}

// worthwhileSaving is larger where a move takes another call to a slow area. No search would spend one on less.
func (r *Run) worthwhileSaving() float64 {
	if r.Budget.anySlow() && !r.Equilibrium.Market.some(integerOnly) {
		return max(r.Settings.Warm.WorthwhileSaving, r.Settings.Improve.WideGap) * r.Equilibrium.ValueTraded
	}
	return r.Settings.Warm.WorthwhileSaving * r.Equilibrium.ValueTraded
}

// keptCheaply reports whether the run may end on the base version's flows. An earlier search counts for them only if
// it had today's problem. Otherwise they need a gap at which a first run would make no search either.
func keptCheaply(b *branch) bool {
	switch r := b.run; {
	case !holding(b) || r.Best == nil:
		return false
	case r.Base.Unchanged && is[*keeping](b.Stage):
		return r.goodEnough() || r.Best.provenGap() <= r.allowedGap()
	default:
		needsNoSearch := r.goodEnough() || r.patience() <= r.slowRounds()/2 && !r.doubtful() && !r.awaitsProof()
		return r.hasBound() && r.Best.GapBound <= r.allowedGap() && needsNoSearch
	}
}

// worthHolding reports whether new plans at the base version's flows may yet end the run. Whole units had put those flows off
// the relaxation's already, so it goes by what today's data add to their loss. After a large update it would take the areas nearly as long
// to find that out as to negotiate afresh.
func worthHolding(b *branch, m *market) bool {
	r := b.run
	return !r.Base.Held && r.lossOfBaseFlows(m)-r.Base.Loss <= r.Settings.Warm.HoldingShare*r.worthwhileSaving()
}

// lossOfBaseFlows estimates what the areas could save by leaving them, from the price and the slope of each one's latest relaxed answer.
func (r *Run) lossOfBaseFlows(m *market) float64 {
	return m.with(m.chosen(func(a *area) bool { return called(a) && a.Known && a.Ties > 0 })).sum(func(a *area) (loss float64) {
		movedMW := table.Of(a.Ties, r.Coupling.Periods, func(i, t int) float64 { // The base may have no market flows yet.
			return a.Ends[i].Sign*r.Base.FlowsMW[a.Ends[i].Tie][t] - a.Latest.ExportsMW[i][t]
		})
		offPrices := a.Terms.Multipliers.Minus(a.Latest.Multipliers)[:a.Ties]
		for t, weight := range a.Penalty.Net {
			loss += math.Pow(offPrices.Net(t)/float64(a.Ties)+weight*movedMW.Net(t), 2) / (2 * weight)
		}
		return loss
	})
}

// baseMayStand reports whether the base version is worth a round. Once one of its plans has fallen, it is
// only if the new prices speak for its flows, and calls are cheap.
func baseMayStand(b *branch) bool {
	r := b.run
	provable := r.Equilibrium == nil || !r.Equilibrium.LooseBound
	return r.Base.FlowsMW != nil && provable && !awaitsPrices(b) && (!r.Base.Fell || !r.Budget.dear() && worthHolding(b, b.Market))
}

func opensWithBase(b *branch) bool { return b.run.Base.Warm && !b.run.Base.Tried && baseMayStand(b) }

func startKeeping(b *branch) stage {
	r, m := b.run, b.Market
	if !pricesHaveConverged(b) {
		for _, a := range m.Areas {
			a.BoundMultipliers = r.Coupling.Rows(a.Index, r.Base.Prices)
		}
		r.Equilibrium = newEquilibrium(m, r.Base.Prices)
	}
	r.Base.Tried = true
	b.begin(attempt{Holding: true})
	k := &keeping{Plans: m.copy().Areas, Asked: make([]bool, len(m.Areas)), Step: r.Steps.Now}
	for _, a := range k.Plans {
		a.Residual, a.Confirmed, a.StandIn = 0, true, false
	}
	return k
}

func (k *keeping) step(b *branch) event {
	r, plans := b.run, b.Market.with(k.Plans)
	if b.StageRounds == 1 && !pricesHaveConverged(b) {
		r.Equilibrium.ValueTraded = b.Market.valueTradedAsQuoted()
	}
	if k.Step != r.Steps.Now { // Some area has levels, so the others must say whether their plans can be published.
		k.Step = r.Steps.Now
		k.ask(b, func(a *area) bool { return r.Steps.isUnsafe(a.Index, k.Plans[a.Index].State) && !a.WantsFreeLevels })
		if len(b.Calls) > 0 {
			return pending
		}
	}
	r.Base.Unchanged = r.Base.Unchanged && plans.every(confirmed)
	// Once the prices have converged, a new schedule is about to be compared with the old plans.
	wanted := plans.every(confirmed) && (pricesHaveConverged(b) || r.Base.Unchanged || plans.optimalityResidual() <= r.allowedGap())
	switch {
	case b.StageRounds == 0:
		k.ask(b, func(a *area) bool { return !r.Budget.wasSlow(a.Index) })
	case wanted && slices.Contains(k.Asked, false): // A slow area's call is dear, so it is asked last.
		k.ask(b, func(a *area) bool { return !k.Asked[a.Index] })
	case wanted && r.consider(b, plans):
		return b.agreed(plans)
	case len(b.Calls) == 0: // Otherwise the areas are checking their lines.
		return k.giveUpPlans(b)
	}
	return pending
}

// giveUpPlans decides between new plans and new flows. Either starts from what the areas have just answered.
func (k *keeping) giveUpPlans(b *branch) event {
	r, m := b.run, b.Market
	r.Base.Fell = r.Base.Fell || !m.with(k.Plans).every(confirmed)
	if !pricesHaveConverged(b) {
		r.Equilibrium.Market = m.copy()
	}
	// If a slow area's call has already been spent, another would make the run later than a negotiation would.
	slowAreaWasAsked := r.Budget.anySlow() && !slices.Contains(k.Asked, false)
	if !slowAreaWasAsked && !(pricesHaveConverged(b) && r.Budget.dear()) && worthHolding(b, m) {
		return needsPlans
	}
	return stuck
}

func (k *keeping) ask(b *branch, chosen func(*area) bool) {
	b.askOnly(chosen, func(a *area) *pb.Task {
		k.Asked[a.Index] = true
		task := &pb.KeepTask{TargetsMw: b.run.Coupling.Exports(a.Index, b.run.Base.FlowsMW).Flatten(), Multipliers: a.BoundMultipliers.Flatten()}
		task.UnchangedOnly = b.run.Base.Unchanged
		if !pricesHaveConverged(b) && b.StageRounds == 0 { // So this is also the first round of pricing.
			task.Terms = a.terms()
		}
		return &pb.Task{Kind: &pb.Task_Keep{Keep: task}}
	})
}

func (k *keeping) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	m, plan := b.Market, k.Plans[a.Index]
	plan.Latest.ExportsMW = m.readPoint(a, answer.GetExportsMw(), answer.GetMultipliers()).ExportsMW
	plan.State, plan.Residual, plan.Confirmed = a.State, a.Residual, answer.GetStatus() == pb.Answer_STATUS_SOLVED
	plan.Stated = a.Stated
	a.Residual = 0 // It was not that of a relaxed answer.
	if terms := task.GetKeep().GetTerms(); terms != nil {
		m.record(a, &pb.Answer{ExportsMw: answer.GetRelaxedExportsMw(), Multipliers: answer.GetMultipliers()})
		a.Curve = m.asked(a, terms).toward(a.Latest, m.settings.Price.Step)
	}
}

// startHolding has the areas confirm new plans at the base version's flows, starting from its unit
// commitments. Plans that still stand are left alone, unless they are themselves too dear.
func startHolding(b *branch) stage {
	r, k := b.run, b.Stage.(*keeping)
	r.Base.Held = true
	stand := b.Market.with(b.Market.with(k.Plans).chosen(confirmed))
	standing, fallen := stand.optimalityResidual(), len(k.Plans)-len(stand.Areas)
	// The fewer areas have to change, the more each can pay for its last MW so that no flow moves.
	b.Attempt.FirstPremium = r.Settings.Warm.HoldingPremium * float64(len(k.Plans)) / float64(max(fallen, 1))
	for i, a := range b.Market.Areas {
		plan := k.Plans[i]
		a.StandIn = a.StandIn || !k.Asked[i] // Such an area confirms last.
		if k.Asked[i] && plan.Confirmed && standing <= r.allowedGap() {
			a.Latest.ExportsMW, a.Residual, a.Confirmed, a.Pinned = plan.Latest.ExportsMW, plan.Residual, true, a.StandIn
		}
	}
	return confirmBaseFlows(b)
}

func confirmBaseFlows(b *branch) stage {
	b.Attempt.FromBase = map[int]bool{}
	for i := range b.Market.Areas {
		b.Attempt.FromBase[i] = true
	}
	b.Market.setFlows(b.run.Base.FlowsMW)
	return startConfirming(b)
}

// confirmTask completes a task. An area's first one at the base version's flows starts from that version's unit commitment.
func (b *branch) confirmTask(a *area, task *pb.ConfirmTask) *pb.Task {
	if b.Attempt.FromBase[a.Index] {
		delete(b.Attempt.FromBase, a.Index)
		task.FromBase, task.BoundMultipliers = true, a.BoundMultipliers.Flatten()
	}
	if task.FromBase && holding(b) {
		share := b.run.Settings.Warm.TrialPremium / 2
		task.TrialPremiums = table.Each(task.Multipliers, func(x float64) float64 { return share * (b.Market.TypicalPrice + math.Abs(x)) })
	}
	return &pb.Task{Kind: &pb.Task_Confirm{Confirm: task}}
}

func holding(b *branch) bool { return b.Attempt.Holding }

// holdingInVain reports whether the plans are too slow to agree.
func holdingInVain(b *branch) bool { return b.StageRounds >= b.run.Settings.Warm.HoldingRounds }

// heldTooDearly need not wait for a slow area's plan, which could only add to the residuals.
func heldTooDearly(b *branch) bool {
	return holding(b) && b.Market.optimalityResidual() > b.run.allowedGap()
}

// negotiate goes on to look for new flows. Those that were held remain to be compared with them.
func negotiate(b *branch) stage {
	r := b.run
	if pricesHaveConverged(b) {
		return startAttempt(b)
	}
	held := r.Best
	next := returnToPricing(b)
	if held != nil && r.Base.Held {
		// No move may start from its states, whose bounds are at other prices than the coming equilibrium's.
		r.Best, held.Areas = held, nil
	}
	return next
}

// standingFlows returns the base's flows over the open periods, or nil if they break today's limits or ramps.
func (r *Run) standingFlows(base []*pb.Flow) table.Table {
	const noiseMW = 1e-6
	var flowsMW table.Table
	for _, tie := range r.Coupling.RealTies() {
		whole := tie.FlowIn(base)
		if len(whole) != r.FromPeriod+r.Coupling.Periods || !tie.KeepsRamps(whole[r.FromPeriod:]) {
			return nil
		}
		for t, mw := range whole[r.FromPeriod:] {
			if mw < tie.LowMW[t]-noiseMW || mw > tie.HighMW[t]+noiseMW {
				return nil
			}
		}
		flowsMW = append(flowsMW, whole[r.FromPeriod:])
	}
	if !r.Coupling.KeepsLimits(flowsMW) {
		return nil
	}
	return flowsMW
}

// To repair the base version is the way out for a run whose first attempt found no agreement. Some days
// allow only a few unit commitments, such as a solar noon after a given morning, and the base version
// has one that fitted until the last update. So the areas return to its flows and its commitments, as
// above, and confirm from there for as long as any attempt may.

func mayRepairBase(b *branch) bool {
	r := b.run
	return r.Best == nil && b.isMain() && r.Base.FlowsMW != nil && !r.Base.Repaired
}

func startRepairing(b *branch) stage {
	b.run.Base.Repaired = true
	b.returnToEquilibrium()
	b.begin(attempt{SettledAgain: true}) // Nothing has settled, so there is nothing to go back to.
	return confirmBaseFlows(b)
}
