package gridrules

import (
	"errors"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// The tie ramps by 100 MW. The run begins at hour 3, and keeps no period.
func TestARollTakesANarrowingForATripOnlyIfItExcludesThePeriodBefore(t *testing.T) {
	narrowed := []float64{500, 500, 500, 100, 100, 100}
	limits := func(mw ...float64) func(*pb.Grid) {
		return func(grid *pb.Grid) { grid.Ties[0].LimitMw = mw }
	}
	out := func(from, until float64) func(*pb.Grid) {
		return func(grid *pb.Grid) { grid.Outages = []*pb.TieOutage{{From: hour(from), Until: hour(until)}} }
	}
	withoutStart := func(mw ...float64) func(*pb.Grid) {
		return func(grid *pb.Grid) { grid.Start, grid.Ties[0].LimitMw = nil, mw }
	}
	for name, c := range map[string]struct {
		beforeMW float64
		change   func(*pb.Grid)
		refused  bool
	}{
		"narrowed from period 0":      {beforeMW: 500, change: limits(narrowed...), refused: true},
		"narrowed in reverse":         {beforeMW: -500, change: func(g *pb.Grid) { g.Ties[0].ReverseLimitMw = narrowed }, refused: true},
		"a forced flow":               {change: limits(500, 500, 500, -200, -200, -200), refused: true},
		"within reach":                {beforeMW: 200.004, change: limits(narrowed...)},
		"just beyond reach":           {beforeMW: 200.1, change: limits(narrowed...), refused: true},
		"narrowed a period earlier":   {beforeMW: 500, change: limits(500, 500, 400, 100, 100, 100)},
		"narrowed throughout":         {beforeMW: 500, change: limits(100, 100, 100, 100, 100, 100)},
		"without a ramp":              {beforeMW: 500, change: func(g *pb.Grid) { g.Ties[0].RampMw = nil }},
		"a file that begins with it":  {beforeMW: 500, change: func(g *pb.Grid) { g.Start, g.Ties[0].LimitMw[0] = hour(3), 100 }},
		"an outage from period 0":     {beforeMW: 500, change: out(3, 4)},
		"an outage that covers it":    {beforeMW: 500, change: out(2, 3)},
		"an outage before that":       {beforeMW: 500, change: out(1, 2), refused: true},
		"a forgotten outage":          {beforeMW: 500, change: func(g *pb.Grid) { g.ForgottenOutages = &pb.TieOutage{From: hour(2), Until: hour(3)} }},
		"series without a start":      {beforeMW: 500, change: withoutStart(narrowed...), refused: true},
		"such series that exclude it": {beforeMW: 500, change: withoutStart(500, 500, 100, 100, 500, 500)},
	} {
		grid, base := rampedGrid(hour(0)), versionCarrying(c.beforeMW)
		grid.Ties[0].LimitMw = append([]float64{}, narrowed...)
		c.change(grid)
		placed, err := Place(grid, &pb.SubmitRunRequest{Start: hour(3)}, base)
		if err == nil {
			grid, err = GridAfter(placed, 0, base)
		}
		if err != nil || grid.TiesBefore != nil {
			t.Fatalf("%s: got %v, %v", name, grid, err)
		}
		err = checkFirstSteps(grid, placed.TiesBefore, base.StartingFlows(grid.Ties, publish.HorizonOf(grid, grid.Start), 0))
		if errors.Is(err, ErrBeyondRamp) != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAStepThatCanNoLongerBeAvoidedDoesNotStopTheRuns(t *testing.T) {
	grid := rampedGrid(hour(3))
	grid.Ties[0].LimitMw[0] = 100
	before, starting := []*pb.Tie{{LimitMw: []float64{500}, ReverseLimitMw: []float64{500}}}, []*pb.Flow{{Mw: []float64{500}}}
	rolledAt := func(mw float64) publish.Base {
		base := versionCarrying(mw)
		base.Version.Key.StartUnixMs = hour(3).AsTime().UnixMilli()
		return base
	}
	for name, c := range map[string]struct {
		slot             *pb.Slot
		past             publish.Base
		refused, warning bool
	}{
		"by hand":                          {past: versionCarrying(500), refused: true},
		"a slot before the horizon":        {slot: &pb.Slot{Closes: hour(2)}, past: versionCarrying(500), refused: true},
		"the last slot before it":          {slot: &pb.Slot{Closes: hour(3)}, past: versionCarrying(500), warning: true},
		"a slot within it":                 {slot: &pb.Slot{Closes: hour(5)}, past: versionCarrying(500), warning: true},
		"after a version with that step":   {past: rolledAt(100), warning: true},
		"after one with the opposite step": {past: rolledAt(900), refused: true},
		"after one with a smaller step":    {past: rolledAt(200), refused: true},
	} {
		run := &pb.Run{Start: grid.Start, Slot: c.slot}
		err := judgeFirstSteps(run, grid, before, starting, c.past)
		if errors.Is(err, ErrBeyondRamp) != c.refused || len(run.Warnings) > 0 != c.warning {
			t.Errorf("%s: got %v, and the warnings %q", name, err, run.Warnings)
		}
	}
}

func TestThePeriodBeforeARollHasItsPlaceInTheDay(t *testing.T) {
	grid, base := rampedGrid(nil), versionCarrying(500)
	grid.PeriodMinutes, grid.Ties[0].LimitMw[0] = 240, 100
	base.Version.Key.StartUnixMs, base.Basis.Grid.PeriodMinutes = hour(20).AsTime().UnixMilli(), 240
	placed, err := Place(grid, &pb.SubmitRunRequest{Start: hour(24)}, base)
	if before := placed.GetTiesBefore(); err != nil || len(before) != 1 || before[0].LimitMw[0] != 500 {
		t.Errorf("got %v, %v", before, err)
	}
}

// The tie ramps by 100 MW, and the run keeps two periods.
func TestATieMustReachItsLimitsInEveryOpenPeriod(t *testing.T) {
	for name, c := range map[string]struct {
		beforeMW *float64
		limitMW  []float64
		refused  bool
	}{
		"narrowed from the first":        {new(500.0), []float64{500, 500, 399, 399, 399, 399}, true},
		"just within reach":              {new(500.004), []float64{500, 500, 400, 300, 200, 100}, false},
		"narrowed later":                 {new(500.0), []float64{500, 500, 500, 500, 199, 199}, true},
		"in time for that":               {new(500.0), []float64{500, 500, 500, 500, 200, 200}, false},
		"tripped":                        {new(500.0), []float64{500, 50, 50, 50, 50, 50}, false},
		"with no flow to begin from":     {nil, []float64{500, 500, 0, 0, 0, 0}, false},
		"forced further than it can get": {new(0.0), []float64{500, 500, 500, -201, 500, 500}, true},
	} {
		tie := rampedGrid(nil).Ties[0]
		tie.LimitMw = c.limitMW
		if err := checkReach(tie, c.beforeMW, 2, true); errors.Is(err, ErrBeyondRamp) != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAFirstRunCannotTakeItsStatedFlowForATrip(t *testing.T) {
	grid := rampedGrid(hour(0))
	grid.Ties[0].FlowT0Mw = new(601.0)
	if err := JudgeRamps(&pb.Run{Request: &pb.SubmitRunRequest{}}, grid, grid, publish.Base{}); !errors.Is(err, ErrBeyondRamp) {
		t.Errorf("got %v", err)
	}
}
