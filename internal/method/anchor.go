package method

import (
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// anchoring lets a proof begin before the prices have converged. Whole plans may swing about any prices, and a slow area's calls may
// all be spent on that. The areas prove their bounds at the prices that there are, and count their alternatives from those.
//
// Beside a slow area the main branch goes on pricing, since one without spare workers gives too few columns to pass the proof's stopping test.
// It joins the proof once either test has passed. If there is no agreement by then, it begins an ordinary attempt instead.
type anchoring struct{ Test *stoppingTest }

// worthAnchoring holds once in a run.
func worthAnchoring(b *branch) bool {
	r, m, calls := b.run, b.Market, b.run.Settings.Proof.PricingCalls
	if hurried := r.Settings.Proof.HurriedCalls; r.Budget.userTimeEndsIn(time.Duration(hurried) * max(r.Budget.slowestCall(), r.Budget.lastRound())) {
		calls = hurried
	}
	planned := m.every(func(a *area) bool { return called(a) || a.Plan != nil })
	return r.SlowCalls.Count >= calls && !r.SlowCalls.Anchored && planned && !m.short() && !r.hasAgreement() && len(b.Calls) == 0 && m.canProve(r)
}

func startAnchoring(b *branch) stage {
	b.run.SlowCalls.Anchored = true
	return &anchoring{}
}

func (s *anchoring) step(b *branch) event {
	if s.Test == nil {
		s.Test = askForBounds(b, 0, nil)
		return pending
	}
	b.run.Equilibrium, b.run.Best = s.Test.equilibrium(b.Market), nil
	b.run.Equilibrium.Converged = false
	return finished
}

func (*anchoring) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	(&pricing{}).learn(b, a, task, answer)
}

// revalue takes the value traded from the root of the proof. At the prices that anchored it, it can be twenty times too high.
func (e *equilibrium) revalue(flowsMW table.Table, center []table.Table) {
	m := e.Market.copy()
	m.setFlows(flowsMW)
	for i, a := range m.Areas {
		own, draw := center[i], len(a.Ends)
		a.Terms.Multipliers = own[:draw].Map(func(row, t int) float64 { return own[row][t] + own[draw][t] })
	}
	e.ValueTraded = m.valueTraded()
}

func hasDearCalls(b *branch) bool { return b.Market.some(b.run.dearToAsk) }

func planBesideProof(b *branch) stage {
	startProvingAside(b)
	return startPlanning(b)
}

// pricesBesideProof reports whether the main branch has yet to join the others.
func (b *branch) pricesBesideProof() bool {
	return b.run.openProof() != nil && (is[*pricing](b.Stage) || is[*planning](b.Stage))
}

// leavePricingForProof drops the areas' latest states, in which a stopping test may have replaced the bounds that all gaps count from.
func leavePricingForProof(b *branch) stage {
	for i, a := range b.Market.Areas {
		a.State = b.run.Equilibrium.Proof.States[i]
	}
	return startProving(b)
}

// concludePricing takes in prices that have passed the stopping test.
func (b *branch) concludePricing(e *equilibrium) event {
	r := b.run
	if b.pricesBesideProof() && r.Best != nil { // Its agreement is counted from the earlier bounds.
		r.Equilibrium.Converged, r.Equilibrium.ValueTraded = true, e.ValueTraded
		return overtaken
	}
	if r.worthAnotherPlan(e) {
		return needsPlans
	}
	if b.pricesBesideProof() {
		stopAll(r.Branches[1:])
	}
	if r.Equilibrium = e; r.Best != nil {
		r.Best.EarlierBounds = true
	}
	return finished
}
