package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"tieline/tests/faults/record"
)

// answerTime is how soon a replica must answer, or say that it cannot: 4 s, and one for the way.
const answerTime = 5 * time.Second

// available: the service did each duty in the window that it was given.
func available(h *history, complain complain) {
	if len(h.Windows) == 0 {
		complain("the cluster was never seen to work")
	}
	repliesUntil := func(t time.Time) int {
		return sort.Search(len(h.Calls), func(i int) bool { return h.Calls[i].End.After(t) })
	}
	for _, w := range h.Windows {
		calls := h.Calls[repliesUntil(w.Start):repliesUntil(w.End)]
		if !slices.ContainsFunc(calls, func(c record.Call) bool { return c.Fulfils(w) }) {
			complain("%s did not %s between %s and %s",
				cmp.Or(w.Node, "the cluster"), w.Duty, clock(w.Start), clock(w.End))
		}
	}
}

// honestErrors: a fault is never blamed on the request, and an exit status tells the outcome.
func honestErrors(h *history, complain complain) {
	for _, call := range h.Calls {
		deserved := call.Holder != "" || call.Op == record.SubmitDeleted && call.Code == record.BadInput || h.nothingLeftToPlan(call) ||
			nothingToAdopt(call)
		if (call.Misread() && !deserved || call.Op == record.Command && !h.fitsStatus(call)) && !h.namesADeletedScenario(call) {
			complain("%s: %q with outcome %q: %s", describe(call), call.Code, call.Run.Outcome, call.Error)
		}
	}
}

func (h *history) fitsStatus(command record.Call) bool {
	switch command.Code {
	case "":
		return command.Run.Outcome == record.Committed
	case record.ExitRefused:
		return command.Run.Outcome == record.Refused
	case record.ExitUnknown:
		span := record.Span{Start: command.Start.Add(-aftermath), End: command.End}
		return h.faulty(span, func(f record.Fault) bool {
			return slices.Contains(f.Disables, record.Coordinator)
		})
	default:
		return command.Code == record.NoReply // It was abandoned, which oneOutcome reports.
	}
}

// staysUp: a node does not exit by itself.
func staysUp(h *history, complain complain) {
	for _, exit := range h.Exits {
		complain("%s ended at %s: %s", exit.Node, clock(exit.At), exit.Status)
	}
	for _, line := range h.Panics {
		complain("a node survived a panic: %s", line)
	}
}

// prompt: a replica that runs, and that the client can reach, replies in time. A coordinator that is
// left alone refuses a run as soon as it is late.
func prompt(h *history, complain complain) {
	for _, r := range h.runs {
		overdue := record.Span{Start: r.Deadline.Add(-aftermath), End: r.Decided}
		if late := r.Decided.Sub(r.Deadline); r.Outcome == record.Refused && late > decisionTime && !h.faulty(overdue, h.hitsCoordinator) {
			complain("%s was refused only %s after its deadline", r, late)
		}
	}
	for _, call := range h.Calls {
		aboutRun := call.Op == record.Submit || call.Op == record.Follow || call.Op == record.Cancel
		if !call.Op.ReadsVersion() && !aboutRun || call.End.Sub(call.Start) <= answerTime {
			continue
		}
		if !h.faulty(call.Span, func(f record.Fault) bool {
			return f.Silences && slices.Contains(f.Nodes, call.Node)
		}) {
			complain("%s took over %s", describe(call), answerTime)
		}
	}
}
