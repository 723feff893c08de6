package gridrules

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

var midnight = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func hour(h float64) *timestamppb.Timestamp {
	return timestamppb.New(midnight.Add(time.Duration(h * float64(time.Hour))))
}

// rampedGrid has one tie of 500 MW, which ramps by 100 MW in each of six hours.
func rampedGrid(start *timestamppb.Timestamp, outages ...*pb.TieOutage) *pb.Grid {
	every := func(mw float64) []float64 { return slices.Repeat([]float64{mw}, 6) }
	tie := &pb.Tie{LimitMw: every(500), ReverseLimitMw: every(500), RampMw: every(100)}
	return &pb.Grid{Periods: 6, PeriodMinutes: 60, Start: start, Ties: []*pb.Tie{tie}, Outages: outages}
}

// marks has an x for each closed period, or an X if the ramp into it is lifted too.
func marks(tie *pb.Tie) (marks string) {
	for period, ramp := range tie.RampMw {
		closed := tie.LimitMw[period] == 0 && tie.ReverseLimitMw[period] == 0
		marks += map[[2]bool]string{{false, false}: "-", {false, true}: "^", {true, false}: "x", {true, true}: "X"}[[2]bool{closed, ramp > 100}]
	}
	return marks
}

func versionCarrying(mw float64) publish.Base {
	return publish.Base{
		Version: &pb.Version{Key: &pb.PlanKey{StartUnixMs: midnight.UnixMilli()}, Flows: []*pb.Flow{{Mw: slices.Repeat([]float64{mw}, 6)}}},
		Basis:   &records.Basis{Grid: rampedGrid(hour(0))},
	}
}

// The outage was recorded afterwards, so the tie jumps only to its new limit, as after any narrowing.
func TestATieThatCarriedPowerThroughItsOutageIsNotReturning(t *testing.T) {
	grid := rampedGrid(hour(0), &pb.TieOutage{From: hour(0), Until: hour(2)})
	grid.Ties[0].LimitMw[2] = 10
	if got := marks(WithOutages(grid, 2, versionCarrying(300)).Ties[0]); got != "xx----" {
		t.Errorf("got %s", got)
	}
	grid.Ties[0].LimitMw[2] = -200
	if got := marks(WithOutages(grid, 2, versionCarrying(0)).Ties[0]); got != "xx^---" {
		t.Errorf("for a true return to a forced flow, got %s", got)
	}
}

func TestADescentThatIsExactlyOnTimeIsNoTrip(t *testing.T) {
	for mw, want := range map[float64]string{300: "---xxx", -300.004: "---xxx", 300.1: "---Xxx"} {
		if got := marks(WithOutages(rampedGrid(hour(0), &pb.TieOutage{From: hour(3)}), 1, versionCarrying(mw)).Ties[0]); got != want {
			t.Errorf("from %v MW: got %s, want %s", mw, got, want)
		}
	}
}

func TestATieRampsDownForAnOutageIfItCanAndOtherwiseTrips(t *testing.T) {
	carrying := versionCarrying(-250)
	forced := rampedGrid(hour(0), &pb.TieOutage{From: hour(1), Until: hour(3)})
	forced.Ties[0].ReverseLimitMw[3] = -200
	for name, test := range map[string]struct {
		grid *pb.Grid
		from int
		want string
	}{
		"at once":               {rampedGrid(hour(0), &pb.TieOutage{From: hour(1)}), 1, "-Xxxxx"},
		"before the run":        {rampedGrid(hour(0), &pb.TieOutage{From: hour(1)}), 3, "-xxXxx"},
		"too soon to ramp":      {rampedGrid(hour(0), &pb.TieOutage{From: hour(2)}), 1, "--Xxxx"},
		"with time to ramp":     {rampedGrid(hour(0), &pb.TieOutage{From: hour(3)}), 1, "---xxx"},
		"in parts of hours":     {rampedGrid(hour(0), &pb.TieOutage{From: hour(3.9), Until: hour(4.1)}), 1, "---xx-"},
		"twice":                 {rampedGrid(hour(0), &pb.TieOutage{From: hour(1), Until: hour(2)}, &pb.TieOutage{From: hour(4)}), 1, "-X--xx"},
		"across a roll":         {rampedGrid(hour(4), &pb.TieOutage{From: hour(1), Until: hour(7)}), 0, "Xxx---"},
		"from before any times": {rampedGrid(hour(4), &pb.TieOutage{FromPeriod: 3}), 0, "Xxxxxx"},
		"with a forced return":  {forced, 1, "-Xx^--"},
		"of another tie":        {rampedGrid(hour(0), &pb.TieOutage{Tie: "other", From: hour(1)}), 1, "------"},
	} {
		if got := marks(WithOutages(test.grid, test.from, carrying).Ties[0]); got != test.want {
			t.Errorf("%s: got %s, want %s", name, got, test.want)
		}
	}
}

