package method

import (
	"maps"
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// The whole state of a large run is many times what one write can store. Its checkpoint therefore has only what is dear
// to recompute: the prices, the best agreement, and where the first attempt stands. The unit commitments are in the
// areas' states, so a new leader repeats at most the open round. journal/small-checkpoints.md has the measurements.

// essentials is what such a checkpoint holds.
type essentials struct {
	// Run has at most its main branch, which has no stage if that cannot be resumed.
	Run Run
	// Whole says that nothing had to be left out after all.
	Whole bool
}

func (r *Run) essentials() essentials {
	e := essentials{Run: *r}
	run := &e.Run
	run.Branches = nil
	if r.Equilibrium != nil {
		run.Equilibrium = new(*r.Equilibrium)
		run.Equilibrium.Market = r.Equilibrium.Market.thinned(false)
	}
	if r.Best != nil {
		run.Best = new(*r.Best)
		run.Best.Areas = nil
	}
	if len(r.Branches) == 0 {
		return e
	}
	main := r.Branches[0].interrupted()
	if run.Branches = []*branch{main}; r.canPublish() {
		run.Equilibrium.Market.continueFrom(r.Branches[0].Market)
	} else if main.Stage == nil {
		run.Repricing, run.SlowCalls = r.publicStage() != pb.Progress_STAGE_PRICE, slowCalls{}
	}
	return e
}

// interrupted returns a thin copy of the branch, in which only the slow areas' plans are still awaited.
func (b *branch) interrupted() *branch {
	r, thin := b.run, &branch{Round: b.Round}
	if thin.Stage = withoutOpenRound(b.Stage); thin.Stage == nil || b.Attempt.Move != nil || b.Attempt.Traded {
		thin.Stage = nil
		if r.Equilibrium == nil {
			thin.Market = b.Market.thinned(false)
		}
		return thin
	}
	thin.StageRounds, thin.Attempt, thin.Calls = b.StageRounds, b.Attempt, map[int]*call{}
	thin.Attempt.Fixed, thin.Attempt.FromBase = nil, maps.Clone(b.Attempt.FromBase)
	m := b.Market.copy()
	for i, open := range b.Calls {
		if a, task := m.Areas[i], open.Task.task; a.StandIn && searches(task) {
			thin.Calls[i] = open
		} else if task.GetConfirm() != nil {
			if a.Confirmed, a.Latest.ExportsMW = false, a.Terms.ExportsMW; task.GetConfirm().GetFromBase() {
				thin.Attempt.FromBase[i] = true
			}
		}
	}
	thin.Market = m.thinned(b.Stage.name() == confirmStage)
	return thin
}

// withoutOpenRound returns a stage that can go on although only some areas have answered, or nil.
func withoutOpenRound(s stage) stage {
	switch s := s.(type) {
	case *pricing:
		p := *s
		p.Heard, p.Test = nil, nil
		return &p
	case *fixing:
		f := *s
		if f.Below, f.Turns = nil, (turns{Failed: true}); f.Repriced == 0 || s.Turns.Taken > 0 {
			f.Rung = f.RungBelow // An area that has already taken a rung has nothing more to fix when it is asked again.
		}
		return &f
	case *planning, *settling, *confirming, *closing:
		return s
	}
	return nil
}

// thinned leaves out the tables that the next round replaces, or that can be worked out from the curves. Plans
// are kept, if at all, by their distances from the targets, since nearly all of those are zero.
func (m *market) thinned(withPlans bool) *market {
	m = m.copy()
	m.forgetQuotes()
	if m.RampRents = rounded(m.RampRents); !withPlans {
		m.FlowsMW = rounded(m.FlowsMW)
	}
	for _, a := range m.Areas {
		if a.OffMW = nil; withPlans && called(a) {
			a.OffMW = a.Terms.ExportsMW.Map(func(i, t int) float64 { return math.Round(a.offTargetMW(i, t)*0x1p30) / 0x1p30 })
		}
		if called(a) {
			a.Latest, a.Stated, a.BoundMultipliers = point{}, statement{}, nil
		}
		a.Curve = point{rounded(a.Curve.ExportsMW), rounded(a.Curve.Multipliers)}
		a.Lines, a.Terms, a.Firmness, a.MarginalCosts = lineCheck{}, point{}, rounded(a.Firmness), nil
		if a.Penalty.Net != nil {
			weights := rounded(table.Table{a.Penalty.Net, a.Penalty.Split})
			a.Penalty = penalty{weights[0], weights[1]}
		}
	}
	return m
}

// rounded keeps six digits, which gob stores in half the room.
func rounded(values table.Table) table.Table {
	return values.Map(func(i, t int) float64 {
		return math.Float64frombits((math.Float64bits(values[i][t]) + 1<<31) >> 32 << 32)
	})
}

// refill works out the tables that thinned has left out.
func (r *Run) refill(m *market, withPlans bool) {
	m.setFlows(m.FlowsMW)
	for _, a := range m.Areas {
		if a.Terms.Multipliers = a.Curve.Multipliers; a.StandIn {
			continue
		}
		if a.Latest = a.Curve; withPlans {
			a.Latest.ExportsMW, a.OffMW = a.OffMW.Map(func(i, t int) float64 { return a.Terms.ExportsMW[i][t] + a.OffMW[i][t] }), nil
		}
		if r.Equilibrium != nil {
			a.BoundMultipliers = r.Coupling.Rows(a.Index, r.Equilibrium.Prices)
		}
	}
	if !withPlans && !slices.ContainsFunc(m.Areas, func(a *area) bool { return a.Penalty.Net == nil }) {
		m.clear()
	}
}

func (r *Run) resume() {
	if r.Equilibrium != nil {
		r.refill(r.Equilibrium.Market, false)
	}
	if len(r.Branches) == 0 {
		return
	}
	main := r.Branches[0]
	r.refill(main.Market, main.Stage != nil && main.Stage.name() == confirmStage)
	switch {
	case main.Stage != nil:
		main.Attempt.Fixed = main.Market.copy().Areas
	case r.Best != nil && r.Best.Appraised, r.canPublish() && !worthAnotherAttempt(main):
		r.Branches, r.Best.Appraised = nil, false
		r.appraise(main)
		return
	case r.canPublish():
		main.Stage = startMoreAttempts(main)
	default:
		r.Equilibrium, r.Best, r.Attempts = nil, nil, 0
		main.Market.forgetStates()
		main.follow(started)
	}
	r.advance()
}
