package frontend

import (
	"fmt"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// DeclineReason says why an area will not answer a run, and what can be done about it.
func DeclineReason(area string, brief *pb.Brief, decline *pb.Decline) string {
	const load = "its operator must run `tieline load` on the public files of this run"
	const afterRestore = ". A restore sets that cap to 0"
	tie := "a tie"
	if int(decline.Tie) < len(brief.Ties) {
		tie = "tie " + brief.Ties[decline.Tie].Name
	}
	switch decline.Cause {
	case pb.Decline_CAUSE_NOTHING_ACCEPTED:
		return fmt.Sprintf("%s has accepted no ties yet: %s", area, load)
	case pb.Decline_CAUSE_OTHER_PERIODS:
		return fmt.Sprintf("%s has not accepted a grid with these periods: %s", area, load)
	case pb.Decline_CAUSE_UNKNOWN_TIE:
		if int(decline.Tie) < len(brief.Ties) && brief.Ties[decline.Tie].Reactance != nil {
			tie += " with a reactance"
		} else if int(decline.Tie) < len(brief.Ties) && brief.Ties[decline.Tie].LossFactor > 0 {
			tie += " with this loss_factor"
		}
		return fmt.Sprintf("%s has not accepted %s between these areas: %s, or the run must do without the tie", area, tie, load)
	case pb.Decline_CAUSE_WIDER_LIMIT:
		return fmt.Sprintf("%s has not accepted so wide a limit on %s: %s, or the limit must be narrowed", area, tie, load)
	case pb.Decline_CAUSE_NO_CONSENT:
		return fmt.Sprintf("areas/%s.json: share_market_flows: must be true, because %s has a reactance", area, tie)
	case pb.Decline_CAUSE_STORE_FULL:
		return "the store of " + area + " is full: its operator must raise store.quota_mib, or archive more versions"
	case pb.Decline_CAUSE_NO_PAST:
		return area + " " + publish.HasNoPast
	case pb.Decline_CAUSE_NO_PATCH:
		return area + " has no patch for the run's scenario: its operator must load one with `tieline revise --scenario`"
	case pb.Decline_CAUSE_OPERATORS_CAP:
		return area + " answers no more of other operators' what-ifs for now: try later, or ask a dispatcher to submit it" + afterRestore
	case pb.Decline_CAUSE_UNPUBLISHED_CAP:
		return area + " has answered too many runs that gave no version: try later, or ask its operator to raise its cap with `tieline what-ifs --unpublished`"
	case pb.Decline_CAUSE_WHAT_IF_CAP:
		return area + " answers no more what-ifs for now: try later, or ask its operator to raise its cap with `tieline what-ifs`" + afterRestore
	}
	return area + " declined an order that it found malformed: its operator can see why with `tieline answered`"
}
