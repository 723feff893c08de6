package admm

import (
	"math"
	"slices"
)

// A table has a row for each tie and a column for each period that the run may change.
type table [][]float64

func newTable(rows, periods int) table {
	t := make(table, rows)
	for i := range t {
		t[i] = make([]float64, periods)
	}
	return t
}

// tabulate makes the table whose entries are entry(row, period).
func tabulate(rows, periods int, entry func(i, t int) float64) table {
	result := newTable(rows, periods)
	for i, row := range result {
		for t := range row {
			row[t] = entry(i, t)
		}
	}
	return result
}

// unflatten reads a table in the form in which it crosses the border.
func unflatten(values []float64, rows, periods int) table {
	return tabulate(rows, periods, func(i, t int) float64 { return values[i*periods+t] })
}

func (m table) flatten() []float64 { return slices.Concat(m...) }

// net sums one period over all ties.
func (m table) net(t int) float64 {
	sum := 0.0
	for _, row := range m {
		sum += row[t]
	}
	return sum
}

func (m table) dot(other table) float64 {
	sum := 0.0
	for i, row := range m {
		for t, value := range row {
			sum += value * other[i][t]
		}
	}
	return sum
}

func largest(m table) float64 {
	size := 0.0
	for _, value := range m.flatten() {
		size = max(size, math.Abs(value))
	}
	return size
}

func clamp(value, low, high float64) float64 { return min(max(value, low), high) }

// median returns the lower middle value, or zero if there is none.
func median[T ~float64 | ~int64](values []T) T {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}
