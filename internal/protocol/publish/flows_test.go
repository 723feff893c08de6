package publish

import (
	"math"
	"strings"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func TestMeets(t *testing.T) {
	brief := &pb.Brief{Periods: 3, FromPeriod: 1, Ties: []*pb.Tie{
		{Name: "in", FromArea: "south", ToArea: "north"},
		{Name: "out", FromArea: "north", ToArea: "west"},
	}}
	agreed := []*pb.Flow{{Tie: "in", Mw: []float64{999, 10, 20}}, {Tie: "out", Mw: []float64{999, 30, 40}}}
	const plan = `{"flows": {"in": [999, 10, 20], "out": [999.25, 30, 40]}}`
	for name, test := range map[string]struct {
		exportsMW []float64
		want      bool
	}{
		"exactly":              {[]float64{-10, -20, 30, 40}, true},
		"at the tolerance":     {[]float64{-10.25, -19.75, 30.25, 39.75}, true},
		"beyond the tolerance": {[]float64{-10, -20, 30, 40.251}, false},
		"with the wrong sign":  {[]float64{10, 20, 30, 40}, false},
		"with a NaN":           {[]float64{-10, math.NaN(), 30, 40}, false},
		"with a tie missing":   {[]float64{-10, -20}, false},
	} {
		if got := Meets("north", brief, test.exportsMW, []byte(plan), agreed); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
	for _, wrong := range [][2]string{{"999,", "685,"}, {"999.25", "999.26"}, {"40", "41"}, {", 20", ""}, {`"in"`, `"inn"`}, {"}}", ""}} {
		if plan := strings.Replace(plan, wrong[0], wrong[1], 1); Meets("north", brief, []float64{-10, -20, 30, 40}, []byte(plan), agreed) {
			t.Errorf("took the plan %s", plan)
		}
	}
}
