package check

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"

	"tieline/tests/faults/record"
)

// toleranceMW is how far a plan may be from the schedule, so that the ends of a tie are within twice that.
const toleranceMW = 0.25 + 1e-9

// atomic: a version that anybody saw is in the end on every replica of every group.
func atomic(h *history, complain complain) {
	served := h.served(time.Time{})
	for version := uint64(1); version <= h.latest; version++ {
		h.checkServed(served, version, complain, append(slices.Clone(h.areas), record.Coordinator)...)
	}
}

type copyOf struct {
	version uint64
	node    string
	op      record.Op
}

func (h *history) served(since time.Time) map[copyOf]bool {
	served := map[copyOf]bool{}
	for _, call := range h.reads {
		if call.Start.After(since) {
			served[copyOf{call.Version, call.Node, call.Op}] = true
		}
	}
	return served
}

func (h *history) checkServed(served map[copyOf]bool, version uint64, complain complain, groups ...string) {
	for _, node := range slices.Sorted(maps.Keys(h.Setup.Groups)) {
		switch group := h.Setup.Groups[node]; {
		case !slices.Contains(groups, group):
		case !served[copyOf{version, node, record.ReadSchedule}]:
			complain("%s never served version %d", node, version)
		case group != record.Coordinator && !served[copyOf{version, node, record.ReadPlan}]:
			complain("%s never served its plan for version %d", node, version)
		}
	}
}

// durable: nothing that was acknowledged is later unknown.
func durable(h *history, complain complain) {
	seen := h.sightings()
	for _, call := range h.Calls {
		switch {
		case call.Code != record.NotFound, h.neverBegan(h.byKey[call.Request.Key]):
		case call.Request.Key != "":
			// A client asks about a run only once it has been told of it.
			complain("%s: %s", describe(call), call.Error)
		case seen.before(call).version >= max(call.Asked, 1):
			complain("%s found nothing, after %s", describe(call), seen.before(call))
		}
	}
}

// whole: a version has one content, wherever and whenever it is read.
func whole(h *history, complain complain) {
	type content struct {
		version     uint64
		group, body string
	}
	judged, details := map[content]bool{}, map[uint64]string{}
	for _, call := range h.reads {
		if call.Asked != 0 && call.Version != call.Asked {
			complain("%s returned version %d", describe(call), call.Version)
		}
		read := content{call.Version, h.group(call), call.Body}
		// Before the first version the detail is the grid in force, which an outage changes.
		if call.Op == record.ReadDetail && (call.Version > 0 || len(h.outageCalls) == 0) {
			if details[call.Version] = cmp.Or(details[call.Version], call.Detail); call.Detail != details[call.Version] {
				complain("%s is a second detail of version %d", describe(call), call.Version)
			}
		}
		if call.Op != record.ReadSchedule && call.Op != record.ReadDetail || judged[read] {
			continue
		}
		judged[read] = true
		var agreed record.Flows
		if r := h.byVersion[call.Version]; r != nil {
			agreed = h.share(h.flows(r.Flows), read.group)
		}
		if !maps.EqualFunc(h.flows(call.Body), agreed, slices.Equal) {
			complain("%s has flows other than those of version %d", describe(call), call.Version)
		}
	}
	for _, call := range h.Calls {
		if r := h.runOfPlan(call); r != nil && call.Body != h.plans[r][h.group(call)] {
			complain("%s is a second plan for %s", describe(call), r)
		}
	}
	onOneBase(h, complain)
}

// onOneBase: every area plans a version on the one before it, and a what-if that has a past on the same.
func onOneBase(h *history, complain complain) {
	bases := map[*run]uint64{}
	for _, call := range h.answered(record.ReadInputs) {
		r := h.byKey[call.Request.Key]
		if r.request.FromPeriod == 0 {
			continue
		}
		if bases[r] = cmp.Or(bases[r], call.Base); call.Base != bases[r] || r.Version != 0 && call.Base != r.Version-1 {
			complain("%s has the past of version %d, which is not that of %s", describe(call), call.Base, r)
		}
	}
}

// share is the part of the flows that a group may serve: for an area, its own ties and no others.
func (h *history) share(flows record.Flows, group string) record.Flows {
	share := record.Flows{}
	for name, tie := range h.Setup.Ties {
		if group == record.Coordinator || group == tie.From || group == tie.To {
			share[name] = flows[name]
		}
	}
	return share
}

// consistent: the two ends of every tie agree with each other, and with the schedule.
func consistent(h *history, complain complain) {
	for _, r := range h.scheduled() {
		agreed, planned, lapse := h.flows(r.Flows), map[string]record.Flows{}, h.unscheduled(r)
		for _, area := range h.areas {
			planned[area] = h.plannedFlows(r, area)
		}
		for _, name := range slices.Sorted(maps.Keys(h.Setup.Ties)) {
			tie := h.Setup.Ties[name]
			export, imported := planned[tie.From][name], planned[tie.To][name]
			if want := scheduledPart(agreed[name], lapse); !near(scheduledPart(export, lapse), want) || !near(scheduledPart(imported, lapse), want) {
				complain("%s, tie %s: %s has %v, %s has %v, and the schedule %v",
					r, name, tie.From, export, tie.To, imported, agreed[name])
			}
		}
	}
}

// scheduled lists the runs that came to a schedule, and whose plans were all read.
func (h *history) scheduled() []*run {
	return slices.DeleteFunc(slices.Clone(h.runs), func(r *run) bool {
		return len(h.plans[r]) < len(h.areas)
	})
}

func (h *history) plannedFlows(r *run, area string) record.Flows {
	var plan struct{ Flows record.Flows }
	if json.Unmarshal(h.Bodies[h.plans[r][area]], &plan) != nil {
		return nil
	}
	return plan.Flows
}

func near(a, b []float64) bool {
	return len(a) > 0 && slices.EqualFunc(a, b, func(x, y float64) bool {
		return math.Abs(x-y) <= toleranceMW
	})
}

// numbered: versions are 1, 2, 3, ..., each from exactly one run, and that run no what-if.
func numbered(h *history, complain complain) {
	for version := uint64(1); version <= h.latest; version++ {
		if h.byVersion[version] == nil {
			complain("no run committed version %d", version)
		}
	}
	for _, r := range h.runs {
		switch {
		case r.Outcome == record.Committed && h.byVersion[r.Version] != r:
			complain("%s and %s both committed version %d", h.byVersion[r.Version], r, r.Version)
		case (r.Outcome == record.Committed) != (r.Version != 0),
			r.Outcome == record.Committed && (r.request.WhatIf || r.Latest != r.Version),
			r.Outcome == record.Evaluated && !r.request.WhatIf:
			complain("%s, asked for as %+v, ended as %+v", r, r.request, r.Decision)
		}
	}
}
