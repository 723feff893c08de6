package method

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

func TestAHoleKeepsItsEdgesAndAPlanWithinItIsAPoint(t *testing.T) {
	got := reach{{-100, 100}}.without(40, -20).with(10)
	if want := (reach{{-100, -20}, {10, 10}, {40, 100}}); !slices.Equal(got, want) {
		t.Errorf("the reach is %v", got)
	}
}

func rampingPair(periods int) *coupling.Coupling {
	series := func(mw float64) []float64 { return slices.Repeat([]float64{mw}, periods) }
	tie := &pb.Tie{Name: "ab", FromArea: "a", ToArea: "b", LimitMw: series(100), ReverseLimitMw: series(100), RampMw: series(20)}
	return coupling.New(&pb.Grid{Periods: uint32(periods), Areas: []string{"a", "b"}, Ties: []*pb.Tie{tie}}, 0)
}

func TestADetourPassesSpansThatDoNotFitTogether(t *testing.T) {
	d := detour{
		coupling: rampingPair(1), wantedMW: rows(0), mostTries: 50, slopes: []float64{1, 1},
		reaches: []reach{{{-10, 10}, {60, 80}}, {{-90, -70}, {-40, -30}}},
	}
	if flowsMW, offMW := d.find(rand.New(rand.NewPCG(1, 1)), false); offMW != 0 || math.Abs(flowsMW[0][0]-70) > exactMW {
		t.Errorf("the flow is %v, and %g MW out of reach", flowsMW, offMW)
	}
}

func TestAPeriodHasOnlyTheFlowsThatItsRampsJoinToTheDecidedOnes(t *testing.T) {
	tie := rampingPair(4).Period(1, table.Table{{50, 0, 0, 0}}, []bool{true, false, false, true}).Ties[0]
	if tie.LowMW[0] != 30 || tie.HighMW[0] != 40 {
		t.Errorf("it may carry %v to %v MW", tie.LowMW, tie.HighMW)
	}
}
