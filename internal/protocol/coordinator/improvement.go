package coordinator

import (
	"math"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/method"
)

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

// withheld is for the reason of a run that misses its deadline although it has an agreement, or has set one aside.
func withheld(negotiation Negotiation) string {
	if settler, can := negotiation.(Settler); can && settler.OwesSteps() {
		return ", while making sure that no load is shed for the sake of a store's final level"
	}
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
