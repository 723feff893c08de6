package check

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"tieline/tests/faults/record"
)

func withVotes(name string, check func(*history, complain)) promise {
	return promise{name, check, func(h *history) bool { return len(h.Setup.Voters) > 0 }}
}

func (r *run) lacks(area string) bool { return slices.Contains(strings.Fields(r.Absent), area) }

// absent: a run goes on without an area only if both allow it and the area is in trouble. The area keeps its
// plan and its flows, and is named wherever the version is read. Somebody votes in person, and there is no gap bound.
func absent(h *history, complain complain) {
	for _, call := range h.reads {
		if r := h.byVersion[call.Version]; r != nil && call.Op == record.ReadSchedule && call.Absent != r.Absent {
			complain("%s says that %q was absent, and %s says %q", describe(call), call.Absent, r, r.Absent)
		}
	}
	for _, r := range h.runs {
		areas := strings.Fields(r.Absent)
		if len(areas) > 0 && (!r.request.AllowHold || r.GapBound >= 0 || len(areas) == len(h.areas)) {
			complain("%s, asked for as %+v, went on without %s with a bound of %v", r, r.request, r.Absent, r.GapBound)
		}
		for _, area := range areas {
			if !slices.Contains(h.Setup.Voters, area) {
				complain("%s went on without %s, which gives no standing vote", r, area)
			}
			if !h.wasOutOfReach(area, r) {
				complain("%s went on without %s, which was never out of reach", r, area)
			}
			if r.Outcome == record.Committed && !h.keepsPlan(area, r, h.byVersion[r.Version-1]) {
				complain("%s did not keep %s at its plan and flows of the version before", r, area)
			}
		}
	}
}

// lastVote is the run of the last version up to this one for which the area voted in person, or nil.
func (h *history) lastVote(area string, version uint64) *run {
	r := h.byVersion[version]
	for r != nil && r.lacks(area) {
		r = h.byVersion[r.Version-1]
	}
	return r
}

// voteEnds: a standing vote counts for 96 versions, and not in a run that was submitted after its revocation.
func voteEnds(h *history, complain complain) {
	revocations := h.answered(record.RevokeVote)
	for _, r := range h.byVersion {
		for area := range strings.FieldsSeq(r.Absent) {
			given := h.lastVote(area, r.Version)
			if given == nil || r.Version > given.Version+record.VoteLasts {
				complain("%s went on without %s, which voted for none of the %d versions before", r, area, record.VoteLasts)
				continue
			}
			for _, call := range revocations {
				if call.Absent == area && given.known.End.Before(call.Start) && call.End.Before(r.known.Start) {
					complain("%s went on without %s after the %s", r, area, describe(call))
				}
			}
		}
	}
	log, read := h.lists(record.ReadAudit, func(string, ...any) {})[record.Coordinator]
	for _, call := range revocations {
		names := func(line string) bool {
			return strings.Contains(line, "standing vote") && strings.Contains(line, call.Absent)
		}
		if read && !slices.ContainsFunc(slices.Collect(maps.Values(log)), names) {
			complain("the audit log lacks the %s", describe(call))
		}
	}
}

// noVoteCovers reports whether a refused run names an area that was out of reach, and whose standing vote cannot have served.
// A what-if may rest on any version that was the latest while it was open.
func (h *history) noVoteCovers(r *run) bool {
	for on := *r; !h.noVoteOfLatestCovers(&on); on.Latest-- {
		if !r.request.WhatIf || on.Latest == 0 || h.seenBefore(on.Latest, r.known.Start) {
			area, lacksOne := strings.CutSuffix(r.Reason, " is out of reach, and cannot be held: it has no standing vote")
			return r.request.WhatIf && on.Latest == 0 && lacksOne && h.wasOutOfReach(area, r)
		}
	}
	return true
}

func (h *history) noVoteOfLatestCovers(r *run) bool {
	area, _, _ := strings.Cut(r.Reason, " is out of reach")
	given, base := h.lastVote(area, r.Latest), h.byVersion[r.Latest]
	if given == nil || !r.request.AllowHold || !slices.Contains(h.Setup.Voters, area) || !h.wasOutOfReach(area, r) {
		return false
	}
	revoked := slices.ContainsFunc(h.Calls, func(c record.Call) bool {
		return c.Op == record.RevokeVote && c.Absent == area && c.Overlaps(record.Span{Start: given.known.Start, End: r.known.End})
	})
	unfit := r.Refusal == "no agreement"
	for tie, mw := range h.share(h.flows(base.Flows), area) {
		unfit = unfit || strings.Contains(r.Reason, " "+tie+" ") && slices.ContainsFunc(mw, func(mw float64) bool { return mw != 0 })
	}
	otherScenario := r.request.Scenario != base.request.Scenario || r.request.Scenario != given.request.Scenario && h.shift(base, r) > 0
	// The others may need any tie to meet its flows. Proofs judges whether they could have.
	cannotMeet := r.Refusal == "no agreement" && len(h.mayBeClosed(r)) > 0
	return revoked || h.revokedItself(area, given) || r.Latest >= given.Version+record.VoteLasts || unfit && otherScenario ||
		cannotMeet || h.tripsAFrozenTie(area, base, r) || h.opensUnconfirmed(area, given, r)
}

