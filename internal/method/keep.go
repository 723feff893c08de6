package method

import (
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// keeping is there because flows must not swing without cause. The areas check their plans of the base
// version against today's data. If all still hold they are the run's first agreement, which only a
// provably cheaper one replaces. Its gap is proven on today's data: first at the inherited prices,
// and if that leaves it wide, again once the prices have converged.
type keeping struct {
	// Plans are copies of the areas, whose latest answers are their plans of the base version.
	Plans []*area
}

func baseMayStand(b *branch) bool { return b.run.Base.FlowsMW != nil }

func startKeeping(*branch) stage { return &keeping{} }

func (*keeping) name() stageName { return keepStage }

func (k *keeping) step(b *branch) event {
	r, m := b.run, b.Market
	if k.Plans == nil {
		b.ask(func(a *area) *pb.Task {
			if r.Equilibrium == nil {
				a.BoundMultipliers = r.Coupling.Rows(a.Index, r.Base.Prices)
			}
			return &pb.Task{Kind: &pb.Task_Keep{Keep: &pb.KeepTask{
				TargetsMw: r.Coupling.Exports(a.Index, r.Base.FlowsMW).Flatten(), Multipliers: a.BoundMultipliers.Flatten(),
			}}}
		})
		k.Plans = m.copy().Areas
	}
	if !b.idle() {
		return pending
	}
	plans := m.with(k.Plans)
	if !plans.every(confirmed) {
		r.Base.FlowsMW = nil
		return finished
	}
	standing := plans.agreement()
	standing.FlowsMW, standing.IsBase = r.Base.FlowsMW, true
	enough := standing.GapBound <= max(r.Settings.Warm.NegligibleGap*m.valueTraded(), roundingFactor*r.Base.AttainedGap)
	if enough && r.Equilibrium == nil { // The inherited prices are still good.
		r.Equilibrium = &equilibrium{Market: m.copy(), Prices: r.Base.Prices, ValueTraded: m.valueTraded()}
	}
	if r.Equilibrium != nil {
		r.Best = standing
	}
	if enough {
		return goodEnough
	}
	return finished
}

func (k *keeping) learn(b *branch, a *area, _ *pb.Task, answer *pb.Answer) {
	plan := k.Plans[a.Index]
	b.Market.record(plan, answer)
	plan.State, plan.Residual, plan.Confirmed = a.State, a.Residual, answer.GetStatus() == pb.Answer_STATUS_SOLVED
}

// standingFlows returns the base's flows over the open periods, or nil if they break today's limits.
func (r *Run) standingFlows(base []*pb.Flow) table.Table {
	const noiseMW = 1e-6
	var flowsMW table.Table
	for _, tie := range r.Coupling.Ties {
		whole := flowOn(tie, base)
		if len(whole) != r.FromPeriod+r.Coupling.Periods {
			return nil
		}
		for t, mw := range whole[r.FromPeriod:] {
			if mw < tie.LowMW[t]-noiseMW || mw > tie.HighMW[t]+noiseMW {
				return nil
			}
		}
		flowsMW = append(flowsMW, whole[r.FromPeriod:])
	}
	return flowsMW
}
