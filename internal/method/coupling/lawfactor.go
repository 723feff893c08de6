package coupling

import (
	"math"
	"slices"
	"sync"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/table"
)

// A lawFactor is the loop law's part of a period's Schur complement, which comes before that of the working set.
//
// With the law's rows A and the ties' compliances C it is A·C·Aᵀ − U·Uᵀ, where U has a column for each area's net export.
// The first term is sparse. So U makes further rows, whose diagonal is 1, and is never multiplied out.
// journal/hundreds-of-ties.md has the measurements.
type lawFactor struct {
	*loopLaw
	ridges []ridge
	// lower is nil until it has been factored.
	lower *envelope
	// absorbsHolds says that every held tie is taken out of the factor. Otherwise only those that cannot move are, and each
	// other is one more row of the working set. That is far cheaper in a large law, but less accurate.
	absorbsHolds bool
	// reduced has, by constraint, the factor's rows for those that have been in the working set.
	reduced map[int][]float64
	// pulls is the law's part of the gradient at its latest prices.
	pulls []float64
}

// A ridge adds half the square of a weighted sum of an area's exports to a period's cost. In the factor it is like a loop
// whose angles may sum to their price, and comes after the loops.
type ridge struct {
	ends   []End
	shares []float64
}

func (r ridge) at(flowsMW []float64) (sum float64) {
	for i, end := range r.ends {
		sum += end.Sign * r.shares[i] * flowsMW[end.Tie]
	}
	return sum
}

func (r ridge) addTo(values []float64, factor float64) {
	for i, end := range r.ends {
		values[end.Tie] += end.Sign * r.shares[i] * factor
	}
}

// addRidge takes the sum at which it costs nothing.
func (p *period) addRidge(ends []End, shares []float64, level float64) {
	if p.law == nil { // Without loops, the factor has only the ridges.
		p.law = &lawFactor{loopLaw: &loopLaw{places: make([]*[2]int, len(p.z))}, absorbsHolds: true, pulls: make([]float64, len(p.z))}
	}
	r := ridge{ends, shares}
	r.addTo(p.linear, -level)
	p.law.ridges = append(p.law.ridges, r)
}

// A law with fewer loops is factored anew as quickly as a row is added to it.
const fewLoops = 24

// A period's factor is a megabyte with 500 ties, and most are needed for only a moment.
var spareEnvelopes = sync.Pool{New: func() any { return &envelope{} }}

// addLaw gives a period the loop law. Market flows have no limits, so whichever ties are held, a step can meet it.
func (c *Coupling) addLaw(p *period, t int) {
	if c.Meshed() {
		p.law = &lawFactor{loopLaw: c.law(t), absorbsHolds: len(c.law(t).loops) < fewLoops, pulls: make([]float64, len(c.Ties))}
	}
}

// dropFactors frees their memory for another period.
func (p *period) dropFactors() {
	if p.law != nil && p.law.lower != nil {
		spareEnvelopes.Put(p.law.lower)
		p.law.lower, p.law.reduced, p.factored = nil, nil, false
	}
}

// factor follows that of the period's network.
func (f *lawFactor) factor(p *period) {
	if f.reduced = map[int][]float64{}; f.lower == nil {
		f.lower = spareEnvelopes.Get().(*envelope)
	}
	loops, first := len(f.loops)+len(f.ridges), slices.Clone(f.first)
	for _, r := range f.ridges {
		column := len(f.loops)
		for _, end := range r.ends {
			if touched, _ := f.column(end.Tie); len(touched) > 0 {
				column = min(column, touched[0])
			}
		}
		first = append(first, column)
	}
	f.lower.reset(append(first, make([]int, len(p.net))...))
	sums, exports := make([]float64, loops), f.lower.rows[loops:]
	f.addRidgeProducts(p, exports)
	for _, b := range f.blocks {
		b.addProducts(f.lower, p.compliances, sums)
		if ends := p.network.ends[b.ties[0]]; ends[0] != ends[1] {
			for n, k := range b.ties {
				from, to := exports[p.network.ends[k][0]], exports[p.network.ends[k][1]]
				for i, l := range b.loops {
					from[l] += p.compliances[k] * b.weights[n][i]
					to[l] -= p.compliances[k] * b.weights[n][i]
				}
			}
		}
	}
	for n, row := range exports {
		for e := p.network.first[n]; e < p.network.first[n+1]; e++ {
			floats.AddScaled(exports[p.network.later[e]][:loops], p.shares[e], row[:loops])
		}
		floats.Scale(math.Sqrt(p.inverses[n]), row[:loops])
		row[loops+n] = 1
	}
	f.lower.factor()
}

