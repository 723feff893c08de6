package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tieline/tests/faults/record"
)

// adoption is one that was acknowledged, or else one whose outcome no client has heard.
type adoption struct {
	record.Call
	// periods are nil if no client has read the plan.
	periods areasRecord
	hasTail bool
}

// adoptionsOf lists an area's in order. Its operator tries once for each revision, with one ticket. The audit log
// tells whether a try without an answer took effect, but not to what plan.
func (h *history) adoptionsOf(area string) (adoptions []adoption) {
	log, wasRead := h.lists(record.ReadAudit, func(string, ...any) {})[area]
	entries := strings.Join(slices.Collect(maps.Values(log)), "\n")
	for _, call := range h.Calls {
		if h.group(call) != area {
			continue
		}
		last := len(adoptions) - 1
		continues := last >= 0 && adoptions[last].Revision == call.Revision
		isLogged := func() bool {
			return !wasRead || strings.Contains(entries, fmt.Sprintf("adopted the plan for revision %d,", call.Revision))
		}
		switch {
		case call.Op == record.Adopt && (call.Code == "" || !call.Definite() && !changedNothing(call) && isLogged()):
			if continues {
				call.Start, adoptions = adoptions[last].Start, adoptions[:last]
			}
			adoptions = append(adoptions, adoption{Call: call})
		case call.Op == record.ReadPlanInForce && call.Code == "" && continues && call.Version == adoptions[last].Version:
			adoptions[last].periods, adoptions[last].hasTail = h.withTail(call), call.Rolled != ""
		}
	}
	return adoptions
}

// changedNothing reports whether an adoption was put off, or never sent.
func changedNothing(call record.Call) bool {
	return strings.Contains(call.Error, "has yet to plan") || strings.Contains(call.Error, "until it has heard the outcome") ||
		strings.Contains(call.Error, "connect: connection refused")
}

// nothingToAdopt reports whether an adoption was rejected for one of the reasons in docs/absence.md.
func nothingToAdopt(call record.Call) bool {
	return call.Op == record.Adopt && call.Code == record.BadInput &&
		(strings.Contains(call.Error, "nothing was adopted") || strings.Contains(call.Error, "has no standing vote"))
}

// withTail leaves out the flows of the tail, which bind no tie until a version has them.
func (h *history) withTail(read record.Call) areasRecord {
	periods := h.periodsOf(h.planIn(read.Body))
	if read.Rolled == "" {
		return periods
	}
	for t, each := range h.periodsOf(h.planIn(read.Rolled)) {
		if _, found := periods[t]; !found {
			maps.DeleteFunc(each.series, func(path string, _ float64) bool { return strings.HasPrefix(path, "flows/") })
			each.unpublished = true
			periods[t] = each
		}
	}
	return periods
}

// adopted is the record after an adoption.
func (h *history) adopted(before areasRecord, a adoption) areasRecord {
	switch {
	case a.Code != "":
		return h.unseen(before, a.Start)
	case a.periods == nil:
		return h.unseen(before, a.Adopted.Start)
	}
	return before.replaced(a.Adopted.Start.UnixNano(), a.periods)
}

// comesBetween reports whether an adoption may have come after one version, and in time for a later result.
// An area that is cut off adopts without knowing of the versions that it has missed, and they may still get that plan.
func (h *history) comesBetween(a adoption, earlier, later *run) bool {
	if a.Code == "" && later.Version != 0 {
		return earlier.Version <= a.Version && a.Version < later.Version
	}
	isAfter := a.Version >= earlier.Version || a.Code != "" && a.End.Add(aftermath).After(earlier.known.Start)
	return isAfter && (a.Start.Before(later.known.End) || later.lacks(h.group(a.Call)) && a.Start.Before(h.backBy(h.group(a.Call), later)))
}

// backBy is when a client first read an area's plan for a run.
func (h *history) backBy(area string, r *run) time.Time {
	i := slices.IndexFunc(h.Calls, func(c record.Call) bool { return h.group(c) == area && h.runOfPlan(c) == r })
	return h.Calls[max(i, 0)].End
}

// adoptedSince lists the adoptions since the last vote before a result.
func (h *history) adoptedSince(area string, r *run) []adoption {
	given := h.lastVote(area, h.baseOf(r))
	return slices.DeleteFunc(slices.Clone(h.adoptions[area]), func(a adoption) bool { return given == nil || !h.comesBetween(a, given, r) })
}

// hadAdopted reports whether there was any adoption before a plan was first read. Carried judges what that plan says of it.
func (h *history) hadAdopted(area string, r *run) bool {
	return len(h.adoptions[area]) > 0 && h.adoptions[area][0].Start.Before(h.backBy(area, r))
}

// baseOf is the version that a result continues.
func (h *history) baseOf(r *run) uint64 {
	if r.Version != 0 {
		return r.Version - 1
	}
	for _, call := range r.calls {
		if call.Op == record.ReadInputs && call.Code == "" {
			return call.Base
		}
	}
	return 0
}
