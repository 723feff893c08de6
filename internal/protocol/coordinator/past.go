package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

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

// keepWhatHasBegun completes a new run in a study with times. Unless its request says which periods to keep, it
// keeps those that have begun. If it publishes, it must then be done before its first open period ends.
func keepWhatHasBegun(run *pb.Run, grid *pb.Grid, latest publish.Base, now time.Time) error {
	h, request := publish.HorizonOf(grid, grid.Start), run.Request
	if !h.Timed() || request.WhatIf && h.PeriodAt(now) >= h.Periods { // A what-if with no future can only be a study of the past.
		return nil
	}
	if from := int(request.FromPeriod); from > 0 || request.RewritePast {
		if passed := begun(h, latest, now.Add(-h.Period)); from < passed && !request.WhatIf {
			warn(run, "the run plans periods %d to %d anew, although they have passed", from, passed-1)
		}
		return nil
	}
	from := begun(h, latest, now)
	if from == h.Periods {
		return fmt.Errorf("from_period: every period of version %d has begun: move the horizon forward with a later start, "+
			"or give from_period (0 for all) to plan past hours again", latest.Version.Number)
	}
	run.Request, run.FromPeriodChosen = proto.CloneOf(request), true
	run.Request.FromPeriod = uint32(from)
	passes := h.Start.Add(time.Duration(from+1) * h.Period)
	if !request.WhatIf && passes.Before(run.Deadline.AsTime()) && from < begun(h, latest, passes) {
		run.Deadline = timestamppb.New(passes)
		warn(run, "the deadline is brought forward to %s, when period %d will have passed", passes.Format(time.RFC3339), from)
	}
	kept, err := gridAfter(grid, from, latest)
	if waiting := without(grid.Areas, kept.GetAreas()); err == nil && len(waiting) > 0 {
		warn(run, "%q cannot join a run that keeps past periods: start the horizon at the next period", waiting)
	}
	return err
}

// checkKeepsWhatHasBegun checks a run that did not choose its own past against a version that may have
// overtaken it. One that began with too little past to keep must not plan anew the periods that this
// version has planned, and that have begun.
func checkKeepsWhatHasBegun(run *pb.Run, h publish.Horizon, latest publish.Base, now time.Time) error {
	kept := 0
	if run.Slot != nil {
		kept = begun(h, latest, run.Slot.Closes.AsTime())
	} else if run.FromPeriodChosen && !run.Request.WhatIf {
		if deadline := run.Deadline.AsTime(); now.After(deadline) {
			now = deadline // What passes after that is no reason for a refusal: the deadline is.
		}
		kept = max(begun(h, latest, run.Submitted.AsTime()), begun(h, latest, now.Add(-h.Period)))
	}
	if int(run.Request.FromPeriod) < kept {
		return fmt.Errorf("%w: version %d has meanwhile planned periods that have begun", errHorizonMoved, latest.Version.Number)
	}
	return nil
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

// caughtUp chooses the horizon and the past of such a run again, if a version that overtook it has outdated
// them. A run that cannot follow that version in any way is returned as it is, to be refused.
func caughtUp(run *pb.Run, grid *pb.Grid, latest publish.Base, takenBack bool, now time.Time) *pb.Run {
	h := publish.HorizonOf(grid, run.Start)
	shift, _ := latest.Shift(h)
	askedForItsStart := run.Slot == nil && run.Request.Start != nil
	leftBehind := shift < 0 || takenBack
	if !leavesItsPastOpen(run) || leftBehind && askedForItsStart || !leftBehind && checkKeepsWhatHasBegun(run, h, latest, now) == nil {
		return run
	}
	moved := proto.CloneOf(run)
	if leftBehind {
		moved.Start = publish.StartOf(latest.Version.Key)
	}
	grid, err := overHorizonOf(moved, grid, latest)
	if err == nil && run.Slot != nil {
		from := begun(publish.HorizonOf(grid, moved.Start), latest, run.Slot.Closes.AsTime())
		moved.Request.Start, moved.Request.FromPeriod = moved.Start, uint32(from)
	} else if err == nil {
		moved.Request.FromPeriod = 0
		err = keepWhatHasBegun(moved, grid, latest, plansFrom(run, h, now))
	}
	if err != nil || moved.Request.FromPeriod >= grid.Periods {
		return run
	}
	warn(moved, "version %d was committed first, so the run now begins at %s and keeps %d periods",
		latest.Version.Number, moved.Start.AsTime().Format(time.RFC3339), moved.Request.FromPeriod)
	return moved
}

// plansFrom is the time from which a run plans when it chooses its past again. A deadline never moves later, so a
// run that is due by the end of its first open period does not give that period up, although it may have begun.
func plansFrom(run *pb.Run, h publish.Horizon, now time.Time) time.Time {
	opens := h.Start.Add(time.Duration(run.Request.FromPeriod) * h.Period)
	if opens.After(now) || opens.Before(run.Submitted.AsTime()) || run.Deadline.AsTime().After(opens.Add(h.Period)) {
		return now
	}
	return opens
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
