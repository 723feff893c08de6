package method

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// A twin is a quick convex model inside an area, which answers the rounds in the place of its slow engine. To the stages
// that area is as quick as any other, except that it fixes no unit until it confirms: see closing.go. This file says
// how far a twin is believed. journal/twins.md has the measurements.

// A twin is what the run knows of an area's.
type twin struct {
	// Known says that the area has one, and Dropped that the run does without it.
	Known, Dropped bool
	// Unproven says that it is no relaxation of the engine's model.
	Unproven bool
	// Call is how long the engine's last full call took.
	Call time.Duration
	// Solves counts the twin's answers, and Probes the engine's that have corrected it. Probe is the last of those.
	Solves uint32
	Probes int
	Probe  point
}

const (
	// The share of the value traded at which an approximate twin is doubted. Whole units alone cause a regret of over 1% on a scarce day.
	mostRegret = 0.02
	// A run without twins takes about so many calls.
	callsWithoutTwins = 12
)

func (t twin) inUse() bool       { return t.Known && !t.Dropped }
func (t twin) approximate() bool { return t.inUse() && t.Unproven }

func (r *Run) twinned(a *area) bool { return r.Twins[a.Index].inUse() }
func (r *Run) usesTwins() bool      { return slices.ContainsFunc(r.Twins, twin.inUse) }

// ownRounds counts the area's calls, without those that its twin has answered or been corrected by.
func (r *Run) ownRounds(a *area) int {
	return int(r.Solves[a.Index]-r.Twins[a.Index].Solves) - r.Twins[a.Index].Probes
}

// noteSource takes in what an answer says of the area's twin. It reports whether the run has started over.
func (r *Run) noteSource(a *area, task *pb.Task, answer *pb.Answer, took time.Duration) bool {
	t := &r.Twins[a.Index]
	if t.Dropped || answer.GetSource() == pb.Answer_SOURCE_UNSPECIFIED {
		return false
	}
	wasKnown := t.Known
	if t.Known, t.Unproven = true, t.Unproven || answer.GetUnproven() && task.GetCertify() == nil; t.Unproven && r.Equilibrium != nil {
		r.Equilibrium.Market.Areas[a.Index].Unproven = true
	}
	if answer.GetSource() == pb.Answer_SOURCE_ENGINE && !answer.GetNoSolverCall() {
		t.Call = took
	}
	switch status := answer.GetStatus(); {
	case r.Best != nil && r.Best.Appraised:
		return false
	case status == pb.Answer_STATUS_TWIN_FAILED:
		t.Dropped = true
	case status == pb.Answer_STATUS_HAS_TWIN && !wasKnown: // The run has inherited what the area was like without it.
		if a.IntegerOnly, r.Budget.Paces[a.Index] = false, (pace{}); r.Equilibrium != nil {
			r.Equilibrium.Market.Areas[a.Index].IntegerOnly = false
		}
	default:
		if !behindTwin(answer) && !answer.GetNoSolverCall() && status != pb.Answer_STATUS_STATE_LOST {
			t.Solves++
		}
		return false
	}
	r.reprice()
	return true
}

// behindTwin reports whether an answer is an engine's, and so says nothing of the pace at which its twin takes the rounds.
func behindTwin(answer *pb.Answer) bool { return answer.GetSource() > pb.Answer_SOURCE_TWIN }

// addressTwin completes a task. An area that is asked for plans is one whose twin is itself too slow.
func (r *Run) addressTwin(a *area, task *pb.Task) {
	t := &r.Twins[a.Index]
	t.Dropped = t.Dropped || t.Known && task.GetPlan() != nil && !task.GetPlan().GetProbe()
	task.WithoutTwin = t.Dropped
}

// twinsHaveMisled reports whether the engines' plans are much dearer than their twins foretold, and then starts the run over.
func twinsHaveMisled(b *branch) bool {
	r := b.run
	if !slices.ContainsFunc(r.Twins, twin.approximate) || holding(b) || r.Best != nil && !r.Best.Held || r.within(b.Market.gap(), 2*mostRegret) {
		return false
	}
	r.forgetTwins()
	r.reprice()
	return true
}

// twinsCannotAgree reports whether approximate twins keep pricing from ending. One that lacks capacity drives the prices up
// without end, and the certificate then fails, since the engine answers for that.
func (p *pricing) twinsCannotAgree(b *branch) bool {
	return slices.ContainsFunc(b.run.Twins, twin.approximate) && (p.NextCertificate > 0 || p.Rounds >= stalledRounds)
}

// forgetTwins drops them together with the prices, the weights and the money scale that they have led to. Each call of the
// engines would undo only a little of those, and on a wrong scale their stopping test passes too soon.
func (r *Run) forgetTwins() {
	main, cold := r.Branches[0], newMarket(r.Coupling)
	for _, a := range main.Market.Areas {
		cold.Areas[a.Index].IntegerOnly = a.IntegerOnly || r.twinned(a)
	}
	main.endRound()
	main.Market = cold
	r.link()
	r.Equilibrium, r.Best, r.SlowCalls, r.Base.Warm = nil, nil, slowCalls{}, false
	r.dropTwins()
}

// firmTargetsWereDear reports whether the engines may find a much cheaper agreement without their approximate twins, as in small
// areas. A relaxation's prices are right, so beside those the engines only scout: see scout.go.
func firmTargetsWereDear(b *branch) bool {
	r, most := b.run, mostRegret
	if r.timeWithoutTwins() < r.Settings.SlowAreas.LongCall {
		most = 0
	}
	dear := r.openGap() > r.goodEnoughGap() && !r.within(r.Best.GapBound, most)
	return b.isMain() && slices.ContainsFunc(r.Twins, twin.approximate) && dear && r.affordsDroppingTwins()
}

