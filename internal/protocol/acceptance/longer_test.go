package acceptance

import (
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func TestTheWholeOfALongerListIsAccepted(t *testing.T) {
	tie := &pb.Tie{Name: "t", FromArea: "a", ToArea: "b", LimitMw: []float64{1, 2, 9}, ReverseLimitMw: []float64{5, 5}, RampMw: []float64{1, 1}}
	grid := &pb.Grid{Periods: 2, PeriodMinutes: 60, Areas: []string{"a", "b"}, Ties: []*pb.Tie{tie}}
	if limits, err := limitsIn(grid, "a", ""); err != nil || limits.Ties[0].LimitMw != 9 || limits.Ties[0].ReverseLimitMw != 5 {
		t.Errorf("got %v, %v", limits, err)
	}
	tie.ReverseLimitMw = []float64{5}
	if _, err := limitsIn(grid, "a", ""); err == nil {
		t.Error("a series that is shorter than the horizon was accepted")
	}
}
