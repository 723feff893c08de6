package check

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// carried: each result continues from its area's record. That is the published plan, but for what the operator was told had been
// adopted or measured, and for outages. The record is kept here, from the calls alone. Feasible judges a plan from the
// state that it names, and this is the check that it names the right one.
func carried(h *history, complain complain) { h.followRecords(complain, map[string]int{}) }

// summariseCarried shows that it had cases to judge.
func (h *history) summariseCarried(counts map[string]int) {
	h.followRecords(func(string, ...any) {}, counts)
	for _, adoptions := range h.adoptions {
		for _, a := range adoptions {
			if counts["adoptions"]++; a.periods == nil {
				counts["adoptions whose plan nobody read"]++
			}
		}
	}
}

func (h *history) followRecords(complain complain, counts map[string]int) {
	continuing := map[uint64][]*run{}
	for _, r := range h.scheduled() {
		continuing[h.baseOf(r)] = append(continuing[h.baseOf(r)], r)
	}
	for _, area := range h.areas {
		j := judge{history: h, area: area, counts: counts, facts: h.factsOf(area), limits: h.limitsIn(area), complain: complain}
		// voted is the record as of the area's last vote. tails has the plans of the versions that it has missed since.
		voted, tails := areasRecord{}, map[uint64]areasRecord{}
		for base := range h.latest + 1 {
			var next areasRecord // Nothing is known after a version whose plans were never read, which atomic reports.
			for _, r := range continuing[base] {
				p := h.planIn(h.plans[r][area])
				if p.Start.IsZero() { // Feasible reports that.
					continue
				}
				periods, records := h.periodsOf(p), j.records(r, voted, tails)
				if r.lacks(area) {
					j.missed(r, p, periods, records)
					if r.Version != 0 {
						next, tails[r.Version] = voted, periods
					}
					continue
				}
				latest := records[len(records)-1].periods
				if j.continues(r, p, periods, latest); r.Version != 0 {
					next = j.published(r, periods, latest)
				}
			}
			voted = next
		}
	}
}

// judge is of one area's plans.
type judge struct {
	*history
	area     string
	facts    map[string][]fact
	limits   map[string]limits
	counts   map[string]int
	complain complain
}

// stage is the record after some adoption, or before the first.
type stage struct {
	periods areasRecord
	adoption
}

// records has the stages through which the record has gone between the last vote and a result.
func (j judge) records(r *run, voted areasRecord, tails map[uint64]areasRecord) []stage {
	stages, given := []stage{{periods: voted}}, j.lastVote(j.area, j.baseOf(r))
	if given == nil {
		return stages
	}
	missed := given.Version + 1
	publishTails := func(until uint64) {
		for last := &stages[len(stages)-1]; missed <= until; missed++ {
			last.periods = last.periods.replaced(math.MaxInt64, nil)
			for t, each := range tails[missed] {
				if old, found := last.periods[t]; old.unpublished {
					old.unpublished = false
					last.periods[t] = old
				} else if !found && t >= j.plansFrom(j.byVersion[missed]).UnixNano() {
					last.periods[t] = each
				}
			}
		}
	}
	for _, a := range j.adoptedSince(j.area, r) {
		if r.Version == 0 && (a.Version > j.baseOf(r) || !a.End.Before(r.known.Start)) { // A what-if may have begun without it.
			a.periods = nil
		}
		publishTails(min(a.Version, j.baseOf(r)))
		stages = append(stages, stage{j.adopted(stages[len(stages)-1].periods, a), a})
	}
	publishTails(j.baseOf(r))
	return stages
}

// published is the record once a version that the area voted for has committed.
func (j judge) published(r *run, periods, before areasRecord) areasRecord {
	opens := j.plansFrom(r).UnixNano()
	after := before.replaced(opens, periods)
	first := after[opens]
	first.opened = r.known.Start
	after[opens] = first
	for t, each := range after {
		each.unpublished = false
		after[t] = each
	}
	return after
}

// missed wants, in a result that went on without the area, the last plan that was in force by its first open period.
// One that has no tail may be passed over, and a later one may have been given to the version before.
func (j judge) missed(r *run, p plan, periods areasRecord, stages []stage) {
	first := 0
	for i, each := range stages {
		if each.hasTail && !each.Adopted.Start.After(j.plansFrom(r)) && r.Version != 0 {
			first = i
		}
	}
	var difference string
	for _, each := range slices.Backward(stages[first:]) {
		if difference = firstDifference(periods, each.periods, math.MaxInt64); difference == "" {
			if difference = j.wrongInitial(r, p, each.periods); difference == "" {
				j.counts["missed versions that had to have an adopted plan"] += min(first, 1)
				return
			}
		}
	}
	j.complain("%s went on without %s, and has no plan that was in force: %s", r, j.area, difference)
}

// continues wants the record in the kept periods, and the real state as the first open one begins.
func (j judge) continues(r *run, p plan, periods, a areasRecord) {
	opens := j.plansFrom(r).UnixNano()
	if difference := firstDifference(periods, a, opens); difference != "" {
		j.complain("%s does not keep the record of %s: %s", r, j.area, difference)
	}
	if difference := j.wrongInitial(r, p, a); difference != "" {
		j.complain("%s in %s: %s", r, j.area, difference)
	}
	if _, departed := j.document(j.area, r)["followed"]; departed {
		j.counts["plans that continue an adopted past"]++
	}
	for name, stated := range periods[opens].before {
		limits, lastPlanned := j.limits[name], a[j.after(opens, -1)].after[name]
		real := j.realStates(r, name, a, opens, true)
		switch {
		case real == nil:
			j.counts["starting states not judged, as after a lapse"]++
		case !slices.ContainsFunc(real, func(s state) bool { return s.sameAs(stated) && limits.served(s) == limits.served(stated) }):
			j.complain("%s starts %s of %s from %+v in period %d, but it stood at %+v", r, name, j.area, stated, r.FromPeriod, real)
		case !stated.sameAs(lastPlanned):
			j.counts["starting states judged that were not as planned"]++
		default:
			j.counts["starting states judged that were as planned"]++
		}
	}
}

// wrongInitial says how a plan's `initial` differs from the record. It may or may not allow for what was stated
// of earlier periods, which matters only if the run begins there.
func (j judge) wrongInitial(r *run, p plan, a areasRecord) string {
	start := p.Start.UnixNano()
	last := a[j.after(start, -1)]
	for tie, mw := range p.Initial.Flows {
		if then, found := last.series["flows/"+tie]; found && math.Abs(then-mw) > offMW {
			return fmt.Sprintf("its horizon starts %s from %v MW, but the record has %v", tie, mw, then)
		}
	}
	for name, stated := range p.initialStates() {
		planned, found := last.after[name]
		if !found || stated.sameAs(planned) {
			continue
		}
		if real := j.realStates(r, name, a, start, false); real != nil && !slices.ContainsFunc(real, stated.sameAs) {
			return fmt.Sprintf("its horizon starts %s from %+v, but the record has %+v", name, stated, planned)
		}
	}
	return ""
}

// firstDifference compares a plan with the record before some time.
func firstDifference(periods, a areasRecord, until int64) string {
	for _, t := range slices.Sorted(maps.Keys(periods)) {
		for _, path := range slices.Sorted(maps.Keys(a[t].series)) {
			if has, want := periods[t].series[path], a[t].series[path]; t < until && math.Abs(has-want) > offMW {
				return fmt.Sprintf("%s is %v at %s, and the record has %v", path, has, clock(time.Unix(0, t).UTC()), want)
			}
		}
	}
	return ""
}
