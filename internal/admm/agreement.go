package admm

import (
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// An agreement is an Agreement over the periods that the run may change.
type agreement struct {
	FlowsMW       table
	States        []uint64
	GapBound      float64
	MismatchValue float64
}

// agreementNow reads the agreement off the confirmed answers. It takes the mean of each tie's two
// ends: both keep the tie's limits and ramps, so their mean does.
//
// With one price λ for both ends, the areas' bounds min[f + λ·x] add up to a lower bound on the
// central optimum. A residual is f(x) + λ·x less that bound, so the residuals less Σ λ·x, which is
// the value of the remaining mismatch, bound the schedule's excess cost.
func (r *Run) agreementNow() *agreement {
	found := &agreement{MismatchValue: 100 * r.TypicalPrice * r.totalMismatchMW()}
	found.FlowsMW = r.sumByTie(func(a *area, i, t int) float64 {
		return a.Ends[i].Sign * a.Latest.ExportsMW[i][t] / 2
	})
	for _, a := range r.Areas {
		found.States = append(found.States, a.State)
		found.GapBound += a.Residual - r.rowsOf(a, r.Pricing.Prices).dot(a.Latest.ExportsMW)
	}
	found.GapBound = max(found.GapBound, 0)
	trace("agreed: gap %.5g = %.5f of traded", found.GapBound, found.GapBound/r.Pricing.Traded)
	return found
}

// keepIfBetter makes the confirmed answers the run's agreement, unless it has a better one.
func (r *Run) keepIfBetter() {
	found, best := r.agreementNow(), r.Agreement
	if best == nil || found.score() < best.score() && (!r.kept() || found.GapBound < best.GapBound/roundingFactor) {
		r.Agreement = found
	}
}

// score ranks agreements. One that leans on the tolerance must be clearly cheaper to win.
func (g *agreement) score() float64 { return g.GapBound + g.MismatchValue }

// conclude ends the run, or commits again in another way if the gap is wide and time is ample.
func (r *Run) conclude() {
	if r.tooBrisk() {
		r.takeLongWay()
		return
	}
	wide := r.Agreement.GapBound > knob("wide", 0.02)*r.Pricing.Traded
	ample := r.Span-r.Left < min(r.Span/4, time.Duration(knob("extra", 3)*1e9)) && r.every(func(a *area) bool { return !r.lagging(a) })
	veryWide := r.Agreement.GapBound > knob("verywide", 0.1)*r.Pricing.Traded && r.Committing.Passes < 2 && r.Left > r.Span/2 && r.every(func(a *area) bool { return !r.lagging(a) })
	if veryWide || wide && ample && r.Committing.Passes < int(knob("passes", 6)) {
		r.startCommitting()
	} else {
		r.finish()
	}
}

func (r *Run) publishable(found *agreement) *Agreement {
	result := &Agreement{States: map[string]uint64{}, GapBound: found.GapBound, WarmStart: r.warmStart()}
	for i, a := range r.Areas {
		result.States[a.Name] = found.States[i]
	}
	for k, tie := range r.Ties {
		result.Flows = append(result.Flows, &pb.Flow{Tie: tie.Name, Mw: slices.Concat(tie.PastMW, found.FlowsMW[k])})
	}
	return result
}
