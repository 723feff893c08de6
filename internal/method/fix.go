package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// fixing has the areas fix their units on or off in rungs, the largest first. After each rung they price
// again until the market is calm, so that the smaller units of all areas make up for each rounding while
// they are still free. It is a dive through the central problem, with ADMM in place of each linear
// programme. If the result is far from the relaxation, the areas then take turns to polish it.
type fixing struct {
	// Rung counts the rungs that have been taken. While they leave the market calm, ever more of them
	// are taken in one Stride.
	Rung, Stride int
	// Repriced counts the rounds since the latest decisions, and Polished the rounds of polishing.
	Repriced, Polished int
	// Unpolished is the sum of the residuals before each area's latest turn to polish.
	Unpolished float64
	// Below has the areas as they were before the latest rung, at RungBelow.
	Below      []*area
	RungBelow  int
	Turns      turns
	Cancelling cancelling
}

// startFixing takes half of the rungs at once on a day without spikes, since smaller units then make up for any rounding. Firm
// ties keep that from counting on splits which the neighbours cannot take. In a spike they would make it far dearer.
func startFixing(b *branch) stage {
	m, s := b.Market, b.run.Settings.Fix
	if !fixesBriskly(b) || b.run.isSpike(m.largestPrice()) {
		return &fixing{Stride: 1}
	}
	for _, a := range m.Areas {
		m.firmTies(a, s.Stiffness)
	}
	return &fixing{Stride: len(s.RungsMW)/2 - 1}
}

func (f *fixing) step(b *branch) event {
	if turnedSlow(b) {
		return slowed
	}
	r, s := b.run, b.run.Settings.Fix
	if f.Cancelling.Lacks != nil {
		f.chooseRoundings(b)
	} else if r.Settings.freeBelowMW(f.Rung) > r.Settings.Spikes.LargeMW && f.cancelsErrors(b) {
		return pending
	}
	if b.Market.clear(); f.Repriced > 0 && bandsCannotFollow(b) {
		return needsPlans
	}
	before, unrest := f.Rung, b.Market.estimatedGap(called)/r.Equilibrium.ValueCarried
	unitsAreFree, again := f.Rung <= len(s.RungsMW), f.worthRepricing(b, unrest)
	switch {
	case b.StageRounds == 0 && b.Attempt.Move != nil: // The first round only makes that move.
	case b.StageRounds == 0:
		f.climb(b)
	case (!again || f.Repriced > 1 && !b.Market.short()) && outdone(b):
		return stuck
	case again:
		f.Repriced++
	case f.Turns.Taken > 0 && f.Turns.Taken < len(r.Names):
		f.Turns.Taken, f.Repriced = f.Turns.Taken+1, 0
	case f.Turns.Taken > 0 && unrest > f.Turns.ClashUnrest:
		f.returnToClash(b)
		return f.step(b)
	case f.clashed(b, unrest):
		f.takeAgainInTurn(b, unrest)
	case unitsAreFree && f.cancelsErrors(b):
		return pending
	case unitsAreFree:
		f.Turns.Failed = f.Turns.Failed || f.Turns.Taken > 0 && unrest > s.ClashTolerance
		f.climb(b)
	case fixesBriskly(b):
		return finished
	case b.Attempt.Move == nil && b.tightensBounds(b.Market):
		return pending
	case f.worthPolishing(b):
		if f.Polished%2 == 0 {
			f.Unpolished = b.Market.optimalityResidual()
		}
		f.Polished++
	default:
		return finished
	}
	growth, splitPower := math.Pow(s.RungStiffening, float64(f.Rung-before)/float64(len(s.RungsMW)+1)), 1.0
	if !r.Coupling.Meshed() && b.Market.every(called) {
		splitPower = s.SplitPower
	}
	for _, a := range b.Market.Areas {
		b.Market.setPenalty(a, func(t int) (net, split float64) {
			return a.Penalty.Net[t] * growth, a.Penalty.Split[t] * math.Pow(growth, splitPower)
		})
	}
	b.Market.clear()
	if closes(b) && fixesBriskly(b) { // Only now, since a clearing under these weights would scatter the prices.
		firmSpikes(b, r.Settings.freeBelowMW(min(before, len(s.RungsMW))))
	}
	b.ask(func(a *area) *pb.Task { return f.task(b, a) })
	return pending
}

// freeBelowMW is the size from which a rung has fixed the units, in a grid of real size.
func (s *Settings) freeBelowMW(rung int) float64 {
	return slices.Concat([]float64{math.Inf(1)}, s.Fix.RungsMW, []float64{0})[rung]
}

