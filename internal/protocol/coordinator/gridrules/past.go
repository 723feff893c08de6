package gridrules

import (
	"fmt"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// begun counts the periods of a horizon that begin before a time, if it follows a version. That includes any after the
// version's end, unless both lie wholly in the past and so are a study.
func begun(h publish.Horizon, version publish.Base, by time.Time) int {
	shift, leadsIn := version.Shift(h)
	if !h.Timed() || !leadsIn && shift <= 0 {
		return 0
	}
	ended := h.Start.Add(time.Duration(h.Periods-shift) * h.Period)
	if decided := version.Version.GetOrigin().GetDecidedUnixMs(); h.PeriodAt(by) >= h.Periods && (decided == 0 || decided >= ended.UnixMilli()) {
		return max(0, h.Periods-shift)
	}
	return max(0, min(h.Periods, h.PeriodAt(by)))
}

// LeavesItsPastOpen reports whether it was the coordinator that chose which periods a run keeps.
func LeavesItsPastOpen(run *pb.Run) bool {
	return (run.Slot != nil || run.FromPeriodChosen) && run.Request.BackToVersion == 0
}

// WarnOfDroppedScenario notes that a run would undo a scenario, which may stand for a real event.
func WarnOfDroppedScenario(run *pb.Run, latest publish.Base) {
	if scenario := latest.Basis.GetScenario(); scenario != "" && scenario != run.Request.Scenario && !run.Request.WhatIf {
		Warn(run, "the run drops scenario %q, which the previous version was based on: "+
			"if that scenario describes a real event, record it with `tieline outage` or in the files", scenario)
	}
}

func Warn(run *pb.Run, format string, values ...any) {
	if warning := fmt.Sprintf(format, values...); !slices.Contains(run.Warnings, warning) {
		run.Warnings = append(run.Warnings, warning)
	}
}
