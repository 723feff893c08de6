package coordinator

import (
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish/ledger"
)

// An area that cannot serve a run is treated like one that is out of reach, since switching its gateway off must not help
// the others. Only an area that declines on purpose stops a run that its standing vote covers.

// cannotServe takes the news that some areas are unable to. reviewHolding then freezes them, or refuses the run.
func (l *Leader) cannotServe(r *run, kind pb.Run_Refusal, reasons map[string]string) {
	var areas []string
	covered := r.Request.AllowHold
	for _, area := range r.grid.Areas {
		if _, unable := reasons[area]; unable {
			areas = append(areas, area)
			covered = covered && l.latest.StandingVote(area) != nil
		}
	}
	refusal := func(areas ...string) ledger.Refusal {
		refusal := ledger.AreasRefusal(kind, areas, reasons)
		if kind == pb.Run_REFUSAL_OTHER_PROTOCOL { // Any party may be the one that must upgrade.
			return ledger.PublicRefusal(kind, refusal.Reason, areas...)
		}
		return refusal
	}
	if !covered && len(areas) > 0 {
		r.refuse(refusal(areas...))
		return
	}
	for _, area := range areas {
		if r.unable == nil {
			r.unable = map[string]ledger.Refusal{}
		}
		r.unable[area] = refusal(area)
	}
}

// isAway reports whether a run cannot expect any reply of use from an area.
func (l *Leader) isAway(r *run, area string) bool {
	_, unable := r.unable[area]
	return unable || l.isOutOfReach(area)
}

// takeDecline tells an area's trouble from its choice.
func (l *Leader) takeDecline(r *run, area string, brief *pb.Brief, decline *pb.Decline) {
	reasons := map[string]string{area: frontend.DeclineReason(area, brief, decline)}
	switch decline.Cause {
	case pb.Decline_CAUSE_FILES_UNCONFIRMED:
		l.cannotServe(r, pb.Run_REFUSAL_FILES_UNCONFIRMED, map[string]string{area: awaitsConfirmation(area, "its operator")})
	case pb.Decline_CAUSE_STORE_FULL, pb.Decline_CAUSE_UNSPECIFIED: // The latter is a bug in its gateway.
		l.cannotServe(r, pb.Run_REFUSAL_DECLINED, reasons)
	case pb.Decline_CAUSE_NO_CONSENT:
		r.refuse(ledger.AreasRefusal(pb.Run_REFUSAL_BAD_INPUT, []string{area}, reasons))
	default:
		r.refuse(ledger.AreasRefusal(pb.Run_REFUSAL_DECLINED, []string{area}, reasons))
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
