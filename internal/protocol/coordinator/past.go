package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// begun counts the periods of a horizon that a version has planned, and that begin before a time.
func begun(h publish.Horizon, version publish.Base, by time.Time) int {
	shift, leadsIn := version.Shift(h)
	if !h.Timed() || !leadsIn {
		return 0
	}
	return max(0, min(h.Periods-shift, h.PeriodAt(by)))
}

// leavesItsPastOpen reports whether it was the coordinator that chose which periods a run keeps.
func leavesItsPastOpen(run *pb.Run) bool {
	return (run.Slot != nil || run.FromPeriodChosen) && run.Request.BackToVersion == 0
}

// scheduledBase is 0 for a run that makes the first schedule, even if a restore has used numbers up.
func (r *run) scheduledBase() uint64 {
	if past := r.past.Version; past != nil && past.Key == nil {
		return 0
	}
	return r.base
}

// unplannedUntilUnixMS is Brief's field of that name. The first version has no past, and a horizon with no future is a study.
func unplannedUntilUnixMS(run *pb.Run, h publish.Horizon, base uint64) int64 {
	if base == 0 || !h.Timed() || run.Slot == nil && !run.FromPeriodChosen {
		return 0
	}
	passed := h.PeriodAt(cmp.Or(run.Slot.GetCloses(), run.Submitted).AsTime())
	if passed <= int(run.Request.GetFromPeriod()) || passed >= h.Periods {
		return 0
	}
	return h.Start.Add(time.Duration(passed) * h.Period).UnixMilli()
}

// warnOfDroppedScenario notes that a run would undo a scenario, which may stand for a real event.
func warnOfDroppedScenario(run *pb.Run, latest publish.Base) {
	if scenario := latest.Basis.GetScenario(); scenario != "" && scenario != run.Request.Scenario && !run.Request.WhatIf {
		warn(run, "the run drops scenario %q, which the previous version was based on: "+
			"if that scenario describes a real event, record it with `tieline outage` or in the files", scenario)
	}
}

func warn(run *pb.Run, format string, values ...any) {
	if warning := fmt.Sprintf(format, values...); !slices.Contains(run.Warnings, warning) {
		run.Warnings = append(run.Warnings, warning)
	}
}
