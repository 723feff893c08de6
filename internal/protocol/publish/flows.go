package publish

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// LargestLossFactor is the study files' limit too.
const LargestLossFactor = 0.2

// ToleranceMW is how far an area's plan may be from an agreed flow. The two ends of a tie are then
// within twice that of each other, which is the promise. The excess is for rounding.
const ToleranceMW = 0.25 + 1e-9

// TiesOf returns the ties that end in an area.
func TiesOf(area string, grid *pb.Grid) []*pb.Tie {
	return slices.DeleteFunc(slices.Clone(grid.GetTies()), func(tie *pb.Tie) bool {
		return tie.FromArea != area && tie.ToArea != area
	})
}

// FlowsOn returns the flows of the given ties, in their order.
func FlowsOn(ties []*pb.Tie, flows []*pb.Flow) []*pb.Flow {
	var on []*pb.Flow
	for _, tie := range ties {
		if i := slices.IndexFunc(flows, func(f *pb.Flow) bool { return f.Tie == tie.Name }); i >= 0 {
			on = append(on, flows[i])
		}
	}
	return on
}

func SameFlows(a, b []*pb.Flow) bool {
	return slices.EqualFunc(a, b, func(a, b *pb.Flow) bool { return proto.Equal(a, b) })
}

// Meets reports whether an area's plan, and the table of exports that it answered with, are within
// ToleranceMW of the agreed flows. The table has only the open periods, and may go on with market flows.
// The plan has the kept ones too, which the coordinator and the worker each take from their own records,
// and may take wrongly.
func Meets(area string, brief *pb.Brief, exportsMW []float64, planJSON []byte, agreed []*pb.Flow) bool {
	from, width := int(brief.FromPeriod), int(brief.Periods-brief.FromPeriod)
	if len(exportsMW) < len(agreed)*width || !Carries(brief, planJSON, agreed) {
		return false
	}
	for row, tie := range brief.Ties {
		sign := 1.0
		if tie.ToArea == area {
			sign = -1
		}
		if !within(sign, exportsMW[row*width:][:width], agreed[row].Mw[from:]) {
			return false
		}
	}
	return true
}

// Carries reports whether a plan is within ToleranceMW of the agreed flows, on every tie of a brief. In an unscheduled
// period nothing was agreed.
func Carries(brief *pb.Brief, planJSON []byte, agreed []*pb.Flow) bool {
	planned := PlannedFlows(planJSON)
	for _, flow := range agreed {
		for _, period := range Unscheduled(brief) {
			if own := planned[flow.Tie]; int(period) < min(len(own), len(flow.Mw), int(brief.FromPeriod)) {
				own[period] = flow.Mw[period]
			}
		}
	}
	return planned != nil && slices.EqualFunc(brief.Ties, agreed, func(tie *pb.Tie, flow *pb.Flow) bool {
		return flow.Tie == tie.Name && len(flow.Mw) == int(brief.Periods) && within(1, planned[tie.Name], flow.Mw)
	})
}

// Unscheduled returns the periods of a Brief or a PlanKey that passed with no version in force.
func Unscheduled(of interface{ GetUnscheduled() []int32 }) (periods []uint32) {
	for _, period := range of.GetUnscheduled() {
		if period >= 0 {
			periods = append(periods, uint32(period))
		}
	}
	return periods
}

// PlannedFlows returns a plan's own flows by tie, or nil if it cannot be read. It stops once it has
// them, since the megabytes about units come later.
func PlannedFlows(planJSON []byte) map[string][]float64 {
	plan, flowsMW := json.NewDecoder(bytes.NewReader(planJSON)), map[string][]float64{}
	if opening, _ := plan.Token(); opening != json.Delim('{') {
		return nil
	}
	for {
		key, err := plan.Token()
		if key == json.Delim('}') || key == "flows" && plan.Decode(&flowsMW) == nil {
			return flowsMW
		} else if err != nil || key == "flows" || plan.Decode(new(json.RawMessage)) != nil {
			return nil
		}
	}
}

// within is written so that a NaN fails.
func within(sign float64, ownMW, agreedMW []float64) bool {
	return slices.EqualFunc(ownMW, agreedMW, func(own, agreed float64) bool { return math.Abs(sign*own-agreed) <= ToleranceMW })
}
