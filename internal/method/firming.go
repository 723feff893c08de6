package method

import (
	"math"
	"math/bits"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// firming ends an attempt where networks lie on loops. Many lines may hold those back at once, and ADMM finds a way between them in
// quicker rounds than closing does. Little money is left at stake, so the weights of each open period grow in every round. Large
// networks leave a margin on their lines, and once they are within that of their targets, they can meet them exactly.
// journal/meshed-ending.md has the measurements.
type firming struct {
	// By period: how far the areas were from their targets at the last mark, and the marks in a row that have brought them little nearer, or left one short.
	MarkedMW []float64
	Stalls   []int
	// Answers has each area's while its curve is fitted to them, or is nil.
	Answers []recentAnswers
	// Confirming says that the areas have been asked for their plans.
	Confirming, Agreed bool
}

// firmingSettings has the tuned numbers.
type firmingSettings struct {
	NearMW       float64 `is:"0.02"` // to their targets, at which the areas confirm. A line's margin may be used up, and plans then miss by twice that
	Step         float64 `is:"0.7"`  // of a curve toward its answer
	Growth       float64 `is:"1.5"`  // of an open period's weights in a round
	MostPrices   float64 `is:"2"`    // typical ones by which its multipliers may then move in a round, or they would overshoot
	PricesGrowth float64 `is:"1.05"` // of that limit in a round
	StalledShare float64 `is:"0.7"`  // of its distance that a period keeps from mark to mark
	Stalls       int     `is:"4"`    // in a row, after which it may lack a unit. Before that it mostly has only far to go
	ShortStalls  int     `is:"2"`    // after which a shortfall is left to the validator
	MostRounds   int     `is:"80"`   // in whose second half the areas may confirm from further away
	FittedRounds int     `is:"24"`   // in which the curves of large networks are fitted to secants
	Premium      float64 `is:"10"`   // usual prices, for a MW off target in their plans
}

func needsFirming(b *branch) bool {
	m := b.Market
	return m.some(func(a *area) bool { return called(a) && m.steers(a) }) && b.run.Budget.affords(m.settings.Settle.MostRounds) && !turnedSlow(b)
}

// firmsToPlans is for large networks. A small one changes no unit in these rounds, and would shed load to end them. Closing searches it quickly.
func (b *branch) firmsToPlans() bool {
	return b.descends() || b.run.Budget.ManyTies && b.Market.every(called) && !b.run.usesTwins()
}

// firmingSettings leaves more to closing where that follows anyway, but less after each attempt that has failed.
func (b *branch) firmingSettings() firmingSettings {
	s := b.run.Settings.Firm
	if !b.firmsToPlans() {
		s.NearMW, s.MostRounds = b.run.Settings.Kirchhoff.StuckMW/math.Pow(4, float64(b.failedAttempts())), s.MostRounds/2
	}
	return s
}

func startFirming(b *branch) stage {
	return &firming{MarkedMW: b.Market.offMW(), Stalls: make([]int, b.run.Coupling.Periods)}
}

func (f *firming) step(b *branch) event {
	if f.Confirming {
		return f.judge(b)
	}
	m, s, offMW := b.Market, b.firmingSettings(), b.Market.offMW()
	patience := max(2*float64(b.StageRounds)/float64(s.MostRounds), 1)
	isNear := slices.Max(offMW) <= s.NearMW*math.Pow(patience, 4) && (!b.firmsToPlans() || b.StageRounds > 0 && !f.mayMendShortfall(m))
	switch {
	case needsFirming(b) && !isNear && b.StageRounds < s.MostRounds:
		f.ask(b, offMW)
	case !isNear || !b.firmsToPlans():
		return finished
	default:
		f.Confirming = true
		for i, a := range m.Areas { // Later attempts start from these areas.
			a.Firmness = b.Attempt.Fixed[i].Firmness
		}
		b.ask(func(a *area) *pb.Task { return firstPlanTask(b, a) })
	}
	return pending
}

// mayMendShortfall is false for one that searches have not mended. It may be within the validator's tolerance.
func (f *firming) mayMendShortfall(m *market) bool {
	for t, stalls := range f.Stalls {
		if m.shortIn(t) && stalls < m.settings.Firm.ShortStalls {
			return true
		}
	}
	return false
}

func (f *firming) ask(b *branch, offMW []float64) {
	m, s := b.Market, b.firmingSettings()
	areas, isMark := m.chosen(called), b.StageRounds > 0 && b.StageRounds%roundsAMark == 0
	for t := 0; isMark && t < len(offMW); t++ {
		if f.Stalls[t]++; offMW[t] <= max(s.NearMW, s.StalledShare*f.MarkedMW[t]) && !m.shortIn(t) {
			f.Stalls[t] = 0
		}
		f.MarkedMW[t] = offMW[t]
	}
	growth, stalled := slices.Repeat([]float64{s.Growth}, len(offMW)), make([]bool, len(m.Areas))
	mostMove := s.MostPrices * math.Pow(s.PricesGrowth, float64(b.StageRounds)) * m.TypicalPrice
	for _, a := range areas {
		off := a.Latest.minus(a.Terms)
		for t, mw := range offMW {
			if growth[t] = table.Clamp(mostMove/table.Table{off.Multipliers.Column(t)}.Largest(), 1, growth[t]); mw <= s.NearMW || math.IsNaN(growth[t]) {
				growth[t] = 1
			}
			// A search is as dear as dozens of rounds, so the pauses between them double.
			isDue := isMark && bits.OnesCount(uint(f.Stalls[t])) == 1
			stalled[a.Index] = stalled[a.Index] || isDue && (a.shortIn(t) || f.Stalls[t] >= s.Stalls && off.ExportsMW.Exceeds(t, max(mw/2, s.NearMW)))
		}
	}
	for _, a := range areas {
		m.rescale(a, func(t int) float64 { return growth[t] })
	}
	f.clear(b)
	b.askOnly(called, func(a *area) *pb.Task {
		return &pb.Task{Kind: &pb.Task_Settle{Settle: &pb.SettleTask{Terms: a.terms(), Stalled: stalled[a.Index]}}}
	})
}

// clear takes plain curves after the first rounds. A period that is still open then may lack a unit, and fitted ones would send its prices up at once.
func (f *firming) clear(b *branch) {
	m := b.Market
	if b.StageRounds == 0 || b.StageRounds > m.settings.Firm.FittedRounds || !b.firmsToPlans() {
		f.Answers = nil
		m.clear()
		return
	}
	if f.Answers == nil {
		f.Answers = make([]recentAnswers, len(m.Areas))
	}
	for _, a := range m.chosen(m.steers) {
		f.Answers[a.Index] = f.Answers[a.Index].then(a.Latest)
	}
	curves := m.fittedCurves(f.Answers, make([]bool, m.coupling.Periods))
	m.clearWithin(func(a *area) coupling.Curve { return curves[a.Index] }, nil)
}

// offMW has, for each period, how far any area is from a target.
func (m *market) offMW() []float64 {
	offMW := make([]float64, m.coupling.Periods)
	for _, a := range m.chosen(called) {
		for i := range a.Ends {
			for t, mw := range offMW {
				offMW[t] = max(mw, math.Abs(a.offTargetMW(i, t)))
			}
		}
	}
	return offMW
}

// firstPlanTask holds the market flows as firmly as the exports, since the targets are within every area's reach.
func firstPlanTask(b *branch, a *area) *pb.Task {
	multipliers := b.tempered(a)
	premiums := multipliers.Map(func(i, t int) float64 {
		return b.run.Settings.Firm.Premium * (b.Market.TypicalPrice + math.Abs(multipliers[i][t]))
	})
	task := b.confirmTask(a, &pb.ConfirmTask{TargetsMw: a.Terms.ExportsMW.Flatten(), Multipliers: multipliers.Flatten(), Premiums: premiums.Flatten()})
	if b.descends() {
		return withMoreDigits(a, task)
	}
	return task
}

// judge takes plans that meet for an agreement. If they miss, closing takes over.
func (f *firming) judge(b *branch) event {
	m := b.Market
	if f.Agreed = f.Agreed || m.every(confirmed) && m.mismatchMW() <= closedMW && b.run.consider(b, m); f.Agreed {
		return b.agreed(m)
	} else if b.waiting() || b.Stage == nil { // The areas are checking their lines, or the run has started over.
		return pending
	}
	return finished
}

func agreedByFirming(s stage) bool { return is[*firming](s) && s.(*firming).Agreed }

func leftOpenByFirming(s stage) bool { return is[*firming](s) && !agreedByFirming(s) }

func (f *firming) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	m := b.Market
	if f.Confirming {
		if a = m.Areas[a.Index]; len(answer.GetExportsMw()) > 0 { // An area may have no more digits to give in this run.
			a.noteDigits(task, answer)
			m.recordPlan(a, task, answer)
		}
		return
	}
	earlier, asked := a.Latest, m.asked(a, task.GetSettle().GetTerms())
	m.record(a, answer)
	a.Curve = asked.toward(a.Latest, m.settings.Firm.Step)
	m.stiffenWhereStuck(a, earlier, asked, 1)
}
