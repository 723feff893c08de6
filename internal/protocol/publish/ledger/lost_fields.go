package ledger

import (
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// unkeptFields are those of a version's detail that no area keeps. A backup or an archive may still have some.
var unkeptFields = strings.Fields(`
	run.request.key run.request.deadline run.request.start run.request.rewrite_past run.request.improvement
	run.from_period_chosen run.submitted_by run.grid_revision run.slot.state
	grid.gate_closure_minutes grid.stated_reverse_limits grid.outages grid.forgotten_outages grid.leaving_areas grid.former_areas`)

// nameLostFields makes a detail say what a restore has lost of it, and takes out what the restore only had to assume.
func nameLostFields(detail *pb.GetDetailResponse, basis *records.Basis) {
	run := detail.Run
	if run.Id != "" && !slices.Contains(run.Warnings, publish.RebuiltInRestore) && run.NoGapBound != publish.LostInRestore {
		return
	}
	lost, doubtful := []string{"run.progress", "run.warnings"}, slices.Clone(unkeptFields)
	if run.NoGapBound == publish.LostInRestore {
		lost = append(lost, "run.gap_bound", "run.wide_gap", "run.frozen_gap_bound")
	}
	if detail.LimitsLost {
		doubtful = append(doubtful, "grid.limits", "run.shadow_prices")
	}
	if slices.ContainsFunc(detail.Grid.GetTies(), func(tie *pb.Tie) bool { return tie.Reactance != nil }) {
		doubtful = append(doubtful, "physical_flows")
	}
	lost = append(lost, slices.DeleteFunc(doubtful, func(path string) bool { return isSet(detail.ProtoReflect(), path) })...)
	for _, tie := range detail.Grid.GetTies() {
		if slices.Contains(basis.GetCopiedTies(), tie.Name) {
			tie.LimitMw = slices.Repeat([]float64{math.NaN()}, len(tie.LimitMw))
			tie.ReverseLimitMw, tie.RampMw, tie.FlowT0Mw = tie.LimitMw, nil, nil
			lost = append(lost, "grid.ties."+tie.Name, "flows."+tie.Name+".prices", "prices."+tie.Name)
		}
	}
	detail.LostFields = lost
}

func isSet(message protoreflect.Message, path string) bool {
	name, rest, nested := strings.Cut(path, ".")
	field := message.Descriptor().Fields().ByName(protoreflect.Name(name))
	return message.Has(field) && (!nested || isSet(message.Get(field).Message(), rest))
}