func TestATieThatMustCarryAFlowReturnsNoFasterThanThatTakes(t *testing.T) {
	for _, limits := range [][2]float64{{500, -160}, {-160, 500}} {
		grid := rampedGrid(hour(0), &pb.TieOutage{From: hour(0), Until: hour(2)})
		grid.Ties[0].LimitMw[2], grid.Ties[0].ReverseLimitMw[2] = limits[0], limits[1]
		if got := WithOutages(grid, 0, versionCarrying(0)).Ties[0].RampMw; !slices.Equal(got, []float64{100, 100, 160, 100, 100, 100}) {
			t.Errorf("with limits of %v its ramps are %v", limits, got)
		}
	}
}

func TestATieReturnsFastEnoughForTheFlowThatItMustCarryLater(t *testing.T) {
	grid := rampedGrid(hour(0), &pb.TieOutage{From: hour(0), Until: hour(2)})
	grid.Ties[0].ReverseLimitMw = []float64{-160, -160, -160, -160, -450, -450}
	if got := WithOutages(grid, 0, versionCarrying(0)).Ties[0].RampMw[2]; got != 250 {
		t.Errorf("its ramp on its return is %v", got)
	}
}

func TestATieThatReturnsAsTheHorizonBeginsAllowsForALaterFlowToo(t *testing.T) {
	grid := rampedGrid(hour(2), &pb.TieOutage{From: hour(0), Until: hour(2)})
	grid.Ties[0].ReverseLimitMw = []float64{-160, -160, -450, -450, -450, -450}
	if got := WithOutages(grid, 0, versionCarrying(0)).Ties[0].RampMw[0]; got != 250 {
		t.Errorf("its ramp on its return is %v", got)
	}
	grid.Outages[0].Until = hour(1)
	if got := WithOutages(grid, 0, versionCarrying(0)).Ties[0].RampMw[0]; got != 100 {
		t.Errorf("an hour after its return its ramp is %v", got)
	}
}

func TestATieTripsFromItsInitialFlow(t *testing.T) {
	grid, none := rampedGrid(nil, &pb.TieOutage{FromPeriod: 1, UntilPeriod: 3}), publish.Base{Version: &pb.Version{}}
	for want, initial := range map[string]*float64{"-xx---": nil, "-Xx---": proto.Float64(201)} {
		grid.Ties[0].FlowT0Mw = initial
		if got := marks(WithOutages(grid, 0, none).Ties[0]); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAnOutageIsTheSameWithOrWithoutItsMark(t *testing.T) {
	booked := true
	held := []*pb.TieOutage{{Tie: "link", FromPeriod: 3, Booked: &booked}}
	if !HasOutage(held, &pb.TieOutage{Tie: "link", FromPeriod: 3}) || HasOutage(held, &pb.TieOutage{Tie: "link", FromPeriod: 4}) {
		t.Error("a client that does not know of the mark cannot name the outage")
	}
}

func TestOnlyTheOldestPastOutagesAreForgotten(t *testing.T) {
	for _, c := range []struct{ past, ahead, kept int }{{200, 5, 200}, {203, 5, 200}, {200, 900, 100}, {2, 1001, 0}} {
		var outages []*pb.TieOutage
		for i := range c.ahead + c.past { // The oldest come last.
			outages = append(outages, &pb.TieOutage{Until: hour(float64(c.ahead - i))})
		}
		got := withoutOldest(slices.Clone(outages), func(o *pb.TieOutage) bool { return !o.Until.AsTime().After(midnight) })
		if !slices.Equal(got, outages[:c.ahead+c.kept]) {
			t.Errorf("%+v: %d outages remain", c, len(got))
		}
	}
}

func TestARunThatGoesBackToAForgottenOutageOfATieIsRefused(t *testing.T) {
	grid := rampedGrid(nil)
	for day := range pastOutagesKept + 2 {
		grid.Outages = append(grid.Outages, &pb.TieOutage{From: hour(float64(24*day + 1)), Until: hour(float64(24*day + 2))})
		ForgetOldest(grid, func(*pb.TieOutage) bool { return true })
	}
	for start, refused := range map[float64]bool{-5: false, -4: true, 0: true, 24: true, 25: true, 26: false, 48: false} {
		grid.Start = hour(start)
		_, err := GridAfter(grid, 0, publish.Base{Version: &pb.Version{}})
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "from 2030-01-01T01:00:00Z until 2030-01-02T02:00:00Z") {
			t.Errorf("from hour %v: %v", start, err)
		}
	}
	for from, refused := range map[int]bool{1: true, 2: true, 3: false} {
		if err := checkOutagesKnown(grid, publish.HorizonOf(grid, hour(24)), from); (err != nil) != refused {
			t.Errorf("from period %d: %v", from, err)
		}
	}
}
