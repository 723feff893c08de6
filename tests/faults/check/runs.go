package check

import (
	"cmp"
	"slices"
	"time"

	"tieline/tests/faults/record"
)

const (
	// hopeless is a deadline in which no cluster can finish one round.
	hopeless = time.Millisecond
	// decisionTime is the longest that an undisturbed coordinator may take from prepare to decide.
	decisionTime = 2 * time.Second
	// unnoticedSkew is the most by which a wrong clock can shorten a run's time: see docs/guarantees.md.
	unnoticedSkew = skew + 2500*time.Millisecond
	// aftermath is how long a fault may still be felt once its healing has begun.
	aftermath = 15 * time.Second
)

// oneOutcome: a key names one run, which has one deadline, and one outcome that never changes.
func oneOutcome(h *history, complain complain) {
	for _, r := range h.runs {
		// Only a day of operation reaches the limits, and admission judges what it turns away.
		if r.Outcome == "" && (h.Setup.Day == nil || !r.turnedAway() && !h.nothingLeftToPlan(r.calls[len(r.calls)-1]) && !h.neverBegan(r)) {
			complain("%s has no outcome", r)
		}
		for _, call := range r.calls {
			heard, full := call.Run, call.Op != record.Command
			switch {
			case heard.ID == "":
			case heard.ID != r.ID, full && !heard.Deadline.Equal(r.Deadline):
				complain("%s returned run %s due at %s, not %s", describe(call), heard.ID, clock(heard.Deadline), r)
			case heard.Outcome == "":
				if r.Outcome != "" && call.Start.After(r.known.End) {
					complain("%s shows no outcome, though one was known at %s", describe(call), clock(r.known.End))
				}
			case heard.Decision != r.Decision, full && (heard.Flows != r.Flows || heard.GapBound != r.GapBound):
				complain("%s says %+v, but another reply said %+v", describe(call), heard, r.Run)
			}
		}
	}
}

// deadline: a run that cannot have finished by its deadline is refused.
func deadline(h *history, complain complain) {
	for _, r := range h.runs {
		if r.Submitted.IsZero() {
			continue
		}
		if given := r.Deadline.Sub(r.Submitted); (given - r.request.Deadline).Abs() > time.Millisecond {
			complain("%s asked for %s and was given %s", r, r.request.Deadline, given)
		}
		if r.Outcome == record.Refused && r.Reason == "" {
			complain("%s was refused without a reason", r)
		}
		if early := r.Deadline.Sub(r.Decided); r.Refusal == "deadline" && early > skew {
			complain("%s was given up %s before its deadline", r, early)
		}
		if r.Outcome != record.Committed {
			continue
		}
		life := record.Span{Start: r.Submitted, End: r.Deadline}
		if r.request.Deadline <= hopeless || slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
			return h.stops(f, r) && f.Contains(life)
		}) {
			complain("%s committed, but cannot have been prepared by %s", r, clock(r.Deadline))
		}
		// A run prepared in time may be decided late, but only if something held up the coordinator.
		late := record.Span{Start: r.Deadline.Add(-aftermath), End: r.Decided}
		if r.Decided.Sub(r.Deadline) > decisionTime && !h.faulty(late, h.hitsCoordinator) {
			complain("%s committed %s after its deadline", r, r.Decided.Sub(r.Deadline))
		}
	}
}

// trueTimes: a run was submitted and decided when its record says, by the client's clock.
func trueTimes(h *history, complain complain) {
	for _, r := range h.runs {
		if r.Submitted.IsZero() {
			continue
		}
		heard := r.calls[slices.IndexFunc(r.calls, func(c record.Call) bool { return c.Run.ID != "" })].End
		if r.Submitted.Before(r.known.Start.Add(-unnoticedSkew)) || r.Submitted.After(heard.Add(skew)) {
			complain("%s is stamped %s, but was submitted between %s and %s", r, r.Submitted, clock(r.known.Start), clock(heard))
		}
		if r.Outcome != "" && (r.Decided.Before(r.Submitted.Add(-skew)) || r.Decided.After(r.known.End.Add(unnoticedSkew))) {
			complain("%s is said to be decided at %s, but its outcome was known at %s", r, r.Decided, clock(r.known.End))
		}
	}
}

func (h *history) hitsCoordinator(f record.Fault) bool {
	return slices.ContainsFunc(f.Nodes, func(node string) bool {
		return h.Setup.Groups[node] == record.Coordinator
	})
}

// noQuorumNoWord: a group that cannot write acknowledges nothing, and nothing commits without it.
// One without a majority serves nothing either.
func noQuorumNoWord(h *history, complain complain) {
	for _, fault := range h.Faults {
		for _, group := range fault.Disables {
			if h.takesMajority(fault, group) {
				h.checkSilent(fault, group, complain)
			}
		}
		for _, r := range h.runs {
			if !h.stops(fault, r) || !r.known.Start.After(fault.Start) {
				continue
			}
			for _, call := range r.calls {
				accepted := call.Run.ID != "" && slices.Contains(fault.Disables, record.Coordinator)
				if fault.Contains(call.Span) && (accepted || call.Run.Outcome == record.Committed) {
					complain("%s succeeded during the %s of %v", describe(call), fault.Kind, fault.Nodes)
				}
			}
		}
	}
}

