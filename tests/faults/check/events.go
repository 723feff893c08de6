package check

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"tieline/tests/faults/record"
)

// withEvents is the check of a promise that only a day with events puts to the test.
func withEvents(name string, check func(*history, complain)) promise {
	return promise{name, check, func(h *history) bool { return h.Setup.Day != nil && h.Setup.Day.Events }}
}

// passedHours: a run that names no period keeps those that have begun by its decision.
// It keeps no others, unless it has missed two gates. It then allows itself 1.5 times as long as it had between them.
func passedHours(h *history, complain complain) {
	for _, r := range h.runs {
		before := h.byVersion[r.Version-1]
		if !r.request.Plain || r.Outcome != record.Committed || before == nil {
			continue
		}
		opens, lead := h.plansFrom(r), h.period()+2*skew
		firstGate, lastGate := h.periodBegan(r.Submitted).Add(h.period()), h.periodBegan(r.Decided.Add(skew))
		if lastGate.After(firstGate) {
			lead += min(lastGate.Sub(firstGate)+skew, r.Decided.Sub(r.Submitted)) * 3 / 2
		}
		if opens.Before(r.Decided) || r.FromPeriod > 0 && opens.Sub(r.Decided) > lead {
			complain("%s, decided at %s, plans from %s", r, clock(r.Decided), clock(opens))
		}
	}
}

// periodBegan is when the period that has some time did.
func (h *history) periodBegan(t time.Time) time.Time {
	return t.Add(-time.Duration(t.UnixNano() % int64(h.period())))
}

// nothingLeftToPlan reports whether a plain run was rightly turned away: every period of a version
// that was the latest during the call had begun.
func (h *history) nothingLeftToPlan(call record.Call) bool {
	if !call.Request.Plain || call.Code != record.BadInput {
		return false
	}
	oldest := h.byVersion[max(1, h.sightings().before(call).version)]
	return oldest != nil && oldest.Start.Add(2*h.Setup.Day.Length-h.period()).Before(call.End.Add(skew))
}

// outages: an outage lasts until it is over or ended, whatever else is recorded or loaded. It binds the
// runs that are submitted after it was acknowledged, and every version after one that it bound.
func outages(h *history, complain complain) {
	for _, call := range h.outageCalls {
		if call.Op == record.BeginOutage && call.Code == record.ExitBadInput {
			complain("%s: %s", describe(call), call.Error)
		}
	}
	h.eachOutageInForce(func(r *run, begun record.Call, period int) {
		if mw := h.output(r, begun.Outage); period >= len(mw) || mw[period] > offMW || mw[period] < -offMW {
			complain("%s has %s at %v MW, though %s had taken it out in period %d", r, begun.Outage.Name, mw, describe(begun), period)
		}
	})
}

// offMW is the validator's tolerance on a limit.
const offMW = 0.005

// eachOutageInForce visits every open period of every result in which some outage binds it.
func (h *history) eachOutageInForce(visit func(r *run, begun record.Call, period int)) {
	endsAsked := map[record.Outage][]time.Time{}
	for _, call := range h.outageCalls {
		if call.Op == record.EndOutage {
			endsAsked[call.Outage] = append(endsAsked[call.Outage], call.Start)
		}
	}
	recorded := h.answered(record.BeginOutage)
	for _, r := range h.scheduled() {
		filesAsOf := r.known.Start
		for version := uint64(1); version < r.Version; version++ {
			if earlier := h.byVersion[version]; earlier != nil && earlier.known.Start.After(filesAsOf) {
				filesAsOf = earlier.known.Start
			}
		}
		for _, begun := range recorded {
			// An outage may be recorded again after it was ended, and that earlier request then ends nothing.
			ended := slices.ContainsFunc(endsAsked[begun.Outage], func(asked time.Time) bool {
				return asked.After(begun.Start) && asked.Before(r.known.End)
			})
			if !begun.End.Before(filesAsOf) || ended || r.lacks(begun.Outage.Area) && !begun.End.Before(h.plannedIn(begun.Outage.Area, r).known.Start) {
				continue
			}
			for period := int(r.FromPeriod); period < h.Setup.Periods; period++ {
				begins := r.Start.Add(time.Duration(period) * h.period())
				if begins.Before(begun.Outage.End) && begins.Add(h.period()).After(begun.Outage.Start) {
					visit(r, begun, period)
				}
			}
		}
	}
}

