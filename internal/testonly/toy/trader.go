package toy

import (
	"cmp"
	"encoding/json"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// Trader is an area whose marginal cost rises with its net export, and which does not mind how that is divided
// among its ties. Unlike Solve, it gives a real negotiation cause to ask for offers and transits.
type Trader struct {
	// Price is its marginal cost without any export, and Slope the rise for each MW.
	Price, Slope float64
	// Fixing is added to that once its units are fixed on or off.
	Fixing float64
	// Residual is that of every plan.
	Residual float64
}

// traderState has the file in it, as Solve's state has, so that a leak would show.
type traderState struct {
	File      string
	ExportsMW []float64
}

// Solve answers a job.
func (a Trader) Solve(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
	result, task := Solve(inputs, job), job.Task
	if result.Answer.Status == pb.Answer_STATUS_BAD_INPUT {
		return result
	}
	var state traderState
	_ = json.Unmarshal(job.State, &state) // There may be none.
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
	case task.GetTransit() != nil && len(state.ExportsMW) == len(answer.ExportsMw):
		answer.Status, answer.ExportsMw = pb.Answer_STATUS_SOLVED, slices.Clone(answer.ExportsMw)
		plannedMW, askedMW := net(state.ExportsMW, width), net(answer.ExportsMw, width)
		for t := range width {
			answer.ExportsMw[t] += plannedMW[t] - askedMW[t]
		}
	}
	netMW := net(answer.ExportsMw, width)
	for i := range answer.Multipliers {
		answer.Multipliers[i] = -a.Price - a.Slope*netMW[i%width]
	}
	if task.GetPlan() != nil {
		answer.RelaxedExportsMw = answer.ExportsMw
	}
	if answer.Status == pb.Answer_STATUS_SOLVED && (task.GetPlan() != nil || task.GetTransit() != nil) {
		confirm := &pb.Task{Kind: &pb.Task_Confirm{Confirm: &pb.ConfirmTask{TargetsMw: answer.ExportsMw}}}
		result.PlanJson = Solve(inputs, &pb.Job{Run: job.Run, Task: confirm}).PlanJson
	}
	if result.PlanJson != nil || task.GetFix() != nil || task.GetSettle() != nil {
		answer.Residual = a.Residual
	}
	if len(answer.ExportsMw) > 0 {
		state.ExportsMW = answer.ExportsMw
	}
	result.State = encode(traderState{string(inputs.AreaJson), state.ExportsMW})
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