// takesMajority reports whether the fault leaves no majority of the group that can read together.
func (h *history) takesMajority(f record.Fault, group string) bool {
	lead := 0
	for node, itsGroup := range h.Setup.Groups {
		if itsGroup == group && slices.Contains(f.Nodes, node) {
			lead++
		} else if itsGroup == group {
			lead--
		}
	}
	return lead >= 0 && f.Kind != "full disk" && f.Kind != "partition at the border"
}

func (h *history) checkSilent(f record.Fault, group string, complain complain) {
	for _, call := range h.Calls {
		served := call.Code == "" || call.Code == record.NotFound
		if served && call.Op.ReadsVersion() && h.group(call) == group && f.Contains(call.Span) {
			complain("%s was served during the %s of %v", describe(call), f.Kind, f.Nodes)
		}
	}
}

// survives: no fault makes a run fail that has time to wait for it to pass.
func survives(h *history, complain complain) {
	for _, r := range h.runs {
		cancelled := slices.ContainsFunc(r.calls, func(c record.Call) bool { return c.Op == record.Cancel })
		switch {
		case r.Outcome != record.Refused:
		case r.Refusal == "cancelled" && cancelled:
		case r.Refusal == "deadline" && r.request.Deadline < record.Patient:
		case (r.Refusal == "cancelled" || r.Refusal == "bad input") && h.scenarioDeleted(r):
		// Every scenario has a schedule, but not from every past. The validator judges these proofs.
		case r.Refusal == "no agreement" && r.request.FromPeriod > 0:
		// Across a roll even period 0 has a past.
		case r.Refusal == "no agreement" && h.byVersion[1] != nil && r.Start.After(h.byVersion[1].Start):
		case r.Refusal == "horizon moved" && h.Setup.Day != nil && h.rolledPast(r):
		case h.refusedForARestore(r), h.noVoteCovers(r):
		default:
			complain("%s was refused at %s (%s): %s", r, clock(r.Decided), r.Refusal, r.Reason)
		}
	}
}

// resumes: a run never falls back from progress that it has reported.
func resumes(h *history, complain complain) {
	for _, r := range h.runs {
		// A run with a past has another problem to solve once its base has moved, but it counts on.
		// In a study with times every run has one: the units' state before period 0.
		// So has one whose files have been revised. A what-if stays with its base.
		hasPast := r.request.FromPeriod > 0 || !r.Start.IsZero()
		var furthest record.Call
		for _, call := range r.calls {
			if call.Run.ID == "" || call.Op == record.Command {
				continue
			}
			before, after := furthest.Run.Progress, call.Run.Progress
			countsBack := after.Round < before.Round || after.Solves < before.Solves
			lostWork := startedOver(before, after) && !h.mayHaveHeld(r, call.End) && !h.mayBeLate(call) &&
				(r.request.WhatIf || !(h.overtaken(r, call.End) && (hasPast || h.revised(record.Span{Start: r.known.Start, End: call.End}))))
			if call.Start.After(furthest.End) && (countsBack || lostWork) {
				complain("%s shows %+v, after %s showed %+v", describe(call), after, describe(furthest), before)
				break
			}
			if after.Round > before.Round {
				furthest = call
			}
		}
	}
}

// mayBeLate reports whether the period that a plain run set out to plan first had begun by a look at it. It then negotiates again.
func (h *history) mayBeLate(call record.Call) bool {
	return call.Request.Plain && !call.Request.WhatIf && h.plansFrom(&run{Run: call.Run}).Before(call.End.Add(2*skew))
}

// startedOver reports whether a run has lost work between two looks at it. It may return to pricing
// only by giving up its warm start, which it never gets back. The looks may be any time apart.
func startedOver(before, after record.Progress) bool {
	if before.Warm != after.Warm {
		return after.Warm && before.Round > 0
	}
	return before.PastPricing() && !after.PastPricing()
}

// overtaken reports whether another run may have committed while this one was open, by some time. A run
// whose outcome no client has heard was still open then.
func (h *history) overtaken(r *run, by time.Time) bool {
	open := record.Span{Start: r.known.Start, End: cmp.Or(r.known.End, by)}
	return slices.ContainsFunc(h.runs, func(other *run) bool {
		return other != r && other.Outcome == record.Committed && other.known.Overlaps(open) &&
			other.Decided.Add(-skew).Before(by)
	})
}

// revised reports whether some area may have taken a new file in the span.
func (h *history) revised(span record.Span) bool {
	return slices.ContainsFunc(h.Calls, func(c record.Call) bool { return c.Op == record.Revise && c.Overlaps(span) })
}
