package admm

import (
	"fmt"
	"math"
	"slices"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
)

const (
	// Multipliers this many times the typical price suggest that no price can bring agreement.
	runawayFactor = 20
	// The areas' excesses must add up to more than their solvers' tolerances.
	provenExcessMW = 0.01
	// A scrutiny lasts at most so many rounds, and tries a proof after every few.
	mostScrutinyRounds, roundsPerTry = 40, 3
)

// reaching is a try at proving that even the relaxation has no agreement.
type reaching struct {
	Direction table
	Resume    stage
	// ScrutinyRounds is zero unless a scrutiny has begun. A run has one at most.
	ScrutinyRounds int
}

// suspect reports whether an area is short, or a multiplier is running away.
func (r *Run) suspect() bool {
	return !r.every(func(a *area) bool {
		return !a.short() && largest(a.Terms.Multipliers) < runawayFactor*r.TypicalPrice
	})
}

func (a *area) shortIn(t int) bool { return len(a.Short) > 0 && a.Short[t] }

func (a *area) short() bool { return slices.Contains(a.Short, true) }

// startScrutiny reports whether the run turns back to ask if even the relaxation can agree. Pricing
// stops on money, so a lack of a few MW in a large system can pass unseen. That is worth finding out
// once the first commitments have come to nothing, and not before.
func (r *Run) startScrutiny() bool {
	if r.Committing.Passes == 0 || r.Agreement != nil || r.Reaching.ScrutinyRounds > 0 ||
		r.hurried() || slices.ContainsFunc(r.Areas, r.lagging) {
		return false
	}
	for _, a := range r.Areas {
		a.Anchored = false
	}
	r.restore(r.Pricing.Converged)
	r.enter(stageScrutinise)
	return true
}

// scrutinise settles the relaxation, with growing weights, until it agrees or its prices run away.
func (r *Run) scrutinise() {
	if !r.every(idle) {
		return
	}
	r.clear()
	rounds := r.Reaching.ScrutinyRounds
	switch {
	case rounds > 0 && r.mismatchMW() <= toleratedMW && !r.anywhere((*area).shortIn), rounds >= mostScrutinyRounds:
		r.startCommitting()
	case r.StageRounds >= roundsPerTry && r.suspect():
		r.tryToDisprove(stageScrutinise)
	default:
		r.Reaching.ScrutinyRounds++
		r.ask(func(a *area) *pb.Task { return a.task(pb.Task_KIND_PRICE) })
	}
}

// tryToDisprove takes the runaway multipliers as a direction. When no agreement exists they grow
// along one that separates the areas' feasible sets (Banjac et al. 2019). The ordinary prices
// beside them would only blur it.
func (r *Run) tryToDisprove(resume stage) {
	prices := r.meanMultipliers()
	size := largest(prices)
	r.Reaching.Resume = resume
	r.Reaching.Direction = tabulate(len(r.Ties), r.Periods, func(k, t int) float64 {
		if math.Abs(prices[k][t]) <= max(0.05*size, 0.25*runawayFactor*r.TypicalPrice) {
			return 0
		}
		return prices[k][t] / size
	})
	r.enter(stageReach)
}

// reach asks each area for the least of direction·(exports − targets) that it can reach. At any
// agreement these sum to zero, so a positive sum proves that there is none (Farkas's lemma).
func (r *Run) reach() {
	if !r.poll(func(a *area) *pb.Task {
		return &pb.Task{
			Kind:        pb.Task_KIND_REACH,
			TargetsMw:   r.exportsOf(a, r.FlowsMW).flatten(),
			Multipliers: r.rowsOf(a, r.Reaching.Direction).flatten(),
		}
	}) {
		return
	}
	excessMW := 0.0
	for _, a := range r.Areas {
		excessMW += a.ExcessMW
	}
	if excessMW <= provenExcessMW {
		r.enter(r.Reaching.Resume)
		return
	}
	r.fail(Failure{Refusal: pb.Run_REFUSAL_NO_AGREEMENT, Reason: r.describeProof()})
}

// describeProof names the ties that the proof rests on, and those that cannot save an area that is short.
func (r *Run) describeProof() string {
	blamed := r.sumByTie(func(a *area, i, t int) float64 {
		if a.shortIn(t) {
			return 1
		}
		return math.Abs(r.Reaching.Direction[a.Ends[i].Tie][t])
	})
	var findings []string
	for k, tie := range r.Ties {
		if periods := r.describePeriods(func(t int) bool { return blamed[k][t] > 0 }); periods != "" {
			findings = append(findings, "tie "+tie.Name+" in "+periods)
		}
	}
	for _, a := range r.Areas {
		if a.short() {
			findings = append(findings, a.Name+" is short in "+r.describePeriods(a.shortIn))
		}
	}
	return "no agreement exists, even with fractional commitments: " + strings.Join(findings, "; ")
}

// describePeriods writes the chosen periods as ranges, numbered as the study numbers them.
func (r *Run) describePeriods(chosen func(t int) bool) string {
	var ranges []string
	count := 0
	for t := 0; t < r.Periods; t++ {
		if !chosen(t) {
			continue
		}
		first := t
		for t+1 < r.Periods && chosen(t+1) {
			t++
		}
		count += t - first + 1
		if first == t {
			ranges = append(ranges, fmt.Sprint(r.FromPeriod+t))
		} else {
			ranges = append(ranges, fmt.Sprintf("%d-%d", r.FromPeriod+first, r.FromPeriod+t))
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