// addRidgeProducts fills in the ridges' rows, and their columns of the rows for the net exports.
func (f *lawFactor) addRidgeProducts(p *period, exports table.Table) {
	movesMW := make([]float64, len(p.z))
	for n, r := range f.ridges {
		own := len(f.loops) + n
		row, first := f.lower.rows[own], f.lower.first[own]
		r.addTo(movesMW, 1)
		for _, end := range r.ends {
			k := end.Tie
			movesMW[k] *= p.compliances[k]
			exports[p.network.ends[k][0]][own] += movesMW[k]
			exports[p.network.ends[k][1]][own] -= movesMW[k]
			loops, weights := f.column(k)
			for i, l := range loops {
				row[l-first] += movesMW[k] * weights[i]
			}
		}
		for other, earlier := range f.ridges[:n+1] {
			row[len(f.loops)+other-first] = earlier.at(movesMW)
		}
		row[own-first]++
		clear(movesMW)
	}
}

// addProducts adds the block's part of A·C·Aᵀ, four ties at a time.
func (b *lawBlock) addProducts(lower *envelope, compliances, sums []float64) {
	for i, l := range b.loops {
		sums := sums[:i+1]
		clear(sums)
		n := 0
		for ; n+4 <= len(b.ties); n += 4 {
			k, w := b.ties[n:n+4], b.weights[n:n+4]
			w0, w1, w2, w3 := w[0][:len(sums)], w[1][:len(sums)], w[2][:len(sums)], w[3][:len(sums)]
			s0, s1, s2, s3 := compliances[k[0]]*w0[i], compliances[k[1]]*w1[i], compliances[k[2]]*w2[i], compliances[k[3]]*w3[i]
			for j := range sums {
				sums[j] += (s0*w0[j] + s1*w1[j]) + (s2*w2[j] + s3*w3[j])
			}
		}
		for ; n < len(b.ties); n++ {
			floats.AddScaled(sums, compliances[b.ties[n]]*b.weights[n][i], b.weights[n][:i+1])
		}
		row, first := lower.rows[l], lower.first[l]
		for j, other := range b.loops[:len(sums)] {
			row[other-first] += sums[j]
		}
	}
}

// reduce divides the angles round the loops, at some flows, by the factor. Without a law there are none.
func (f *lawFactor) reduce(flowsMW []float64) []float64 {
	if f == nil {
		return nil
	}
	angles := make([]float64, len(f.lower.rows))
	f.addAngles(angles, flowsMW)
	for n, r := range f.ridges {
		angles[len(f.loops)+n] = r.at(flowsMW)
	}
	f.lower.forward(angles)
	return angles
}

// reducedOf takes the step by which the ties answer a constraint's price.
func (f *lawFactor) reducedOf(constraint int, step []float64) []float64 {
	if f == nil {
		return nil
	}
	if f.reduced[constraint] == nil {
		f.reduced[constraint] = f.reduce(step)
	}
	return f.reduced[constraint]
}

// price finishes what reduce began, and sets the pulls.
func (f *lawFactor) price(reduced []float64) {
	f.lower.backward(reduced)
	clear(f.pulls)
	for n, r := range f.ridges {
		r.addTo(f.pulls, reduced[len(f.loops)+n])
	}
	for _, b := range f.blocks {
		prices := table.Each(b.loops, func(l int) float64 { return reduced[l] })
		for n, k := range b.ties {
			f.pulls[k] += floats.Dot(b.weights[n], prices)
		}
	}
}
