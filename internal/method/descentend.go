package method

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// A descent ends with ADMM under growing weights. Meanwhile each unit stays near an exact dispatch, so every answer keeps the
// ramps, and leaves a margin on the lines. Once the areas are within that margin of their targets, they can meet them exactly.
type descentEnd struct {
	// By period: the least distance from the targets so far, and the marks in a row that show a unit to be lacking.
	OffMW  []float64
	Stalls []int
	Mends  int
	// Mended says that some area has taken the latest offer.
	Mended bool
	// Weighing and Confirming say that such a round is open.
	Weighing, Confirming bool
	// Tries counts the times that the areas' plans have been judged.
	Tries  int
	Agreed bool
}

// close is called at each mark. It stiffens the periods that are open, opens a round of another kind, or adds a step.
func (d *descending) close(b *branch) {
	m, s, offMW, marks := b.Market, b.run.Settings.Descent, b.Market.offMW(), d.Rounds/roundsAMark
	stalled := d.End.stalled(b, offMW, marks)
	switch patience := max(2*float64(marks)/float64(s.MostMarks), 1); {
	case floats.Max(offMW) <= s.NearMW*patience*patience && slices.Max(d.End.Stalls) == 0 || stalled && d.End.Mends == s.MostMends || marks >= s.MostMarks:
		d.End.Confirming = true
		b.ask(func(a *area) *pb.Task { return withMoreDigits(a, firstPlanTask(b, a)) })
	case stalled:
		d.mend(b, floats.Max(offMW))
	case marks == s.WeighingMark && b.run.Best != nil:
		d.End.Weighing = true
		b.askAside(func(a *area) *pb.Task { return withMoreDigits(a, descentStep{}.task(b, a, nil)) })
	case marks >= s.WeighingMark:
		for i, a := range m.Areas {
			m.rescale(a, func(t int) float64 {
				if offMW[t] > s.NearMW && a.Penalty.Net[t] < s.MostGrowth*b.Attempt.Fixed[i].Penalty.Net[t] {
					return s.Growth
				}
				return 1
			})
		}
	}
}

// mend adds a step. The multipliers have grown across the wall between the areas, so each is paid for a few MW in that direction.
// Every other direction keeps its usual weight, since a start moves all market flows.
func (d *descending) mend(b *branch, offMW float64) {
	const leastMW = 4
	m, step := b.Market, b.run.Settings.Descent.last()
	step.StrainMW = leastMW + 2*offMW
	for i, a := range m.Areas {
		before := b.Attempt.Fixed[i]
		step.Strains = append(step.Strains, a.Terms.Multipliers.Map(func(row, t int) float64 {
			return (a.Terms.Multipliers[row][t] - before.Terms.Multipliers[row][t]) * float64(min(d.End.Stalls[t], 1))
		}))
		a.Penalty, a.Firmness, a.Curve = before.Penalty, before.Firmness, point{a.Terms.ExportsMW, before.Terms.Multipliers}
	}
	step.Offer = m.TypicalPrice / max(slices.Max(table.Each(step.Strains, table.Table.Largest)), m.TypicalPrice)
	d.Steps, d.Rounds, d.End.Mends, d.End.Mended = []descentStep{step}, 0, d.End.Mends+1, false
}

// raisesOffer takes a step that mends again, until some area has. At the whole strain, each would start its dearest unit.
func (d *descending) raisesOffer(b *branch) bool {
	s := b.run.Settings.Descent
	if len(d.Steps) == 0 || d.Steps[0].Strains == nil || d.End.Mended || d.Steps[0].Offer > s.MostOffer {
		return false
	}
	step := d.Steps[0]
	step.Offer, step.Ramps = step.Offer*s.OfferGrowth, pb.Descent_RAMPS_UNSPECIFIED
	d.Steps, d.Rounds = []descentStep{step}, 0
	return true
}

