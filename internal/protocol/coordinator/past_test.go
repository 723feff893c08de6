package coordinator

import (
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

func TestOnlyHoursThatAVersionHasPlannedCanBeKept(t *testing.T) {
	version := publish.Base{Version: &pb.Version{Key: &pb.PlanKey{StartUnixMs: midnight.UnixMilli()}}}
	for _, test := range []struct {
		start, now float64
		want       int
	}{{0, -1, 0}, {0, 2, 2}, {0, 2.1, 3}, {0, 9, 6}, {4, 4.5, 1}, {4, 9, 2}, {7, 9, 0}} {
		h := publish.HorizonOf(rampedGrid(nil), hour(test.start))
		if got := begun(h, version, hour(test.now).AsTime()); got != test.want {
			t.Errorf("%+v: got %d", test, got)
		}
	}
}

func TestAWhatIfKeepsTheHoursThatHaveBegunUnlessItHasNoOthers(t *testing.T) {
	grid := rampedGrid(nil)
	grid.Start, grid.Ties = hour(0), nil
	version := publish.Base{Version: &pb.Version{Number: 1, Key: &pb.PlanKey{StartUnixMs: midnight.UnixMilli()}}, Basis: &records.Basis{Grid: grid}}
	for _, test := range []struct {
		now     float64
		rewrite bool
		want    uint32
	}{{-1, false, 0}, {2.1, false, 3}, {2.1, true, 0}, {9, false, 0}} {
		run := &pb.Run{Request: &pb.SubmitRunRequest{WhatIf: true, RewritePast: test.rewrite}, Submitted: hour(test.now), Deadline: hour(20)}
		err := keepClosedPeriods(run, grid, version, hour(test.now).AsTime())
		if err != nil || run.Request.FromPeriod != test.want || len(run.Warnings) > 0 {
			t.Errorf("%+v: got %v, %v", test, run, err)
		}
	}
}
