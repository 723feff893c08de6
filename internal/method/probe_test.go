package method

import (
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func TestAProbeIsReadByTheStageThatAskedForIt(t *testing.T) {
	grid, _ := day{areas: 2, units: 4, periods: 2, largestMW: 400, spread: 0.4, load: 0.6, limitMW: 200}.study(1)
	r := New(Problem{Grid: grid})
	b := r.Branches[0]
	a := b.Market.Areas[0]
	zeros := make([]float64, len(a.Ends)*r.Coupling.Periods)
	terms := &pb.Terms{TargetsMw: zeros, Multipliers: zeros}
	b.Stage = &probing{}
	b.learn(a, &pb.Task{Kind: &pb.Task_Plan{Plan: &pb.PlanTask{Terms: terms, Probe: true}}},
		&pb.Answer{Status: pb.Answer_STATUS_SOLVED, ExportsMw: zeros, RelaxedExportsMw: zeros, Multipliers: zeros})
	if r.Twins[0].Probes != 1 || a.Plan != nil {
		t.Errorf("it counts %d probes, and has the plan %v", r.Twins[0].Probes, a.Plan)
	}
}
