package method

import pb "tieline/internal/gen/tieline/v1"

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
// up instead, which is quicker.
func (f *fixing) clashed(b *branch, unrest float64) bool {
	r, s := b.run, b.run.Settings.Fix
	return b.Attempt.Move == nil && f.Rung > 0 && f.Turns.Taken == 0 && !f.Turns.Failed && f.Repriced == s.MostRepricing &&
		unrest > s.ClashTolerance && r.Budget.affords(s.RoundsPerRepricing*len(r.Names))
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

// statesInUse names the state of an area that the stage may return to.
func (f *fixing) statesInUse(area int) []uint64 {
	if f.Turns.Taken == 0 {
		return nil
	}
	return []uint64{f.Turns.Clashed[area].State}
}
