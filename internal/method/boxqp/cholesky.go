package boxqp

import (
	"math"
	"math/bits"
	"slices"

	"gonum.org/v1/gonum/floats"
)

// A cholesky is the sparse factor of a matrix plus some diagonal, which may change. Gonum has none.
type cholesky struct {
	matrix Matrix
	// order lists the rows as they are eliminated, and places is its inverse. All other numbers are places.
	order, places []int
	columns       []column
	// earlier has, for each row, the columns that reach it and where.
	earlier [][][2]int32
	work    []float64
}

// A column of the factor has the inverse of its diagonal, and the entries below that. From dense on, no row is left out.
type column struct {
	inverse float64
	rows    []int32
	values  []float64
	dense   int
}

// newCholesky eliminates the rows that have the fewest neighbours first (Tinney and Walker 1967).
func newCholesky(m Matrix) *cholesky {
	n, words := len(m), (len(m)+63)/64
	c := &cholesky{matrix: m, places: slices.Repeat([]int{-1}, n), earlier: make([][][2]int32, n), work: make([]float64, n)}
	all, degrees := make([]uint64, n*words), make([]int, n)
	neighbours := func(i int) []uint64 { return all[i*words:][:words] }
	for i, row := range m {
		for _, entry := range row {
			neighbours(i)[entry.Column/64] |= 1 << (entry.Column % 64)
			neighbours(entry.Column)[i/64] |= 1 << (i % 64)
		}
		degrees[i] = len(row)
	}
	for len(c.order) < n {
		few := slices.Min(degrees)
		for i := range n {
			if degrees[i] > few+few/8 {
				continue
			}
			c.places[i], c.order, degrees[i] = len(c.order), append(c.order, i), math.MaxInt
			own, rows, used := neighbours(i), []int32(nil), []int(nil)
			own[i/64] &^= 1 << (i % 64)
			for w, word := range own {
				if word != 0 {
					used = append(used, w)
				}
				for ; word != 0; word &= word - 1 {
					rows = append(rows, int32(64*w+bits.TrailingZeros64(word)))
				}
			}
			for _, j := range rows {
				other := neighbours(int(j))
				for _, w := range used {
					degrees[j], other[w] = degrees[j]+bits.OnesCount64(own[w]&^other[w]), other[w]|own[w]
				}
				degrees[j], other[i/64] = degrees[j]-1, other[i/64]&^(1<<(i%64))
			}
			c.columns = append(c.columns, column{rows: rows, values: make([]float64, len(rows))})
		}
	}
	for j := range c.columns {
		col := &c.columns[j]
		for p, i := range col.rows {
			col.rows[p] = int32(c.places[i])
		}
		slices.Sort(col.rows)
		for p, i := range col.rows {
			if c.earlier[i] = append(c.earlier[i], [2]int32{int32(j), int32(p)}); p > 0 && i > col.rows[p-1]+1 {
				col.dense = p
			}
		}
	}
	return c
}

// factor gives each pivot a floor above its rounding error, since rows may depend on each other.
func (c *cholesky) factor(diagonal func(i int) float64) {
	clear(c.work)
	for j, i := range c.order {
		for _, entry := range c.matrix[i] {
			if place := c.places[entry.Column]; place >= j {
				c.work[place] = entry.Value
			}
		}
		c.work[j] += diagonal(i)
		floor := 1e-12 * c.work[j]
		for _, at := range c.earlier[j] {
			earlier := &c.columns[at[0]]
			earlier.subtract(c.work, earlier.values[at[1]], int(at[1]))
		}
		col := &c.columns[j]
		col.inverse, c.work[j] = 1/math.Sqrt(max(c.work[j], floor)), 0
		for p, row := range col.rows {
			col.values[p], c.work[row] = c.work[row]*col.inverse, 0
		}
	}
}

// subtract takes a multiple of the column, from one of its entries on.
func (col *column) subtract(from []float64, times float64, first int) {
	const worthACall = 16
	end := len(col.rows)
	if dense := max(col.dense, first); end-dense >= worthACall {
		floats.AddScaled(from[col.rows[dense]:][:end-dense], -times, col.values[dense:])
		end = dense
	}
	values := col.values[first:end]
	for p, row := range col.rows[first:end] {
		from[row] -= times * values[p]
	}
}

// solve divides by the factored matrix, in place.
func (c *cholesky) solve(values []float64) {
	for j, i := range c.order {
		c.work[j] = values[i]
	}
	for j := range c.columns {
		c.work[j] *= c.columns[j].inverse
		c.columns[j].subtract(c.work, c.work[j], 0)
	}
	for j := len(c.columns) - 1; j >= 0; j-- {
		col, sum := &c.columns[j], c.work[j]
		for p, row := range col.rows {
			sum -= col.values[p] * c.work[row]
		}
		c.work[j] = sum * col.inverse
		values[c.order[j]] = c.work[j]
	}
}
