package publish

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// An area stores a version's ties with its plan. One that has lost the plan is given them again with the version, so that
// it can still describe them to a restored coordinator. No majority confirms them, and the area makes no use of them. The
// coordinator believes them only if they match the version's voucher.

// withoutTies returns a version as every replica and every release gives it.
func withoutTies(version *pb.Version) *pb.Version {
	if len(version.GetTies()) > 0 {
		version = proto.CloneOf(version)
		version.Ties = nil
	}
	return version
}

// tiesFit keeps one replica from filling an area's store. A tie has three series, each as long as its flow, and a few names and numbers.
func tiesFit(version *pb.Version) bool {
	const namesAndNumbers = 1 << 10
	return slices.EqualFunc(version.Ties, version.Flows, func(tie *pb.Tie, flow *pb.Flow) bool {
		return tie.Name == flow.Tie && proto.Size(tie) <= 3*proto.Size(flow)+namesAndNumbers
	})
}

// withSecondHandTies completes a version of which no plan describes some ties, if its voucher proves the result. The
// version before is a source too, since its ties may not have changed.
func (t Recollections) withSecondHandTies(partial Base, parts []*pb.Holding, origin *pb.Origin, known Base, id Identity) (Base, bool) {
	var sources [][]*pb.Tie
	for _, part := range parts {
		sources = append(sources, part.Version.Ties)
	}
	sources = append(sources, known.Basis.GetGrid().GetTies())
	for first := range sources { // Each source comes last once, so a single false one does no harm.
		guess := firstOfEach(partial, slices.Concat(slices.Concat(sources[first:], sources[:first])...))
		base, whole, err := assemble(partial.Version, append(slices.Clone(parts), guess), slices.Clone(partial.Areas()))
		if err != nil || !whole {
			break
		}
		if base.Version.Origin = origin; t.voucher(id, base) != nil {
			return base, true
		}
	}
	return Base{}, false
}

// firstOfEach returns a part that has a version's own ties, and the first candidate for each other name.
func firstOfEach(partial Base, candidates []*pb.Tie) *pb.Holding {
	part, taken := &pb.Holding{Version: &pb.Version{}}, map[string]bool{}
	for _, tie := range slices.Concat(partial.Basis.Grid.Ties, candidates) {
		if !taken[tie.GetName()] {
			part.Ties, taken[tie.GetName()] = append(part.Ties, tie), true
		}
	}
	return part
}
