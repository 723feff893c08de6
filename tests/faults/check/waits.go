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

// wait is the time from a client's first attempt to submit until it knew the outcome.
func (r *run) wait() time.Duration {
	return r.known.End.Sub(r.known.Start).Round(100 * time.Millisecond)
}

// summariseWaits compares the timed runs that ended before the first fault with those that a fault overlapped.
// It leaves out the first run, which is cold.
func (h *history) summariseWaits(text *strings.Builder) {
	var calm, faulty, minority []*run
	for _, r := range h.runs {
		switch {
		case !strings.HasPrefix(r.request.Key, record.Timed) || r.Outcome == "" || r.Version == 1:
		case !h.faulty(record.Span{End: r.known.End}, func(record.Fault) bool { return true }):
			calm = append(calm, r)
		case h.faulty(r.known, func(f record.Fault) bool { return len(f.Disables) > 0 }):
			faulty = append(faulty, r)
		case h.faulty(r.known, func(record.Fault) bool { return true }):
			faulty, minority = append(faulty, r), append(minority, r)
		}
	}
	fmt.Fprintf(text, "%-42s%6s%8s%8s%8s%8s\n", "waits of the timed runs, in seconds", "runs", "median", "90%", "99%", "worst")
	tabulate(text, "before the first fault", calm)
	tabulate(text, "under faults", faulty)
	tabulate(text, "under faults that disabled no group", minority)
	for _, r := range slices.Backward(faulty[max(0, len(faulty)-8):]) {
		kinds := map[string]bool{}
		for _, f := range h.Faults {
			if f.Overlaps(r.known) {
				kinds[f.Kind] = true
			}
		}
		fmt.Fprintf(text, "%8s  %s, %d rounds, under %q\n", r.wait(), r, r.Round, slices.Sorted(maps.Keys(kinds)))
	}
}

// tabulate sorts the runs by their waits. A percentile is the least wait that so many of them stayed within.
func tabulate(text *strings.Builder, name string, runs []*run) {
	slices.SortFunc(runs, func(a, b *run) int { return cmp.Compare(a.wait(), b.wait()) })
	fmt.Fprintf(text, "  %-40s%6d", name, len(runs))
	for _, percent := range []int{50, 90, 99, 100} {
		if len(runs) > 0 {
			fmt.Fprintf(text, "%8.1f", runs[(percent*len(runs)+99)/100-1].wait().Seconds())
		}
	}
	fmt.Fprintln(text)
}
