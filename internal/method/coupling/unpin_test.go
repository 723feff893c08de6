package coupling

import (
	"math"
	"slices"
	"testing"

	"tieline/internal/method/table"
)

// Every other period wants flows far beyond the ramp, so the steps over the ramps end early. One has steep curves, and room to spare.
func TestASpikeIsClearedExactlyAlthoughRampsBindElsewhere(t *testing.T) {
	const spike, wantMW, rampMW = 1000, 37, 100
	all := func(value float64) []float64 { return slices.Repeat([]float64{value}, LargeCells) }
	c, exportsMW, weights := oneTie(all(5000), all(rampMW)), all(0), all(0.001)
	for period := range spike - 10 {
		exportsMW[period] = float64(period % 2 * 4000)
	}
	for period := spike - 10; period < LargeCells; period++ {
		exportsMW[period] = wantMW
	}
	weights[spike] = 500
	curve := func(sign float64) Curve {
		own := table.Table{table.Each(exportsMW, func(mw float64) float64 { return sign * mw })}
		return Curve{ExportsMW: own, Multipliers: table.Table{all(0)}, Own: table.Table{all(0.001)}, Net: weights}
	}

	flowsMW := c.clearAfresh([]Curve{curve(1), curve(-1)}, table.Table{all(wantMW - 1)})

	if got := flowsMW[0][spike]; math.Abs(got-wantMW) > 1e-6 {
		t.Errorf("the spike's flow is %g, want %d", got, wantMW)
	}
	if c.passesRamps(flowsMW, 1e-6) {
		t.Error("the flows break the ramp")
	}
}

func TestARidgeHoldsFlowsBackWithoutAnyLoopLaw(t *testing.T) {
	// East's slope is 1 and the ridge adds 2², against the hub's 1. A difference of 60 then moves 60 / 6 MW.
	east := Curve{ExportsMW: table.Table{{0}}, Multipliers: table.Table{{-20}}, Own: table.Table{{1}}, Net: []float64{0}, Ridges: []table.Table{{{2}}}}
	hub := Curve{ExportsMW: table.Table{{0}}, Multipliers: table.Table{{-80}}, Own: table.Table{{1}}, Net: []float64{0}}
	if got := oneTie([]float64{100}, nil).clearAfresh([]Curve{east, hub}, table.Table{{0}})[0]; !near(got, []float64{10}) {
		t.Errorf("got %v, want 10 MW", got)
	}
}