// opensUnconfirmed reports whether a run plans periods beyond the end of an area's vote, or before its beginning, or from
// a state that the vote's plan does not have.
func (h *history) opensUnconfirmed(area string, given, r *run) bool {
	shift := h.shift(given, r)
	if shift+int(r.FromPeriod) < int(given.FromPeriod) && strings.Contains(r.Reason, "is confirmed only from period") {
		return true
	}
	if h.Setup.Day == nil {
		return false
	}
	if strings.Contains(r.Reason, "is not confirmed for a run that opens at period") {
		return judge{history: h, area: area, facts: h.factsOf(area), limits: h.limitsIn(area)}.measuredOffItsPlan(given, r)
	}
	noTail := h.sawVote(area, given, func(_ record.Call, v record.Vote) bool { return !v.CoversRoll }) &&
		!h.sawVote(area, given, func(c record.Call, v record.Vote) bool { return v.CoversRoll && h.group(c) == record.Coordinator })
	return shift > h.Setup.Periods/2 || h.shift(h.byVersion[r.Latest], r) > 0 && noTail
}

// sawVote reports whether some replica described the vote that an area gave in a run in such a way.
func (h *history) sawVote(area string, given *run, such func(record.Call, record.Vote) bool) bool {
	return given != nil && slices.ContainsFunc(h.voteReads, func(call record.Call) bool {
		return slices.ContainsFunc(call.Votes, func(v record.Vote) bool { return v.Area == area && v.Version == given.Version && such(call, v) })
	})
}

// revokedItself reports whether an area found no plan for files that somebody had changed. The chains judge whether there was one.
func (h *history) revokedItself(area string, given *run) bool {
	return h.sawVote(area, given, func(read record.Call, v record.Vote) bool {
		return v.Revoked && h.mayHaveChangedFiles(area, given, record.Span{Start: given.known.Start, End: read.End})
	})
}

// mayHaveChangedFiles reports whether a client touched those that an area had in a run. A call that failed may land later.
func (h *history) mayHaveChangedFiles(area string, r *run, during record.Span) bool {
	return slices.ContainsFunc(h.Calls, func(c record.Call) bool {
		ofScenario := (c.Op == record.LoadScenario || c.Op == record.DeleteScenario) && c.Scenario == r.request.Scenario
		touches := c.Op == record.Revise && h.group(c) == area || c.Outage.Area == area || ofScenario
		return touches && (c.Overlaps(during) || c.Code != "" && c.Start.Before(during.End) && c.End.Add(aftermath).After(during.Start))
	})
}

// plannedIn is the earliest run in which an area can have made the plan that another has. A version that went on without
// the area has the plan of its vote, or one that was adopted since.
func (h *history) plannedIn(area string, r *run) *run {
	if r.lacks(area) {
		return cmp.Or(h.lastVote(area, r.Latest), r)
	}
	return r
}

// summariseAbsences shows that the checks had cases to judge.
func (h *history) summariseAbsences(counts map[string]int) {
	for _, r := range h.byVersion {
		for area := range strings.FieldsSeq(r.Absent) {
			if given := h.lastVote(area, r.Version); given != nil {
				counts["plans of absent areas after a roll"] += min(h.shift(given, r), 1)
			}
		}
	}
}

func (h *history) wasOutOfReach(area string, r *run) bool {
	felt := record.Span{Start: r.known.Start.Add(-aftermath), End: r.known.End}
	return h.faulty(felt, func(f record.Fault) bool { return slices.Contains(f.Disables, area) })
}

// inForce: the flows that an area serves as in force are its share of a version that was the latest during the call.
func inForce(h *history, complain complain) {
	seen := h.sightings()
	for _, call := range h.answered(record.ReadInForce) {
		flows, first := h.flows(call.Body), seen.before(call).version
		fits := first == 0 && len(flows) == 0
		for r := h.byVersion[max(first, 1)]; !fits && r != nil && r.known.Start.Before(call.End); r = h.byVersion[r.Version+1] {
			served := flows
			if known := h.byVersion[call.Version]; known != nil && r.lacks(h.group(call)) && h.shift(known, r) > 0 {
				served = h.flows(call.Rolled) // It has not heard of that roll.
			}
			fits = maps.EqualFunc(served, h.share(h.flows(r.Flows), h.group(call)), slices.Equal)
		}
		if !fits {
			complain("%s has flows that were not in force", describe(call))
		}
	}
}

// standingScenarios has, for each absent area, the scenario on which it confirmed its plan.
func (h *history) standingScenarios(r *run) map[string]string {
	scenarios := map[string]string{}
	for area := range strings.FieldsSeq(r.Absent) {
		if given := h.lastVote(area, r.Version); given != nil {
			scenarios[area] = given.studyScenario()
		}
	}
	return scenarios
}

func (h *history) cutsOffAVoter(f record.Fault) bool {
	return slices.ContainsFunc(f.Disables, func(group string) bool { return slices.Contains(h.Setup.Voters, group) })
}
