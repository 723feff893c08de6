package acceptance

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
)

// A physical flow may pass its tie's limit by the larger of overloadMW and overloadShare of it: see docs/formats.md.
// The coordinator asks for no check whose margin would use up all of overloadMW.
const (
	overloadMW    = 1
	overloadShare = 0.01
	// roundingMW covers a flow that keeps its limit only within the tolerance of a plan.
	roundingMW = 0.5
)

// CheckTask returns nil unless a task goes beyond a brief that has been admitted. Only a check of the lines can: it is
// answered at the flows that it names. Every other task names targets, and is answered at flows within the brief's limits.
func CheckTask(area string, brief *pb.Brief, task *pb.Task) *Objection {
	check, width := task.GetCheck(), int(brief.Periods-brief.FromPeriod)
	if check == nil {
		return nil
	}
	if len(check.ExportsMw) != len(brief.Ties)*width || len(check.MarginsMw) != width {
		return object(pb.Decline_CAUSE_MALFORMED, 0, "a check of the lines does not have a number for each tie and period")
	}
	for _, mw := range check.MarginsMw {
		if !(0 <= mw && mw <= overloadMW) {
			return object(pb.Decline_CAUSE_MALFORMED, 0, "a check of the lines has a margin of %.10g MW", mw)
		}
	}
	for i, tie := range brief.Ties {
		limits := widest(tie, int(brief.FromPeriod))
		for _, mw := range check.ExportsMw[i*width:][:width] {
			limitMW := limits.LimitMw
			if (mw < 0) == (tie.FromArea == area) {
				limitMW = limits.ReverseLimitMw
			}
			if !(math.Abs(mw) <= limitMW+max(overloadMW, overloadShare*limitMW)+roundingMW) {
				return object(pb.Decline_CAUSE_WIDER_LIMIT, i, "tie %s: a check of the lines has %.10g MW, and the limit is %.10g", tie.Name, math.Abs(mw), limitMW)
			}
		}
	}
	return nil
}
