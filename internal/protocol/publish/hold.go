package publish

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// HoldBranch is the branch in which an area is asked whether it can be held, beside any call that it has open.
const HoldBranch = MostBranches - 1

// IsHeld reports whether a tie ends in one of the held areas.
func IsHeld(tie *pb.Tie, held []string) bool {
	return slices.Contains(held, tie.FromArea) || slices.Contains(held, tie.ToArea)
}

// HeldSuffix tells apart the names of things that differ only in which areas are held. It is empty for none.
func HeldSuffix(held []string) string {
	if len(held) == 0 {
		return ""
	}
	return fmt.Sprintf("-held-%.8x", sha256.Sum256([]byte(strings.Join(held, "\x00"))))
}

// Fixed returns a copy of a tie whose limits allow the given flows and no others. It has no ramps, which
// those flows keep only within a solver's tolerance.
func Fixed(tie *pb.Tie, flowsMW []float64) *pb.Tie {
	tie = proto.CloneOf(tie)
	tie.RampMw = nil
	for period, mw := range flowsMW[:min(len(flowsMW), len(tie.LimitMw))] {
		tie.LimitMw[period], tie.ReverseLimitMw[period] = mw, -mw
	}
	return tie
}
