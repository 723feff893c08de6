package check

import (
	"maps"
	"slices"
	"strings"
	"time"

	"tieline/tests/faults/record"
)

// held: an area is held only if the run allows it, keeps its plan and its flows, and is named wherever
// the version is read. Such a version claims no bound.
func held(h *history, complain complain) {
	for _, call := range h.reads {
		if r := h.byVersion[call.Version]; r != nil && call.Op == record.ReadSchedule && call.Held != r.Held {
			complain("%s says that %q was held, and %s says %q", describe(call), call.Held, r, r.Held)
		}
	}
	for _, r := range h.scheduled() {
		areas := strings.Fields(r.Held)
		if len(areas) == 0 {
			continue
		}
		if !r.request.AllowHold || r.GapBound >= 0 || len(areas) == len(h.areas) {
			complain("%s, asked for as %+v, held %s with a bound of %v", r, r.request, r.Held, r.GapBound)
		}
		if r.request.Deadline == record.Patient && !h.lostAWorker(r, r.Decided) {
			complain("%s held %s, although no worker had been hurt", r, r.Held)
		}
		for _, area := range areas {
			if r.Outcome == record.Committed && !h.keepsPlan(area, r, h.byVersion[r.Version-1]) {
				complain("%s held %s, but not to its plan and flows of the version before", r, area)
			}
		}
	}
}

func (h *history) keepsPlan(area string, r, before *run) bool {
	return before != nil && h.plans[r][area] == h.plans[before][area] &&
		maps.EqualFunc(h.share(h.flows(r.Flows), area), h.share(h.flows(before.Flows), area), slices.Equal)
}

func (h *history) isWorker(node string) bool { return h.Setup.Groups[node] == "" }

// lostAWorker reports whether a fault of some worker can have been felt in the run, by some time.
func (h *history) lostAWorker(r *run, by time.Time) bool {
	return h.faulty(record.Span{Start: r.known.Start.Add(-aftermath), End: by}, func(f record.Fault) bool {
		return slices.ContainsFunc(f.Nodes, h.isWorker)
	})
}

// mayHaveHeld reports whether the run can have begun to negotiate again, without an area or with it once more.
func (h *history) mayHaveHeld(r *run, by time.Time) bool {
	return r.request.AllowHold && (r.Held != "" || h.lostAWorker(r, by))
}

// stops reports whether the run cannot commit during the fault. It can if only the workers of an area
// that it held were hurt.
func (h *history) stops(f record.Fault, r *run) bool {
	onlyWorkers := !slices.ContainsFunc(f.Nodes, func(node string) bool { return !h.isWorker(node) })
	return slices.ContainsFunc(f.Disables, func(group string) bool {
		return !onlyWorkers || !r.request.AllowHold || !slices.Contains(strings.Fields(r.Held), group)
	})
}
