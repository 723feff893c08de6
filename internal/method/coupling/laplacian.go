package coupling

import (
	"slices"

	"tieline/internal/method/table"
)

// A laplacian solves for the potentials in a network of conductances, with one node for each area,
// by eliminating the nodes one at a time (Kron reduction). Areas have few neighbours, so with the
// least connected going first (Tinney and Walker 1967) few new edges appear.
type laplacian struct {
	// order lists the nodes as they are eliminated, and turn is each node's place in it.
	order, turn []int
	// later lists each node's neighbours at the moment that it is eliminated, in their turns.
	later [][]int
	// between holds an edge's conductance once, in the row of the end that goes first.
	between table.Table
}

func newLaplacian(nodes int, edges [][2]int) *laplacian {
	l := &laplacian{turn: make([]int, nodes), later: make([][]int, nodes), between: table.Zeros(nodes, nodes)}
	join := func(a, b int) {
		if a != b && !slices.Contains(l.later[a], b) {
			l.later[a], l.later[b] = append(l.later[a], b), append(l.later[b], a)
		}
	}
	for _, edge := range edges {
		join(edge[0], edge[1])
	}
	left := make([]int, nodes)
	for a := range left {
		left[a] = a
	}
	for len(left) > 0 {
		next := slices.MinFunc(left, func(a, b int) int { return len(l.later[a]) - len(l.later[b]) })
		isNext := func(a int) bool { return a == next }
		l.turn[next] = len(l.order)
		l.order, left = append(l.order, next), slices.DeleteFunc(left, isNext)
		for _, a := range l.later[next] {
			l.later[a] = slices.DeleteFunc(l.later[a], isNext)
			for _, b := range l.later[next] {
				join(a, b)
			}
		}
	}
	for _, neighbours := range l.later {
		slices.SortFunc(neighbours, func(a, b int) int { return l.turn[a] - l.turn[b] })
	}
	return l
}

// connect adds a conductance along one of the edges, for the next solve only.
func (l *laplacian) connect(a, b int, conductance float64) {
	if l.turn[b] < l.turn[a] {
		a, b = b, a
	}
	l.between[a][b] += conductance
}

// solve turns the nodes' injections into their potentials, and uses up their conductances to
// ground. No pivot is a difference, so conductances of any sizes lose no accuracy.
func (l *laplacian) solve(toGround, values []float64) {
	for _, node := range l.order {
		row, later, pivot := l.between[node], l.later[node], toGround[node]
		for _, a := range later {
			pivot += row[a]
		}
		for i, a := range later {
			if row[a] == 0 { // no free tie joins them, directly or through the nodes that went before
				continue
			}
			row[a] /= pivot
			toGround[a] += row[a] * toGround[node]
			values[a] += row[a] * values[node]
			addAt(later[i+1:], l.between[a], row[a], row)
		}
		values[node] /= pivot
	}
	for _, node := range slices.Backward(l.order) {
		row, potential := l.between[node], values[node]
		for _, a := range l.later[node] {
			potential, row[a] = potential+row[a]*values[a], 0
		}
		values[node] = potential
	}
}

// addAt adds a share of one row to another, at the given places only.
func addAt(places []int, to []float64, share float64, from []float64) {
	for _, i := range places {
		to[i] += share * from[i]
	}
}
