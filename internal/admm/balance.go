package admm

import (
	"math"
	"slices"
)

// The clearing problem is solved by projected over-relaxation (Cryer 1971): each tie in turn moves
// a little past the flow at which its two ends ask the same price. A sweep costs a few operations
// for each tie and period, and the number of sweeps does not grow with the grid, because
// leastSplitShare bounds the problem's condition number. journal/growth.md has the measurements.
const (
	overRelaxation = 1.5
	negligibleMW   = 1e-10
	// Every iterate is within the ties' limits, so it is safe to stop early.
	mostSweeps = 5000
)

// A side is an area as one of its ties sees it. Each field has an entry for each period.
type side struct {
	net []float64
	// pressure is what the area's net export adds to the price on all its ties, which share it.
	pressure []float64
}

// A link is one tie's part in the clearing. The objective's slope along its flow z is
// offset + split·z + from.pressure − to.pressure.
type link struct {
	offset, split []float64
	from, to      side
	// stride is the move for each unit of that slope.
	stride []float64
}

// balance returns the flows that clear the market, starting from the latest ones.
func (r *Run) balance() table {
	flows, links := make(table, len(r.Ties)), r.links()
	for k := range flows {
		flows[k] = slices.Clone(r.FlowsMW[k])
	}
	for range mostSweeps {
		moved := false
		for k := range links {
			moved = links[k].relax(flows[k], r.Ties[k]) || moved
		}
		if !moved {
			break
		}
	}
	return flows
}

func (r *Run) links() []link {
	links := make([]link, len(r.Ties))
	for k := range links {
		rows := newTable(3, r.Periods)
		links[k] = link{offset: rows[0], split: rows[1], stride: rows[2]}
	}
	for _, a := range r.Areas {
		own := side{a.Penalty.Net, make([]float64, r.Periods)}
		for i, e := range a.Ends {
			l := &links[e.Tie]
			if e.Sign > 0 {
				l.from = own
			} else {
				l.to = own
			}
			for t, curveMW := range a.Curve.ExportsMW[i] {
				l.offset[t] -= e.Sign * (a.Curve.Multipliers[i][t] + a.Penalty.Split[t]*curveMW)
				l.split[t] += a.Penalty.Split[t]
				own.pressure[t] += own.net[t] * (e.Sign*r.FlowsMW[e.Tie][t] - curveMW)
			}
		}
	}
	for _, l := range links {
		for t := range l.stride {
			l.stride[t] = overRelaxation / (l.split[t] + l.from.net[t] + l.to.net[t])
		}
	}
	return links
}

// relax moves one tie's flow in every period, and reports whether any move mattered.
func (l *link) relax(flowMW []float64, limits tie) (moved bool) {
	for t, was := range flowMW {
		slope := l.offset[t] + l.split[t]*was + l.from.pressure[t] - l.to.pressure[t]
		flowMW[t] = clamp(was-l.stride[t]*slope, limits.LowMW[t], limits.HighMW[t])
		move := flowMW[t] - was
		l.from.pressure[t] += l.from.net[t] * move
		l.to.pressure[t] -= l.to.net[t] * move
		moved = moved || math.Abs(move) > negligibleMW
	}
	return moved
}
