package gridrules

import (
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

func TestHoursThatHaveBegunAreKeptUnlessAStudyHasYetToPlanThem(t *testing.T) {
	version := publish.Base{Version: &pb.Version{Key: &pb.PlanKey{StartUnixMs: midnight.UnixMilli()}}}
	for _, test := range []struct {
		decided, start, now float64
		want                int
	}{
		{-2, 0, -1, 0}, {-2, 0, 2, 2}, {-2, 0, 2.1, 3}, {-2, 0, 9, 6}, {-2, 4, 4.5, 1}, {-2, 4, 9, 5}, {-2, 7, 9, 2}, {-2, 4, 20, 6},
		{19, 0, 20, 6}, {19, 4, 20, 2}, {19, 7, 20, 0}, {19, 18, 20, 2},
	} {
		version.Version.Origin = &pb.Origin{DecidedUnixMs: hour(test.decided).AsTime().UnixMilli()}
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
		err := KeepClosedPeriods(run, grid, version, hour(test.now).AsTime())
		if err != nil || run.Request.FromPeriod != test.want || len(run.Warnings) > 0 {
			t.Errorf("%+v: got %v, %v", test, run, err)
		}
	}
}

func TestARunThatIsToldToChangeAClosedPeriodWarnsOfIt(t *testing.T) {
	grid := rampedGrid(nil)
	grid.Start, grid.Ties, grid.GateClosureMinutes = hour(0), nil, 120
	version := publish.Base{Version: &pb.Version{Number: 1, Key: &pb.PlanKey{StartUnixMs: midnight.UnixMilli()}}, Basis: &records.Basis{Grid: grid}}
	for from, warnings := range map[uint32]int{1: 1, 2: 1, 4: 1, 5: 0} { // Period 2 is under way.
		run := &pb.Run{Request: &pb.SubmitRunRequest{FromPeriod: from}, Submitted: hour(2.5), Deadline: hour(3)}
		if err := KeepClosedPeriods(run, grid, version, hour(2.5).AsTime()); err != nil || len(run.Warnings) != warnings {
			t.Errorf("from period %d: got %q, %v", from, run.Warnings, err)
		}
	}
}
