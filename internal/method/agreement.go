package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// An agreement is an Agreement over the periods that the run may change.
type agreement struct {
	FlowsMW    table.Table
	States     []uint64
	GapBound   float64
	MismatchMW float64
	// ApartMW is for heldloops.go.
	ApartMW table.Table
	// Unavoidable is the part of the gap that every schedule has. EarlierBounds says that the run has since proven other bounds.
	Unavoidable   float64
	EarlierBounds bool
	// Score ranks agreements. One that leans on the tolerance must be clearly cheaper to win.
	Score float64
	// Held says that these are the base version's flows, and ByTwins that the engines are trying to better them alone.
	Held, ByTwins bool
	// Areas are as they confirmed it, but with the supply curves that they had when settling began.
	Areas []*area
	// EndPrices has the last that each area has stated for its plan. Appraised says that the stage for that has begun.
	EndPrices []table.Table
	Appraised bool
	// LimitPrices are those of the shared limits in a joint dispatch.
	LimitPrices table.Table
	// KeptBack lists the areas whose exact prices have yet to be recalled.
	KeptBack []int
}

// consider reads an agreement off the confirmed answers in a market, and makes it the run's best unless
// it has a better one. It takes the mean of each tie's two ends: both keep the tie's limits, so
// their mean does. It reports false if that schedule is not yet known to be deliverable, and may then have
// opened a round.
func (r *Run) consider(b *branch, m *market) bool {
	found := &agreement{GapBound: m.gap(), Unavoidable: r.Equilibrium.unavoidable(), MismatchMW: m.mismatchMW(), Held: holding(b)}
	mismatchCost := r.Settings.Improve.MismatchPrices * m.TypicalPrice * m.totalMismatchMW()
	found.Score = m.refinedGap() + mismatchCost
	found.FlowsMW = m.meanFlowsMW()
	if s := r.Base.Settled; is[*keeping](b.Stage) && r.Base.Unchanged && s.Proven { // To keep more periods makes no optimum cheaper.
		found.Unavoidable = max(found.Unavoidable, found.GapBound-s.Gap)
	}
	if !is[*keeping](b.Stage) && !(m.keepRampsAndLimits(found.FlowsMW) && m.endsCanRampFrom(found.FlowsMW)) {
		return false
	}
	for _, a := range m.Areas {
		stated := m.statementOf(a)
		found.States, found.EndPrices = append(found.States, stated.State), append(found.EndPrices, stated.Prices)
		if stated.KeptBack {
			found.KeptBack = append(found.KeptBack, a.Index)
		}
	}
	if holding(b) {
		// The base's flows yield only for a saving that is worth it, whatever the rounding of the residuals.
		rounding := m.sum(func(a *area) float64 { return lastDigit(a.Residual) })
		if is[*proving](b.Stage) { // Only their changes were rounded.
			rounding = 0
		}
		found.Score = found.GapBound - max(rounding, r.worthwhileSaving()/2)
		if !is[*keeping](b.Stage) { // New plans that miss them must not beat ones that agree.
			found.Score += mismatchCost
		}
		baseMW := r.Base.FlowsMW[:len(r.Coupling.RealTies())]
		// They stay if no plan is further from them than it may be from the mean.
		driftMW := baseMW.Minus(found.FlowsMW).Largest()
		if is[*keeping](b.Stage) || driftMW <= max(exactMW, (toleratedMW-found.MismatchMW)/2) {
			found.FlowsMW = slices.Concat(baseMW, found.FlowsMW[len(baseMW):])
		}
	}
	if !b.deliverable(m, found.FlowsMW) || twinsHaveMisled(b) {
		return false
	}
	if !holding(b) {
		r.Budget.noteAgreement()
	}
	beforeSettling := b.Attempt.Fixed
	if beforeSettling == nil {
		beforeSettling = r.Equilibrium.Market.Areas
	}
	found.Areas, found.ApartMW = m.withCurvesOf(beforeSettling).Areas, r.apartMW(m, found.FlowsMW)
	if r.staysSafe(found) {
		return true
	}
	r.noteScore(b, found.Score)
	if r.Best == nil || found.GapBound < r.LeastGap {
		r.LeastGap = found.GapBound
	}
	if r.Best == nil || found.Score < r.Best.Score {
		r.Best = found
	}
	return true
}

// meanFlowsMW are midway between the latest answers at each tie's two ends.
func (m *market) meanFlowsMW() table.Table {
	return m.sumByTie(func(a *area, i, t int) float64 { return a.Ends[i].Sign * a.Latest.ExportsMW[i][t] * a.share(i) })
}

// keepRampsAndLimits replaces means that break any by the nearest flows that do not, and reports whether the ends are near enough to those.
// An end may keep only the ramp from its own past, which may differ from the published one, and knows nothing of shared limits.
func (m *market) keepRampsAndLimits(meansMW table.Table) bool {
	kept := m.coupling.KeepsLimits(meansMW)
	for k, tie := range m.coupling.RealTies() {
		kept = kept && tie.KeepsRamps(meansMW[k])
	}
	if kept {
		return true
	}
	copy(meansMW, m.coupling.Project(meansMW))
	return m.coupling.KeepsLimits(meansMW) && m.every(func(a *area) bool {
		return m.coupling.Exports(a.Index, meansMW).Minus(a.Latest.ExportsMW).Largest() <= toleratedMW
	})
}

// endsCanRampFrom reports whether a later run could open at any period. Its first flow must then be within the tie's ramp of the
// published one, and of each end's own. So no end may be further from the schedule than that ramp, or than a plan's rounding.
func (m *market) endsCanRampFrom(flowsMW table.Table) bool {
	return m.every(func(a *area) bool {
		for i, end := range a.Ends[:a.Ties] {
			for t, mw := range flowsMW[end.Tie] {
				rampMW := m.coupling.Ties[end.Tie].RampMW[min(t+1, m.coupling.Periods-1)]
				if math.Abs(end.Sign*a.Latest.ExportsMW[i][t]-mw) > max(rampMW, limitSlackMW) {
					return false
				}
			}
		}
		return true
	})
}

// hasAgreement reports whether the run has an agreement, and prices that have passed the stopping test.
func (r *Run) hasAgreement() bool {
	return r.Best != nil && r.Equilibrium != nil && r.Equilibrium.Converged
}

// hasAgreed also counts a run that has ended on the base version's flows, without any stopping test.
func (r *Run) hasAgreed() bool { return r.hasAgreement() || r.Best != nil && r.Best.Appraised }

// publishable extends the best agreement over the past, and adds what later runs and readers need.
func (r *Run) publishable() *Agreement {
	result := &Agreement{States: map[string]uint64{}, GapBound: r.Best.provenGap(), Prices: r.tiePrices(), WarmStart: r.warmStart(), Loops: r.loopRecords()}
	result.NoGapBound, result.WideGap = r.noGapBound(), r.gapIsWide()
	for i, name := range r.Names {
		result.States[name] = r.Best.States[i]
	}
	for k, tie := range r.Coupling.RealTies() {
		result.Flows = append(result.Flows, &pb.Flow{Tie: tie.Name, Mw: slices.Concat(r.PastMW[k], r.Best.FlowsMW[k])})
	}
	result.PhysicalFlows, result.ShadowPrices = r.physicalFlows(), r.shadowPrices(result.Prices)
	return result
}
