package coordinator

import (
	"strings"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish/ledger"
)

// An area that cannot serve a run is treated like one that is out of reach, since switching its gateway off must not help
// the others. Only an area that declines on purpose stops a run that its standing vote covers.

// cannotServe takes the news that some areas are unable to. reviewHolding then freezes them, or refuses the run.
func (l *Leader) cannotServe(r *run, kind pb.Run_Refusal, reasons map[string]string) {
	var areas, texts []string
	covered := r.Request.AllowHold
	for _, area := range r.grid.Areas {
		if reason, unable := reasons[area]; unable {
			areas, texts = append(areas, area), append(texts, reason)
			covered = covered && l.latest.StandingVote(area) != nil
		}
	}
	if !covered && len(areas) > 0 {
		r.refuse(kind, strings.Join(texts, "; "), areas...)
		return
	}
	for _, area := range areas {
		if r.unable == nil {
			r.unable = map[string]ledger.Refusal{}
		}
		r.unable[area] = ledger.Refusal{Kind: kind, Reason: reasons[area]}
	}
}

// isAway reports whether a run cannot expect any reply of use from an area.
func (l *Leader) isAway(r *run, area string) bool {
	_, unable := r.unable[area]
	return unable || l.isOutOfReach(area)
}

// takeDecline tells an area's trouble from its choice.
func (l *Leader) takeDecline(r *run, area string, brief *pb.Brief, decline *pb.Decline) {
	switch reason := frontend.DeclineReason(area, brief, decline); decline.Cause {
	case pb.Decline_CAUSE_FILES_UNCONFIRMED:
		l.cannotServe(r, pb.Run_REFUSAL_FILES_UNCONFIRMED, map[string]string{area: awaitsConfirmation(area, "its operator")})
	case pb.Decline_CAUSE_STORE_FULL, pb.Decline_CAUSE_UNSPECIFIED: // The latter is a bug in its gateway.
		l.cannotServe(r, pb.Run_REFUSAL_DECLINED, map[string]string{area: reason})
	case pb.Decline_CAUSE_NO_CONSENT:
		r.refuse(pb.Run_REFUSAL_BAD_INPUT, reason, area)
	default:
		r.refuse(pb.Run_REFUSAL_DECLINED, reason, area)
	}
}

// noteMismatches finds the areas that a run waits for, and that cannot work with this build.
// Waiting for the deadline would hide the reason, and an upgrade takes longer than a run.
func (l *Leader) noteMismatches(r *run) {
	if l.Mismatch == nil || !r.asksAreas() {
		return
	}
	reasons := map[string]string{}
	for _, area := range r.grid.Areas {
		if err := l.Mismatch(area); err != nil && r.orders.awaits(area) {
			reasons[area] = err.Error()
		}
	}
	l.cannotServe(r, pb.Run_REFUSAL_OTHER_PROTOCOL, reasons)
}
