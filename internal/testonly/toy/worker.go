package toy

import (
	"cmp"
	"encoding/json"
	"hash/crc32"
	"slices"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
)

// price is every area's marginal cost, at any export.
const price = 30

// limitMW is every tie's, in both directions.
const limitMW = 2000

// Plan is what a toy worker confirms.
type Plan struct {
	Run         string
	StartUnixMS int64 `json:",omitempty"`
	// Data is the area's file and patch as the worker saw them.
	Data    string
	FlowsMW map[string][]float64 `json:"flows"`
}

// Grid has a tie from each area to the next, and three periods.
func Grid(areas ...string) *pb.Grid {
	grid := &pb.Grid{Periods: 3, PeriodMinutes: 60, Areas: areas}
	limit := slices.Repeat([]float64{limitMW}, int(grid.Periods))
	for i := range len(areas) - 1 {
		from, to := areas[i], areas[i+1]
		grid.Ties = append(grid.Ties, &pb.Tie{
			Name: from + "-" + to, FromArea: from, ToArea: to, Kind: pb.Tie_KIND_AC, LimitMw: limit, ReverseLimitMw: limit,
		})
	}
	return grid
}

// Terms returns the targets and multipliers of any task whose answer has exports.
func Terms(task *pb.Task) (targetsMW, multipliers []float64) {
	terms := cmp.Or(task.GetPrice().GetTerms(), task.GetFix().GetTerms(), task.GetSettle().GetTerms(), task.GetPlan().GetTerms())
	confirm, keep := task.GetConfirm(), task.GetKeep()
	return slices.Concat(terms.GetTargetsMw(), confirm.GetTargetsMw(), keep.GetTargetsMw(), task.GetQuote().GetTargetsMw()),
		slices.Concat(terms.GetMultipliers(), confirm.GetMultipliers(), keep.GetMultipliers())
}

// Solve meets any target, and can stand in for an area in a real negotiation too. Like a real
// worker, it takes the past from the area's own base plan.
func Solve(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
	if job.Frozen != nil {
		return solveFrozen(inputs, job)
	}
	brief, task := inputs.Brief, job.Task
	var base Plan
	if len(inputs.AreaJson) == 0 || brief.FromPeriod > 0 && json.Unmarshal(inputs.BasePlanJson, &base) != nil {
		failure := "unusable files: " + string(inputs.AreaJson)
		return &pb.FinishJobRequest{Job: job.Id, Answer: &pb.Answer{Status: pb.Answer_STATUS_BAD_INPUT}, Failure: failure}
	}
	result := &pb.FinishJobRequest{Job: job.Id, State: inputs.AreaJson, Answer: &pb.Answer{Status: pb.Answer_STATUS_SOLVED}}
	targetsMW, _ := Terms(task)
	if task.GetBound() == nil && task.GetCertify() == nil && task.GetOffer() == nil {
		result.Answer.ExportsMw, result.Answer.Multipliers = targetsMW, slices.Repeat([]float64{price}, len(targetsMW))
		result.Answer.ExcessMw = float64(crc32.ChecksumIEEE([]byte(job.Run)) % 997) // Only the toy negotiation reads it.
	}
	if task.GetPlan() != nil {
		result.Answer.RelaxedExportsMw, result.Answer.Bounded = targetsMW, true
	}
	if task.GetKeep().GetTerms() != nil {
		result.Answer.RelaxedExportsMw = task.GetKeep().GetTerms().GetTargetsMw()
	}
	data := string(inputs.AreaJson) + string(inputs.PatchJson)
	switch {
	case task.GetKeep() != nil && (json.Unmarshal(inputs.BasePlanJson, &base) != nil || base.Data != data):
		result.Answer.Status = pb.Answer_STATUS_NOT_CONFIRMED
	case task.GetKeep() != nil, task.GetConfirm() != nil, task.GetPlan() != nil:
		plan := Plan{Run: job.Run, StartUnixMS: brief.StartUnixMs, Data: data, FlowsMW: map[string][]float64{}}
		width := int(brief.Periods - brief.FromPeriod)
		for row, tie := range brief.Ties {
			mw := make([]float64, brief.FromPeriod)
			if past := base.FlowsMW[tie.Name]; len(mw) > 0 && past != nil {
				copy(mw, past[min(int((brief.StartUnixMs-base.StartUnixMS)/brief.PeriodMs), len(past)):])
			}
			for _, export := range targetsMW[row*width:][:width] {
				mw = append(mw, sign(inputs.Area, tie)*export)
			}
			plan.FlowsMW[tie.Name] = mw
		}
		result.PlanJson, result.Answer.EndPrices = encode(plan), slices.Repeat([]float64{price}, len(targetsMW))
	case task.GetAppraise() != nil:
		result.Answer.EndPrices = slices.Repeat([]float64{price}, len(task.ProposedPrices))
	}
	return result
}

// Tripped is a key of an area's file, which then has no plan at the flows of its older files.
const Tripped = "tripped"

func solveFrozen(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
	var base Plan
	plan := Plan{Run: job.Run, StartUnixMS: job.Frozen.Brief.StartUnixMs, Data: string(inputs.AreaJson) + string(inputs.PatchJson), FlowsMW: map[string][]float64{}}
	if json.Unmarshal(job.Frozen.BasePlanJson, &base) != nil || base.Data != plan.Data && strings.Contains(plan.Data, Tripped) {
		return &pb.FinishJobRequest{Job: job.Id, Answer: &pb.Answer{Status: pb.Answer_STATUS_NOT_CONFIRMED}, Failure: plan.Data}
	}
	for _, flow := range job.Frozen.Flows {
		plan.FlowsMW[flow.Tie] = flow.Mw
	}
	result := &pb.FinishJobRequest{Job: job.Id, Answer: &pb.Answer{Status: pb.Answer_STATUS_SOLVED}, PlanJson: encode(plan)}
	var before Plan
	if json.Unmarshal(job.Frozen.EveOfPlanJson, &before) == nil {
		plan.StartUnixMS -= job.Frozen.Brief.PeriodMs
		for tie, mw := range plan.FlowsMW {
			plan.FlowsMW[tie] = slices.Concat(before.FlowsMW[tie], mw)[len(mw)-1:][:len(mw)]
		}
		result.EvePlanJson = encode(plan)
	}
	return result
}