// stalled reports whether some period has stayed short, or open at prices far beyond those of the relaxation.
func (e *descentEnd) stalled(b *branch, offMW []float64, marks int) bool {
	m, s := b.Market, b.run.Settings.Descent
	if marks == 1 {
		e.OffMW, e.Stalls = slices.Clone(offMW), make([]int, len(offMW))
	}
	for t, mw := range offMW {
		strained := m.some(func(a *area) bool {
			usual := m.TypicalPrice + floats.Norm(b.run.Equilibrium.Market.Areas[a.Index].Curve.Multipliers.Column(t), math.Inf(1))
			return a.Terms.Multipliers.Exceeds(t, s.Strain*usual)
		})
		if e.Stalls[t]++; !m.shortIn(t) && (!strained || mw <= max(s.NearMW, m.settings.Settle.StalledShare*e.OffMW[t])) {
			e.Stalls[t], e.OffMW[t] = 0, mw
		}
	}
	return slices.Max(e.Stalls) >= s.Stalls
}

// offMW has, for each period, how far any area is from a target.
func (m *market) offMW() []float64 {
	return table.Row(m.coupling.Periods, func(t int) (mw float64) {
		for _, a := range m.Areas {
			for i := range a.Ends {
				mw = max(mw, math.Abs(a.offTargetMW(i, t)))
			}
		}
		return mw
	})
}

// gapAtTargets guesses what the gap will be once the flows have met.
func (m *market) gapAtTargets() float64 {
	return m.refinedGap() + m.sumOverEnds(func(a *area, i, t int) float64 { return a.Latest.Multipliers[i][t] * a.offTargetMW(i, t) })
}

// firstPlanTask holds the market flows as firmly as the exports, since the targets are within every area's reach.
func firstPlanTask(b *branch, a *area) *pb.Task {
	multipliers := b.tempered(a)
	premiums := multipliers.Map(func(i, t int) float64 {
		return b.run.Settings.Descent.Premium * (b.Market.TypicalPrice + math.Abs(multipliers[i][t]))
	})
	return b.confirmTask(a, &pb.ConfirmTask{TargetsMw: a.Terms.ExportsMW.Flatten(), Multipliers: multipliers.Flatten(), Premiums: premiums.Flatten()})
}

// judge takes plans that meet for an agreement, while their residuals have the further digits. If they miss, closing goes on
// a little, and at last the pump takes over.
func (d *descending) judge(b *branch) event {
	const mostTries = 3
	m, e := b.Market, &d.End
	met := m.every(confirmed) && m.mismatchMW() <= b.run.Settings.Descent.NearMW/2
	if e.Tries++; !met && e.Tries < mostTries && slices.Max(e.Stalls) == 0 {
		e.Confirming = false
		d.ask(b)
		return pending
	}
	for i, a := range m.Areas {
		a.Firmness = b.Attempt.Fixed[i].Firmness
	}
	if e.Agreed = e.Agreed || met && b.run.consider(b, m); e.Agreed {
		return b.agreed(m)
	} else if b.waiting() || b.Stage == nil { // The areas are checking their lines, or the run has started over.
		return pending
	}
	return finished
}

func agreedByDescent(s stage) bool { return is[*descending](s) && s.(*descending).End.Agreed }

func needsPump(s stage) bool { return is[*descending](s) && !agreedByDescent(s) }

// withMoreDigits asks for the residual's change as well. Under so weak a bound, its last digit is worth more than an attempt gains.
func withMoreDigits(a *area, task *pb.Task) *pb.Task {
	task.ExpectedResidual = new(a.Residual)
	return task
}

// learn takes an empty answer from an area that gives no more digits in this run.
func (e *descentEnd) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	if a = b.Market.Areas[a.Index]; answer.ResidualChange != nil { // A weighing's answer comes with a copy of the area.
		a.Refinement = task.GetExpectedResidual() + answer.GetResidualChange() - a.Residual
	}
	if e.Confirming && len(answer.GetExportsMw()) > 0 {
		b.Market.recordPlan(a, task, answer)
	}
}
