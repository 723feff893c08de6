package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// On ties with a reactance, the flow that the areas' dispatch causes may differ from the schedule by
// physicalMW. It may pass a limit by the larger of overloadMW and overloadShare of that limit.
const (
	physicalMW    = 5
	overloadMW    = 1
	overloadShare = 0.01
	// validatorsMW is what the validators tolerate in a plan.
	validatorsMW = 0.03
)

// A lineCheck is an area's verdict on its own lines, for one plan at one set of physical flows.
type lineCheck struct {
	State      uint64
	ExportsMW  table.Table
	Overloaded []bool // by period, or empty
}

// deliverable reports whether the confirmed plans in a market keep the physical tolerances under a schedule.
// The ties are checked here, and each area checks its own lines. So this may open a round and report false,
// and must then be called again once the areas have answered.
func (b *branch) deliverable(m *market, scheduleMW table.Table) bool {
	c := m.coupling
	if !c.Meshed() {
		return true
	}
	flowsMW, doubtsMW := c.Physical(b.run.withTrueMarketFlows(scheduleMW)), m.doubtsMW(scheduleMW)
	for t := range doubtsMW {
		doubtsMW[t] += 2 * b.run.heldApartMW(t)
	}
	fails := func(in func(t int) bool) (some bool) {
		for t := range c.Periods {
			if in(t) {
				b.Attempt.Undeliverable[t], some = true, true
			}
		}
		return some
	}
	if fails(func(t int) bool {
		return doubtsMW[t] >= overloadMW || !m.tiesDeliver(scheduleMW, flowsMW, t, physicalMW-doubtsMW[t], doubtsMW[t])
	}) {
		return false
	}
	b.askToCheckLines(m, flowsMW, doubtsMW)
	return len(b.Calls) == 0 && !fails(func(t int) bool {
		return b.Market.some(func(a *area) bool { return len(a.Lines.Overloaded) > 0 && a.Lines.Overloaded[t] })
	})
}

// physicalFlows returns those of the best agreement, on the ties that have a reactance.
func (r *Run) physicalFlows() (flows []*pb.Flow) {
	flowsMW := r.Coupling.Physical(r.withTrueMarketFlows(r.Best.FlowsMW))
	for k, tie := range r.Coupling.RealTies() {
		if tie.Reactance != 0 {
			flows = append(flows, &pb.Flow{Tie: tie.Name, Mw: flowsMW[k]})
		}
	}
	return flows
}

// doubtsMW bounds, for each period, the error in any physical flow. Where a plan differs from the schedule,
// the difference has to come from somewhere: once in the market flows, and once in an area's own check.
func (m *market) doubtsMW(scheduleMW table.Table) []float64 {
	apartMW := m.sumByTie(func(a *area, i, t int) float64 {
		return math.Abs(a.Latest.ExportsMW[i][t] - a.Ends[i].Sign*scheduleMW[a.Ends[i].Tie][t])
	})
	return table.Row(m.coupling.Periods, func(t int) float64 { return 2*apartMW.Net(t) + validatorsMW })
}

// tiesDeliver reports whether a period's physical flows are so near to its schedule, and keep a margin from
// the overload that is tolerated.
func (m *market) tiesDeliver(scheduleMW, flowsMW table.Table, t int, nearMW, marginMW float64) bool {
	tolerated := func(limitMW float64) float64 {
		return limitMW + max(overloadMW, overloadShare*math.Abs(limitMW)) - marginMW
	}
	for k, tie := range m.coupling.Ties {
		if mw := flowsMW[k][t]; tie.Reactance != 0 &&
			!(math.Abs(mw-scheduleMW[k][t]) <= nearMW && (m.isOfHeldLoop(tie) || mw <= tolerated(tie.HighMW[t]) && -mw <= tolerated(-tie.LowMW[t]))) {
			return false
		}
	}
	return true
}

// askToCheckLines asks the areas whose verdict is missing or out of date.
func (b *branch) askToCheckLines(m *market, flowsMW table.Table, doubtsMW []float64) {
	b.askAside(func(a *area) *pb.Task {
		exportsMW, state := m.coupling.Exports(a.Index, flowsMW)[:a.Ties], m.Areas[a.Index].confirmedState()
		was := a.Lines
		if !m.mindsLoopFlows(a) || was.State == state && slices.EqualFunc(was.ExportsMW, exportsMW, slices.Equal) {
			return nil
		}
		a.Lines = lineCheck{State: state, ExportsMW: exportsMW}
		return &pb.Task{FromState: state, Kind: &pb.Task_Check{Check: &pb.CheckTask{ExportsMw: exportsMW.Flatten(), MarginsMw: doubtsMW}}}
	})
}

// reroute is for ties with a reactance. The pump takes market flows as they came, so its flows may be too far from the loop law. Mostly
// a circulation mends that, which changes no area's dispatch. Where a tie or a line is full, net exports and market flows must give way too.
func (p *pump) reroute(b *branch) {
	m, wantedMW := b.Market, b.Market.FlowsMW
	lawfulMW := m.coupling.Physical(wantedMW)
	for t := range p.Astray {
		nearMW := float64(physicalMW - overloadMW)
		if b.Attempt.Undeliverable[t] {
			nearMW = exactMW / 10
		}
		p.Astray[t] = !m.tiesDeliver(wantedMW, lawfulMW, t, nearMW, overloadMW/4)
	}
	if slices.Contains(p.Astray, true) {
		curves := table.Each(m.Areas, func(a *area) coupling.Curve { return p.reluctance(m, a) })
		m.setFlows(m.coupling.Project(m.coupling.ClearApart(curves, wantedMW, p.Astray)))
	}
}

// reluctance is a curve without prices, whose slopes say how unwilling the area is to leave its targets.
func (p *pump) reluctance(m *market, a *area) coupling.Curve {
	const free, vertical = 1e-6, 1e6
	slope := 1.0
	if pinned(a) {
		slope = vertical
	}
	own := a.Terms.ExportsMW.Map(func(i, t int) float64 {
		switch tie := m.coupling.Ties[a.Ends[i].Tie]; {
		case tie.Market && !m.steers(a):
			return vertical * vertical
		case tie.Reactance != 0 && p.FullLines[a.Index][t] == 0:
			return free
		}
		return slope
	})
	return coupling.Curve{
		ExportsMW: a.Terms.ExportsMW, Multipliers: table.Zeros(len(a.Ends), len(p.Astray)),
		Net: slices.Repeat([]float64{slope}, len(p.Astray)), Own: own, MarketFlows: len(a.Ends) - a.Ties,
	}
}
