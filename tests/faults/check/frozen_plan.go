package check

import (
	"slices"
	"strings"
	"time"

	"tieline/tests/faults/record"
)

// measuredOffItsPlan reports whether the plan of an area's vote cannot be followed from a run's first open period, because
// of a measurement that lay ahead of that plan. It goes by the calls and the file's limits, and not by what the plan notes.
func (j judge) measuredOffItsPlan(given, r *run) bool {
	periods, opens := j.periodsOf(j.planIn(j.plans[given][j.area])), j.plansFrom(r).UnixNano()
	planned := j.plansFrom(given).UnixNano()
	if slices.Contains(strings.Fields(given.Held), j.area) { // An earlier run made the plan.
		planned = given.Start.UnixNano()
	}
	asOf := j.filesAsOf(given)
	for name, facts := range j.facts {
		facts = slices.DeleteFunc(slices.Clone(facts), func(f fact) bool { return !f.asked.Before(asOf) || f.ended.Before(asOf) })
		for i, f := range facts {
			supersedes := func(later fact) bool { return later.measured != nil && f.at <= later.at && later.at <= opens }
			isAhead := f.measured != nil && planned < f.at && f.at <= opens
			if !isAhead || slices.ContainsFunc(facts[i+1:], supersedes) {
				continue
			}
			// No client can read a vote's tail. A roll may need that to begin from the very state that was planned.
			if follows, rejoins := j.follows(name, f, facts, periods, opens); !follows || !rejoins && j.shift(given, r) > 0 {
				return true
			}
		}
	}
	return false
}

// filesAsOf is when the area's forecaster, who makes one call at a time, first saw the file that a run used.
func (j judge) filesAsOf(r *run) time.Time {
	i := slices.IndexFunc(r.calls, func(c record.Call) bool { return c.Op == record.ReadInputs && c.Code == "" && j.group(c) == j.area })
	if i >= 0 {
		used := j.content(r.calls[i].Body)
		for _, call := range j.answered(record.Revise, record.ReadArea) {
			if j.group(call) == j.area && j.content(call.Body) == used {
				return call.End
			}
		}
	}
	return r.known.End
}

// follows reports whether a unit or a store that moves from a measurement towards a plan can keep to it from some time on.
// It also says whether it is where the plan is as the horizon ends.
func (j judge) follows(name string, f fact, facts []fact, periods areasRecord, opens int64) (follows, rejoins bool) {
	l, s, t := j.limits[name], *f.measured, f.at
	for ; periods[t].series != nil; t = j.after(t, 1) {
		before, after := periods[t].before[name], periods[t].after[name]
		next, mostMW := l.next(s, before, after), s.Value+l.Up
		if slices.ContainsFunc(facts, func(out fact) bool { return out.measured == nil && out.at == t }) {
			next = s.then(false, 0)
		}
		if !s.On {
			mostMW = min(l.Startup, l.Least+l.Up)
		}
		reserveMW := periods[t].series["thermal/"+name+"/reserve_mw"]
		lacksRoom := !s.sameAs(before) && (l.isStore || after.Value+reserveMW > mostMW+offMW)
		if t >= opens && (lacksRoom || !next.sameAs(after)) {
			return false, false
		}
		s = next
	}
	last := periods[j.after(t, -1)].after[name]
	return true, t > f.at && s.sameAs(last) && l.served(s) >= l.served(last)
}

// tripsAFrozenTie reports whether a refusal names a tie of the area that may be out in a period in which it has to carry something.
// The flows of a tail count as that, since they are in no version.
func (h *history) tripsAFrozenTie(area string, base, r *run) bool {
	closed, shift := h.mayBeClosed(r), h.shift(base, r)
	for tie, mw := range h.share(h.flows(base.Flows), area) {
		isLoaded := func(period int) bool { return shift+period >= len(mw) || mw[shift+period] != 0 }
		if shift >= 0 && strings.Contains(r.Reason, " "+tie+" ") && slices.ContainsFunc(closed[tie], isLoaded) {
			return true
		}
	}
	return false
}

// mayBeFrozen has the areas that a refusal says cannot be held, and any other that the run may have held or gone without.
func (h *history) mayBeFrozen(r *run) []string {
	if !strings.Contains(r.Reason, "cannot be held") {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(h.areas), func(area string) bool {
		mayBeLate := r.request.Deadline < record.Patient
		return !mayBeLate && !strings.HasPrefix(r.Reason, area+" ") && !strings.HasPrefix(r.Reason, area+"'") &&
			!h.wasOutOfReach(area, r) && !h.lostItsWorkers(area, r, r.known.End)
	})
}
