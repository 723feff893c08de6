package publish

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
)

// ToleranceMW is how far an area's plan may be from an agreed flow. The two ends of a tie are then
// within twice that of each other, which is the promise. The excess is for rounding.
const ToleranceMW = 0.25 + 1e-9

// Digest identifies a set of flows, in whatever order they are listed.
func Digest(flows []*pb.Flow) uint64 {
	var encoded []byte
	for _, flow := range slices.SortedFunc(slices.Values(flows), byTie) {
		encoded = append(append(encoded, flow.Tie...), 0)
		for _, mw := range flow.Mw {
			encoded = binary.BigEndian.AppendUint64(encoded, math.Float64bits(mw))
		}
	}
	sum := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(sum[:])
}

func byTie(a, b *pb.Flow) int { return strings.Compare(a.Tie, b.Tie) }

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

// Meets reports whether an area's plan, and the table of exports that it answered with, are within
// ToleranceMW of the agreed flows. The table has only the open periods. The plan has the kept ones too,
// which the coordinator and the worker each take from their own records, and may take wrongly.
func Meets(area string, brief *pb.Brief, exportsMW []float64, planJSON []byte, agreed []*pb.Flow) bool {
	var plan struct {
		FlowsMW map[string][]float64 `json:"flows"`
	}
	from, periods := int(brief.FromPeriod), int(brief.Periods)
	width := periods - from
	if len(agreed) != len(brief.Ties) || len(exportsMW) != len(agreed)*width || json.Unmarshal(planJSON, &plan) != nil {
		return false
	}
	for row, tie := range brief.Ties {
		sign := 1.0
		if tie.ToArea == area {
			sign = -1
		}
		mw := agreed[row].Mw
		if agreed[row].Tie != tie.Name || len(mw) != periods ||
			!within(1, plan.FlowsMW[tie.Name], mw) || !within(sign, exportsMW[row*width:][:width], mw[from:]) {
			return false
		}
	}
	return true
}

// within is written so that a NaN fails.
func within(sign float64, ownMW, agreedMW []float64) bool {
	return slices.EqualFunc(ownMW, agreedMW, func(own, agreed float64) bool { return math.Abs(sign*own-agreed) <= ToleranceMW })
}
