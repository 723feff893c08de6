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
}

type complain func(format string, args ...any)

// Prompt is the one promise that is about speed, which a test on a busy machine should not hold to.
const Prompt = "prompt"

var promises = []promise{
	{"atomic", atomic},
	{"durable", durable},
	{"consistent", consistent},
	{"feasible", audited("feasible")},
	{"whole", whole},
	{"monotonic", monotonic},
	{"linearizable", linearizable},
	{"numbered", numbered},
	{"one outcome", oneOutcome},
	{"deadline", deadline},
	{"no quorum, no word", noQuorumNoWord},
	{"survives", survives},
	{"resumes", resumes},
	{"bounded", audited("bounded")},
	{"steady", audited("steady")},
	{"available", available},
	{"honest errors", honestErrors},
	{"stays up", staysUp},
	{Prompt, prompt},
}

// Report is the verdict on a record.
type Report struct {
	// Broken lists the evidence against each promise that was broken.
	Broken  map[string][]string
	history *history
}

// All checks every promise.
func All(r *record.Record, validate Validate) Report {
	report := Report{Broken: map[string][]string{}, history: index(r, validate)}
	for _, p := range promises {
		p.check(report.history, func(format string, args ...any) {
			report.Broken[p.name] = append(report.Broken[p.name], fmt.Sprintf(format, args...))
		})
	}
	return report
}

// Kept reports whether every promise was kept.
func (r Report) Kept() bool { return len(r.Broken) == 0 }

func (r Report) String() string {
	const shown = 5
	var text strings.Builder
	r.history.summarise(&text)
	for _, p := range promises {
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
		outcomes[strings.TrimSuffix(r.Outcome+": "+r.Refusal, ": ")]++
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
	tally(text, outcomes)
}

func tally(text *strings.Builder, counts map[string]int) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(text, "%6d  %s\n", counts[name], cmp.Or(name, "no outcome"))
	}
}
