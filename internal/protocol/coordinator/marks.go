package coordinator

import (
	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// An earlier release removes only an outage that equals its client's in every field, and that client knows nothing
// of `booked`. So the grid keeps that mark apart, and an outage can still be ended during an upgrade or after a roll-back.

// markedOutages returns a grid's outages as clients see them.
func markedOutages(grid *pb.Grid) (outages []*pb.TieOutage) {
	for _, outage := range grid.GetOutages() {
		outages = append(outages, withMark(outage, grid.MarkedOutages))
	}
	return outages
}

// withMark returns an outage's copy among the marked ones, or else the outage itself.
func withMark(outage *pb.TieOutage, marked []*pb.TieOutage) *pb.TieOutage {
	for _, other := range marked {
		if hasOutage([]*pb.TieOutage{other}, outage) {
			return other
		}
	}
	return outage
}

// setMarksApart is the reverse of markedOutages.
func setMarksApart(grid *pb.Grid) {
	grid.MarkedOutages = nil
	for i, outage := range grid.Outages {
		if outage.Booked != nil {
			grid.MarkedOutages, grid.Outages[i] = append(grid.MarkedOutages, outage), proto.CloneOf(outage)
			grid.Outages[i].Booked = nil
		}
	}
}
