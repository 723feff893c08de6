package coordinator

import (
	"cmp"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish/ledger"
)

// When an area's solver counts as down, for a run that may hold it. journal/holding-an-area.md has the reasons.
const (
	// An area is down once its gateway has reported no worker for so long.
	noWorkerDown = 3 * time.Second
	// If it cannot be held, a run by hand is refused after so long. A slot's run waits until its deadline,
	// since nobody is there to submit it again.
	noWorkerRefused = 30 * time.Second
	// An area is hopelessly late if one call takes longer than the run has left. That call must also be
	// longer than leastLateCall, and lateFactor times as long as any of the quickest area's.
	leastLateCall = 3 * time.Second
	lateFactor    = 5
)

// A downArea is one that a run waits for in vain.
type downArea struct {
	area  string
	cause string
	// publicCause is what other areas are told instead. They do not learn that it is still solving.
	publicCause string
	// final says that the run is not to wait for it any longer, even if it cannot be held.
	final bool
	// restarts says that it has lost its worker in this run, and that the run has longer left than it has waited for another.
	restarts bool
	// silent says that its gateway is out of reach too, or cannot serve.
	silent bool
}

// stuck says why the area cannot be held: to dispatchers, and in other words to the area itself. The others are not told why.
func (d downArea) stuck(why, ownWhy string) frontend.Stuck {
	const clause = ", and cannot be held"
	stuck := frontend.Stuck{Area: d.area, Full: d.cause + clause + ": " + why, Own: d.cause + clause + ": " + ownWhy}
	if d.publicCause != "" {
		stuck.Public = d.publicCause + clause
	}
	return stuck
}

// callTimes is what this leader has seen of an area's calls in a run's main branch.
type callTimes struct {
	// open is the call that has been awaited since the given time, or nil.
	open  *pb.Instruction
	since time.Time
	// Both count the open call for as long as it has taken.
	last, longest time.Duration
}

// noteWorkers records since when an area's receipts have said that it has no worker.
func (l *Leader) noteWorkers(area string, receipt *pb.Receipt) {
	if l.noWorkerSince == nil {
		l.noWorkerSince = map[string]time.Time{}
	}
	if _, known := l.noWorkerSince[area]; !receipt.NoWorker {
		delete(l.noWorkerSince, area)
	} else if !known {
		l.noWorkerSince[area] = l.Host.Now()
	}
}

// silentAreas returns those that are away, and whose votes a run lacks. Unless it has opted in by giving a standing
// vote, the run waits for such an area until its deadline. So does a slot's run.
func (l *Leader) silentAreas(r *run) (silent []downArea) {
	for _, area := range r.grid.Areas {
		if _, voted := r.votes[area]; l.isAway(r, area) && !(voted && r.proposes()) && !slices.Contains(r.absent, area) {
			final := r.Slot == nil && l.latest.StandingVote(area) != nil && l.silence(area) >= absentAfter
			cause := area + " is out of reach"
			d := downArea{area: area, cause: cause, publicCause: cause, final: final, silent: true}
			if refusal, unable := r.unable[area]; unable {
				d.cause, d.publicCause = refusal.Reason, cmp.Or(refusal.Told.ToOthers, ledger.Declined(area))
			}
			silent = append(silent, d)
		}
	}
	return silent
}

// waitsInVain reports whether a run awaits an area that is down, and will not go on without it.
func (l *Leader) waitsInVain(r *run) bool {
	return (!r.Request.AllowHold || r.stuck.Area != "") && slices.ContainsFunc(r.grid.GetAreas(), func(area string) bool {
		return r.orders.awaits(area) && (l.isOutOfReach(area) || r.phase == negotiating && l.isDown(area))
	})
}

// isDown reports whether an area can answer no call.
func (l *Leader) isDown(area string) bool {
	since, lacksWorkers := l.noWorkerSince[area]
	return l.isOutOfReach(area) || lacksWorkers && l.Host.Now().Sub(since) >= noWorkerDown
}

// downAreas returns the areas that have caused a run's failure or, if it has not failed, that are holding it
// up.
func (l *Leader) downAreas(r *run, failure *method.Failure) (down []downArea) {
	if failure != nil {
		if failure.Refusal == pb.Run_REFUSAL_AREA_FAILED && len(failure.Areas) == 1 {
			down = append(down, downArea{area: failure.Areas[0], cause: failure.Reason, publicCause: failure.Reason, final: true})
		}
		return down
	}
	now := l.Host.Now()
	quickest := r.timeCalls(now)
	for _, area := range r.grid.Areas {
		calls := r.calls[area]
		since, lacksWorkers := l.noWorkerSince[area]
		switch {
		case calls.open == nil || l.isAway(r, area):
		case lacksWorkers && now.Sub(since) >= noWorkerDown:
			final := r.Slot == nil && now.Sub(since) >= noWorkerRefused
			restarts := !final && r.progress.GetSolves()[area] > 0 && now.Sub(since) < l.left(r)
			cause := area + " has no worker"
			down = append(down, downArea{area: area, cause: cause, publicCause: cause, final: final, restarts: restarts})
		case calls.last > max(l.left(r), leastLateCall) && calls.last/lateFactor > quickest:
			down = append(down, downArea{area: area, cause: "the solver of " + area + " is too late"})
		}
	}
	return down
}

// timeCalls brings the areas' call times up to date, and returns the least of their longest calls.
func (r *run) timeCalls(now time.Time) (quickest time.Duration) {
	if r.calls == nil {
		r.calls = map[string]callTimes{}
	}
	quickest = frontend.MaxDeadline
	for _, area := range r.grid.Areas {
		c := r.calls[area]
		open := r.orders.find(area, func(order *pb.Instruction) bool { return order.GetOrder().Branch == 0 })
		if taken := now.Sub(c.since); c.open != nil && open == c.open {
			c.last = max(c.last, taken)
		} else if c.open != nil {
			c.last = taken
		}
		if c.longest = max(c.longest, c.last); open != c.open {
			c.open, c.since = open, now
		}
		if r.calls[area] = c; c.longest > 0 && !slices.Contains(r.held, area) {
			quickest = min(quickest, c.longest)
		}
	}
	return quickest
}
