// Package check judges a record against the promises in PROMISES.md. It sees nothing but the record.
package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tieline/tests/faults/record"
)

// promise is a row of PROMISES.md.
type promise struct {
	name  string
	check func(*history, complain)
	// applies is nil if every record puts the promise to the test.
	applies func(*history) bool
}

func always(name string, check func(*history, complain)) promise {
	return promise{name: name, check: check}
}

// promises lists those that the record puts to the test.
func (h *history) promises() []promise {
	return slices.DeleteFunc(slices.Clone(promises), func(p promise) bool {
		return p.applies != nil && !p.applies(h)
	})
}

type complain func(format string, args ...any)

// Prompt is the one promise that is about speed, which a test on a busy machine should not hold to.
const Prompt = "prompt"

var promises = []promise{
	always("atomic", atomic),
	always("durable", durable),
	always("consistent", consistent),
	always("feasible", audited("feasible")),
	always("whole", whole),
	always("monotonic", monotonic),
	always("linearizable", linearizable),
	always("numbered", numbered),
	always("one outcome", oneOutcome),
	always("deadline", deadline),
	always("true times", trueTimes),
	always("no quorum, no word", noQuorumNoWord),
	always("survives", survives),
	always("resumes", resumes),
	always("bounded", audited("bounded")),
	always("proofs", audited("proofs")),
	always("steady", audited("steady")),
	always("available", available),
	always("honest errors", honestErrors),
	always("stays up", staysUp),
	always(Prompt, prompt),
	always("audit log", auditLog),
	always("answers listed", answersListed),
	{"held", held, func(h *history) bool { return h.Setup.Hold }},
	always("absent", absent),
	withVotes("vote ends", voteEnds),
	withVotes("in force", inForce),
	withVotes("past", past),
	{"stranger", stranger, func(h *history) bool { return h.Setup.FullSize }},
	{"impostors", impostors, func(h *history) bool { return len(h.attacks()) > 0 }},
	{"unconfirmed", unconfirmed, func(h *history) bool { return len(h.restores) > 0 }},
	inADay("once a slot", onceASlot),
	inADay("rolling", rolling),
	inADay("carried", carried),
	{"revisions", revisions, func(h *history) bool { return h.Setup.Day != nil || h.Setup.FullSize }},
	inADay("archived", archived),
	inADay("admission", admission),
	inADay("revoked", revoked),
	withEvents("passed hours", passedHours),
	withEvents("outages", outages),
	withEvents("deleted", deleted),
}

// Report is the verdict on a record.
type Report struct {
	// Broken lists the evidence against each promise that was broken.
	Broken  map[string][]string
	history *history
}

// All checks every promise.
func All(r *record.Record, validate Validate) Report {
	report := Report{Broken: map[string][]string{}, history: index(withoutLosses(r), validate)}
	for _, p := range report.history.promises() {
		p.check(report.history, func(format string, args ...any) {
			report.Broken[p.name] = append(report.Broken[p.name], fmt.Sprintf(format, args...))
		})
	}
	return report
}

// Evidence checks one promise alone, which must need no validator.
func Evidence(r *record.Record, name string) (evidence []string) {
	h := index(withoutLosses(r), nil)
	for _, p := range h.promises() {
		if p.name == name {
			p.check(h, func(format string, args ...any) { evidence = append(evidence, fmt.Sprintf(format, args...)) })
		}
	}
	return evidence
}

// Kept reports whether every promise was kept.
func (r Report) Kept() bool { return len(r.Broken) == 0 }

func (r Report) String() string {
	const shown = 5
	var text strings.Builder
	r.history.summarise(&text)
	for _, p := range r.history.promises() {
		evidence := r.Broken[p.name]
		if len(evidence) == 0 {
			fmt.Fprintf(&text, "kept    %s\n", p.name)
			continue
		}
		fmt.Fprintf(&text, "BROKEN  %s (%d)\n", p.name, len(evidence))
		for _, line := range evidence[:min(shown, len(evidence))] {
			fmt.Fprintf(&text, "          %s\n", line)
		}
	}
	return text.String()
}

func (h *history) summarise(text *strings.Builder) {
	faults, outcomes, atLeaders, answered := map[string]int{}, map[string]int{}, 0, 0
	for _, fault := range h.Faults {
		faults[fault.Kind]++
		if fault.Leader {
			atLeaders++
		}
	}
	for _, r := range h.runs {
		if r.turnedAway() {
			outcomes["turned away"]++
		} else if r.Absent != "" {
			outcomes[r.Outcome+", with an absent area"]++
		} else if r.Held != "" {
			outcomes[r.Outcome+", with a held area"]++
		} else {
			outcomes[strings.TrimSuffix(r.Outcome+": "+r.Refusal, ": ")]++
		}
	}
	var first, last time.Time
	for i, call := range h.Calls {
		if i == 0 {
			first = call.Start
		}
		if last = call.End; call.Definite() {
			answered++
		}
	}
	fmt.Fprintf(text, "seed %d: %s, %d versions, %d calls (%d answered)\n",
		h.Setup.Seed, last.Sub(first).Round(time.Second), h.latest, len(h.Calls), answered)
	fmt.Fprintf(text, "%d faults (%d at leaders)\n", len(h.Faults), atLeaders)
	tally(text, faults)
	fmt.Fprintf(text, "%d runs\n", len(h.runs))
	if tally(text, outcomes); h.Setup.Day != nil {
		h.summariseDay(text)
	}
	if h.Setup.FullSize {
		h.summariseWaits(text)
	}
}

func (h *history) summariseDay(text *strings.Builder) {
	counts, horizons := map[string]int{}, map[time.Time]bool{}
	for _, slot := range h.slots() {
		counts["slots "+slot.State]++
	}
	for _, r := range h.byVersion {
		horizons[r.Start] = true
	}
	for _, shelf := range h.Shelves {
		counts["versions archived, in all groups"] += int(shelf.Versions)
	}
	counts["files revised"], counts["certificates revoked"] = len(h.answered(record.Revise)), len(h.answered(record.Revoke))
	h.summariseCarried(counts)
	if h.summariseAbsences(counts); h.Setup.Day.Events {
		h.summariseEvents(counts)
	}
	fmt.Fprintf(text, "%d horizons\n", len(horizons))
	tally(text, counts)
}

func tally(text *strings.Builder, counts map[string]int) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(text, "%6d  %s\n", counts[name], cmp.Or(name, "no outcome"))
	}
}
