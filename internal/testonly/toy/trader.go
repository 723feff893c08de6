package toy

import (
	"cmp"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// Trader is an area whose marginal cost rises with its net export, and which does not mind how that is divided
// among its ties. Unlike Solve, it gives a real negotiation cause to ask for offers, and has a band.
type Trader struct {
	// Price is its marginal cost without any export, and Slope the rise for each MW.
	Price, Slope float64
	// Fixing is added to that once its units are fixed on or off.
	Fixing float64
	// Residual is that of every plan.
	Residual float64
}

// Solve answers a job.
func (a Trader) Solve(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
	result, task := Solve(inputs, job), job.Task
	if result.Answer.Status == pb.Answer_STATUS_BAD_INPUT {
		return result
	}
	answer, width := result.Answer, int(inputs.Brief.Periods-inputs.Brief.FromPeriod)
	if task.GetPrice() == nil && task.GetQuote() == nil && task.GetPlan() == nil && task.GetKeep() == nil {
		a.Price += a.Fixing
	}
	switch terms := cmp.Or(task.GetPrice().GetTerms(), task.GetFix().GetTerms(), task.GetSettle().GetTerms(), task.GetPlan().GetTerms()); {
	case terms != nil:
		answer.ExportsMw = a.bestExports(terms, width)
	case task.GetOffer() != nil:
		for i, shift := range task.GetOffer().Shifts {
			answer.OfferedMw = append(answer.OfferedMw, (shift-task.GetOffer().Multipliers[i%width]-a.Price)/a.Slope)
		}
	}
	netMW := net(answer.ExportsMw, width)
	for i := range answer.Multipliers {
		answer.Multipliers[i] = -a.Price - a.Slope*netMW[i%width]
	}
	if task.GetPlan() != nil {
		answer.RelaxedExportsMw = answer.ExportsMw
	}
	answer.NoSolverCall, answer.HasBand = task.InBand, !task.InBand && (task.GetPlan() != nil || task.GetConfirm() != nil)
	if answer.Status == pb.Answer_STATUS_SOLVED && task.GetPlan() != nil {
		confirm := &pb.Task{Kind: &pb.Task_Confirm{Confirm: &pb.ConfirmTask{TargetsMw: answer.ExportsMw}}}
		result.PlanJson = Solve(inputs, &pb.Job{Run: job.Run, Task: confirm}).PlanJson
	}
	if result.PlanJson != nil || task.GetFix() != nil || task.GetSettle() != nil {
		answer.Residual = a.Residual
	}
	return result
}

// bestExports minimises the area's cost plus the terms, within the limits of the ties of Grid.
func (a Trader) bestExports(terms *pb.Terms, width int) []float64 {
	exportsMW, netMW := slices.Clone(terms.TargetsMw), net(terms.TargetsMw, width)
	weight := func(i int) float64 { return max(terms.TieWeights[i], 1e-9) }
	for t := range width {
		var softness, pullMW float64
		for i := t; i < len(exportsMW); i += width {
			softness, pullMW = softness+1/weight(i), pullMW+terms.Multipliers[i]/weight(i)
		}
		slope := a.Slope + terms.NetWeights[t]
		marginal := (a.Price + a.Slope*netMW[t] - slope*pullMW) / (1 + slope*softness)
		for i := t; i < len(exportsMW); i += width {
			exportsMW[i] = min(max(exportsMW[i]-(marginal+terms.Multipliers[i])/weight(i), -limitMW), limitMW)
		}
	}
	return exportsMW
}

// net sums a table over its ties.
func net(tableMW []float64, width int) []float64 {
	netMW := make([]float64, width)
	for i, mw := range tableMW {
		netMW[i%width] += mw
	}
	return netMW
}
