package method

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// settling is ADMM with every unit fixed, which makes the problem convex again. The weights grow until
// the areas are near their targets, or until it is plain that these unit commitments cannot agree.
// Confirming closes what is left.
type settling struct {
	OffMW table.Table // by area and period, in its last answer
}

func startSettling(b *branch) stage {
	b.Market.stiffen(b.run.Settings.Settle.Softening)
	b.Attempt.Fixed = b.Market.copy().Areas
	return &settling{OffMW: make(table.Table, len(b.Market.Areas))}
}

// worthSettlingAgain reports whether confirming had work to do that may have been costly. It moves
// flows to where they fit, not to where they are cheapest.
func worthSettlingAgain(b *branch) bool {
	return b.run.Settings.Improve.SettleAgain && b.StageRounds > 1 && !b.Attempt.SettledAgain &&
		!b.run.narrow(b.run.Best.GapBound) && !b.Market.every(anchored)
}

// startSettlingAgain keeps the unit commitments with which the areas have just confirmed.
func startSettlingAgain(b *branch) stage {
	m := b.Market
	b.Attempt.SettledAgain = true
	for _, a := range m.Areas {
		if a.Anchored {
			m.pin(a)
		} else {
			b.Attempt.restoreCurve(a)
		}
	}
	return &settling{OffMW: make(table.Table, len(m.Areas))}
}

// restoreCurve gives an area the curve with which it first came to settle.
func (t attempt) restoreCurve(a *area) {
	was := t.Fixed[a.Index]
	a.Curve, a.Penalty = was.Curve, was.Penalty
}

func (*settling) name() stageName { return settleStage }

func (*settling) step(b *branch) event {
	m := b.Market
	reviewAnchors(b)
	m.clear()
	switch {
	case !m.every(anchored) && (b.StageRounds == 0 || !settled(b)):
		b.ask(unlessAnchored(func(a *area) *pb.Task {
			return &pb.Task{Kind: &pb.Task_Settle{Settle: &pb.SettleTask{Terms: a.terms()}}}
		}))
	case b.idle():
		return finished
	}
	return pending
}

func (s *settling) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	m := b.Market
	asked := m.asked(a, task.GetSettle().GetTerms())
	m.record(a, answer)
	a.Curve, s.OffMW[a.Index] = asked.toward(a.Latest, admmStep), m.tighten(a, asked, s.OffMW[a.Index])
}

func settled(b *branch) bool {
	m, s := b.Market, b.run.Settings.Settle
	strained := func(a *area, t int) bool {
		for i := range a.Ends {
			if !a.Anchored && math.Abs(a.Terms.Multipliers[i][t]) > s.StrainedPrices*b.run.Equilibrium.usualPrice(a, i, t) {
				return true
			}
		}
		return false
	}
	return b.StageRounds >= s.MostRounds || b.StageRounds >= s.LeastRounds && m.anywhere(strained) ||
		!m.anywhere(func(a *area, t int) bool { return furthestMW(a.Latest, a.Terms, t) > s.SettledMW })
}
