package method

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"tieline/internal/method/table"
)

// A move is how an attempt departs from the run's best agreement, in a large neighbourhood search (Shaw
// 1998). The areas decide a window of periods afresh, and keep that agreement's unit commitments in all the
// others. Gains in different windows thus add up, where a fresh attempt must be lucky in all of them at once.
type move struct {
	KeptPeriods []uint32
	// Reverser is an area that first reverses one of its larger decisions, or -1. This is a branch of
	// branch and bound, and it is how large units in different areas come to change places.
	Reverser int
}

// canMove reports whether there is an agreement to depart from, in which the same areas were slow as are now.
func (r *Run) canMove() bool {
	return r.Best != nil && slices.EqualFunc(r.Best.Areas, r.Equilibrium.Market.Areas, func(then, now *area) bool {
		return (then.StandIn || banded(then)) == now.StandIn
	})
}

// startMove draws a move, and gives the branch a market that is the equilibrium's inside the window and the
// best agreement's outside.
func startMove(b *branch) {
	r, s := b.run, b.run.Settings.Improve
	random := rand.New(rand.NewPCG(uint64(b.Attempt.Number), 0))
	b.Market = b.Market.with(r.Best.Areas)
	from, until := r.drawWindow(random, max(1, s.ShortestWindow*float64(r.Coupling.Periods)))
	if b.Attempt.Move = (&move{Reverser: -1}); random.Float64() < s.ReverseShare {
		b.Attempt.Move.Reverser = random.IntN(len(r.Names))
	}
	if r.gapIsGross() && (b.Attempt.Number-r.Search.LastGainAt)%4 == 0 { // One area's loss is then most of it.
		b.Attempt.Move.Reverser = slices.MaxFunc(r.Best.Areas, func(a, o *area) int { return cmp.Compare(a.Residual, o.Residual) }).Index
	}
	inside := func(t int) bool { return from <= t && t < until }
	for t := range r.Coupling.Periods {
		if !inside(t) {
			b.Attempt.Move.KeptPeriods = append(b.Attempt.Move.KeptPeriods, uint32(t))
		}
	}

	for i, a := range b.Market.Areas {
		relaxed := r.Equilibrium.Market.Areas[i]
		a.Curve = point{
			splice(inside, relaxed.Curve.ExportsMW, a.Latest.ExportsMW),
			splice(inside, relaxed.Curve.Multipliers, a.Curve.Multipliers),
		}
		a.Penalty, a.Firmness, a.Pinned = relaxed.Penalty, relaxed.Firmness, a.Pinned && a.StandIn
		b.Market.rescale(a, func(t int) float64 {
			if inside(t) {
				return 1
			}
			return s.KeptStiffness
		})
	}
}

// drawWindow chooses the periods that an attempt decides afresh. Every order of length is equally likely, up to several horizons. The
// middle is more often a period in which the best agreement is far from the relaxation, by the value of that difference.
func (r *Run) drawWindow(random *rand.Rand, shortest float64) (from, until int) {
	// The least of exponential times that are divided by weights is drawn in proportion to its weight.
	m, periods, middle, least := r.Equilibrium.Market, r.Coupling.Periods, random.IntN(r.Coupling.Periods), math.Inf(1)
	for t := range periods {
		value := mean(m.Areas, func(a *area) float64 {
			return m.usualPrice(a, a.Terms.Multipliers, t) * math.Abs(r.Best.Areas[a.Index].Latest.ExportsMW.Net(t)-a.Terms.ExportsMW.Net(t))
		})
		if time := random.ExpFloat64() / (value * value); time < least {
			middle, least = t, time
		}
	}
	length := min(int(math.Round(shortest*math.Pow(r.Settings.Improve.LongestWindow*float64(periods)/shortest, random.Float64()))), periods)
	from = min(max(middle-length/2, 0), periods-length)
	return from, from + length
}

// splice takes the periods inside a window from one table, and the rest from another.
func splice(inside func(t int) bool, within, without table.Table) table.Table {
	return without.Map(func(i, t int) float64 {
		if inside(t) {
			return within[i][t]
		}
		return without[i][t]
	})
}

// outdone reports whether the gap of a move, or of a first attempt that others have overtaken, is already wider
// than the best agreement's. To fix more units and to close the mismatch will hardly make it narrower.
func outdone(b *branch) bool {
	return (b.Attempt.Move != nil || b.Attempt.Number == 0 && b.run.Best != nil && !b.run.Best.Held) && b.Market.gap() > b.run.cutoff()
}

// cutoff is a little above the best agreement's score, which may be negative if the gap has no bound.
func (r *Run) cutoff() float64 {
	return r.Best.Score + (r.Settings.Improve.Cutoff-1)*math.Abs(r.Best.Score)
}
