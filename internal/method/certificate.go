package method

import (
	"fmt"
	"math"
	"slices"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// provenExcessMW is more than the solvers' tolerances can add up to.
const provenExcessMW = 0.01

// A certificate is a try at proving that even the areas' relaxations cannot agree. Each area bounds
// direction·(exports − targets) from below, whatever the cost. At any agreement those terms sum to
// zero, so a positive sum proves that there is none (Farkas's lemma).
type certificate struct {
	Direction table.Table
	ExcessMW  float64 // the sum so far
}

// mayBeInfeasible reports whether an area has a shortfall, or a multiplier is running away.
func (m *market) mayBeInfeasible() bool {
	return m.anywhere((*area).shortIn) || !m.every(func(a *area) bool {
		return a.Terms.Multipliers.Largest() < m.settings.Certify.RunawayPrices*m.TypicalPrice
	})
}

// askForCertificate takes the runaway multipliers as the direction. When no agreement exists they
// grow along one that separates the areas' feasible sets (Banjac et al. 2019). The ordinary prices
// beside them would only blur it.
func askForCertificate(b *branch) *certificate {
	m := b.Market
	prices := m.meanMultipliers()
	size := prices.Largest()
	ordinary := max(0.05*size, 0.25*m.settings.Certify.RunawayPrices*m.TypicalPrice)
	c := &certificate{Direction: prices.Map(func(k, t int) float64 {
		if math.Abs(prices[k][t]) <= ordinary {
			return 0
		}
		return prices[k][t] / size
	})}
	b.ask(func(a *area) *pb.Task {
		return &pb.Task{Kind: &pb.Task_Certify{Certify: &pb.CertifyTask{
			Direction: m.coupling.Rows(a.Index, c.Direction).Flatten(), TargetsMw: a.Terms.ExportsMW.Flatten(),
		}}}
	})
	return c
}

// proves reports whether there is a certificate and it holds, and then fails the run. Every area
// must have answered.
func (c *certificate) proves(b *branch) bool {
	if c == nil || c.ExcessMW <= provenExcessMW {
		return false
	}
	b.run.Failure = &Failure{Refusal: pb.Run_REFUSAL_NO_AGREEMENT, Reason: c.describe(b.run, b.Market)}
	return true
}

// describe names the ties that the proof rests on, and those that cannot save an area that is short.
func (c *certificate) describe(r *Run, m *market) string {
	blamed := m.sumByTie(func(a *area, i, t int) float64 {
		if a.shortIn(t) {
			return 1
		}
		return math.Abs(c.Direction[a.Ends[i].Tie][t])
	})
	var findings []string
	for k, tie := range r.Coupling.Ties {
		if periods := describePeriods(r.FromPeriod, r.Coupling.Periods, func(t int) bool { return blamed[k][t] > 0 }); periods != "" {
			findings = append(findings, "tie "+tie.Name+" in "+periods)
		}
	}
	for _, a := range m.Areas {
		if slices.Contains(a.Shortfall, true) {
			findings = append(findings, r.Names[a.Index]+" is short in "+describePeriods(r.FromPeriod, r.Coupling.Periods, a.shortIn))
		}
	}
	return "no agreement exists, even with fractional commitments: " + strings.Join(findings, "; ")
}

// describePeriods writes the chosen ones of so many open periods as ranges, numbered as in the study.
func describePeriods(fromPeriod, periods int, chosen func(t int) bool) string {
	var ranges []string
	count := 0
	for t := 0; t < periods; t++ {
		if !chosen(t) {
			continue
		}
		first := t
		for t+1 < periods && chosen(t+1) {
			t++
		}
		count += t - first + 1
		if first == t {
			ranges = append(ranges, fmt.Sprint(fromPeriod+t))
		} else {
			ranges = append(ranges, fmt.Sprintf("%d-%d", fromPeriod+first, fromPeriod+t))
		}
	}
	switch count {
	case 0:
		return ""
	case 1:
		return "period " + ranges[0]
	default:
		return "periods " + strings.Join(ranges, ", ")
	}
}
