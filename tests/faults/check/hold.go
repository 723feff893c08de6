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
		for _, area := range areas {
			if r.request.Deadline == record.Patient && !h.lostItsWorkers(area, r, r.Decided) {
				complain("%s held %s, although one of its workers was never hurt", r, area)
			}
			if r.Outcome == record.Committed && !h.keepsPlan(area, r, h.byVersion[r.Version-1]) {
				complain("%s held %s, but not to its plan and flows of the version before", r, area)
			}
		}
	}
}

func (h *history) keepsPlan(area string, r, before *run) bool {
	if before == nil {
		return false
	}
	shift := h.shift(before, r)
	samePlan := h.plans[r][area] == h.plans[before][area]
	if h.Setup.Day != nil { // A held area has planned again on new files, which feasible, revisions and past judge.
		samePlan = !r.lacks(area) || len(h.adoptedSince(area, r)) > 0 // Carried wants that very plan.
		if h.fileOf(area, r) == h.fileOf(area, before) {
			samePlan = min(h.firstChange(h.asFollowed, area, before, r), h.firstChange(h.ownPrices, area, before, r)) == h.Setup.Periods-shift
		}
	}
	return samePlan && maps.EqualFunc(h.share(h.flows(r.Flows), area), h.share(h.flows(before.Flows), area), func(now, then []float64) bool {
		return len(now) == len(then) && slices.Equal(now[:len(now)-shift], then[shift:])
	})
}

func (h *history) isWorker(node string) bool { return h.Setup.Groups[node] == "" }

// lostItsWorkers reports whether every worker of an area had a fault that can have been felt in the run, by some time.
func (h *history) lostItsWorkers(area string, r *run, by time.Time) bool {
	felt := record.Span{Start: r.known.Start.Add(-aftermath), End: by}
	for worker, itsArea := range h.Setup.Workers {
		if itsArea == area && !h.faulty(felt, func(f record.Fault) bool { return slices.Contains(f.Nodes, worker) }) {
			return false
		}
	}
	return true
}

// mayHaveHeld reports whether the run can have begun to negotiate again, without an area or with it once more.
// A run that ends with a schedule still holds that area, unless the area's plan fell: because another version
// overtook the run, or because the run's scenario is not the one for which the area's flows were agreed.
func (h *history) mayHaveHeld(r *run, by time.Time) bool {
	if r.request.AllowHold && h.faulty(record.Span{Start: r.known.Start.Add(-aftermath), End: by}, h.cutsOffAVoter) {
		return true
	}
	candidates, base := h.areas, h.byVersion[r.Latest-min(r.Version, 1)]
	hasSchedule := r.Outcome == record.Committed || r.Outcome == record.Evaluated
	if hasSchedule && base != nil && base.request.Scenario == r.request.Scenario && !h.overtaken(r, r.known.End) {
		candidates = strings.Fields(r.Held)
	}
	return r.request.AllowHold && slices.ContainsFunc(candidates, func(area string) bool {
		return h.lostItsWorkers(area, r, by) || r.request.Deadline < record.Patient && slices.Contains(strings.Fields(r.Held), area)
	})
}

// explainsNoBound reports whether the run names the areas that it held, or else the integer-only area's engine.
func (h *history) explainsNoBound(r *run) bool {
	words := strings.Fields(strings.NewReplacer(",", "", ".", "").Replace(r.NoGapBound))
	needed := []string{"engine", h.Setup.IntegerOnly}
	if r.request.AllowHold && r.Held != "" {
		needed = append(strings.Fields(r.Held), "held")
	}
	if r.Absent != "" {
		needed = append(strings.Fields(r.Absent+" "+r.Held), "absent")
	}
	return !slices.ContainsFunc(needed, func(word string) bool { return !slices.Contains(words, word) })
}

// stops reports whether the run cannot commit during the fault. It can if only the workers of an area
// that it held were hurt, or an area that it names as absent.
func (h *history) stops(f record.Fault, r *run) bool {
	onlyWorkers := !slices.ContainsFunc(f.Nodes, func(node string) bool { return !h.isWorker(node) })
	return slices.ContainsFunc(f.Disables, func(group string) bool {
		return !r.lacks(group) && (!onlyWorkers || !r.request.AllowHold || !slices.Contains(strings.Fields(r.Held), group))
	})
}
