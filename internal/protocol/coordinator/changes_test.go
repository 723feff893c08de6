package coordinator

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
		for _, tie := range changedTies(planned, today) {
			got += fmt.Sprintf("%s%v%v", tie.Name, tie.LimitMw, tie.ReverseLimitMw)
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
