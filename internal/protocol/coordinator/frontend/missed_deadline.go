package frontend

import (
	"fmt"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish/ledger"
)

// Stuck says that an area is down, and why a run cannot hold it. It is empty if there is no such area.
type Stuck struct {
	Area string
	// These are for dispatchers, for that area, and for the others.
	Full, Own, Public string
}

func (s Stuck) Told() *pb.Told {
	if s.Area == "" {
		return nil
	}
	return &pb.Told{ToArea: map[string]string{s.Area: s.Own}, ToOthers: s.Public}
}

// MissedDeadline says how far a run had come. No area is told which others were still solving.
func MissedDeadline(progress *pb.Progress, withheld string, stuck Stuck) ledger.Refusal {
	if progress.GetStage() == pb.Progress_STAGE_QUEUED {
		return ledger.PublicRefusal(pb.Run_REFUSAL_DEADLINE, "the deadline passed while the run was queued")
	}
	stage := strings.ToLower(strings.TrimPrefix(progress.GetStage().String(), "STAGE_"))
	public := fmt.Sprintf("the deadline passed in the %s stage, at round %d", stage, progress.GetRound())
	if progress.GetRound() > 1 || progress.GetMismatchMw() > 0 { // It is not known until the first round has ended.
		public += fmt.Sprintf(", with a mismatch of %.2f MW", progress.GetMismatchMw())
	}
	public += withheld
	refusal, waiting := ledger.PublicRefusal(pb.Run_REFUSAL_DEADLINE, public), progress.GetWaitingFor()
	if len(waiting) == 0 {
		return refusal
	}
	refusal.Reason += ", waiting for " + strings.Join(waiting, ", ")
	own := map[string]string{}
	for _, area := range waiting {
		own[area] = public + ", waiting for " + area + " and perhaps others"
	}
	if refusal.Told.ToArea = own; stuck.Area != "" {
		refusal.Reason += "; " + stuck.Full
		own[stuck.Area] = ledger.TextFor(stuck.Area, refusal.Told) + "; " + stuck.Own
	}
	return refusal
}
