package check

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"tieline/tests/faults/record"
)

// past: in the periods that its run keeps, a version has every area's plan of the version before. Only an area whose
// operator has adopted a plan says that it followed another.
func past(h *history, complain complain) {
	for _, r := range h.scheduled() {
		before := h.byVersion[r.Version-1]
		for _, area := range h.areas {
			if before == nil || h.plans[before][area] == "" {
				continue
			}
			if period := h.firstChange(h.document, area, before, r); period < min(int(r.FromPeriod), h.Setup.Periods-h.shift(before, r)) {
				complain("%s plans from period %d, but has changed period %d in %s", r, r.FromPeriod, period, area)
			}
			if _, departed := h.document(area, r)["followed"]; departed && !h.hadAdopted(area, r) {
				complain("%s says that %s followed a plan of its own, though its operator has adopted none", r, area)
			}
			if h.ownPrices(area, r) != nil && !slices.Contains(strings.Fields(r.Held+" "+r.Absent), area) {
				complain("%s has made the plan of %s, which has the prices of another", r, area)
			}
		}
	}
}

// shift counts the periods by which the second run's horizon begins later.
func (h *history) shift(earlier, later *run) int {
	if h.Setup.Day == nil {
		return 0
	}
	return min(max(int(later.Start.Sub(earlier.Start)/h.period()), 0), h.Setup.Periods)
}

// unscheduled lists the periods that a run keeps, and that no version before it has planned.
func (h *history) unscheduled(r *run) (periods []uint32) {
	if h.Setup.Day == nil {
		return nil
	}
	for period := range r.FromPeriod {
		begins, planned := r.Start.Add(time.Duration(period)*h.period()), false
		for version, earlier := range h.byVersion {
			planned = planned || version <= r.Latest && !begins.Before(h.plansFrom(earlier)) && begins.Before(earlier.Start.Add(2*h.Setup.Day.Length))
		}
		if !planned {
			periods = append(periods, period)
		}
	}
	return periods
}

func scheduledPart(mw []float64, unscheduled []uint32) (rest []float64) {
	for period, each := range mw {
		if !slices.Contains(unscheduled, uint32(period)) {
			rest = append(rest, each)
		}
	}
	return rest
}

// fileOf is the digest of the file that an area says it used in a run.
func (h *history) fileOf(area string, r *run) string {
	for _, call := range r.calls {
		if call.Op == record.ReadInputs && call.Code == "" && h.group(call) == area {
			return call.Body
		}
	}
	return ""
}

func (h *history) document(area string, r *run) (plan map[string]any) {
	_ = json.Unmarshal(h.Bodies[h.plans[r][area]], &plan) // feasible reports a plan that is unreadable.
	return plan
}

// ownPrices are those of a plan that an area has made outside any run, by tie.
func (h *history) ownPrices(area string, r *run) map[string]any {
	prices, _ := h.document(area, r)["x-end_prices"].(map[string]any)
	return prices
}

// asFollowed is a plan with the past that the area says it followed.
func (h *history) asFollowed(area string, r *run) map[string]any {
	plan := h.document(area, r)
	overlay(plan, plan["followed"])
	return plan
}

func overlay(whole, followed any) {
	switch followed := followed.(type) {
	case []any:
		series, _ := whole.([]any)
		copy(series, followed)
	case map[string]any:
		parts, _ := whole.(map[string]any)
		for key, part := range followed {
			overlay(parts[key], part)
		}
	}
}

// firstChange is the later run's first period in which an area's plans differ, or else the number of periods that both have.
func (h *history) firstChange(read func(string, *run) map[string]any, area string, earlier, later *run) int {
	shift := h.shift(earlier, later)
	first := h.Setup.Periods - shift
	var compare func(then, now any)
	compare = func(then, now any) {
		for period := range first {
			if valueAt(then, shift+period) != valueAt(now, period) {
				first = min(first, period)
			}
		}
		thenParts, _ := then.(map[string]any)
		nowParts, _ := now.(map[string]any)
		for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(thenParts)), maps.Keys(nowParts)) {
			compare(thenParts[key], nowParts[key])
		}
	}
	then, now := read(area, earlier), read(area, later)
	for _, key := range []string{"initial", "followed", "x-end_prices", "x-files", "x-outages", "x-unfit_openings"} { // No dispatch is in those.
		delete(then, key)
		delete(now, key)
	}
	compare(then, now)
	return first
}

// valueAt is zero in a series that a plan leaves out, and in whatever is no series.
func valueAt(series any, period int) (value float64) {
	if list, _ := series.([]any); period < len(list) {
		value, _ = list[period].(float64)
	}
	return value
}
