package coupling

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/mat"

	"tieline/internal/method/table"
)

// An area's prices on its ties cannot differ at will. They all move with its own price, and in one more way for each line
// that is full. At prices that differ in any other way, it earns by passing power between its ties until something else
// is full, and its bound falls by the error times thousands of MW. The changes in its quotes show the ways that do no such
// harm. journal/fitted-prices.md has the measurements.

// Each older quote counts so much less in an area's mean, and each older change in their spread.
const meanFading, spreadFading = 0.5, 0.7

// A scatter is the mean and the covariance of an area's quotes in one period, less the prices that are to be fitted.
type scatter struct {
	mean   []float64
	spread *mat.SymDense
}

// FitToQuotes returns the prices that lie nearest to every area's recent quotes, latest first, by the Mahalanobis
// distance. The two ends of a tie that is full may differ, and it gets their mean. Any quote may be off by the noise.
func (c *Coupling) FitToQuotes(prices, flowsMW table.Table, quotes func(area int) []table.Table, noise float64) table.Table {
	offered := make([]table.Table, len(c.Ends))
	for area := range offered {
		offered[area] = c.Rows(area, prices)
	}
	fitted := table.Each(prices, slices.Clone)
	c.Each(c.Periods, func(t int) {
		scatters, joined := make([]scatter, len(c.Ends)), make([]bool, len(c.Ties))
		for area := range scatters {
			scatters[area] = scatterOf(quotes(area), offered[area], t, noise)
		}
		for k, tie := range c.Ties {
			joined[k] = tie.IsFree(flowsMW[k], t)
		}
		shifts, rents := c.fitShifts(scatters, joined)
		again := false
		for k, tie := range c.Ties {
			if !joined[k] && (rents[k] < 0 && flowsMW[k][t] == tie.HighMW[t] || rents[k] > 0 && flowsMW[k][t] == tie.LowMW[t]) && tie.LowMW[t] < tie.HighMW[t] {
				joined[k], again = true, true // It would rather not be full.
			}
		}
		if again {
			shifts, _ = c.fitShifts(scatters, joined)
		}
		for k, shift := range shifts {
			fitted[k][t] += shift
		}
	})
	return fitted
}

func scatterOf(quotes []table.Table, offered table.Table, t int, noise float64) scatter {
	const blurShare = 1e-5 // Without it, a slight conflict between two areas is resolved by a vast move along some line.
	ends := len(offered)
	if ends == 0 {
		return scatter{}
	}
	s, change := scatter{make([]float64, ends), mat.NewSymDense(ends, nil)}, mat.NewVecDense(ends, nil)
	for age := len(quotes) - 1; age >= 0; age-- {
		before := min(age+1, len(quotes)-1)
		for i := range ends {
			off := quotes[age][i][t] - offered[i][t]
			if before == age {
				s.mean[i] = off
			}
			s.mean[i] = off + meanFading*(s.mean[i]-off)
			change.SetVec(i, quotes[age][i][t]-quotes[before][i][t])
		}
		s.spread.SymRankOne(s.spread, (1-spreadFading)*math.Pow(spreadFading, float64(age)), change)
	}
	least := noise*noise + blurShare*s.spread.Trace()
	for i := range ends {
		s.spread.SetSym(i, i, s.spread.At(i, i)+least)
	}
	return s
}

// fitShifts returns the mean shift of each tie's two ends, and that of its first end less that of its second. All are
// zero if rounding leaves no solution.
func (c *Coupling) fitShifts(scatters []scatter, joined []bool) (shifts, rents []float64) {
	shifts, rents = make([]float64, len(joined)), make([]float64, len(joined))
	// A joined tie has one unknown, and any other one for each end.
	first, unknowns := make([]int, len(joined)), 0
	for k := range joined {
		if first[k], unknowns = unknowns, unknowns+2; joined[k] {
			unknowns--
		}
	}
	place := func(end End) int {
		if joined[end.Tie] || end.Sign > 0 {
			return first[end.Tie]
		}
		return first[end.Tie] + 1
	}
	normal, right := mat.NewSymDense(unknowns+1, nil), mat.NewVecDense(unknowns+1, nil)
	normal.SetSym(unknowns, unknowns, 1) // A matrix cannot be empty.
	for area, s := range scatters {
		var factors mat.Cholesky
		var weights mat.SymDense
		if s.spread != nil && (!factors.Factorize(s.spread) || factors.InverseTo(&weights) != nil) {
			return shifts, rents
		}
		for i, end := range c.Ends[area] {
			for j, other := range c.Ends[area] {
				p, q := place(end), place(other)
				if right.SetVec(p, right.AtVec(p)+weights.At(i, j)*s.mean[j]); p <= q {
					normal.SetSym(p, q, normal.At(p, q)+weights.At(i, j))
				}
			}
		}
	}
	if factors := (mat.Cholesky{}); factors.Factorize(normal) && factors.SolveVecTo(right, right) == nil {
		for k := range joined {
			from, to := right.AtVec(place(End{k, 1})), right.AtVec(place(End{k, -1}))
			shifts[k], rents[k] = (from+to)/2, from-to
		}
	}
	return shifts, rents
}
