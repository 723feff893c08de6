package admm

import "slices"

// A laplacian solves for the potentials in a network of conductances, with one node for each area,
// by eliminating the nodes one at a time (Kron reduction). Areas have few neighbours, so with the
// least connected going first (Tinney and Walker 1967) the work grows about as their number.
type laplacian struct {
	order []int
	// later lists each node's neighbours at the moment that it is eliminated.
	later   [][]int
	between table
}

func newLaplacian(nodes int, edges [][2]int) *laplacian {
	l := &laplacian{later: make([][]int, nodes), between: newTable(nodes, nodes)}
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
		l.order, left = append(l.order, next), slices.DeleteFunc(left, isNext)
		for _, a := range l.later[next] {
			l.later[a] = slices.DeleteFunc(l.later[a], isNext)
			for _, b := range l.later[next] {
				join(a, b)
			}
		}
	}
	return l
}

// connect adds a conductance along one of the edges, for the next solve only.
func (l *laplacian) connect(a, b int, conductance float64) {
	l.between[a][b] += conductance
	l.between[b][a] += conductance
}

// solve turns the nodes' injections into their potentials, and uses up their conductances to
// ground. No pivot is a difference, so conductances of any sizes lose no accuracy.
func (l *laplacian) solve(toGround, values []float64) {
	for _, node := range l.order {
		row, pivot := l.between[node], toGround[node]
		for _, a := range l.later[node] {
			pivot += row[a]
		}
		for i, a := range l.later[node] {
			share := row[a] / pivot
			toGround[a] += share * toGround[node]
			values[a] += share * values[node]
			for _, b := range l.later[node][i+1:] {
				l.connect(a, b, share*row[b])
			}
			row[a] = share
		}
		values[node] /= pivot
	}
	for _, node := range slices.Backward(l.order) {
		for _, a := range l.later[node] {
			values[node] += l.between[node][a] * values[a]
			l.between[node][a], l.between[a][node] = 0, 0
		}
	}
}
