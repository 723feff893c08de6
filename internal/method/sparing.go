package method

import (
	"math"
	"slices"

	"tieline/internal/method/table"
)

// Relief needs time after the first agreement, which a user's --improve-for or the deadline may not leave. Such a run must
// not make a dear agreement in the first place. So it puts a ceiling on the premiums of the areas that follow a pinned plan,
// and calls the pinned area for whatever they will not follow at that.

const (
	// mostSparedMisses takes a premium up to the ceiling. To count further rounds under it would only make the flows jump.
	mostSparedMisses = 4
	// missesBeforeReturning is for how many rounds a period has been open once each end has twice declined the other's flow.
	missesBeforeReturning = 4
)

// lacksTimeForRelief reports whether the branch is to make the run's first agreement, and could not relieve it.
func lacksTimeForRelief(b *branch) bool {
	r := b.run
	return (r.Best == nil || r.Best.Held) && !holding(b) && !r.Coupling.Meshed() && !r.Budget.affordsRelief()
}

// mustSpare reports whether the confirming that begins now is to have a ceiling. That takes rounds, so the followers' calls
// must be quick. Once confirming has failed, any agreement will do.
func mustSpare(b *branch) bool {
	r := b.run
	return !r.Stuck && lacksTimeForRelief(b) && r.Budget.affordsALastCall() && slices.ContainsFunc(b.Market.Areas, r.isFollowed) &&
		b.Market.every(func(a *area) bool { return r.isFollowed(a) || r.isHeld(a.Index) || !r.Budget.dearToCall(a.Index) })
}

// isFollowed reports whether the others are to follow a plan of the area's that it could be asked to change.
func (r *Run) isFollowed(a *area) bool {
	return a.Pinned && a.Plan != nil && a.Plan.Confirmed && !r.isHeld(a.Index)
}

// noteCeiling is for each round. The ceiling is the price at which to close the whole mismatch would call for relief.
func (c *confirming) noteCeiling(b *branch) {
	r := b.run
	asked := slices.ContainsFunc(b.Market.Areas, func(a *area) bool { return a.Pinned && c.PinnedCalls[a.Index] > 0 })
	// A mismatch that has not reached a pinned area by now is the others' own.
	elsewhere := b.StageRounds > r.Settings.SlowAreas.HeldRounds+r.Settings.Confirm.ExactRounds
	if c.Sparing = c.Sparing && !asked && !elsewhere && r.Budget.affordsALastCall(); !c.Sparing {
		return
	}
	if b.StageRounds > 0 && c.MismatchMW > toleratedMW {
		c.Ceiling = r.Settings.SlowAreas.RelievingGap * r.Equilibrium.Market.valueOfExports() / c.MismatchMW
	}
	for _, counts := range [][]int{c.Pump.Misses, c.PinnedCalls} {
		for i, count := range counts {
			counts[i] = min(count, mostSparedMisses)
		}
	}
}

// underCeiling limits a premium, which is in multiples of the usual one. A pinned area's ceiling is higher, since
// the others are known to lose more than theirs, and a second call would be dear.
func (c *confirming) underCeiling(b *branch, a *area, premium, usual float64) float64 {
	if !c.Sparing {
		return premium
	}
	most := max(1, c.Ceiling/usual)
	if a.Pinned {
		most *= b.run.Settings.SlowAreas.Premium
	}
	return min(premium, most)
}

// withoutStrain leaves out the latest prices that are beyond the ceiling, since an area meets its targets at any price up to those.
func (c *confirming) withoutStrain(b *branch, a *area, converged, latest table.Table) table.Table {
	if !c.Sparing || a.Pinned {
		return latest
	}
	return latest.Map(func(i, t int) float64 {
		if math.Abs(latest[i][t]-converged[i][t]) > max(c.Ceiling, b.run.Settings.Fix.TemperedPrices*b.Market.TypicalPrice) {
			return converged[i][t]
		}
		return latest[i][t]
	})
}

// giveUpSparing has the others follow the pinned plans at any premium after all, if a call that was to spare them is overdue.
func (b *branch) giveUpSparing() {
	r := b.run
	c, ok := b.Stage.(*confirming)
	if !ok || !c.Sparing || !slices.ContainsFunc(b.Market.Areas, func(a *area) bool {
		open := b.Calls[a.Index]
		return r.isFollowed(a) && open != nil && open.Left != 0 && open.Left-r.Budget.Left > r.Budget.reliefTime()
	}) {
		return
	}
	b.endRound()
	clear(b.Calls)
	for _, a := range b.Market.Areas {
		if r.isFollowed(a) {
			a.pin()
		}
	}
	b.StageRounds = 0
	b.Stage = &confirming{Pump: startPump(b), PinnedCalls: make([]int, len(b.Market.Areas))}
}

// returnsMW is for an area that has borne a loss to follow an engine, and still cannot reach its flow. The engine must then give up
// a unit, and would do so at whatever flow it is sent. So that flow returns to the converged one. The others are not moved.
func (c *confirming) returnsMW(b *branch) table.Table {
	r, m := b.run, b.Market
	returnsMW := table.Zeros(len(m.FlowsMW), r.Coupling.Periods)
	for _, a := range m.Areas {
		if a.StandIn || !lacksTimeForRelief(b) || !r.bearsTheLoss(a) {
			continue
		}
		for i, end := range a.Ends[:a.Ties] {
			other, _ := m.neighbour(a, i)
			for t, misses := range c.Pump.Misses {
				circling := misses+1 >= missesBeforeReturning && misses < r.Settings.Confirm.RoundsBeforeJumps
				if circling && other.IntegerOnly && !other.Pinned && math.Abs(a.offTargetMW(i, t)) > toleratedMW {
					returnsMW[end.Tie][t] = r.Equilibrium.Market.FlowsMW[end.Tie][t] - end.Sign*a.Latest.ExportsMW[i][t]
				}
			}
		}
	}
	return returnsMW
}
