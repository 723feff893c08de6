package coordinator

import (
	"math"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/method"
)

// checkImprovement checks a user's settings for how long a run looks for a cheaper agreement.
func checkImprovement(wanted *pb.Improvement) error {
	if gap := wanted.GetGap() + wanted.GetGapShare(); !(gap >= 0) || math.IsInf(gap, 0) {
		return machine.InputErrorf("improvement: the good-enough gap must be finite and not negative, not %v", gap)
	}
	if most := wanted.GetMostTime().AsDuration(); most < 0 || most > maxDeadline {
		return machine.InputErrorf("improvement: most_time: must be from 0 to %v, not %v", maxDeadline, most)
	}
	return nil
}

// settingsFor returns the method's settings for a negotiation that starts now.
func (l *Leader) settingsFor(r *run) *method.Settings {
	settings, wanted := method.DefaultSettings(), r.Request.Improvement
	if wanted.GetGoodEnough() != nil {
		settings.Improve.GoodEnoughMoney, settings.Improve.WideGap = wanted.GetGap(), wanted.GetGapShare()
	}
	taken := l.timeOfDay().Sub(r.Submitted.AsTime()) // The method counts from its own start.
	if wanted.GetMostTime() != nil {
		settings.Improve.MostTime = max(0, wanted.MostTime.AsDuration()-taken)
	} else if seconds := l.Limits.ImproveForS; seconds != nil {
		settings.Improve.MostTime = max(0, time.Duration(*seconds*float64(time.Second))-taken)
	}
	return settings
}

// withheld is for the reason of a run that misses its deadline although it has an agreement.
func withheld(negotiation Negotiation) string {
	if n, can := negotiation.(interface{ Withholds() bool }); can && n.Withholds() {
		return ", while trying to better a schedule that may be far too dear (--improve-for 0s would have published it)"
	}
	return ""
}

// stateGap has a proposal say what is known of its agreement's distance from the central optimum.
func stateGap(proposal *records.Proposal, agreement *method.Agreement) {
	proposal.GapBound, proposal.WideGap = agreement.GapBound, agreement.WideGap
	if proposal.NoGapBound = agreement.NoGapBound; proposal.NoGapBound != "" {
		proposal.GapBound = math.Inf(1)
	}
}
