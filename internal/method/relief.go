package method

import (
	"math"
	"slices"
)

// To save calls, the others follow a slow area's last plan at almost any premium, and an engine soon meets its targets at
// any premium too. But those flows are only near the optimum, and where an area's supply has a step, the last few MW can
// cost more than all the rest: it sheds load, or backs down cheap units, to spare a neighbour a small change.

// worthRelieving reports whether even the best agreement has lost so much that this one is tried the other way round.
func worthRelieving(b *branch) bool {
	r := b.run
	return mayRelieve(b) && !r.Budget.userTimeEndsIn(0) && !goodEnough(b) && !r.within(r.LeastGap, r.Settings.SlowAreas.RelievingGap)
}

// mustRelieveNow is for an agreement whose last kilowatts are yet to be closed, but which would be published before that.
func mustRelieveNow(b *branch) bool {
	return !holding(b) && b.run.Budget.improvedLongEnough() && worthRelieving(b)
}

// mayRelieve allows it once in the main branch, and once in a side branch that comes to an agreement sooner.
func mayRelieve(b *branch) bool {
	done := slices.ContainsFunc(b.run.Branches, func(other *branch) bool { return other.Relieved && (other == b || !b.isMain()) })
	return !done && b.run.Budget.affordsASlowCall() && !b.Market.every(called) && !b.run.Coupling.Meshed() &&
		slices.ContainsFunc(b.Market.Areas, b.run.bearsTheLoss)
}

// bearsTheLoss reports whether the area's residual has grown by half of that gap since pricing ended, and moves at several
// typical prices from the converged ones can account for that. What whole units lose is left to improving.
func (r *Run) bearsTheLoss(a *area) bool {
	e := r.Equilibrium
	if r.isHeld(a.Index) || a.MarginalCosts == nil || a.Ties == 0 {
		return false
	}
	priced, strain := e.Market.Areas[a.Index], 0.0
	for t := range r.Coupling.Periods {
		off := math.Abs(a.MarginalCosts[:a.Ties].Net(t)-priced.Curve.Multipliers[:a.Ties].Net(t)) / float64(a.Ties)
		if off > r.Settings.Fix.TemperedPrices*e.Market.TypicalPrice {
			strain += off * a.movedMW(priced.Latest.ExportsMW, t)
		}
	}
	return min(strain, a.Residual-priced.Residual) > r.Settings.SlowAreas.RelievingGap/2*e.ValueTraded
}

// startRelieving confirms again. Those areas leave any flow that is dear at the converged prices, and the others are asked
// to follow them, however slow they are. The run keeps the cheaper of the two agreements.
func startRelieving(b *branch) stage {
	r := b.run
	b.Relieved = true
	r.Budget.allowRelief()
	calls := make([]int, len(b.Market.Areas))
	for i, a := range b.Market.Areas {
		if r.bearsTheLoss(a) {
			a.Confirmed, a.Latest.Multipliers = false, r.Equilibrium.Market.Areas[i].Curve.Multipliers
		} else if a.IntegerOnly { // Under a soft premium it would only try again the plan that it has had to give up.
			calls[i] = b.Stage.(*confirming).PinnedCalls[i]
		}
	}
	c := startConfirming(b).(*confirming)
	c.PinnedCalls = calls
	c.Relieving, c.Pump.HeldUntil = true, -1
	c.Pump.Sharing = nil // It moves the flows a little past an area's answer, which is onto the next step.
	return c
}

// relieving reports whether that is under way and still within its own time, which only a user's limit on improving cuts short.
func (r *Run) relieving() bool {
	return r.Budget.elapsed() < r.Budget.ReliefEnds && !r.Budget.userTimeEndsIn(0) && slices.ContainsFunc(r.Branches, func(b *branch) bool {
		c, ok := b.Stage.(*confirming)
		return ok && c.Relieving
	})
}
