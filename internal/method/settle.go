package method

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
)

// settling is ADMM with every unit fixed, which makes the problem convex again. It goes on until
// the areas are near their targets, or until it is plain that these unit commitments cannot agree.
// Confirming closes what is left.
type settling struct {
	Residual float64 // the primal one, after the last round
	// Windows is set if the rounds come in those: see windows.go.
	Windows *windows
}

func startSettling(b *branch) stage {
	b.Attempt.Fixed = b.Market.copy().Areas
	return &settling{}
}

// worthSettlingAgain reports whether confirming had work to do that may have been costly. It moves
// flows to where they fit, not to where they are cheapest. A first attempt has settled long enough.
func worthSettlingAgain(b *branch) bool {
	r := b.run
	if is[*scouting](b.Stage) {
		return !r.goodEnough() && scoutedNearTheBest(b)
	}
	// Offers know nothing of an area's network, so their flows are settled too, if they come near to being the best.
	if b.Attempt.Traded && b.Market.refinedGap() > r.cutoff()+r.goodEnoughGap() {
		return false
	}
	if settlesInWindows(b) {
		return !b.Attempt.SettledAgain && !r.goodEnough() && b.Market.gap() < r.cutoff() && r.Budget.affords(2*r.Settings.Kirchhoff.StrainingRounds)
	}
	lost := b.Market.gap() > (1+r.Settings.Improve.WorthwhileGain)*b.Market.with(b.Attempt.Fixed).optimalityResidual()
	return (b.StageRounds > 1 && lost && b.Attempt.Number > 0 || b.Attempt.Traded) && !b.Attempt.SettledAgain &&
		!r.narrow(r.Best.GapBound) && r.Budget.affords(2*r.Settings.Settle.MostRounds)
}

// startSettlingAgain keeps the unit commitments with which the areas have just confirmed.
func startSettlingAgain(b *branch) stage {
	b.Attempt.SettledAgain = true
	if settlesInWindows(b) {
		for i, a := range b.Market.Areas {
			relaxed := b.run.Equilibrium.Market.Areas[i]
			a.Curve, a.Penalty, a.Firmness, a.OffMW = point{a.Latest.ExportsMW, relaxed.Curve.Multipliers}, relaxed.Penalty, relaxed.Firmness, nil
		}
		return &settling{Windows: startWindows(b.Market, ridgedRounds)}
	}
	b.Market = b.Market.withCurvesOf(b.Attempt.Fixed)
	return &settling{}
}

// withCurvesOf returns a copy of the market that has the supply curves of an earlier one.
func (m *market) withCurvesOf(earlier []*area) *market {
	other := m.copy()
	for i, a := range other.Areas {
		a.Curve, a.Penalty, a.OffMW = earlier[i].Curve, earlier[i].Penalty, nil
	}
	return other
}

// settlesInWindows is for small networks on loops. A full line stalls plain rounds within a few, and firming then holds the flows
// wherever they are, so the first agreement of the best units can be far from their cheapest dispatch.
func settlesInWindows(b *branch) bool {
	return b.Market.some(b.Market.steers) && b.Market.every(called) && !b.firmsToPlans() && !b.run.usesTwins() && !b.run.Budget.anySlow()
}

func (s *settling) stepInWindows(b *branch) event {
	m := b.Market
	if b.StageRounds > 0 {
		near := m.estimatedGap(called) <= m.settings.Settle.Tolerance*b.run.Equilibrium.ValueTraded
		if near || b.StageRounds >= m.settings.Kirchhoff.StrainingRounds || turnedSlow(b) {
			return finished
		}
		s.Windows.absorb(m, called)
	}
	m.clearWithin(m.windowCurve, nil)
	b.ask(m.settleTask)
	return pending
}

func (s *settling) step(b *branch) event {
	if s.Windows != nil {
		return s.stepInWindows(b)
	}
	r, m, was := b.run, b.Market, s.Residual
	m.clear()
	s.Residual = m.primalResidual()
	settings, rounds := r.Settings.Settle, b.StageRounds
	near := m.estimatedGap(called) <= settings.Tolerance*math.Pow(max(r.Budget.haste(), float64(rounds-1)), 2)*r.Equilibrium.ValueCarried
	near = near && s.Residual <= r.Settings.Price.MismatchTolerance/r.Settings.Price.MostLeniency*r.Equilibrium.ValueCarried // To confirm more is dear.
	stalled := s.Residual > settings.StalledShare*was
	// Fixing ended with every unit fixed, so where calls are dear its last round may count as the first of these.
	judged := rounds > 0 || r.Budget.dear() && !b.Attempt.SettledAgain && m.every(called) && !r.Coupling.Meshed()
	done := judged && near || rounds > 1 && stalled || rounds >= settings.MostRounds
	// Rounds of confirming cost ten of these, and lose more. So a first attempt that has no room for that goes on a little.
	if b.Attempt.Number == 0 && rounds < r.Settings.Confirm.ExactRounds && m.estimatedGap(called) > settings.Tolerance*r.Equilibrium.ValueCarried {
		done = done && (r.Budget.roundsAreLong() || r.narrow(m.with(b.Attempt.Fixed).gap()))
	}
	done = done || rounds >= r.Settings.Close.SettleRounds && closes(b) // Walls take the flows further in a round.
	if done || !r.Budget.affords(settings.MostRounds) || turnedSlow(b) || m.every(standIn) {
		return finished
	}
	b.ask(m.settleTask)
	return pending
}

func (m *market) settleTask(a *area) *pb.Task {
	if a.StandIn {
		return nil
	}
	return &pb.Task{Kind: &pb.Task_Settle{Settle: &pb.SettleTask{Terms: a.terms()}}}
}

func (s *settling) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	if s.Windows != nil {
		b.Market.record(a, answer)
		return
	}
	b.Market.absorb(a, task.GetSettle().GetTerms(), answer)
}

// absorb is an area's half of a round of ADMM. Its curve moves toward its answer, and its weights grow wherever it is stuck.
func (m *market) absorb(a *area, terms *pb.Terms, answer *pb.Answer) {
	earlier, asked := a.Latest, m.asked(a, terms)
	m.record(a, answer)
	a.Curve = asked.toward(a.Latest, admmStep)
	m.stiffenWhereStuck(a, earlier, asked, 1)
}
