package gridrules

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// In a lapse, periods pass after the latest version has ended. No run plans them. The next version keeps them as
// unscheduled, and no tie's ramp reaches across. See journal/the-record.md.

// Unscheduled lists those among the periods that a run keeps. It has -1 if the period before the horizon is one too.
func Unscheduled(h publish.Horizon, from int, base publish.Base) (periods []int32) {
	shift, _ := base.Shift(h)
	for period := -1; period < from; period++ {
		if shift+period >= h.Periods || slices.Contains(base.Version.GetKey().GetUnscheduled(), int32(shift+period)) {
			periods = append(periods, int32(period))
		}
	}
	return periods
}

// CheckLapsed checks that a request which says what to keep leaves no period unscheduled that could still be planned.
func CheckLapsed(run *pb.Run, h publish.Horizon, past publish.Base, now time.Time) error {
	shift, _ := past.Shift(h)
	from, isChosen := int(run.Request.FromPeriod), run.FromPeriodChosen || run.SubmittedBy == TheTimetable
	if !isChosen && from > max(h.Periods-shift, ClosedAt(h, past, now)) {
		return errLacksPeriods(past, from)
	}
	return nil
}

func errLacksPeriods(past publish.Base, from int) error {
	return fmt.Errorf("from_period: version %d does not have all the periods before %d to keep", past.Version.GetNumber(), from)
}

// freeFirstStep lets each tie begin anywhere within its limits, if the period before the first open one is unscheduled.
func freeFirstStep(grid *pb.Grid, from int, base publish.Base) {
	h := publish.HorizonOf(grid, grid.Start)
	if !slices.Contains(Unscheduled(h, from, base), int32(from-1)) || from == 0 && !base.RollsInto(h) {
		return
	}
	for _, tie := range grid.Ties {
		if HasRamp(tie) {
			largestMW := max(slices.Max(tie.LimitMw), slices.Max(tie.ReverseLimitMw))
			tie.RampMw[from] = max(tie.RampMw[from], min(2*largestMW+1, largestNumber))
		}
	}
}

// dropStaleFlows takes flow_t0_mw out of a placed grid after a gap, unless the loaded grid states it for that very horizon.
func dropStaleFlows(placed, loaded *pb.Grid, base publish.Base) {
	if len(Unscheduled(publish.HorizonOf(placed, placed.Start), 0, base)) > 0 && !proto.Equal(placed.Start, loaded.Start) {
		for _, tie := range placed.Ties {
			tie.FlowT0Mw = nil
		}
	}
}
