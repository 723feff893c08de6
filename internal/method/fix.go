package method

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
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
	// Below has the areas as they were before the latest rung, at RungBelow.
	Below     []*area
	RungBelow int
	// Turn is zero, unless the latest rung clashed and is being taken again by one area after another.
	// It then counts the areas that have had their turn, in which they all round the same way.
	Turn     int
	Rounding pb.FixTask_Rounding
	// Clashed has the areas as that clash left them, and ClashUnrest its estimated gap.
	Clashed     []*area
	ClashUnrest float64
	// TurnsFailed says that taking turns once did no better. The attempt then does without them.
	TurnsFailed bool
}

func startFixing(*branch) stage { return &fixing{Stride: 1} }

func (*fixing) name() stageName { return fixStage }

func (f *fixing) step(b *branch) event {
	if turnedSlow(b) {
		return slowed
	}
	r, s := b.run, b.run.Settings.Fix
	b.Market.clear()
	before, unrest := f.stiffness(s), b.Market.estimatedGap(called)/r.Equilibrium.ValueTraded
	tolerance := s.CalmTolerance * r.Budget.haste()
	if b.Attempt.Number > 0 { // Haste may be why the first attempt was not good enough.
		tolerance = s.CalmTolerance / r.Settings.Price.MostLeniency
	}
	calm := unrest <= tolerance && !b.Market.anywhere((*area).shortIn)
	switch unitsAreFree := f.Rung <= len(s.RungsMW); {
	case f.Rung > 0 && unitsAreFree && !calm && f.Repriced < s.MostRepricing && r.Budget.affords(20*(f.Repriced+1)):
		f.Repriced++
	case f.Turn > 0 && f.Turn < len(r.Names):
		f.Turn, f.Repriced = f.Turn+1, 0
	case f.Turn > 0 && unrest > f.ClashUnrest:
		b.Market, f.TurnsFailed = b.Market.with(f.Clashed), true
		f.Turn, f.Repriced = 0, s.MostRepricing
		return f.step(b)
	case f.Turn == 0 && !f.TurnsFailed && f.Repriced == s.MostRepricing && unrest > s.ClashTolerance && r.Budget.affords(20*len(r.Names)):
		f.Clashed, f.ClashUnrest = b.Market.copy().Areas, unrest
		f.takeAgainInTurn(b)
	case unitsAreFree:
		f.climb(b)
	case f.worthPolishing(b):
		f.Polished++
	default:
		return finished
	}
	b.Market.stiffen(f.stiffness(s) / before)
	b.Market.clear()
	b.ask(ofCalled(func(a *area) *pb.Task { return f.task(b, a) }))
	return pending
}

// climb goes on to a further rung. When time is short it goes as far as the remaining rounds demand.
func (f *fixing) climb(b *branch) {
	if f.Stride++; f.Repriced > 0 || f.Turn > 0 || b.Attempt.Number > 0 {
		f.Stride = 1
	}
	remaining := len(b.run.Settings.Fix.RungsMW) + 1 - f.Rung
	stride := max(f.Stride, remaining/max(b.run.Budget.rounds()/4, 1))
	f.Below, f.RungBelow = b.Market.copy().Areas, f.Rung
	f.Rung, f.Repriced, f.Turn = f.Rung+min(stride, remaining), 0, 0
}

// takeAgainInTurn goes back to before a rung that no prices could make up for. Areas that round at the
// same moment can all count on the same spare capacity. So they now decide one after another, and round
// away from the side on which they erred.
func (f *fixing) takeAgainInTurn(b *branch) {
	f.Turn, f.Repriced, f.Rounding = 1, 0, pb.FixTask_ROUNDING_UP
	risen := b.Market.sumOverEnds(func(a *area, i, t int) float64 {
		return a.Terms.Multipliers[i][t] - f.Below[a.Index].Terms.Multipliers[i][t]
	})
	if risen > 0 { // The prices have fallen, so there is a surplus.
		f.Rounding = pb.FixTask_ROUNDING_DOWN
	}
	b.Market = b.Market.with(f.Below)
}

func (f *fixing) worthPolishing(b *branch) bool {
	r, s := b.run, b.run.Settings.Fix
	return f.Polished < s.PolishRounds && !r.Budget.late() && r.Budget.affords(3*s.PolishRounds) &&
		!r.within(b.Market.optimalityResidual(), r.Settings.Improve.NarrowGap)
}

// stiffness is the factor by which the penalties have grown in this stage.
func (f *fixing) stiffness(s FixSettings) float64 {
	climbed := float64(f.Rung) / float64(len(s.RungsMW)+1)
	return math.Pow(s.RungStiffening, climbed)
}

func (f *fixing) task(b *branch, a *area) *pb.Task {
	s, deciding := b.run.Settings.Fix, f.Repriced == 0 && f.Polished == 0
	task := &pb.FixTask{Terms: a.terms(), Release: deciding && f.RungBelow == 0 && f.Turn <= 1, Seed: uint32(b.Attempt.Number)}
	switch {
	case f.Rung > len(s.RungsMW):
		task.Share = 1
	case deciding && (f.Turn == 0 || f.Turn == a.Index+1):
		task.LeastUnitMw = s.RungsMW[f.Rung-1] * b.Market.unitScale()
		task.Share = float64(f.Rung-f.RungBelow) / float64(len(s.RungsMW)+1-f.RungBelow)
		if f.Turn > 0 {
			task.Rounding = f.Rounding
		}
	}
	// The areas take turns, or they would all answer the same price with the same correction.
	task.Polish = f.Polished > 0 && (f.Polished+a.Index)%2 == 1
	return &pb.Task{Kind: &pb.Task_Fix{Fix: task}}
}

// unitScale shrinks the rungs in a study whose ties are far smaller than a real grid's. The units' own
// sizes are private.
func (m *market) unitScale() float64 {
	var capacitiesMW []float64
	for _, a := range m.Areas {
		capacitiesMW = append(capacitiesMW, a.CapacityMW)
	}
	return min(1, median(capacitiesMW)/m.settings.Fix.RungsMW[0])
}

func (f *fixing) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	m := b.Market
	earlier, asked := a.Latest, m.asked(a, task.GetFix().GetTerms())
	m.record(a, answer)
	a.Latest.Multipliers = b.run.Equilibrium.tempered(a)
	a.Curve = asked.toward(a.Latest, admmStep)
	if f.Repriced == 0 { // A rounding is no sign that the price is stuck.
		a.OffMW = nil
	}
	m.stiffenWhereStuck(a, earlier, asked)
}
