package method

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// fixing has the areas fix their units on or off a few at a time, so that the others can make up for
// each rounding while they still have choices left. It is a dive through the central problem, with a
// round of ADMM in place of each linear programme. If the result is far from the relaxation, the
// areas then take turns to polish it.
type fixing struct {
	DiveRounds int
	Step       int
	// IntegralFor counts the latest rounds in a row that left nothing fractional.
	IntegralFor int
	// Released says, for each area, that it has been told to release its earlier fixings.
	Released []bool
}

// An attempt is one passage through the fix, settle and confirm stages. This is what outlives each.
type attempt struct {
	// Number counts the run's earlier attempts.
	Number int
	// Fixed has the areas as settling found them.
	Fixed        []*area
	SettledAgain bool
	// Misses counts, for each period, the rounds of confirming in which it was open.
	Misses []int
}

// startFixing begins an attempt, from the converged prices and with nothing fixed.
func startFixing(b *branch) stage {
	r, s := b.run, b.run.Settings.Fix
	number, misses := r.Attempts, b.Attempt.Misses
	r.Attempts++
	b.Attempt = attempt{Number: number}
	b.returnToEquilibrium()
	for _, a := range b.Market.Areas {
		a.Integral = false
		b.Market.rescale(a, func(t int) float64 {
			factor := s.Stiffness[number%len(s.Stiffness)]
			if len(misses) > 0 && misses[t] > 2 { // Rely less on the others where that went wrong.
				factor *= math.Pow(s.StuckStiffening, float64(number%3))
			}
			return factor
		})
	}
	return &fixing{DiveRounds: min(s.DiveRounds, max(r.Budget.affordableRounds()/4, 2)), Released: make([]bool, len(r.Names))}
}

func (*fixing) name() stageName { return fixStage }

func (f *fixing) step(b *branch) event {
	if !f.anchorSlowAreas(b) {
		return pending
	}
	m, s, late := b.Market, b.run.Settings.Fix, b.run.Budget.late()
	integral := m.every(func(a *area) bool { return a.Integral })
	polished := f.Step >= f.DiveRounds+s.PolishRounds+s.FollowingRounds
	if integral && b.idle() && (polished || late || b.run.narrow(m.optimalityResidual())) || m.every(anchored) {
		m.stiffen(s.DiveStiffening * s.PolishStiffening / f.stiffness(s))
		return finished
	}

	before := f.stiffness(s)
	if f.Step, f.IntegralFor = f.Step+1, f.IntegralFor+1; !integral {
		f.IntegralFor = 0
	} else if f.IntegralFor >= s.IntegralRounds {
		f.Step = max(f.Step, f.DiveRounds)
	}
	m.stiffen(f.stiffness(s) / before)
	m.clear()
	b.ask(unlessAnchored(func(a *area) *pb.Task {
		// The share leaves nothing fractional by the end of the dive.
		share, turns := max(s.LeastShare, 1/float64(max(f.DiveRounds-f.Step+1, 1))), uint32(0)
		// The areas take turns, or they would all answer the same price with the same correction.
		if round := f.Step - f.DiveRounds - 1; 0 <= round && round < s.PolishRounds && (round+a.Index)%2 == 0 && !late {
			turns = 1
		}
		return f.task(b, a, share, turns)
	}))
	return pending
}

// stiffness is the factor by which the penalties have grown in this stage.
func (f *fixing) stiffness(s FixSettings) float64 {
	dived := min(float64(f.Step)/float64(f.DiveRounds), 1)
	polished := table.Clamp(float64(f.Step-f.DiveRounds-1)/float64(max(s.PolishRounds-1, 1)), 0, 1)
	return math.Pow(s.DiveStiffening, dived) * math.Pow(s.PolishStiffening, polished)
}

func (f *fixing) task(b *branch, a *area, share float64, polishTurns uint32) *pb.Task {
	s, number := b.run.Settings.Fix, b.Attempt.Number
	task := &pb.FixTask{
		Terms: a.terms(), Release: !f.Released[a.Index], Share: share, PolishTurns: polishTurns, Seed: uint32(number),
		FollowBase: s.FollowBase && number == 0, ShortfallFactor: min(math.Pow(s.ShortfallGrowth, float64(number)), largestNumber),
	}
	f.Released[a.Index] = true
	return &pb.Task{Kind: &pb.Task_Fix{Fix: task}}
}

func (*fixing) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	m := b.Market
	m.record(a, answer)
	a.Latest.Multipliers = b.run.tempered(a)
	a.Curve = m.asked(a, task.GetFix().GetTerms()).toward(a.Latest, admmStep)
}

// tempered returns the area's latest multipliers, kept near those of the relaxation.
func (r *Run) tempered(a *area) table.Table {
	return a.Latest.Multipliers.Map(func(i, t int) float64 {
		limit := r.Settings.Fix.TemperedPrices * r.Equilibrium.usualPrice(a, i, t)
		return table.Clamp(a.Latest.Multipliers[i][t], -limit, limit)
	})
}
