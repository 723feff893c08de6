package publish

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// An area that is held or absent keeps its plan, and its ties are frozen: they keep the flows of the version before.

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

// FixedInService is Fixed for a run's power flow, which would take a tie with a reactance for open wherever it is to carry nothing.
func FixedInService(tie *pb.Tie, flowsMW []float64) *pb.Tie {
	const negligibleMW = 1e-9
	fixed := Fixed(tie, flowsMW)
	for period, mw := range fixed.LimitMw {
		if tie.Reactance != nil && mw == 0 && (tie.LimitMw[period] != 0 || tie.ReverseLimitMw[period] != 0) {
			fixed.ReverseLimitMw[period] = max(fixed.ReverseLimitMw[period], negligibleMW)
		}
	}
	return fixed
}

// FrozenFlows returns a version's flows over a horizon that begins `shift` periods later, where they go on with their
// tails. It leaves out any that does not reach so far.
func FrozenFlows(flows []*pb.Flow, shift int) (shifted []*pb.Flow) {
	for _, flow := range flows {
		if shift == 0 {
			shifted = append(shifted, flow)
		} else if 0 < shift && shift <= len(flow.TailMw) {
			mw, was := slices.Concat(flow.Mw, flow.TailMw)[shift:][:len(flow.Mw)], flow.Prices
			rolled := func(prices []float64) []float64 { return KeptPast(prices[min(shift, len(prices)):], len(mw)) }
			prices := &pb.EndPrices{FromPerMwh: rolled(was.GetFromPerMwh()), ToPerMwh: rolled(was.GetToPerMwh()), Agreed: make([]bool, len(mw))}
			copy(prices.Agreed, was.GetAgreed()[min(shift, len(was.GetAgreed())):])
			shifted = append(shifted, &pb.Flow{Tie: flow.Tie, Mw: mw, TailMw: flow.TailMw[shift:], Prices: prices})
		}
	}
	return shifted
}

// Reopens reports whether a run opens periods that a version kept, whose horizon began `shift` periods earlier. That
// version's end prices took them as given, so they need not be a frozen plan's marginal costs any more.
func Reopens(version *pb.Version, shift, first int) bool {
	return shift+first < int(version.GetOrigin().GetFromPeriod())
}

// WithoutTails returns flows as clients see them. A tail is no part of the schedule.
func WithoutTails(flows []*pb.Flow) (shown []*pb.Flow) {
	for _, flow := range flows {
		shown = append(shown, &pb.Flow{Tie: flow.Tie, Mw: flow.Mw, Prices: flow.Prices})
	}
	return shown
}

// SameMW reports whether two lists have the same ties, flows and tails, whatever their prices.
func SameMW(a, b []*pb.Flow) bool {
	return slices.EqualFunc(a, b, func(a, b *pb.Flow) bool {
		return a.Tie == b.Tie && slices.Equal(a.Mw, b.Mw) && slices.Equal(a.TailMw, b.TailMw)
	})
}