func (r *Run) timeWithoutTwins() time.Duration {
	return callsWithoutTwins * slices.MaxFunc(r.Twins, func(s, t twin) int { return cmp.Compare(s.Call, t.Call) }).Call
}

func (r *Run) affordsDroppingTwins() bool {
	needed := r.timeWithoutTwins()
	return !r.Budget.userTimeEndsIn(needed) && needed < r.Budget.spare()
}

// onlyWholePlans reports whether no area has units to fix in rungs.
func onlyWholePlans(b *branch) bool {
	return b.Market.every(func(a *area) bool { return b.run.twinned(a) || banded(a) || b.run.isHeld(a.Index) })
}

// twinsHaveFailed lets scouting try first beside relaxations, whose prices are right. Slow engines have time for only one such attempt.
func twinsHaveFailed(b *branch) bool {
	r := b.run
	if !r.usesTwins() || !b.isMain() || r.Best != nil {
		return false
	}
	scouted := r.Search.Scouts >= r.Settings.Improve.DoubtfulAttempts || r.Search.Scouts > 0 && b.Market.some(r.slowToDecide)
	return scouted || !r.canScout() || slices.ContainsFunc(r.Twins, twin.approximate)
}

func (r *Run) dropTwins() {
	for i, t := range r.Twins {
		if r.Twins[i].Dropped = t.Known; t.Call > 0 {
			r.Budget.Paces[i] = pace{Last: t.Call, Counted: [2]time.Duration{t.Call, t.Call}}
		}
	}
}

// priceWithoutTwins has the engines themselves take the rounds, from the prices that their twins have found. Any agreement
// remains to be compared with theirs.
func priceWithoutTwins(b *branch) stage {
	r, next := b.run, returnToPricing(b)
	for _, a := range b.Market.chosen(r.twinned) {
		a.IntegerOnly = true // Every engine can plan, and its answer says what else it can do.
	}
	if r.Best != nil && slices.ContainsFunc(r.Twins, twin.approximate) { // Its gap is only an estimate, so it is the last resort.
		r.Best.Score = math.Inf(1)
	}
	r.dropTwins()
	b.Market.forgetStates()
	if r.Attempts, r.Repricing = 0, r.Attempts > 0; r.Best == nil {
		r.Equilibrium = nil
	} else {
		r.Best.ByTwins, r.Best.Areas = true, nil
		r.Search.LastGainAt, r.Search.VainRounds = min(r.Search.LastGainAt, 1), 0 // The attempts are counted anew.
	}
	return next
}

const (
	// A probe's bids let the price move by this share of itself over the area's tie capacity.
	probeSlope = 0.4
	// The twins are believed once their flows promise no more than this share of the value traded over the engines' last plans.
	probeTolerance = 2.5e-3
	// Otherwise they are given up after so many probes.
	mostProbes = 4
)

// probing has each engine whose twin is approximate plan once, against soft bids around the prices on which the twins
// have agreed. Its area corrects the twin by that plan, and pricing goes on.
type probing struct{}

func twinsAreUntried(b *branch) bool {
	return slices.ContainsFunc(b.run.Twins, func(t twin) bool { return t.approximate() && t.Probe.ExportsMW == nil })
}

// needsProbe is the stopping test on the engines' own answers: the product of their primal and dual residuals.
func needsProbe(b *branch) bool {
	if twinsAreUntried(b) {
		return true
	}
	m, gain := b.Market, 0.0
	for _, a := range m.Areas {
		own := b.run.Twins[a.Index]
		for t := 0; own.approximate() && t < m.coupling.Periods; t++ {
			product := 0.0
			for i := range a.Ends {
				product += (a.Terms.ExportsMW[i][t] - own.Probe.ExportsMW[i][t]) * (a.Terms.Multipliers[i][t] - own.Probe.Multipliers[i][t])
			}
			gain += math.Abs(product) / 2
		}
	}
	return gain > probeTolerance*m.valueCarried()
}

func startProbing(b *branch) stage {
	r := b.run
	if slices.ContainsFunc(r.Twins, func(t twin) bool { return t.Probes >= mostProbes }) {
		r.forgetTwins()
		return startQuoting(b)
	}
	r.Equilibrium, r.Best = nil, nil
	return &probing{}
}

func (*probing) step(b *branch) event {
	if b.StageRounds > 0 {
		return finished
	}
	b.askOnly(func(a *area) bool { return b.run.Twins[a.Index].approximate() }, func(a *area) *pb.Task {
		m, terms := b.Market, a.terms()
		terms.TieWeights = a.Terms.ExportsMW.Map(func(_, t int) float64 {
			return probeSlope * float64(a.Ties) * m.usualPrice(a, a.Terms.Multipliers, t) / 2 / max(a.CapacityMW, 1)
		}).Flatten()
		clear(terms.NetWeights) // A bid is for one tie alone.
		return &pb.Task{Kind: &pb.Task_Plan{Plan: &pb.PlanTask{
			Terms: terms, Premiums: make([]float64, len(terms.TieWeights)), Exploring: true, Probe: true,
		}}}
	})
	return pending
}

func (*probing) learn(b *branch, a *area, _ *pb.Task, answer *pb.Answer) {
	t := &b.run.Twins[a.Index]
	t.Probe, t.Probes = b.Market.readPoint(a, answer.GetExportsMw(), answer.GetMultipliers()), t.Probes+1
}
