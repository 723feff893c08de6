package admm

import (
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// A lagging area cannot afford the dozens of rounds that committing and settling take. It commits
// first, in one call, and is then anchored: a stiff supply curve answers for it while the others
// commit and settle, and it is next called to confirm. From then on its curve is vertical, so that
// the others make up for whatever it could not do. Two calls are usually all that it gets.

const (
	// An area that takes all its decisions at once should count on the others' help this much less.
	loneStiffening = 3
	// And the others should count this much less on an area that cannot tell them when to stop.
	anchorStiffening = 30
	// The weights of a vertical curve, in opening weights. Where the area has declined to go
	// further, it must prevail even over an anchored neighbour.
	rigid, unyielding = 1e7, 1e11
	// Anchored areas get a turn after this many auctions among the others for the same period.
	auctionsBeforeAnchored = 3
	// Their bids may be this many times dearer than others, since there is no time to ask again.
	anchoredReserve = 16
)

// commitLaggards reports whether every lagging area has committed, and asks those that have not.
func (r *Run) commitLaggards() bool {
	done := func(a *area) bool { return a.Anchored || !r.lagging(a) }
	for _, a := range r.Areas {
		if !done(a) && idle(a) && a.Whole {
			r.anchor(a)
		}
	}
	r.ask(func(a *area) *pb.Task {
		if done(a) {
			return nil
		}
		r.rescale(a, func(int) (float64, float64) { return loneStiffening, loneStiffening })
		task := r.commitTask(a)
		task.CommitShare, task.Polish = 1, true
		return task
	})
	return r.every(done)
}

// reviewAnchors anchors the areas that began to lag while settling, and frees those that no longer
// do: two failovers in a row look like lagging too.
func (r *Run) reviewAnchors() {
	for i, a := range r.Areas {
		switch {
		case !a.Anchored && r.lagging(a) && idle(a):
			r.anchor(a)
		case a.Anchored && !r.lagging(a):
			a.Anchored, a.Curve, a.Penalty = false, r.Settling.Start.Curves[i], r.Settling.Start.Penalties[i]
		}
	}
}

func anchored(a *area) bool { return a.Anchored }

func (r *Run) anchor(a *area) {
	a.Anchored, a.Pinned, a.Confirmed = true, false, false
	a.Curve.ExportsMW = a.Latest.ExportsMW
	r.rescale(a, func(int) (float64, float64) { return anchorStiffening, anchorStiffening })
}

// followTargets presumes that an anchored area can meet its new targets. Confirming will tell.
func (a *area) followTargets() {
	if a.Anchored && !(a.Confirmed && a.within(toleratedMW/2)) {
		a.Confirmed, a.Latest.ExportsMW = false, a.Terms.ExportsMW
	}
}

// pin makes an anchored area's curve vertical at the plan that it has just confirmed.
func (r *Run) pin(a *area) {
	opening := openingWeight(r.TypicalPrice, a.CapacityMW)
	a.Pinned, a.Curve = true, a.Latest
	a.Penalty = penalty{make([]float64, r.Periods), make([]float64, r.Periods)}
	a.Missed = make([]bool, r.Periods)
	for t := range r.Periods {
		a.Missed[t] = a.Confirmed && furthestMW(a.Latest, a.Terms, t) > toleratedMW/2
		a.Penalty.Split[t] = rigid * opening
		if a.Missed[t] {
			a.Penalty.Split[t] = unyielding * opening
		}
	}
}

func (a *area) missed(t int) bool { return a.Missed != nil && a.Missed[t] }

// resettle reports whether an anchored area has missed its targets, and if so takes the run back.
// The others get one chance to make up for it. A second miss in the same period shows two
// commitments that do not fit, usually of two anchored neighbours, and the area must change its own.
func (r *Run) resettle() bool {
	if !r.anywhere((*area).missed) {
		return false
	}
	p := &r.Repairing
	again := r.anywhere(func(a *area, t int) bool { return a.missed(t) && slices.Contains(p.MissedPeriods, t) })
	p.MismatchesMW, p.GapMW, p.Bidders = r.mismatchesMW(), make([]float64, r.Periods), nil
	calls := make([]call, r.Periods)
	for t := range calls {
		for _, a := range r.Areas {
			if a.missed(t) {
				p.GapMW[t] = max(p.GapMW[t], a.shareMW(p.MismatchesMW, t))
				calls[t] = call{Areas: append(calls[t].Areas, a), MW: p.GapMW[t] + headroomMW}
			}
		}
		if len(calls[t].Areas) > 0 {
			p.Attempts[t]++
			p.MissedPeriods = append(p.MissedPeriods, t)
		}
	}
	for _, a := range r.Areas {
		a.Missed = nil
	}
	switch {
	case !again:
		r.restore(r.Settling.Start)
		r.enter(stageSettle)
	case slices.Max(p.Attempts) > mostAttempts:
		r.startRepairing()
	default:
		r.inviteAll(calls)
		r.enter(stageRepair)
	}
	return true
}

// inviteAnchored follows an auction that nobody won, or several that did not help, with one among
// the anchored areas. It reports whether any of them borders on a gap.
func (r *Run) inviteAnchored(won bool) bool {
	p := &r.Repairing
	overdue := r.anywhere(func(_ *area, t int) bool { return p.GapMW[t] > 0 && p.Attempts[t]%auctionsBeforeAnchored == 0 })
	if won && !overdue || slices.ContainsFunc(p.Bidders, func(b *bidder) bool { return r.Areas[b.Area].Anchored }) {
		return false
	}
	calls := make([]call, r.Periods)
	for t, gapMW := range p.GapMW {
		for _, a := range r.Areas {
			if a.Anchored && gapMW > 0 && a.shareMW(p.MismatchesMW, t) > exactMW {
				calls[t] = call{Areas: append(calls[t].Areas, a), MW: gapMW + headroomMW}
			}
		}
	}
	r.inviteAll(calls)
	return len(p.Bidders) > 0
}
