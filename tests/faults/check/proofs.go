package check

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"tieline/tests/faults/record"
)

// proofs lists the refusals which claim that no agreement exists, for a central solve to refute.
func (h *history) proofs() (claims []Result) {
	seen := h.sightings()
	for _, r := range h.runs {
		if r.Refusal != "no agreement" || h.Setup.FullSize {
			continue
		}
		claim := Result{
			Name: r.request.Key, Scenario: r.studyScenario(), FromPeriod: r.request.FromPeriod, Start: r.Start,
			Closed: h.mayBeClosed(r), Reason: r.Reason, PossibleFiles: h.filesDuring(r.known), Frozen: h.mayBeFrozen(r),
		}
		for base := seen.before(record.Call{Span: r.known}).version; base <= r.Latest; base++ {
			if base > 0 || r.request.FromPeriod == 0 {
				claim.PossibleBases = append(claim.PossibleBases, base)
			}
		}
		if len(claim.PossibleBases) > 0 {
			claims = append(claims, claim)
		}
	}
	return claims
}

// filesDuring has, for each area that revises its file, every revision that may have been in force in
// the span. A forecaster reads each one back before it makes the next.
func (h *history) filesDuring(span record.Span) map[string][]json.RawMessage {
	bodies, complete := map[string][]string{}, map[string]bool{}
	for _, read := range h.answered(record.ReadArea) {
		switch area := h.group(read); {
		case read.End.Before(span.Start):
			bodies[area] = []string{read.Body}
		case !complete[area]:
			bodies[area], complete[area] = append(bodies[area], read.Body), read.Start.After(span.End)
		}
	}
	files := map[string][]json.RawMessage{}
	for area, digests := range bodies {
		for _, digest := range slices.Compact(digests) {
			files[area] = append(files[area], h.Bodies[digest])
		}
	}
	return files
}

// mayBeClosed has the periods that any outage of a tie touches, if it was asked for before the run ended.
// A central solve that does without them all has no advantage over the run.
func (h *history) mayBeClosed(r *run) map[string][]int {
	closed := map[string][]int{}
	for _, call := range h.outageCalls {
		outage := call.Outage
		if call.Op != record.BeginOutage || outage.Area != "" || call.Start.After(r.known.End) {
			continue
		}
		for period := int(r.FromPeriod); period < h.Setup.Periods; period++ {
			begins := r.Start.Add(time.Duration(period) * h.period())
			if begins.Before(outage.End) && begins.Add(h.period()).After(outage.Start) {
				closed[outage.Name] = append(closed[outage.Name], period)
			}
		}
	}
	return closed
}

// studyScenario is the scenario's name in the study, which has no fleeting ones.
func (r *run) studyScenario() string {
	if strings.HasPrefix(r.request.Scenario, record.Fleeting) {
		return ""
	}
	return r.request.Scenario
}