// worthRepricing reports whether the market has yet to make up for the latest decisions, and still can.
func (f *fixing) worthRepricing(b *branch, unrest float64) bool {
	r, s := b.run, b.run.Settings.Fix
	tolerance, most := s.CalmTolerance*r.Budget.haste(), s.MostRepricing
	if b.Attempt.Number > 0 { // Haste may be why the first attempt was not good enough.
		tolerance = max(s.CalmTolerance/r.Settings.Price.MostLeniency, r.idleUnrest()*float64(1+f.Repriced))
	}
	if hasRoom(b) {
		const imbalanceShare = 0.3 // Roughly so much of it is lost if it is left to confirming.
		if tolerance = s.CalmTolerance * float64(1+f.Repriced); r.narrow(b.Market.optimalityResidual()) || r.Budget.lastRound() > r.Settings.SlowAreas.BriefCall {
			tolerance *= r.Settings.Price.MostLeniency
		}
		unrest = max(unrest, imbalanceShare*b.Market.imbalance()/r.Equilibrium.ValueCarried)
	}
	if fixesBriskly(b) && unrest <= s.ClashTolerance {
		most = s.BriskRepricing
	} else if b.Attempt.Move != nil {
		most = r.Settings.Improve.MostRepricing
	}
	calm := unrest <= tolerance && (f.Repriced > 0 && hasRoom(b) || !b.Market.short())
	if fixesInASpike(b) && r.Settings.freeBelowMW(f.Rung) >= r.Settings.Spikes.LargeMW {
		calm = false // The estimate misses what the areas lean on there, until the weights are firm.
	}
	return f.Rung <= len(s.RungsMW) && !calm && f.Repriced < most && r.Budget.affords(s.RoundsPerRepricing*(f.Repriced+1))
}

// hasRoom reports whether the first attempt has lost so little by rounding that a round is worth more than what it would gain.
func hasRoom(b *branch) bool {
	r, m := b.run, b.Market
	loss := m.optimalityResidual()
	if m.large() { // No round wins back what pricing has left, or what one area loses by far more than the others, as in a load pocket.
		loss = m.sum(func(a *area) float64 {
			return min(a.Residual-r.Equilibrium.Market.Areas[a.Index].Residual, r.Settings.Improve.NarrowGap*r.Equilibrium.ValueTraded)
		})
	}
	return b.Attempt.Number == 0 && m.every(called) && !r.Coupling.Meshed() && r.within(loss, r.Settings.Fix.ClashTolerance)
}

// fixesBriskly also asks for a large study. Only large fleets lose so little there. They do not polish, and closing mends what a few
// rounds of repricing leave.
func fixesBriskly(b *branch) bool { return b.Market.large() && hasRoom(b) }

// fixesInASpike also asks for a spike that lifts the prices of most areas. One area's load pocket is not worth the others' rounds.
func fixesInASpike(b *branch) bool {
	m := b.run.Equilibrium.Market
	if !fixesBriskly(b) || !b.run.isSpike(m.largestPrice()) {
		return false
	}
	usual := table.Row(m.coupling.Periods, func(t int) float64 {
		return median(table.Each(m.Areas, func(a *area) float64 { return math.Abs(a.meanPrice(t)) }))
	})
	return slices.Max(usual) > m.settings.Close.CalmPrices*m.TypicalPrice
}

// climb goes on to a further rung. When time is short it goes as far as the remaining rounds demand.
func (f *fixing) climb(b *branch) {
	if f.Stride++; f.Repriced > 0 && !hasRoom(b) || f.Turns.Taken > 0 || b.Attempt.Number > 0 && b.Attempt.Move == nil {
		f.Stride = 1
	}
	s := b.run.Settings.Fix
	if fixesInASpike(b) && b.run.Settings.freeBelowMW(f.Rung) <= b.run.Settings.Spikes.LargeMW {
		f.Stride = min(f.Stride, 2) // Only bids would make up for the last rung's error there.
	}
	remaining := len(s.RungsMW) + 1 - f.Rung
	stride := max(f.Stride, remaining/max(b.run.Budget.rounds()/s.RoundsPerRung, 1))
	f.Below, f.RungBelow = b.Market.copy().Areas, f.Rung
	f.Rung, f.Repriced, f.Turns.Taken, f.Cancelling = f.Rung+min(stride, remaining), 0, 0, cancelling{}
}

// worthPolishing is false for an attempt that makes a move, since more moves gain more in the same time.
func (f *fixing) worthPolishing(b *branch) bool {
	r, s := b.run, b.run.Settings.Fix
	pays := f.Polished == 0 || f.Polished%2 == 1 || b.Market.optimalityResidual() < (1-r.Settings.Improve.WorthwhileGain)*f.Unpolished
	// The residuals cannot show a gain while the flows are far apart.
	pays = pays || b.Market.primalResidual() > r.Equilibrium.ValueCarried/2
	return pays && b.Attempt.Move == nil && f.Polished < s.PolishRounds && !r.Budget.late() && r.Budget.affords(s.RoundsPerRepricing) &&
		!r.narrow(b.Market.optimalityResidual())
}

