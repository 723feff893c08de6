package method

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

func TestALargeGridIsAllowedTheStepsThatWereMeasuredOnIt(t *testing.T) {
	for name, c := range map[string]struct {
		ties, periods int
		reactance     *float64
		least, most   time.Duration
	}{
		"a small study":                    {3, 24, proto.Float64(0.1), 0, time.Second},
		"a slow area with a hundred ties":  {300, 48, nil, 2 * 25 * time.Second, 5 * time.Minute},
		"sixty areas with ramps and loops": {150, 96, proto.Float64(0.1), 20 * 25 * time.Second, trialDeadline},
	} {
		grid := &pb.Grid{Periods: uint32(c.periods), Ties: slices.Repeat([]*pb.Tie{{Reactance: c.reactance}}, c.ties)}
		if got := LongestStep(grid, trialDeadline); got < c.least || got > c.most {
			t.Errorf("%s: %v", name, got)
		}
	}
}