// outageCommand finds the first command, within a span, that changed the outages of an area's units.
func (h *history) outageCommand(area string, within record.Span) (record.Call, bool) {
	for _, call := range h.outageCalls {
		if call.Outage.Area == area && within.Contains(call.Span) {
			return call, true
		}
	}
	return record.Call{}, false
}

// output is what a result has on the outage's tie or from its unit, by period.
func (h *history) output(r *run, outage record.Outage) []float64 {
	if outage.Area == "" {
		return h.flows(r.Flows)[outage.Name]
	}
	var plan struct {
		Thermal map[string]struct{ MW []float64 }
	}
	_ = json.Unmarshal(h.Bodies[h.plans[r][outage.Area]], &plan) // A plan that is unreadable has no periods.
	return plan.Thermal[outage.Name].MW
}

// deleted: once a scenario's deletion has been acknowledged, no run of it is accepted or commits.
func deleted(h *history, complain complain) {
	for _, deletion := range h.answered(record.DeleteScenario) {
		// A load that got no answer may land after the deletion, and rightly bring the scenario back.
		mayReturn := slices.ContainsFunc(h.Calls, func(c record.Call) bool {
			return c.Op == record.LoadScenario && c.Scenario == deletion.Scenario && c.Code != ""
		})
		for _, call := range h.answered(record.SubmitDeleted) {
			if call.Scenario == deletion.Scenario && !mayReturn {
				complain("%s was accepted, after %s", describe(call), describe(deletion))
			}
		}
		for _, r := range h.runs {
			if r.request.Scenario == deletion.Scenario && r.Outcome == record.Committed && r.Decided.After(deletion.End.Add(skew)) {
				complain("%s committed at %s, after %s", r, clock(r.Decided), describe(deletion))
			}
		}
	}
}

// scenarioDeleted reports whether somebody had asked to delete the run's scenario before its outcome was known.
func (h *history) scenarioDeleted(r *run) bool {
	return strings.HasPrefix(r.request.Scenario, record.Fleeting) && slices.ContainsFunc(h.Calls, func(c record.Call) bool {
		return c.Op == record.DeleteScenario && c.Scenario == r.request.Scenario && c.Start.Before(r.known.End)
	})
}

// namesADeletedScenario reports whether a new run was rightly rejected, since somebody had asked to delete its scenario.
// A client that repeats the latest version's scenario cannot know that. A key that has a run must still find it.
func (h *history) namesADeletedScenario(call record.Call) bool {
	name := call.Request.Scenario
	isRejection := call.Op == record.Submit && call.Code == record.BadInput || call.Op == record.Command && call.Code == record.ExitBadInput
	if !isRejection || name == "" || !strings.Contains(call.Error, `"`+name+`" is unknown`) {
		return false
	}
	deletes := func(c record.Call) bool {
		return c.Op == record.DeleteScenario && c.Scenario == name && c.Start.Before(call.End)
	}
	hasRun := func(c record.Call) bool { return c.Request.Key == call.Request.Key && c.Run.ID != "" }
	return slices.ContainsFunc(h.Calls, deletes) && !slices.ContainsFunc(h.Calls, hasRun)
}

// neverBegan reports whether that was all that came of a key. Its client then asks about a run without an id.
func (h *history) neverBegan(r *run) bool {
	return r != nil && slices.ContainsFunc(r.calls, h.namesADeletedScenario)
}

// summariseEvents shows that the checks above had cases to judge.
func (h *history) summariseEvents(counts map[string]int) {
	counts["outages recorded"], counts["outages ended"] = len(h.answered(record.BeginOutage)), len(h.answered(record.EndOutage))
	h.eachOutageInForce(func(r *run, begun record.Call, _ int) {
		if begun.Outage.Area == "" {
			counts["periods judged for a tie's outage"]++
		} else if r.lacks(begun.Outage.Area) {
			counts["periods judged for a unit's outage in an absent area"]++
		} else {
			counts["periods judged for a unit's outage"]++
		}
	})
	for _, r := range h.runs {
		if r.request.Plain && r.Outcome == record.Committed {
			counts["plain runs committed"]++
		} else if r.Outcome == record.Refused && h.scenarioDeleted(r) {
			counts["runs refused after their scenario's deletion"]++
		}
	}
}
