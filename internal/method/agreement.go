package method

import (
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
	// Score ranks agreements. One that leans on the tolerance must be clearly cheaper to win.
	Score float64
	// IsBase says that these are the base version's flows and plans.
	IsBase bool
}

// agreement reads one off the areas' confirmed answers. It takes the mean of each tie's two ends: both
// keep the tie's limits and ramps, so their mean does.
func (m *market) agreement() *agreement {
	found := &agreement{GapBound: m.gap(), MismatchMW: m.mismatchMW()}
	found.Score = found.GapBound + m.settings.Improve.MismatchPrices*m.TypicalPrice*m.totalMismatchMW()
	found.FlowsMW = m.sumByTie(func(a *area, i, t int) float64 { return a.Ends[i].Sign * a.Latest.ExportsMW[i][t] / 2 })
	for _, a := range m.Areas {
		found.States = append(found.States, a.State)
	}
	return found
}

// consider makes an agreement the run's best, unless it has a better one. The base version yields only
// to one that is cheaper whatever the rounding of the residuals.
func (r *Run) consider(found *agreement) {
	best := r.Best
	if best == nil || found.Score < best.Score && (!best.IsBase || found.GapBound < best.GapBound/roundingFactor) {
		r.Best = found
	}
}

func (r *Run) narrow(gap float64) bool {
	return gap <= r.Settings.Improve.NarrowGap*r.Equilibrium.ValueTraded
}

// worthAnotherAttempt weighs the gap against the wait. Much of a wide gap may be the relaxation's own,
// so the run cannot know that there is anything to gain. Without an agreement it never gives up.
func worthAnotherAttempt(b *branch) bool {
	r, s := b.run, b.run.Settings.Improve
	if r.Best == nil {
		return true
	}
	if r.Budget.late() || r.Budget.anySlow() {
		return false
	}
	gap := r.Best.GapBound / r.Equilibrium.ValueTraded
	unnoticed := r.Budget.elapsed() < min(s.UnnoticedWait, r.Budget.Span/4)
	return gap > s.WideGap && unnoticed && r.Attempts < s.MostAttempts ||
		gap > s.VeryWideGap*float64(r.Attempts*r.Attempts) && r.Attempts < s.MostAttempts/2
}

// publishable extends the best agreement over the past, and adds what later runs and readers need.
func (r *Run) publishable() *Agreement {
	result := &Agreement{States: map[string]uint64{}, GapBound: r.Best.GapBound, WarmStart: r.warmStart(), Prices: map[string]TiePrices{}}
	for i, name := range r.Names {
		result.States[name] = r.Best.States[i]
	}
	// A multiplier is what an area pays to export, so a price is its negative.
	e := r.Equilibrium
	middles := e.Prices.Map(func(k, t int) float64 { return -e.Prices[k][t] })
	spreads := e.Market.sumByTie(func(a *area, i, t int) float64 { return a.Ends[i].Sign * a.Curve.Multipliers[i][t] })
	for k, tie := range r.Coupling.Ties {
		result.Flows = append(result.Flows, &pb.Flow{Tie: tie.Name, Mw: slices.Concat(r.PastMW[k], r.Best.FlowsMW[k])})
		result.Prices[tie.Name] = TiePrices{Middle: middles[k], Spread: spreads[k]}
	}
	return result
}
