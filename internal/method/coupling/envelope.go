package coupling

import (
	"math"

	"gonum.org/v1/gonum/floats"
)

// An envelope is the lower triangle of a symmetric matrix, without the zeros with which its rows begin. Its Cholesky
// factor has the same shape (Jennings 1966), and takes its place. Row i has the columns first[i] to i.
//
// Its last few pivots may be negative. The matrix is then L·S·Lᵀ, where the diagonal S has the pivots' signs.
type envelope struct {
	negative int
	first    []int
	rows     [][]float64
	entries  []float64
}

// reset makes a matrix of zeros, in the old one's memory if that suffices.
func (e *envelope) reset(first []int, negative int) {
	size := 0
	e.negative = negative
	for i, column := range first {
		size += i + 1 - column
	}
	e.first, e.rows, e.entries = first, e.rows[:0], append(e.entries[:0], make([]float64, size)...)
	rest := e.entries
	for i, column := range first {
		e.rows, rest = append(e.rows, rest[:i+1-column]), rest[i+1-column:]
	}
}

func (e *envelope) at(i, j int) *float64 { return &e.rows[i][j-e.first[i]] }

// factor takes a few rows at a time, which stay in the first cache while the earlier ones pass by. It stores the diagonal's
// inverse. Rows may depend on each other, where a library would give up, so each pivot has a floor above its rounding error.
func (e *envelope) factor() {
	const together = 8
	positive := len(e.rows) - e.negative
	for top := 0; top < len(e.rows); top += together {
		end, leftmost := min(top+together, len(e.rows)), top
		for _, column := range e.first[top:end] {
			leftmost = min(leftmost, column)
		}
		for j := leftmost; j < min(end, positive); j++ {
			earlier, start := e.rows[j], e.first[j]
			last := len(earlier) - 1
			if own := earlier[last]; j >= top {
				earlier[last] = 1 / math.Sqrt(max(own-floats.Dot(earlier[:last], earlier[:last]), 1e-12*own, 1e-100))
			}
			for i := max(top, j+1); i < end; i++ {
				if row, first := e.rows[i], e.first[i]; first <= j {
					from := max(first, start)
					row[j-first] = (row[j-first] - floats.Dot(row[from-first:j-first], earlier[from-start:last])) * earlier[last]
				}
			}
		}
	}
	for i := positive; i < len(e.rows); i++ {
		e.finishNegative(i, positive)
	}
}

// finishNegative factors a row's columns from the first negative pivot on, by which all such rows have begun.
func (e *envelope) finishNegative(i, positive int) {
	for j := positive; j <= i; j++ {
		from := max(e.first[i], e.first[j])
		rest := signedDot(e.rows[i][from-e.first[i]:j-e.first[i]], e.rows[j][from-e.first[j]:j-e.first[j]], positive-from) - *e.at(i, j)
		if j < i {
			*e.at(i, j) = rest * *e.at(j, j)
		} else {
			*e.at(i, i) = 1 / math.Sqrt(max(rest, 1e-12))
		}
	}
}

// signedDot adds the first so many products, and subtracts the others.
func signedDot(one, other []float64, added int) float64 {
	return floats.Dot(one[:added], other[:added]) - floats.Dot(one[added:], other[added:])
}

// forward divides by L, and backward by S·Lᵀ.
func (e *envelope) forward(values []float64) {
	for i, row := range e.rows {
		last := len(row) - 1
		values[i] = (values[i] - floats.Dot(row[:last], values[i-last:i])) * row[last]
	}
}

func (e *envelope) backward(values []float64) {
	floats.Scale(-1, values[len(values)-e.negative:])
	for i := len(e.rows) - 1; i >= 0; i-- {
		last := len(e.rows[i]) - 1
		values[i] *= e.rows[i][last]
		floats.AddScaled(values[i-last:i], -values[i], e.rows[i][:last])
	}
}
