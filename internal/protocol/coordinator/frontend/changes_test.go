package frontend

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

func TestAChangedTieHasTodaysLimitsInTheVersionsDirection(t *testing.T) {
	planned := &pb.Grid{Periods: 1, Ties: []*pb.Tie{
		{Name: "t", FromArea: "a", ToArea: "b", LimitMw: []float64{9}, ReverseLimitMw: []float64{5}, RampMw: []float64{3}},
	}}
	for name, c := range map[string]struct {
		change func(*pb.Tie)
		want   string
	}{
		"as it was":     {func(*pb.Tie) {}, ""},
		"derated":       {func(tie *pb.Tie) { tie.LimitMw[0] = 4 }, "t[4][5]"},
		"slower":        {func(tie *pb.Tie) { tie.RampMw[0] = 1 }, "t[9][5]"},
		"turned around": {func(tie *pb.Tie) { tie.FromArea, tie.ToArea = "b", "a" }, "t[5][9]"},
		"moved":         {func(tie *pb.Tie) { tie.ToArea = "c" }, "t[0][0]"},
		"renamed":       {func(tie *pb.Tie) { tie.Name = "u" }, "t[0][0]u[9][5]"},
	} {
		today, got := proto.CloneOf(planned), ""
		c.change(today.Ties[0])
		changed, _ := changedTies(planned, today, 0)
		for _, tie := range changed {
			got += fmt.Sprintf("%s%v%v", tie.Name, tie.LimitMw, tie.ReverseLimitMw)
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestATieIsChangedOtherwiseWhateverItsLimits(t *testing.T) {
	// It tripped in period 1, and the run lifted the ramps into and out of that.
	planned := &pb.Grid{Periods: 4, Ties: []*pb.Tie{{
		Name: "t", FromArea: "a", ToArea: "b", LimitMw: []float64{50, 0, 50, 50}, ReverseLimitMw: make([]float64, 4), RampMw: []float64{20, 101, 30, 20},
	}}}
	for name, c := range map[string]struct {
		change func(*pb.Tie)
		from   int
		want   bool
	}{
		"only the outage is withdrawn": {func(*pb.Tie) {}, 0, false},
		"slower":                       {func(tie *pb.Tie) { tie.RampMw[3] = 5 }, 3, true},
		"slower in a kept period":      {func(tie *pb.Tie) { tie.RampMw[0] = 5 }, 1, false},
		"quicker":                      {func(tie *pb.Tie) { tie.RampMw[3] = 40 }, 0, true},
		"without a ramp":               {func(tie *pb.Tie) { tie.RampMw = nil }, 3, true},
		"lossy":                        {func(tie *pb.Tie) { tie.LossFactor = 0.02 }, 3, true},
	} {
		today := proto.CloneOf(planned)
		tie := today.Ties[0]
		tie.LimitMw[1], tie.RampMw = 50, []float64{20, 20, 20, 20}
		c.change(tie)
		if changed, otherwise := changedTies(planned, today, c.from); len(changed) != 1 || (len(otherwise) == 1) != c.want {
			t.Errorf("%s: %v have changed, and %v in more than their limits", name, changed, otherwise)
		}
	}
}
