package admm

import (
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// Flows must not swing without cause. So the areas check their plans of the base version against
// today's data, and if all still hold they are the run's first agreement, which only a provably
// cheaper one replaces. Its gap is proven afresh, on today's data: first at the inherited prices,
// and if that leaves it wide, again once the prices have converged.

const (
	// Rounding a residual up to two digits raises it by at most this factor.
	roundingFactor = 1.1
	// A gap below this share of the value traded is not worth more rounds.
	negligibleGap = 5e-4
)

// standingFlows returns the base's flows over the open periods, or nil if they break today's limits.
func (r *Run) standingFlows(base []*pb.Flow) table {
	const noiseMW = 1e-6
	var flows table
	for _, tie := range r.Ties {
		k := slices.IndexFunc(base, func(flow *pb.Flow) bool { return flow.GetTie() == tie.Name })
		if k < 0 || len(base[k].GetMw()) != r.FromPeriod+r.Periods {
			return nil
		}
		row := slices.Clone(base[k].GetMw()[r.FromPeriod:])
		for t, mw := range row {
			if mw < tie.LowMW[t]-noiseMW || mw > tie.HighMW[t]+noiseMW {
				return nil
			}
		}
		flows = append(flows, row)
	}
	return flows
}

func (r *Run) keep() {
	if !r.poll(func(a *area) *pb.Task {
		return &pb.Task{
			Kind:        pb.Task_KIND_KEEP,
			TargetsMw:   r.exportsOf(a, r.Base.FlowsMW).flatten(),
			Multipliers: r.rowsOf(a, r.Pricing.Prices).flatten(),
		}
	}) {
		return
	}
	standing := r.baseAgreement()
	if standing == nil {
		r.Base.FlowsMW = nil
	}
	switch {
	case standing != nil && standing.GapBound <= max(negligibleGap*r.valueTraded(), roundingFactor*r.Base.AttainedGap):
		if r.Pricing.Converged == nil {
			r.Pricing.Converged = r.snapshot() // the inherited prices are still good
		}
		r.Agreement, r.Base.States = standing, standing.States
		r.finish()
	case r.Pricing.Converged == nil:
		r.enter(stagePrice)
	default:
		if standing != nil && (r.Agreement == nil || r.kept() || standing.GapBound <= r.Agreement.GapBound) {
			r.Agreement, r.Base.States = standing, standing.States
		}
		r.startCommitting()
	}
}

// leavePricing moves on from converged prices.
func (r *Run) leavePricing() {
	if r.Base.FlowsMW != nil {
		r.enter(stageKeep)
	} else {
		r.startCommitting()
	}
}

// baseAgreement returns the base version as an agreement, or nil if some area's plan has fallen.
// These residuals value the targets, which cancel between a tie's ends, so they simply add up.
func (r *Run) baseAgreement() *agreement {
	standing := &agreement{FlowsMW: r.Base.FlowsMW}
	for _, a := range r.Areas {
		if !a.Stands {
			return nil
		}
		standing.States = append(standing.States, a.State)
		standing.GapBound += a.Residual
	}
	return standing
}

// kept reports whether the run's agreement is the base version.
func (r *Run) kept() bool { return slices.Equal(r.Agreement.States, r.Base.States) }
