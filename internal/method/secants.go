package method

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"

	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// With its units fixed, an area's curve is flat in the few directions in which its marginal units move its flows, and nearly vertical in the
// others. No weights on single rows can say that, but the changes between its answers show it. Let A and B be the covariances of those in
// its exports and in its multipliers. The weights W that solve W·A·W = B are the true ones wherever the changes fit any, and are positive
// definite even where they cross a kink. The clearing takes those, while the areas are sent the usual ones. journal/secants.md has the measurements.

const (
	// An area's curve is fitted to so many changes. Each older one counts so much less.
	mostSecants, secantFading = 12, 0.85
	// The curve without them counts as much as a change of this share of theirs. Its own are joined by a share of the mean area's.
	priorShare, othersShare = 0.01, 0.01
	// Without them, its net export and its market flows are so many times as stiff as the weights that it is sent.
	netStiffness, marketStiffness = 3.0, 10.0
	// A direction in which the fit is within this factor of that curve is left as it was.
	leastBend = 2.0
)

// secants has the changes between an area's answers in one period, each in a row. Their size is the sum of their squares, in money.
type secants struct {
	exportsMW, multipliers table.Table
	size                   float64
}

// recentAnswers are those of an area that steers, latest first. With none, its curve stays as it is.
type recentAnswers []point

func (answers recentAnswers) then(latest point) recentAnswers {
	return append(recentAnswers{latest}, answers[:min(len(answers), mostSecants)]...)
}

// fittedCurves lays the areas' curves along the ridges that their answers show, and then fits them to the secants, except in some periods.
func (m *market) fittedCurves(answers []recentAnswers, leftOut []bool) []coupling.Curve {
	c, curves, changes := m.coupling, make([]coupling.Curve, len(m.Areas)), make([][]secants, len(m.Areas))
	c.Each(len(curves), func(n int) {
		a, own := m.Areas[n], answers[n]
		quotes := table.Each(own[:min(len(own), mostQuotes)], func(p point) table.Table { return p.Multipliers[:a.Ties] })
		if curves[n] = m.alongRidges(m.curve(a), quotes); len(own) > 1 {
			changes[n], curves[n].Valleys = secantsOf(own, a.weights()), make([]table.Table, c.Periods)
		}
	})
	c.Each(c.Periods, func(t int) {
		const roundingSize = 1e-6 // in typical prices times MW
		mean := 0.0
		for _, own := range changes {
			if own != nil {
				mean += own[t].size / float64(len(changes))
			}
		}
		for n, own := range changes {
			if own != nil && !leftOut[t] {
				own[t].bend(&curves[n], t, math.Sqrt(priorShare*priorShare*(own[t].size+othersShare*mean)+roundingSize*m.TypicalPrice))
			}
		}
	})
	return curves
}

// secantsOf returns those of each period.
func secantsOf(answers []point, weights table.Table) []secants {
	byPeriod := make([]secants, len(weights[0]))
	for t := range byPeriod {
		s := secants{exportsMW: table.Zeros(len(answers)-1, len(weights)), multipliers: table.Zeros(len(answers)-1, len(weights))}
		for age, before := range answers[1:] {
			after, share := answers[age], math.Pow(secantFading, float64(age))
			for i, weight := range weights {
				mw, price := share*(after.ExportsMW[i][t]-before.ExportsMW[i][t]), share*(after.Multipliers[i][t]-before.Multipliers[i][t])
				s.exportsMW[age][i], s.multipliers[age][i], s.size = mw, price, s.size+mw*mw*weight[t]+price*price/weight[t]
			}
		}
		byPeriod[t] = s
	}
	return byPeriod
}

// bend adds the ridges and valleys that fit one period of a curve to the secants, and uses those up. It works where that curve's
// weights are the identity and the noise is one. The covariances then differ from the identity only in the span of the secants.
func (s secants) bend(c *coupling.Curve, t int, noise float64) {
	c.Net[t] *= netStiffness
	for _, row := range c.Own[len(c.Own)-c.MarketFlows:] {
		row[t] *= marketStiffness
	}
	root := rootOf(c, t)
	for n := range s.exportsMW {
		floats.Scale(1/noise, root.transposedTimes(s.exportsMW[n]))
		floats.Scale(1/noise, root.divide(s.multipliers[n]))
	}
	basis := basisOf(slices.Concat(s.exportsMW, s.multipliers))
	if len(basis) == 0 {
		return
	}
	factors, directions := secantWeights(covariance(s.exportsMW, basis), covariance(s.multipliers, basis))
	for j, factor := range factors {
		direction := make([]float64, len(c.Own))
		for i, axis := range basis {
			floats.AddScaled(direction, math.Sqrt(math.Abs(factor-1))*directions.At(i, j), axis)
		}
		if factor > leastBend {
			c.Ridges[t] = append(c.Ridges[t], root.times(direction))
		} else if factor < 1/leastBend {
			c.Valleys[t] = append(c.Valleys[t], root.times(direction))
		}
	}
}

