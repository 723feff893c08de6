package publish

import (
	"fmt"
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// Every area is told the digest of all flows. It could try out guesses of the others' against that, and a tie that is
// full or closed is easy to guess. So each tie has a salt, which only its two ends are told.

const (
	// enoughFreeFlows are too many to guess, even at a few bits each.
	enoughFreeFlows = 64
	// freeByMW is how far a flow must be from every value that a guess would try first.
	freeByMW = 0.001
)

// Salted returns the flows with their salts, which are derived as SecretOf derives a proposal's secret.
func Salted(flows []*pb.Flow, termSecret, run string) (salted []*pb.Flow) {
	for _, flow := range flows {
		salt := token("salt %q %q %q", termSecret, run, flow.Tie).Low
		salted = append(salted, &pb.Flow{Tie: flow.Tie, Mw: flow.Mw, Salt: salt})
	}
	return salted
}

// Unsalted returns the flows as readers get them.
func Unsalted(flows []*pb.Flow) (plain []*pb.Flow) {
	for _, flow := range flows {
		plain = append(plain, &pb.Flow{Tie: flow.GetTie(), Mw: flow.GetMw()})
	}
	return plain
}

// DigestToShow returns the digest for a plan's key. It has the salts only where they are needed, because a coordinator
// of an earlier release cannot then recover the version. No area can tell which of the two it has been given.
func DigestToShow(flows []*pb.Flow, grid *pb.Grid) uint64 {
	// The nameless area stands for one that joins later, and is told the keys of the versions before.
	for _, area := range append([]string{""}, grid.Areas...) {
		hidden, free := 0, 0
		for _, tie := range grid.Ties {
			if tie.FromArea != area && tie.ToArea != area {
				hidden, free = hidden+1, free+freeFlows(tie, flows)
			}
		}
		if hidden > 0 && free < enoughFreeFlows {
			return saltedDigest(flows)
		}
	}
	return Digest(flows)
}

// freeFlows counts the periods in which a tie's flow is not zero, not at a limit, and has moved, but not by its ramp.
func freeFlows(tie *pb.Tie, flows []*pb.Flow) (count int) {
	for _, flow := range FlowsOn([]*pb.Tie{tie}, flows) {
		for t := 1; t < len(flow.Mw); t++ {
			guesses := []float64{0, tie.LimitMw[t], -tie.ReverseLimitMw[t], flow.Mw[t-1]}
			if len(tie.RampMw) > 0 {
				guesses = append(guesses, flow.Mw[t-1]+tie.RampMw[t], flow.Mw[t-1]-tie.RampMw[t])
			}
			if !slices.ContainsFunc(guesses, func(mw float64) bool { return math.Abs(flow.Mw[t]-mw) < freeByMW }) {
				count++
			}
		}
	}
	return count
}

func saltedDigest(flows []*pb.Flow) uint64 {
	var named []*pb.Flow
	for _, flow := range flows {
		named = append(named, &pb.Flow{Tie: fmt.Sprintf("%s\x00%016x", flow.Tie, flow.Salt), Mw: flow.Mw})
	}
	return Digest(named)
}
