package coupling

import (
	"slices"

	"tieline/internal/method/table"
)

// A laplacian solves for the potentials in a network of conductances, with one node for each area,
// by eliminating the nodes one at a time (Kron reduction). Areas have few neighbours, so with the
// least connected going first (Tinney and Walker 1967) few new edges appear. It holds only that
// pattern, which all periods share. Nodes are numbered by their turns.
type laplacian struct {
	// node has each area's number, ends the two of each tie, and edge the place of each tie's conductance.
	node, edge []int
	ends       [][2]int
	// Edges first[n] to first[n+1] lead from node n to the later ones that it is joined to in its turn.
	first, later []int
	// joined has, for each pair of a node's edges, the edge between their far ends.
	joined []int
}

// newLaplacian takes the two areas of each tie.
func newLaplacian(areas int, ties [][2]int) *laplacian {
	l, neighbours, adjacent := &laplacian{node: make([]int, areas), first: []int{0}}, make([][]int, areas), make([]bool, areas*areas)
	join := func(a, b int) {
		if a != b && !adjacent[a*areas+b] {
			adjacent[a*areas+b], adjacent[b*areas+a] = true, true
			neighbours[a], neighbours[b] = append(neighbours[a], b), append(neighbours[b], a)
		}
	}
	for _, tie := range ties {
		join(tie[0], tie[1])
	}
	var left, order []int
	for a := range areas {
		left = append(left, a)
	}
	for len(left) > 0 {
		next := slices.MinFunc(left, func(a, b int) int { return len(neighbours[a]) - len(neighbours[b]) })
		isNext := func(a int) bool { return a == next }
		l.node[next] = len(order)
		order, left = append(order, next), slices.DeleteFunc(left, isNext)
		for _, a := range neighbours[next] {
			neighbours[a] = slices.DeleteFunc(neighbours[a], isNext)
			for _, b := range neighbours[next] {
				join(a, b)
			}
		}
	}
	for _, area := range order {
		l.later = append(l.later, slices.Sorted(slices.Values(table.Each(neighbours[area], func(a int) int { return l.node[a] })))...)
		l.first = append(l.first, len(l.later))
	}
	for n := range areas {
		for i, a := range l.laterOf(n) {
			for _, b := range l.laterOf(n)[i+1:] {
				l.joined = append(l.joined, l.between(a, b))
			}
		}
	}
	for _, tie := range ties {
		a, b := l.node[tie[0]], l.node[tie[1]]
		l.ends, l.edge = append(l.ends, [2]int{a, b}), append(l.edge, l.between(min(a, b), max(a, b)))
	}
	return l
}

func (l *laplacian) laterOf(n int) []int { return l.later[l.first[n]:l.first[n+1]] }

// between finds the edge from a node to a later one. A market flow, which joins none, gets a spare place.
func (l *laplacian) between(a, b int) int {
	if a == b {
		return len(l.later)
	}
	place, _ := slices.BinarySearch(l.laterOf(a), b)
	return l.first[a] + place
}

// factor turns the edges' conductances into their shares of their nodes' pivots, and the nodes' conductances to ground
// into the inverses of those pivots. No pivot is a difference, so conductances of any sizes lose no accuracy.
func (l *laplacian) factor(edges, nodes []float64) {
	joined := l.joined
	for n, toGround := range nodes {
		own, pivot := edges[l.first[n]:l.first[n+1]], toGround
		for _, conductance := range own {
			pivot += conductance
		}
		inverse := 1 / pivot
		for i, a := range l.laterOf(n) {
			share, rest := own[i]*inverse, own[i+1:]
			if share != 0 {
				own[i], nodes[a] = share, nodes[a]+share*toGround
				for j, edge := range joined[:len(rest)] {
					edges[edge] += share * rest[j]
				}
			}
			joined = joined[len(rest):]
		}
		nodes[n] = inverse
	}
}

// solve turns the nodes' injections into their potentials.
func (l *laplacian) solve(shares, inverses, values []float64) {
	for n, value := range values {
		for e := l.first[n]; e < l.first[n+1]; e++ {
			values[l.later[e]] += shares[e] * value
		}
	}
	for n := len(values) - 1; n >= 0; n-- {
		potential := values[n] * inverses[n]
		for e := l.first[n+1] - 1; e >= l.first[n]; e-- {
			potential += shares[e] * values[l.later[e]]
		}
		values[n] = potential
	}
}
