package method

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// East's marginal cost is 20 + 0.1·x at an export of x MW, and the hub's is 60 + 0.1·x. The optimum
// sends 200 MW at a price of 40, and costs −4,000.
var gapPrices = [2]float64{20, 60}

func gapCost(area int, exportMW float64) float64 { return (gapPrices[area] + 0.05*exportMW) * exportMW }

// In each case the bound is exact or nearly so, and the named term is all that keeps it true.
func TestEachTermOfTheGapBoundIsNeeded(t *testing.T) {
	const optimum = -4000
	for _, c := range []struct {
		term                   string
		exportsMW, multipliers [2]float64
	}{
		{"the residuals, when the flow is not the best", [2]float64{150, -150}, [2]float64{-40, -40}},
		{"the value of the mismatch, when more is sent than taken", [2]float64{200.2, -200}, [2]float64{-40, -40}},
		{"the coupling's bound, when each area has proven its own price", [2]float64{150, -150}, [2]float64{-35, -45}},
	} {
		t.Run(c.term, func(t *testing.T) {
			tie := &pb.Tie{Name: "t", FromArea: "east", ToArea: "hub", LimitMw: []float64{250}, ReverseLimitMw: []float64{250}}
			m := newMarket(coupling.New(&pb.Grid{Periods: 1, Areas: []string{"east", "hub"}, Ties: []*pb.Tie{tie}}, 0))
			cost := 0.0
			for i, a := range m.Areas {
				x, multiplier := c.exportsMW[i], c.multipliers[i]
				best := -(gapPrices[i] + multiplier) / 0.1
				a.Latest.ExportsMW, a.BoundMultipliers = table.Table{{x}}, table.Table{{multiplier}}
				a.Residual = gapCost(i, x) + multiplier*x - (gapCost(i, best) + multiplier*best)
				cost += gapCost(i, x)
			}
			if excess, gap := cost-optimum, m.gap(); excess < 1 || gap < excess-1e-6 || gap > 4*excess+1e-6 {
				t.Errorf("the schedule costs %g more than the optimum, and the bound is %g", excess, gap)
			}
		})
	}
}

func TestChangesRankPlansWhoseRoundedResidualsAreEqual(t *testing.T) {
	a, task := &area{}, &pb.Task{Kind: &pb.Task_Confirm{Confirm: &pb.ConfirmTask{}}}
	for _, c := range []struct {
		change *float64
		want   float64
	}{{nil, 1100}, {proto.Float64(-12), 1088}, {proto.Float64(-5), 1083}, {proto.Float64(-900), 1100}} {
		a.noteResidual(task, &pb.Answer{Status: pb.Answer_STATUS_SOLVED, Residual: 1100, ResidualChange: c.change})
		if got := a.Residual + a.Refinement; got != c.want {
			t.Errorf("the plan ranks at %g, want %g", got, c.want)
		}
	}
}
