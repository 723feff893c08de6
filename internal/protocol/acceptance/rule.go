// Package acceptance decides which runs an area answers, and lists those that it has answered.
//
// An area's answers trace its cost curve over the range of flows that its ties allow. With an invented
// tie of a million MW that would be the whole curve. So an area answers only for the ties and limits
// in the public files that its own operator has loaded. See docs/daily-use.md.
package acceptance

import (
	"fmt"
	"math"
	"slices"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

const (
	// MaxNameBytes is the coordinator's limit too. It bounds what a brief can put in the list.
	MaxNameBytes = 200
	// largestMW is the study files' limit too.
	largestMW = 1e15
)

// Objection is why a gateway declines an order. The Decline crosses the border, and the text stays.
type Objection struct {
	Decline *pb.Decline
	Text    string
}

func object(cause pb.Decline_Cause, tie int, format string, args ...any) *Objection {
	return &Objection{&pb.Decline{Cause: cause, Tie: uint32(tie)}, fmt.Sprintf(format, args...)}
}

// widest returns a tie's largest limits from a period on. Neither is below 0, so that a tie whose
// file forces a flow can still be closed.
func widest(tie *pb.Tie, from int) *pb.TieLimits_Tie {
	w := &pb.TieLimits_Tie{Name: tie.Name, FromArea: tie.FromArea, ToArea: tie.ToArea, HasReactance: tie.Reactance != nil, LossFactor: tie.LossFactor}
	for _, mw := range tie.LimitMw[from:] {
		w.LimitMw, w.ForcedMw = max(w.LimitMw, mw), max(w.ForcedMw, -mw)
	}
	for _, mw := range tie.ReverseLimitMw[from:] {
		w.ReverseLimitMw, w.ForcedMw = max(w.ReverseLimitMw, mw), max(w.ForcedMw, -mw)
	}
	return w
}

// limitsOf returns the widest limits in a well-formed brief. The periods that an intraday run keeps
// do not count, since the area gives no answer for them.
func limitsOf(brief *pb.Brief) *pb.TieLimits {
	limits := &pb.TieLimits{Scenario: brief.Scenario, Periods: brief.Periods, PeriodMs: brief.PeriodMs}
	for _, tie := range brief.Ties {
		limits.Ties = append(limits.Ties, widest(tie, int(brief.FromPeriod)))
	}
	return limits
}

// malformed says what is wrong with a brief that no valid grid gives, or returns "". Comparing limits
// would not stop such a brief: a tie that is listed twice, for example, carries twice its limit.
func malformed(brief *pb.Brief) string {
	if len(brief.Run) > MaxNameBytes || len(brief.Scenario) > MaxNameBytes {
		return "the name of the run or of its scenario is too long"
	}
	if brief.FromPeriod >= brief.Periods {
		return fmt.Sprintf("it starts in period %d of %d", brief.FromPeriod, brief.Periods)
	}
	for i, tie := range brief.Ties {
		if i > 0 && brief.Ties[i-1].Name >= tie.Name {
			return fmt.Sprintf("tie %.200q is listed twice, or out of order", tie.Name)
		}
		if !wellFormed(tie, int(brief.Periods)) {
			return fmt.Sprintf("tie %.200q does not have a range of flows, in finite numbers, for each period", tie.Name)
		}
	}
	if slices.ContainsFunc(brief.StartingFlows, func(flow *pb.Flow) bool { return len(flow.Mw) != 1 || !(math.Abs(flow.Mw[0]) <= largestMW) }) {
		return "a tie's starting flow is not one finite number"
	}
	if len(brief.RatedTies) > 0 {
		return "it rates ties, which only the gateway may do"
	}
	if brief.Outside != nil && !fits(brief.Outside, brief) {
		return "the outside equivalent does not have one case, in finite numbers, for each open period"
	}
	return ""
}

// fits leaves the exact size to the workers.
func fits(outside *pb.OutsideEquivalent, brief *pb.Brief) bool {
	periods, pairs := int(brief.Periods-brief.FromPeriod), len(brief.Ties)*(len(brief.Ties)-1)/2
	return len(outside.Cases) == periods && int(slices.Max(outside.Cases)) < periods && len(outside.Susceptances) <= periods*pairs &&
		!slices.ContainsFunc(outside.Susceptances, func(x float64) bool { return !(math.Abs(x) <= largestMW) })
}

func wellFormed(tie *pb.Tie, periods int) bool {
	if len(tie.LimitMw) != periods || len(tie.ReverseLimitMw) != periods {
		return false
	}
	numbers := []float64{tie.GetFlowT0Mw(), tie.GetReactance(), tie.BaseMva}
	for _, series := range publish.SeriesOf(tie) {
		if numbers = append(numbers, *series...); len(*series) != periods {
			return false
		}
	}
	if !(0 <= tie.LossFactor && tie.LossFactor <= publish.LargestLossFactor) {
		return false
	}
	for period, limit := range tie.LimitMw {
		if limit < -tie.ReverseLimitMw[period] {
			return false
		}
	}
	return !slices.ContainsFunc(numbers, func(mw float64) bool { return !(math.Abs(mw) <= largestMW) }) // Written so that a NaN fails.
}

// check compares the limits that a run asks for with the accepted files. `past` names the ties that
// an intraday run may list, closed, only because they carried power in the periods that it keeps.
func check(asked *pb.TieLimits, files []*pb.TieLimits, past []string) *Objection {
	if !slices.ContainsFunc(files, func(file *pb.TieLimits) bool { return file.Scenario == "" }) {
		return object(pb.Decline_CAUSE_NOTHING_ACCEPTED, 0, "no ties have been accepted: run `tieline load`")
	}
	var accepted *pb.TieLimits
	for _, file := range files {
		if (file.Scenario == "" || file.Scenario == asked.Scenario) && file.Periods == asked.Periods && file.PeriodMs == asked.PeriodMs {
			accepted = union(accepted, file)
		}
	}
	if accepted == nil {
		return object(pb.Decline_CAUSE_OTHER_PERIODS, 0, "the accepted files do not have %d periods of %d ms", asked.Periods, asked.PeriodMs)
	}
	for i, tie := range asked.Ties {
		limits := find(accepted, tie)
		switch {
		case limits == nil && closed(tie) && slices.Contains(past, tie.Name):
		case limits == nil:
			return object(pb.Decline_CAUSE_UNKNOWN_TIE, i, "no tie %.200q from %.200q to %.200q has been accepted", tie.Name, tie.FromArea, tie.ToArea)
		case tie.HasReactance && !limits.HasReactance:
			return object(pb.Decline_CAUSE_UNKNOWN_TIE, i, "tie %s has been accepted only without a reactance", tie.Name)
		case tie.LossFactor > limits.LossFactor:
			return object(pb.Decline_CAUSE_UNKNOWN_TIE, i, "tie %s: loss_factor is %g, and %g has been accepted", tie.Name, tie.LossFactor, limits.LossFactor)
		case tie.LimitMw > limits.LimitMw:
			return object(pb.Decline_CAUSE_WIDER_LIMIT, i, "tie %s: limit_mw is %.10g, and %.10g has been accepted", tie.Name, tie.LimitMw, limits.LimitMw)
		case tie.ReverseLimitMw > limits.ReverseLimitMw:
			return object(pb.Decline_CAUSE_WIDER_LIMIT, i, "tie %s: reverse_limit_mw is %.10g, and %.10g has been accepted",
				tie.Name, tie.ReverseLimitMw, limits.ReverseLimitMw)
		}
	}
	return nil
}

func closed(tie *pb.TieLimits_Tie) bool { return tie.LimitMw == 0 && tie.ReverseLimitMw == 0 }

// find returns the tie with the same name and the same ends, the same way round, or nil.
func find(limits *pb.TieLimits, tie *pb.TieLimits_Tie) *pb.TieLimits_Tie {
	for _, other := range limits.Ties {
		if other.Name == tie.Name && other.FromArea == tie.FromArea && other.ToArea == tie.ToArea {
			return other
		}
	}
	return nil
}

// union returns the later limits, widened to cover the earlier ones, which may be nil.
func union(earlier, later *pb.TieLimits) *pb.TieLimits {
	both := &pb.TieLimits{Scenario: later.Scenario, Periods: later.Periods, PeriodMs: later.PeriodMs}
	for _, tie := range slices.Concat(earlier.GetTies(), later.Ties) {
		wide := find(both, tie)
		if wide == nil {
			wide = &pb.TieLimits_Tie{Name: tie.Name, FromArea: tie.FromArea, ToArea: tie.ToArea}
			both.Ties = append(both.Ties, wide)
		}
		wide.LimitMw, wide.ReverseLimitMw = max(wide.LimitMw, tie.LimitMw), max(wide.ReverseLimitMw, tie.ReverseLimitMw)
		wide.ForcedMw, wide.HasReactance = max(wide.ForcedMw, tie.ForcedMw), wide.HasReactance || tie.HasReactance
		wide.LossFactor = max(wide.LossFactor, tie.LossFactor)
	}
	slices.SortStableFunc(both.Ties, byName)
	return both
}

func byName(a, b *pb.TieLimits_Tie) int { return strings.Compare(a.Name, b.Name) }
