package admm

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
)

const (
	// The promise allows the ends of a tie to differ by 0.5 MW. That is not free energy: the run
	// aims at exactMW, and takes toleratedMW only when more rounds do no better.
	exactMW     = 1e-3
	toleratedMW = 0.25
	// After so many rounds that is tolerated over all ties together, and after so many on each.
	exactRounds, strictRounds = 5, 12
	// Every so many rounds, the areas that still miss their targets search exactly, if there is time.
	roundsPerExactSearch = 12
)

// confirm has every area come as near to its targets as is worth the premium, and validate that
// plan. Between rounds the pump moves the flows, until all have confirmed the same ones.
func (r *Run) confirm() {
	if !r.every(idle) {
		return
	}
	r.reviewAnchors()
	if r.StageRounds == 0 {
		r.startPump()
	} else {
		if r.confirmed() && r.mismatchMW() <= toleratedMW {
			r.keepIfBetter()
		}
		switch {
		case r.agreed():
			r.leaveConfirming()
			return
		case r.pumpedInVain():
			r.abandonPass()
			return
		}
		r.pump()
	}
	// An anchored area's calls are precious, so it waits until the others have confirmed.
	r.askToConfirm(func(a *area) bool { return !a.Anchored })
	if r.every(idle) {
		r.askToConfirm(anchored)
	}
	if r.every(idle) { // every plan is at its targets
		r.keepIfBetter()
		r.leaveConfirming()
	}
}

func (r *Run) askToConfirm(chosen func(*area) bool) {
	r.ask(func(a *area) *pb.Task {
		if !chosen(a) || a.Confirmed && (a.Anchored || a.within(exactMW/2)) {
			return nil
		}
		multipliers, premiums := r.offer(a)
		if a.Anchored {
			a.AnchoredCalls++
			r.Pump.HeldUntil = r.StageRounds + heldRounds
		}
		return &pb.Task{
			Kind:        pb.Task_KIND_CONFIRM,
			TargetsMw:   a.Terms.ExportsMW.flatten(),
			Multipliers: multipliers.flatten(),
			Premiums:    premiums.flatten(),
			Variation:   uint32(r.StageRounds / roundsPerJump),
			Polish:      r.StageRounds%roundsPerExactSearch == roundsPerExactSearch-1 && !r.hurried(),
		}
	})
}

func (r *Run) confirmed() bool { return r.every(func(a *area) bool { return a.Confirmed }) }

func (r *Run) agreed() bool {
	if !r.confirmed() {
		return false
	}
	return r.mismatchMW() <= exactMW ||
		r.StageRounds >= exactRounds && r.totalMismatchMW() <= toleratedMW ||
		r.StageRounds >= strictRounds && r.mismatchMW() <= toleratedMW
}

// leaveConfirming settles once more if the pump had work to do and that may have been costly: it
// moves flows to where they fit, not to where they are cheapest.
func (r *Run) leaveConfirming() {
	if r.StageRounds > 1 && !r.Settling.Again && !r.narrow(r.Agreement.GapBound) && !r.every(anchored) {
		r.settleAgain()
	} else {
		r.conclude()
	}
}

func (r *Run) abandonPass() {
	if r.Agreement != nil { // it was only looking for a better one
		r.conclude()
	} else {
		r.startCommitting()
	}
}

func (a *area) within(mw float64) bool {
	for i, row := range a.Terms.ExportsMW {
		for t := range row {
			if math.Abs(a.offTargetMW(i, t)) > mw {
				return false
			}
		}
	}
	return true
}
