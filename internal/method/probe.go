package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

const (
	// A probe's bids let the price move by this share of itself over the area's tie capacity.
	probeSlope = 0.4
	// The twins are believed once their flows promise no more than this share of the value traded over the engines' last plans.
	probeTolerance = 2.5e-3
	// Otherwise they are given up after so many probes.
	mostProbes = 4
)

// probing has each engine whose twin is approximate plan once, against soft bids around the prices on which the twins
// have agreed. Its area corrects the twin by that plan, and pricing goes on.
type probing struct{}

func twinsAreUntried(b *branch) bool {
	return slices.ContainsFunc(b.run.Twins, func(t twin) bool { return t.approximate() && t.Probe.ExportsMW == nil })
}

// needsProbe is the stopping test on the engines' own answers: the product of their primal and dual residuals.
func needsProbe(b *branch) bool {
	if twinsAreUntried(b) {
		return true
	}
	m, gain := b.Market, 0.0
	for _, a := range m.Areas {
		own := b.run.Twins[a.Index]
		for t := 0; own.approximate() && t < m.coupling.Periods; t++ {
			product := 0.0
			for i := range a.Ends {
				product += (a.Terms.ExportsMW[i][t] - own.Probe.ExportsMW[i][t]) * (a.Terms.Multipliers[i][t] - own.Probe.Multipliers[i][t])
			}
			gain += math.Abs(product) / 2
		}
	}
	return gain > probeTolerance*m.valueTraded()
}

func startProbing(b *branch) stage {
	r := b.run
	if slices.ContainsFunc(r.Twins, func(t twin) bool { return t.Probes >= mostProbes }) {
		return priceWithoutTwins(b)
	}
	r.Equilibrium, r.Best = nil, nil
	return &probing{}
}

func (*probing) name() stageName { return probeStage }

func (*probing) step(b *branch) event {
	if b.StageRounds > 0 {
		return finished
	}
	b.askOnly(func(a *area) bool { return b.run.Twins[a.Index].approximate() }, func(a *area) *pb.Task {
		m, terms := b.Market, a.terms()
		terms.TieWeights = a.Terms.ExportsMW.Map(func(_, t int) float64 {
			return probeSlope * float64(a.Ties) * m.usualPrice(a, a.Terms.Multipliers, t) / 2 / max(a.CapacityMW, 1)
		}).Flatten()
		clear(terms.NetWeights) // A bid is for one tie alone.
		return &pb.Task{Kind: &pb.Task_Plan{Plan: &pb.PlanTask{
			Terms: terms, Premiums: make([]float64, len(terms.TieWeights)), Exploring: true, Probe: true,
		}}}
	})
	return pending
}

func (*probing) learn(b *branch, a *area, _ *pb.Task, answer *pb.Answer) {
	t := &b.run.Twins[a.Index]
	t.Probe, t.Probes = b.Market.readPoint(a, answer.GetExportsMw(), answer.GetMultipliers()), t.Probes+1
}
