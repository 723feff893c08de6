package method

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// A conflict is so many MW that some areas lack between them in one period. Pulls has, by area, what a MW more on each tie would
// give of that, or nil.
type conflict struct {
	Period int
	MW     float64
	Pulls  [][]float64
}

// conflicts finds the least change, by squares, in what the areas can deliver that would leave room between the walls. If any one
// area makes up for all of it, no conflict remains. That is not so for one that only passes the walls with the highest multipliers,
// since it may take from one period what it gives in the next. It also returns the areas' exports without that change.
func (c *closing) conflicts(m *market) (conflicts []conflict, exportsMW []table.Table) {
	const give, hardMW, leastShare = 0.01, 1e5, 0.1
	walls := slices.DeleteFunc(slices.Clone(c.Walls), func(w wall) bool { return w.Hint })
	flowsMW, priced := m.coupling.Inside(m.FlowsMW, table.Each(walls, func(w wall) coupling.Cut {
		cut := w.cut(m, hardMW)
		cut.Give, cut.MostMW, cut.SlackMW = give, w.MostMW, cut.SlackMW/3
		return cut
	}))
	lacksMW := table.Each(m.Areas, func(a *area) table.Table { return table.Zeros(len(a.Ends), m.coupling.Periods) })
	for n, w := range walls {
		for i, row := range w.Normal {
			floats.AddScaled(lacksMW[w.Area][i][w.First:w.end()], give*priced[n].Price, row)
		}
	}
	for t := range m.coupling.Periods {
		// Neighbours that lack alike at the two ends of a tie share a conflict.
		groups := newGroups(len(m.Areas))
		for _, tie := range m.coupling.RealTies() {
			from, to := lacksMW[tie.Sides[0].Area][tie.Sides[0].End][t], lacksMW[tie.Sides[1].Area][tie.Sides[1].End][t]
			if math.Abs(from-to) < math.Abs(from+to)/4 {
				groups.join(tie.Sides[0].Area, tie.Sides[1].Area)
			}
		}
		largestMW, own := make([]float64, len(m.Areas)), make([]conflict, len(m.Areas))
		for i, lackMW := range lacksMW {
			largestMW[groups.of(i)] = max(largestMW[groups.of(i)], floats.Norm(lackMW.Column(t), math.Inf(1)))
		}
		for i, lackMW := range lacksMW {
			k, column, mostMW := &own[groups.of(i)], lackMW.Column(t), largestMW[groups.of(i)]
			if floats.Norm(column, math.Inf(1)) > leastShare*mostMW {
				if k.Pulls == nil {
					k.Period, k.Pulls = t, make([][]float64, len(m.Areas))
				}
				k.Pulls[i] = floats.ScaleTo(make([]float64, len(column)), 1/mostMW, column)
				k.MW += floats.Dot(k.Pulls[i], column)
			}
		}
		conflicts = append(conflicts, slices.DeleteFunc(own, func(k conflict) bool { return k.MW < closedMW })...)
	}
	return conflicts, table.Each(m.Areas, func(a *area) table.Table { return m.coupling.Exports(a.Index, flowsMW).Minus(lacksMW[a.Index]) })
}

func (k *conflict) areas() int {
	return len(slices.DeleteFunc(slices.Clone(k.Pulls), func(pull []float64) bool { return pull == nil }))
}