// basisOf returns an orthonormal basis that leaves out no more of any vector than the noise, which is one.
func basisOf(vectors table.Table) (basis table.Table) {
	rests := table.Each(vectors, slices.Clone)
	for {
		squares := table.Each(rests, func(rest []float64) float64 { return floats.Dot(rest, rest) })
		n := floats.MaxIdx(squares)
		if !(squares[n] > 1) {
			return basis
		}
		axis := floats.ScaleTo(make([]float64, len(rests[n])), 1/math.Sqrt(squares[n]), rests[n])
		for _, rest := range rests {
			floats.AddScaled(rest, -floats.Dot(rest, axis), axis)
		}
		basis = append(basis, axis)
	}
}

// covariance is that of the vectors and the noise, in a basis.
func covariance(vectors, basis table.Table) *mat.SymDense {
	parts := table.Of(len(basis), len(vectors), func(i, n int) float64 { return floats.Dot(basis[i], vectors[n]) })
	sums := mat.NewSymDense(len(basis), nil)
	for i, one := range parts {
		for j, other := range parts[:i] {
			sums.SetSym(i, j, floats.Dot(one, other))
		}
		sums.SetSym(i, i, 1+floats.Dot(one, one))
	}
	return sums
}

// secantWeights returns the eigenvalues and the eigenvectors of the W that solves W·A·W = B, or none if the numbers fail.
// With A = Uᵀ·U, that is U⁻¹·(U·B·Uᵀ)^½·U⁻ᵀ.
func secantWeights(a, b *mat.SymDense) ([]float64, *mat.Dense) {
	var factors mat.Cholesky
	if !factors.Factorize(a) {
		return nil, nil
	}
	var inner, half, weights mat.Dense
	inner.Product(factors.RawU(), b, factors.RawU().T())
	values, vectors := eigen(&inner)
	if values == nil || half.Solve(factors.RawU(), vectors) != nil {
		return nil, nil
	}
	half.Apply(func(_, j int, entry float64) float64 { return entry * math.Sqrt(math.Sqrt(max(values[j], 1))) }, &half)
	weights.Mul(&half, half.T())
	return eigen(&weights)
}

func eigen(symmetric *mat.Dense) (values []float64, vectors *mat.Dense) {
	var found mat.EigenSym
	if raw := symmetric.RawMatrix(); found.Factorize(mat.NewSymDense(raw.Rows, raw.Data), true) {
		values, vectors = found.Values(nil), &mat.Dense{}
		found.VectorsTo(vectors)
	}
	return values, vectors
}

// A root is a matrix L for which L·Lᵀ is a curve's weights in one period. It is a diagonal, and then a stretch along an axis
// for the net export and for each ridge. Its methods overwrite their vector and return it.
type root struct {
	diagonal, stretches []float64
	axes                table.Table
}

func rootOf(c *coupling.Curve, t int) (r root) {
	r.diagonal = table.Each(c.Own.Column(t), math.Sqrt)
	net := slices.Repeat([]float64{math.Sqrt(c.Net[t])}, len(c.Own)-c.MarketFlows)
	for _, ridge := range append(table.Table{net}, c.Ridges[t]...) {
		axis := r.divide(slices.Concat(ridge, make([]float64, len(c.Own)-len(ridge))))
		if square := floats.Dot(axis, axis); square > 0 {
			floats.Scale(1/math.Sqrt(square), axis)
			r.axes, r.stretches = append(r.axes, axis), append(r.stretches, math.Sqrt(1+square))
		}
	}
	return r
}

func (r root) times(vector []float64) []float64 {
	for n, axis := range slices.Backward(r.axes) {
		stretch(vector, axis, r.stretches[n])
	}
	return floats.MulTo(vector, vector, r.diagonal)
}

func (r root) transposedTimes(vector []float64) []float64 {
	floats.Mul(vector, r.diagonal)
	for n, axis := range r.axes {
		stretch(vector, axis, r.stretches[n])
	}
	return vector
}

func (r root) divide(vector []float64) []float64 {
	floats.Div(vector, r.diagonal)
	for n, axis := range r.axes {
		stretch(vector, axis, 1/r.stretches[n])
	}
	return vector
}

func stretch(vector, axis []float64, factor float64) {
	floats.AddScaled(vector, (factor-1)*floats.Dot(vector, axis), axis)
}
