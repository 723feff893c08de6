package controlroom

import (
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/publish"
)

// The coordinator holds nothing private to an area, but it has been told more than the area's
// neighbours have. These functions take that out of what an area is shown. The area is "" for
// the coordination service, which sees it all.

// ownPrices keeps the prices on an area's own ties.
func ownPrices(area string, grid *pb.Grid, prices []*pb.Price) []*pb.Price {
	if area == "" {
		return prices
	}
	own := publish.TiesOf(area, grid)
	return slices.DeleteFunc(prices, func(price *pb.Price) bool {
		return !slices.ContainsFunc(own, func(tie *pb.Tie) bool { return tie.Name == price.Tie })
	})
}

// Redact takes out of each run, in place, the reason that says which areas are short and when.
func Redact(area string, runs ...*pb.Run) {
	for _, run := range runs {
		if area != "" && run.GetRefusal() == pb.Run_REFUSAL_NO_AGREEMENT {
			run.Reason, run.AreasAtFault = "the areas found no flows that all of them can meet", nil
		}
	}
}

// RedactSlots takes out the reason of each refused slot, in place. Its run has what an area may know.
func RedactSlots(area string, slots []*pb.Slot) {
	for _, slot := range slots {
		if area != "" && slot.State == pb.Slot_STATE_REFUSED {
			slot.Reason = ""
		}
	}
}
