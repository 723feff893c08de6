package daemon_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/replica/replicatest"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/testonly/toy"
)

func TestACoordinatorWhoseClockIsAheadPublishesNoSlotUntilItIsCorrected(t *testing.T) {
	t.Parallel()
	grid := toy.Grid("north", "south")
	grid.PeriodMinutes = 0.05
	c := serveCluster(t, coordinator.ADMM, 1, grid.Areas, func(replicatest.Member) {})
	c.load(grid)
	c.clocksAhead.Store([2]string{"", "coordinator-0"}, 10*time.Minute)
	period := 3 * time.Second
	rules := &pb.Timetable{Day: durationpb.New(time.Duration(grid.Periods) * period), IntradayEvery: durationpb.New(period)}
	must(call(t.Context(), c.coordinator, api.CoordinatorServiceClient.SetTimetable, &pb.SetTimetableRequest{Timetable: rules}))(t)
	list := func() []*pb.Slot {
		time.Sleep(100 * time.Millisecond)
		return must(call(t.Context(), c.coordinator, api.CoordinatorServiceClient.GetTimetable, &pb.GetTimetableRequest{}))(t).Slots
	}
	for refused := false; !refused; {
		slots := list()
		for _, slot := range slots {
			if slot.State == pb.Slot_STATE_COMMITTED || len(slots) > 30 {
				t.Fatalf("the slots are %v", slots)
			}
			refused = refused || strings.Contains(slot.Reason, "ahead of those of 2 areas") && slot.Version == 0
		}
	}

	c.clocksAhead.Clear()
	isCommitted := func(slot *pb.Slot) bool { return slot.State == pb.Slot_STATE_COMMITTED }
	for corrected := time.Now(); !slices.ContainsFunc(list(), isCommitted); {
		if time.Since(corrected) > 30*period {
			t.Fatalf("after the correction, the slots are %v", list())
		}
	}
}
