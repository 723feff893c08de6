package admm

import (
	"math"
	"math/rand/v2"
	"slices"
)

// ADMM never quite arrives, and the commitments may not fit together at all. So the run ends with a
// feasibility pump (Fischetti, Glover and Lodi 2005) under an exact penalty: an area misses a target
// only if meeting it would cost more than a premium, after trying other commitments. Each flow then
// moves to the end that missed, and wherever a period stays open the premium rises, until someone
// finds it worth closing the gap. journal/pump.md has the measurements.
const (
	// A period's premium starts at the typical price and triples with each round that it is open,
	// up to steepPremium. Then it grows slowly: a fleet's last MW can cost almost anything.
	premiumGrowth, steepPremium, lateGrowth, mostPremium = 3, 300, 1.5, 1e6
	// An anchored area is offered this many times more with each call.
	anchoredGrowth = 30
	// The flows at its ties are held for so many rounds, while the others try to close the gaps.
	heldRounds = 5
	// A period that has been open for so many rounds is going in a circle, and every few rounds its
	// flows jump.
	roundsBeforeJumps, roundsPerJump = 9, 3
	// The pump is given up after so many rounds, and three more for each that it took to get the
	// open periods down to their fewest. It gets fewer if it would only better an agreement.
	pumpPatience, optionalPatience = 24, 12
)

type pump struct {
	Misses []int // for each period, the rounds that it has been open
	// Pushes counts, for each tie and period, the rounds in which its two ends together exported
	// more than nothing, less those in which they exported less.
	Pushes             table
	Fewest, NarrowedAt int // the fewest periods open after any round, and that round
	HeldUntil          int
}

func (r *Run) startPump() {
	r.Pump = pump{Misses: make([]int, r.Periods), Pushes: newTable(len(r.Ties), r.Periods), Fewest: r.Periods + 1, HeldUntil: heldRounds}
	for _, a := range r.Areas {
		a.AnchoredCalls = 0
	}
	r.moveFlows(func(k, t int) float64 {
		return r.shiftToEndMW(k, t, func(a *area) bool { return a.Anchored && a.Confirmed })
	})
}

func (r *Run) pump() {
	mismatchesMW := r.mismatchesMW()
	r.countMisses(mismatchesMW)
	random := rand.New(rand.NewPCG(uint64(r.Round), 0))
	r.moveFlows(func(k, t int) float64 {
		if r.held(k) {
			return r.shiftToEndMW(k, t, anchored)
		}
		return r.shiftToEndMW(k, t, func(*area) bool { return true }) + r.jumpMW(k, t, math.Abs(mismatchesMW[k][t]), random)
	})
}

func (r *Run) countMisses(mismatchesMW table) {
	p, open := &r.Pump, 0
	for t := range p.Misses {
		missed := slices.ContainsFunc(r.Areas, func(a *area) bool { return a.shortIn(t) })
		for k := range r.Ties {
			if mw := mismatchesMW[k][t]; math.Abs(mw) > exactMW {
				missed = true
				p.Pushes[k][t] += math.Copysign(1, mw)
			}
		}
		if missed {
			p.Misses[t]++
			open++
		}
	}
	if open < p.Fewest {
		p.Fewest, p.NarrowedAt = open, r.StageRounds
	}
}

func (r *Run) pumpedInVain() bool {
	return r.StageRounds > pumpPatience+3*r.Pump.NarrowedAt || r.Agreement != nil && r.StageRounds > optionalPatience
}

// held reports whether an anchored area is to have its way on the tie.
func (r *Run) held(k int) bool {
	return r.StageRounds <= r.Pump.HeldUntil && slices.ContainsFunc(r.Ties[k].Sides, func(s side) bool { return r.Areas[s.Area].Anchored })
}

// shiftToEndMW takes a flow to the end that is further from it, of those that count.
func (r *Run) shiftToEndMW(k, t int, counts func(*area) bool) float64 {
	shiftMW := 0.0
	for _, s := range r.Ties[k].Sides {
		a := r.Areas[s.Area]
		if offMW := a.Ends[s.End].Sign * a.offTargetMW(s.End, t); counts(a) && math.Abs(offMW) > math.Abs(shiftMW) {
			shiftMW = offMW
		}
	}
	return shiftMW
}

// jumpMW goes either way, by at least the mismatch. Its reach grows with each jump, to the tie's range.
func (r *Run) jumpMW(k, t int, mismatchMW float64, random *rand.Rand) float64 {
	late := r.Pump.Misses[t] - roundsBeforeJumps
	if late < 0 || late%roundsPerJump != 0 || mismatchMW <= exactMW {
		return 0
	}
	reach := min(math.Exp2(float64(2+late)), (r.Ties[k].HighMW[t]-r.Ties[k].LowMW[t])/mismatchMW)
	return math.Copysign(mismatchMW*math.Pow(reach, random.Float64()), random.NormFloat64())
}

// moveFlows shifts the flows within their limits, and the areas' targets with them.
func (r *Run) moveFlows(shiftMW func(k, t int) float64) {
	r.FlowsMW = tabulate(len(r.Ties), r.Periods, func(k, t int) float64 {
		return clamp(r.FlowsMW[k][t]+shiftMW(k, t), r.Ties[k].LowMW[t], r.Ties[k].HighMW[t])
	})
	for _, a := range r.Areas {
		a.Terms.ExportsMW = r.exportsOf(a, r.FlowsMW)
		a.followTargets()
	}
}

// offer returns the multipliers and the premiums under which the area is to confirm.
//
// Together they span a range of marginal costs within which it meets a target. That range holds the
// area's converged price and its latest, or a wrong price would tempt it away by thousands of MW, and
// the period's premium beyond both. It is tilted by up to half of that, so that an area passes a gap
// on and does not hand it back.
func (r *Run) offer(a *area) (multipliers, premiums table) {
	converged := r.Pricing.Converged.Curves[slices.Index(r.Areas, a)].Multipliers
	latest := r.tempered(a, a.Latest).Multipliers
	multipliers, premiums = newTable(len(a.Ends), r.Periods), newTable(len(a.Ends), r.Periods)
	for t, misses := range r.Pump.Misses {
		beyond := r.TypicalPrice * min(max(premium(misses), math.Pow(anchoredGrowth, float64(a.AnchoredCalls))), mostPremium)
		for i, e := range a.Ends {
			pushes := r.Pump.Pushes[e.Tie][t]
			multipliers[i][t] = (converged[i][t]+latest[i][t])/2 + beyond*pushes/(math.Abs(pushes)+1)/2
			premiums[i][t] = math.Abs(converged[i][t]-latest[i][t])/2 + beyond
		}
	}
	return multipliers, premiums
}

func premium(misses int) float64 {
	steepAt := math.Log(steepPremium) / math.Log(premiumGrowth)
	return min(math.Pow(premiumGrowth, float64(misses)), steepPremium*math.Pow(lateGrowth, max(float64(misses)-steepAt, 0)))
}
