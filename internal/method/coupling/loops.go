package coupling

import (
	"cmp"
	"slices"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/table"
)

// WithoutLoops takes off the ties whatever goes round in a circle, as far as all limits and ramps allow.
// Opposing flows on parallel ties are the shortest such circle. It passes only through the open areas. No net export changes, and no
// flow grows. This is the cycle cancelling of flow decomposition (Ahuja, Magnanti and Orlin 1993, section 3.5).
func (c *Coupling) WithoutLoops(flowsMW table.Table, open func(area, t int) bool) table.Table {
	flowsMW, due := table.Each(flowsMW, slices.Clone), slices.Repeat([]bool{true}, c.Periods)
	// A ramp may hold a loop in one period until that of the next has gone.
	for pass := 0; slices.Contains(due, true) && pass < c.Periods; pass++ {
		for t := range due {
			if due[t] && c.cancelLoops(flowsMW, t, open) {
				due[max(t-1, 0)], due[min(t+1, c.Periods-1)] = true, true
			}
			due[t] = false
		}
	}
	return flowsMW
}

// An arc is a tie in the direction of its flow, which could fall by spareMW.
type arc struct {
	tie, from, to int
	sign, spareMW float64
}

// cancelLoops walks along the arcs that leave each area, and drops those that are used up or lead to a dead end.
func (c *Coupling) cancelLoops(flowsMW table.Table, t int, open func(area, t int) bool) (changed bool) {
	exits, arcs := make([][]*arc, len(c.Ends)), make([]arc, len(c.RealTies()))
	for k := range slices.Backward(arcs) {
		tie, mw := &c.Ties[k], flowsMW[k][t]
		if from, to := tie.Sides[0].Area, tie.Sides[1].Area; tie.IsControllable() && open(from, t) && open(to, t) {
			low, high := tie.RangeMW(flowsMW[k], t)
			if arcs[k] = (arc{k, from, to, 1, mw - max(low, 0)}); mw < 0 {
				arcs[k] = arc{k, to, from, -1, min(high, 0) - mw}
			}
			exits[arcs[k].from] = append(exits[arcs[k].from], &arcs[k])
		}
	}
	var path []*arc
	for start := range exits {
		for node := start; len(exits[node]) > 0 || len(path) > 0; {
			switch last := len(path) - 1; {
			case len(exits[node]) == 0:
				node, path[last].spareMW, path = path[last].from, 0, path[:last]
			case exits[node][len(exits[node])-1].spareMW <= negligibleMW:
				exits[node] = exits[node][:len(exits[node])-1]
			default:
				next := exits[node][len(exits[node])-1]
				path, node = append(path, next), next.to
				if i := slices.IndexFunc(path, func(a *arc) bool { return a.from == node }); i >= 0 {
					changed, path = c.cancel(flowsMW, t, path[i:]) > negligibleMW || changed, path[:i]
				}
			}
		}
	}
	return changed
}

// cancel reduces the flows round a loop until one of its arcs is used up, and returns by how much.
func (c *Coupling) cancel(flowsMW table.Table, t int, loop []*arc) float64 {
	last := slices.MinFunc(loop, func(a, b *arc) int { return cmp.Compare(a.spareMW, b.spareMW) })
	mw := last.spareMW
	for l, limit := range c.Limits {
		rise, cause := 0.0, last
		for _, weight := range limit.Ties { // A loop changes no net export.
			if i := slices.IndexFunc(loop, func(a *arc) bool { return a.tie == weight.Index }); i >= 0 {
				if rise -= loop[i].sign * at(weight.Series, t); loop[i].sign*at(weight.Series, t) < 0 {
					cause = loop[i]
				}
			}
		}
		if rise > 1e-9 {
			roomMW := limit.MostMW[t] - floats.Dot(c.Weights(l, t)[:len(flowsMW)], flowsMW.Column(t))
			if roomMW < rise*mw {
				mw, last = max(roomMW/rise, 0), cause
			}
		}
	}
	for _, a := range loop {
		flowsMW[a.tie][t], a.spareMW = flowsMW[a.tie][t]-a.sign*mw, a.spareMW-mw
	}
	last.spareMW = 0
	return mw
}
