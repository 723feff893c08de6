package gridrules

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// Gate closure: no version changes a period that begins sooner than the grid's gate closure after its decision. This file
// chooses a run's first open period, and Ledger.Publish has the last word. See journal/gate-closure.md.

// ClosedPeriods counts those that a version must keep if it is decided at a time.
func ClosedPeriods(h publish.Horizon, past publish.Base, decided time.Time) int {
	return begun(h, past, decided.Add(h.GateClosure))
}

// ClosedAt is ClosedPeriods for a reading of the clocks, which may be a little behind.
func ClosedAt(h publish.Horizon, past publish.Base, now time.Time) int {
	return ClosedPeriods(h, past, now.Add(ledger.SkewAllowance))
}

// FirstOpenPeriod is that of a run which begins to negotiate at a time. A slot's run may use all of its slot.
func FirstOpenPeriod(run *pb.Run, h publish.Horizon, past publish.Base, now time.Time) int {
	if run.Slot != nil {
		return ClosedPeriods(h, past, run.Slot.Closes.AsTime())
	}
	return ClosedAt(h, past, now)
}

// KeepClosedPeriods completes a new run in a study with times, unless its request says which periods to keep.
func KeepClosedPeriods(run *pb.Run, grid *pb.Grid, past publish.Base, now time.Time) error {
	h, request := publish.HorizonOf(grid, grid.Start), run.Request
	if !h.Timed() || request.WhatIf && h.PeriodAt(now.Add(ledger.SkewAllowance+h.GateClosure)) >= h.Periods {
		return CheckLapsed(run, h, past, now) // A what-if with no future can only be a study of the past.
	}
	if request.FromPeriod > 0 || request.RewritePast {
		WarnOfClosedPeriods(run, h, past, now)
		return CheckLapsed(run, h, past, now)
	}
	from := FirstOpenPeriod(run, h, past, now)
	if from == h.Periods {
		return fmt.Errorf("from_period: %s: move the horizon forward with a later start, "+
			"or give from_period (0 for all) to plan past hours again", AllClosed(h, past))
	}
	run.Request, run.FromPeriodChosen = proto.CloneOf(request), true
	run.Request.FromPeriod = uint32(from)
	kept, err := GridAfter(grid, from, past)
	if err == nil {
		WarnOfWaitingAreas(run, grid, kept)
	}
	return err
}

// WarnOfClosedPeriods is for a run that was told which periods to keep. More may have closed by its decision.
func WarnOfClosedPeriods(run *pb.Run, h publish.Horizon, past publish.Base, now time.Time) {
	const begins = "the run plans periods "
	if from, closed := int(run.Request.FromPeriod), ClosedPeriods(h, past, now); from < closed && !run.Request.WhatIf {
		run.Warnings = slices.DeleteFunc(run.Warnings, func(earlier string) bool { return strings.HasPrefix(earlier, begins) })
		Warn(run, begins+"%d to %d anew, although they have passed or their gates have closed", from, closed-1)
	}
}

func WarnOfWaitingAreas(run *pb.Run, submitted, kept *pb.Grid) {
	if waiting := Without(submitted.Areas, kept.GetAreas()); len(waiting) > 0 {
		Warn(run, "%q cannot join a run that keeps past periods: start the horizon at the next period whose gate is open", waiting)
	}
}

func AllClosed(h publish.Horizon, past publish.Base) string {
	text := fmt.Sprintf("every period of version %d has begun", past.Version.Number)
	if h.GateClosure > 0 {
		text += fmt.Sprintf(", or begins within the gate closure of %v", h.GateClosure)
	}
	return text
}
