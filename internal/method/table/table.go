// Package table holds the method's one kind of array, which has a row for each tie and a column for
// each period that a run may change.
package table

import (
	"math"
	"slices"
)

// A Table is never changed once it has been handed on, so copies of a run's state can share it.
type Table [][]float64

// Zeros makes a table of zeros.
func Zeros(rows, periods int) Table {
	m, entries := make(Table, rows), make([]float64, rows*periods)
	for i := range m {
		m[i] = entries[i*periods:][:periods:periods]
	}
	return m
}

// Of makes the table whose entries are entry(row, period).
func Of(rows, periods int, entry func(i, t int) float64) Table {
	m := Zeros(rows, periods)
	for i, row := range m {
		for t := range row {
			row[t] = entry(i, t)
		}
	}
	return m
}

// Row makes one row.
func Row(periods int, entry func(t int) float64) []float64 {
	return Of(1, periods, func(_, t int) float64 { return entry(t) })[0]
}

// Unflatten reads a table in the form in which it crosses the border.
func Unflatten(values []float64, rows, periods int) Table {
	return Of(rows, periods, func(i, t int) float64 { return values[i*periods+t] })
}

// Flatten lists the entries row by row.
func (m Table) Flatten() []float64 { return slices.Concat(m...) }

// Map makes a table of the same shape.
func (m Table) Map(entry func(i, t int) float64) Table {
	if len(m) == 0 {
		return nil
	}
	return Of(len(m), len(m[0]), entry)
}

// Minus subtracts a table that has at least as many rows.
func (m Table) Minus(other Table) Table {
	return m.Map(func(i, t int) float64 { return m[i][t] - other[i][t] })
}

// Column lists the entries of one period, and Net adds them up.
func (m Table) Column(t int) []float64 {
	return Each(m, func(row []float64) float64 { return row[t] })
}

func (m Table) Net(t int) (sum float64) {
	for _, row := range m {
		sum += row[t]
	}
	return sum
}

func (m Table) Dot(other Table) (sum float64) {
	for i, row := range m {
		for t, value := range row {
			sum += value * other[i][t]
		}
	}
	return sum
}

// Largest is the largest absolute value of an entry.
func (m Table) Largest() (size float64) {
	for _, row := range m {
		for _, value := range row {
			size = max(size, math.Abs(value))
		}
	}
	return size
}

// Exceeds reports whether the absolute value of some entry in a period is above a size.
func (m Table) Exceeds(t int, size float64) bool {
	return slices.ContainsFunc(m, func(row []float64) bool { return math.Abs(row[t]) > size })
}

// Clamp returns the number from low to high that is nearest to the value.
func Clamp(value, low, high float64) float64 { return min(max(value, low), high) }

// Each lists the value of a function for each item.
func Each[T, U any](items []T, f func(T) U) (result []U) {
	result = slices.Grow(result, len(items))
	for _, item := range items {
		result = append(result, f(item))
	}
	return result
}
