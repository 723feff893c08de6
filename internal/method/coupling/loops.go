package coupling

import (
	"math"
	"slices"

	"tieline/internal/method/table"
)

// Junctions says where the ties meet in one period. It has two numbers for each tie, one for each of its
// sides, and power can pass freely between the sides that have the same number.
type Junctions [][2]int

// WithoutLoops takes off the ties whatever goes round in a circle, as far as their limits and ramps allow.
// Opposing flows on parallel ties are the shortest such circle. No junction's net export changes, and no
// flow grows. This is the cycle cancelling of flow decomposition (Ahuja, Magnanti and Orlin 1993, section 3.5).
func (c *Coupling) WithoutLoops(flowsMW table.Table, junctions []Junctions) table.Table {
	flowsMW = flowsMW.Map(func(k, t int) float64 { return flowsMW[k][t] })
	// A ramp may hold a loop in one period until that of the next has gone.
	for pass, changed := 0, true; changed && pass < c.Periods; pass++ {
		changed = false
		for t := range c.Periods {
			for c.cancelLoop(flowsMW, t, junctions[t]) {
				changed = true
			}
		}
	}
	return flowsMW
}

// cancelLoop reduces the flows round one loop until one of them can fall no further, if there is a loop.
func (c *Coupling) cancelLoop(flowsMW table.Table, t int, junctions Junctions) bool {
	spareMW, exits := make([]float64, len(c.Ties)), make([][]arc, 2*len(c.Ties)+len(c.Ends))
	for k, tie := range c.RealTies() {
		from, to := junctions[k][0], junctions[k][1]
		if flowsMW[k][t] < 0 {
			from, to = to, from
		}
		low, high := tie.RangeMW(flowsMW[k], t)
		if spareMW[k] = max(flowsMW[k][t]-max(low, 0), min(high, 0)-flowsMW[k][t]); spareMW[k] > negligibleMW && tie.IsControllable() {
			exits[from] = append(exits[from], arc{k, from, to})
		}
	}
	loop, mw := findCycle(exits), math.Inf(1)
	for _, a := range loop {
		mw = min(mw, spareMW[a.tie])
	}
	for _, a := range loop {
		flowsMW[a.tie][t] -= math.Copysign(mw, flowsMW[a.tie][t])
	}
	return len(loop) > 0
}

// An arc is a tie in the direction of its flow.
type arc struct{ tie, from, to int }

// findCycle walks along the arcs that leave each node, and drops those that lead to a dead end.
func findCycle(exits [][]arc) []arc {
	for start := range exits {
		var path []arc
		for node := start; len(exits[node]) > 0 || len(path) > 0; {
			if len(exits[node]) == 0 {
				node, path = path[len(path)-1].from, path[:len(path)-1]
				exits[node] = exits[node][1:]
				continue
			}
			path = append(path, exits[node][0])
			node = exits[node][0].to
			if i := slices.IndexFunc(path, func(a arc) bool { return a.from == node }); i >= 0 {
				return path[i:]
			}
		}
	}
	return nil
}
