package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// The prices that prove a bound are not always fit to publish. Any price between those of its two ends shows that
// a full tie should be full, so the stopping test passes long after the ends' own prices have moved away.

// publishedPrices returns each tie's price, and the price at its second end less that at its first. Where pricing
// has converged and the tie is free, that is the price of the bound. Otherwise it is halfway between the ends' own,
// and NaN if one of those is not known.
func (e *equilibrium) publishedPrices() (middles, spreads table.Table) {
	m := e.Market
	multiplier := func(a *area, i, t int) float64 {
		if quoted := e.Quoted[a.Index]; quoted != nil {
			return quoted[i][t]
		}
		if !e.Converged || !m.isFull(a.Ends[i].Tie, t) {
			return a.Curve.Multipliers[i][t]
		}
		if a.Unpriced {
			return math.NaN()
		}
		if a.WithoutRents != nil {
			return a.WithoutRents[i][t]
		}
		if a.Plan != nil && a.Plan.Multipliers != nil {
			return a.Plan.Multipliers[i][t]
		}
		return a.Latest.Multipliers[i][t]
	}
	means := m.sumByTie(func(a *area, i, t int) float64 { return multiplier(a, i, t) * a.share(i) })
	// A multiplier is what an area pays to export, so a price is its negative.
	middles = means.Map(func(k, t int) float64 {
		if e.Converged && !m.isFull(k, t) {
			return -e.Prices[k][t]
		}
		return -means[k][t]
	})
	spreads = m.sumByTie(func(a *area, i, t int) float64 { return a.Ends[i].Sign * multiplier(a, i, t) })
	if sharp := e.Sharp; sharp != nil {
		isSharp := func(t int) bool { return sharp.Periods[t] }
		return splice(isSharp, sharp.Middles, middles), splice(isSharp, sharp.Spreads, spreads)
	}
	return middles, spreads
}

func (m *market) isFree(k, t int) bool { return m.coupling.Ties[k].IsFree(m.FlowsMW[k], t) }

// isFull reports whether a limit or a ramp holds the market's flow, or the latest answers of both ends. Those agree
// at any price between their own, so pricing can end while the market's flow is still just inside.
func (m *market) isFull(k, t int) bool {
	tie := m.coupling.Ties[k]
	endIsHeld := func(side int) bool {
		a, i := m.Areas[tie.Sides[side].Area], tie.Sides[side].End
		if i >= a.Ties || a.Latest.ExportsMW == nil {
			return false
		}
		flowsMW := a.Latest.ExportsMW[i : i+1].Map(func(_, t int) float64 { return a.Ends[i].Sign * a.Latest.ExportsMW[i][t] })[0]
		return !tie.IsFree(flowsMW, t) && math.Abs(flowsMW[t]-m.FlowsMW[k][t]) < (tie.HighMW[t]-tie.LowMW[t])/4
	}
	return !m.isFree(k, t) || len(tie.Sides) == 2 && endIsHeld(0) && endIsHeld(1)
}

// baseIsFull is isFull for a run that would keep the base version's flows, which its inherited market only comes near.
func (b *branch) baseIsFull(k, t int) bool {
	flowsMW := b.run.Base.FlowsMW
	return !b.Market.isFree(k, t) || k < len(flowsMW) && !b.Market.coupling.Ties[k].IsFree(flowsMW[k], t)
}

// hasFullTie reports whether one of the area's ties is ever full.
func (m *market) hasFullTie(a *area, isFull func(k, t int) bool) bool {
	for t := range m.coupling.Periods {
		if slices.ContainsFunc(a.Ends[:a.Ties], func(end coupling.End) bool { return isFull(end.Tie, t) }) {
			return true
		}
	}
	return false
}

// noteQuote keeps an area's latest multipliers, on today's data, for a run that may end on inherited prices. On
// ties that are not full, `otherwise` counts instead.
func (b *branch) noteQuote(a *area, answer *pb.Answer, otherwise table.Table) {
	e := b.run.Equilibrium
	if e.Quoted == nil {
		e.Quoted = map[int]table.Table{}
	}
	e.Quoted[a.Index] = a.Latest.Multipliers.Map(func(i, t int) float64 {
		switch {
		case !b.baseIsFull(a.Ends[i].Tie, t):
			return otherwise[i][t]
		case answer.GetNoPrices():
			return math.NaN()
		}
		return a.Latest.Multipliers[i][t]
	})
}

// notePlansPrices is for a slow area that is asked only to confirm. On a free tie its plan is often at a kink, where
// its multipliers say little, and there the bound vouches for the inherited price.
func (b *branch) notePlansPrices(a *area, answer *pb.Answer) {
	if e := b.run.Equilibrium; !e.Converged && e.Quoted[a.Index] == nil {
		b.noteQuote(a, answer, e.Market.Areas[a.Index].Curve.Multipliers)
	}
}
