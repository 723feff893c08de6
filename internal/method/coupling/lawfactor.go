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
	// bends begins with so many ridges, and ends with the valleys.
	bends  []bend
	ridges int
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

// A bend adds half the square of a weighted sum of an area's exports to a period's cost, times its sign. In the factor it is like
// a loop whose angles may sum to their price, times that sign.
type bend struct {
	ends   []End
	shares []float64
	sign   float64
}

func (b bend) at(flowsMW []float64) (sum float64) {
	for i, end := range b.ends {
		sum += end.Sign * b.shares[i] * flowsMW[end.Tie]
	}
	return sum
}

func (b bend) addTo(values []float64, factor float64) {
	for i, end := range b.ends {
		values[end.Tie] += end.Sign * b.shares[i] * factor
	}
}

func (f *lawFactor) addBend(b bend) {
	if b.sign > 0 {
		f.bends, f.ridges = slices.Insert(f.bends, f.ridges, b), f.ridges+1
	} else {
		f.bends = append(f.bends, b)
	}
}

// rowOf places the ridges after the loops. The valleys come after the net exports too, since the cost is convex only with all else.
func (f *lawFactor) rowOf(bend int) int {
	if bend < f.ridges {
		return len(f.loops) + bend
	}
	return len(f.lower.rows) - len(f.bends) + bend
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
	first := slices.Clone(f.first)
	for _, b := range f.bends {
		column := len(f.loops)
		for _, end := range b.ends {
			if touched, _ := f.column(end.Tie); len(touched) > 0 {
				column = min(column, touched[0])
			}
		}
		first = append(first, column)
	}
	top, valleys := len(f.loops)+f.ridges, len(f.bends)-f.ridges
	f.lower.reset(slices.Insert(first, top, make([]int, len(p.net))...), valleys)
	sums, exports := make([]float64, len(f.loops)), table.Zeros(len(p.net), top+valleys)
	f.addBendProducts(p, exports)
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
			floats.AddScaled(exports[p.network.later[e]], p.shares[e], row)
		}
		floats.Scale(math.Sqrt(p.inverses[n]), row)
		copy(f.lower.rows[top+n], row[:top])
		*f.lower.at(top+n, top+n) = 1
		for valley, entry := range row[top:] {
			*f.lower.at(f.rowOf(f.ridges+valley), top+n) = entry
		}
	}
	f.lower.factor()
}

// addBendProducts fills in the bends' rows, and their columns of U.
func (f *lawFactor) addBendProducts(p *period, exports table.Table) {
	movesMW := make([]float64, len(p.z))
	for n, b := range f.bends {
		own := f.rowOf(n)
		row, first := f.lower.rows[own], f.lower.first[own]
		b.addTo(movesMW, 1)
		for _, end := range b.ends {
			k := end.Tie
			movesMW[k] *= p.compliances[k]
			exports[p.network.ends[k][0]][len(f.loops)+n] += movesMW[k]
			exports[p.network.ends[k][1]][len(f.loops)+n] -= movesMW[k]
			loops, weights := f.column(k)
			for i, l := range loops {
				row[l-first] += movesMW[k] * weights[i]
			}
		}
		for other, earlier := range f.bends[:n+1] {
			row[f.rowOf(other)-first] = earlier.at(movesMW)
		}
		row[own-first] += b.sign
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
	for n, b := range f.bends {
		angles[f.rowOf(n)] = b.at(flowsMW)
	}
	f.lower.forward(angles)
	return angles
}

// dot is the product of two sets of angles under the inverse of this part, once both have been reduced.
func (f *lawFactor) dot(one, other []float64) float64 {
	if f == nil {
		return 0
	}
	return signedDot(one, other, len(one)-f.lower.negative)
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
	for n, b := range f.bends {
		b.addTo(f.pulls, reduced[f.rowOf(n)])
	}
	for _, b := range f.blocks {
		prices := table.Each(b.loops, func(l int) float64 { return reduced[l] })
		for n, k := range b.ties {
			f.pulls[k] += floats.Dot(b.weights[n], prices)
		}
	}
}