func (f *fixing) task(b *branch, a *area) *pb.Task {
	s, deciding, move := b.run.Settings.Fix, f.Repriced == 0 && f.Polished == 0, b.Attempt.Move
	if b.replans(a) {
		a.ByRounds, a.Pinned = true, false
		return b.Market.planTask(a)
	} else if a.StandIn {
		return nil
	}
	task := &pb.FixTask{Terms: a.terms(), Seed: uint32(b.Attempt.Number)}
	task.Release = move == nil && (f.Rung == 0 || deciding && f.RungBelow == 0 && f.Turns.Taken <= 1)
	switch {
	case deciding && f.Rung == 0:
		task.Release, task.KeptPeriods, task.Reverse = true, move.KeptPeriods, move.Reverser == a.Index
	case f.Rung > len(s.RungsMW):
		task.Share = 1
	case deciding && (f.Turns.Taken == 0 || f.Turns.Taken == a.Index+1):
		task.LeastUnitMw = s.RungsMW[f.Rung-1] * b.Market.unitScale()
		task.Share = float64(f.Rung-f.RungBelow) / float64(len(s.RungsMW)+1-f.RungBelow)
		if f.Turns.Taken > 0 {
			task.Rounding = f.Turns.Rounding
		} else if move == nil && f.RungBelow > 0 && a.short() && f.RungBelow <= len(s.RungsMW)/4 { // No price has mended its first rungs, so it decides afresh.
			task.Release, task.Seed = true, task.Seed+uint32(f.Rung)
		}
	}
	// The areas take turns, or they would all answer the same price with the same correction.
	task.Polish = f.Polished > 0 && (f.Polished+a.Index)%2 == 1
	return &pb.Task{Kind: &pb.Task_Fix{Fix: task}}
}

// unitScale shrinks the rungs in a study whose ties are far smaller than a real grid's. The units' own
// sizes are private.
func (m *market) unitScale() float64 {
	capacitiesMW := table.Each(m.Areas, func(a *area) float64 { return a.CapacityMW })
	return min(1, median(capacitiesMW)/m.settings.Fix.RungsMW[0])
}

func (f *fixing) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	if task.ExpectedResidual != nil {
		f.Cancelling.learn(b, a, answer)
		return
	}
	m := b.Market
	earlier, asked := a.Latest, m.asked(a, task.GetFix().GetTerms())
	m.record(a, answer)
	a.Latest.Multipliers = b.tempered(a)
	a.Curve = asked.toward(a.Latest, admmStep)
	if f.Repriced == 0 { // A rounding is no sign that the price is stuck.
		a.OffMW = nil
	}
	m.stiffenWhereStuck(a, earlier, asked, 1)
}

// Areas that round at the same moment can all count on the same spare capacity, so that no prices make up
// for a rung. That rung is then taken again by one area after another. turns has the state of that.
type turns struct {
	// Taken counts the areas that have had their turn, in which they all round the same way.
	Taken    int
	Rounding pb.FixTask_Rounding
	// Clashed has the areas as the clash left them, and ClashUnrest its estimated gap.
	Clashed     []*area
	ClashUnrest float64
	// Failed says that taking turns once left the clash unresolved. The attempt then does without them, or it would
	// blame every later rung for the same clash, at the cost of several rounds for each area.
	Failed bool
}

// clashed reports whether the latest rung is worth taking again. An attempt that makes a move is given
// up instead, which is quicker. Among many areas the turns would take hundreds of rounds, so confirming mends the clash.
func (f *fixing) clashed(b *branch, unrest float64) bool {
	const mostTurns = 12
	r, s := b.run, b.run.Settings.Fix
	return b.Attempt.Move == nil && f.Rung > 0 && f.Turns.Taken == 0 && !f.Turns.Failed && f.Repriced == s.MostRepricing &&
		unrest > s.ClashTolerance && len(r.Names) <= mostTurns && r.Budget.affords(s.RoundsPerRepricing*len(r.Names))
}

// takeAgainInTurn goes back to before the rung. The areas will round away from the side on which they erred.
func (f *fixing) takeAgainInTurn(b *branch, unrest float64) {
	f.Turns = turns{Taken: 1, Rounding: pb.FixTask_ROUNDING_UP, Clashed: b.Market.copy().Areas, ClashUnrest: unrest}
	risen := b.Market.sumOverEnds(func(a *area, i, t int) float64 {
		return a.Terms.Multipliers[i][t] - f.Below[a.Index].Terms.Multipliers[i][t]
	})
	if risen > 0 { // The prices have fallen, so there is a surplus.
		f.Turns.Rounding = pb.FixTask_ROUNDING_DOWN
	}
	b.Market, f.Repriced = b.Market.with(f.Below), 0
}

func (f *fixing) returnToClash(b *branch) {
	b.Market = b.Market.with(f.Turns.Clashed)
	f.Turns, f.Repriced = turns{Failed: true}, b.run.Settings.Fix.MostRepricing
}
