package method

import (
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// The whole state of a large run is many times what one write can store. Its checkpoint therefore has only what is dear
// to recompute: the prices, and the best agreement. A new leader takes up pricing from there, as after a lost state, and
// can publish that agreement at any time. journal/small-checkpoints.md has the measurements.

// essentials is what such a checkpoint holds.
type essentials struct {
	// Run has no branches, and its equilibrium has no market.
	Run shared
	// Market is the equilibrium's or else the main branch's, with little more than the supply curves.
	Market *market
	// Over says that the run has its outcome.
	Over bool
}

func (r *Run) essentials() essentials {
	e := essentials{Run: r.shared, Over: len(r.Branches) == 0}
	run := &e.Run
	run.Branches, run.Equilibrium, run.Best, run.Doubted, run.SlowCalls = nil, nil, nil, nil, slowCalls{}
	switch {
	case r.Equilibrium != nil:
		e.Market = r.Equilibrium.Market.curvesAlone()
	case !e.Over:
		e.Market = r.Branches[0].Market.curvesAlone()
	}
	if r.hasAgreed() {
		equilibrium, best := *r.Equilibrium, *r.Best
		equilibrium.Market, best.Areas = nil, nil
		run.Equilibrium, run.Best = &equilibrium, &best
	} else if !e.Over {
		run.Attempts, run.LastGainAt = 0, 0
	}
	if !e.Over {
		run.Repricing = r.publicStage() != pb.Progress_STAGE_PRICE
	}
	return e
}

// curvesAlone leaves out the tables that the next round replaces, or that can be worked out from the curves.
func (m *market) curvesAlone() *market {
	m = m.copy()
	m.FlowsMW, m.RampRents = rounded(m.FlowsMW), nil
	m.forgetStates() // A gateway may have dropped them by the time that the checkpoint is read.
	for _, a := range m.Areas {
		a.Curve = point{rounded(a.Curve.ExportsMW), rounded(a.Curve.Multipliers)}
		a.Terms, a.Latest, a.Stated = point{}, point{}, statement{}
		a.OffMW, a.BoundMultipliers, a.MarginalCosts, a.Firmness, a.AskedBefore, a.PlannedBeforeMW = nil, nil, nil, nil, nil, nil
	}
	return m
}

// rounded keeps seven digits, which gob stores in two thirds of the room.
func rounded(values table.Table) table.Table {
	if values == nil {
		return nil
	}
	return values.Map(func(i, t int) float64 { return float64(float32(values[i][t])) })
}

func (e essentials) resume() *Run {
	r := &Run{shared: e.Run}
	if e.Market == nil { // It has failed.
		r.link()
		return r
	}
	main := &branch{Market: e.Market, Round: r.Round}
	if r.Branches = []*branch{main}; r.Equilibrium != nil {
		r.Equilibrium.Market = e.Market
	}
	r.link()
	for _, a := range e.Market.Areas {
		a.Latest = a.Curve
		if r.Equilibrium != nil {
			a.BoundMultipliers = r.Coupling.Rows(a.Index, r.Equilibrium.Prices)
		}
	}
	if !slices.ContainsFunc(e.Market.Areas, func(a *area) bool { return a.Penalty.Net == nil }) {
		e.Market.clear()
	}
	main.Market, r.Budget.ReliefEnds = e.Market.copy(), 0
	switch {
	case e.Over:
		r.Branches = nil
	case r.Best != nil && r.Best.Appraised:
		r.Branches, r.Best.Appraised = nil, false
		r.appraise(main)
	default:
		main.follow(stateLost)
		r.advance()
	}
	return r
}
