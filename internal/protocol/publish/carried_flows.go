package publish

import (
	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
)

// A tie's ramp starts from the flow that was last committed for the period before. That is worked out here
// alone, from committed versions, and goes to the method and to both ends. See journal/bugs/w1-carried-state.md.

// StartingFlows returns each tie's committed flow in the period before a run's first open one, as a series of
// one number. It returns none if the run continues no version, and so starts from the grid's flow_t0_mw.
func (b Base) StartingFlows(ties []*pb.Tie, h Horizon, from int) (flows []*pb.Flow) {
	shift, leadsIn := b.Shift(h)
	before := b.before(shift + from)
	if !leadsIn || !before.GetRolled() {
		return nil
	}
	for _, tie := range ties {
		flows = append(flows, &pb.Flow{Tie: tie.Name, Mw: []float64{flowOn(tie, before.Ties)}})
	}
	return flows
}

// CarriedInto returns the record of the period before a horizon, for a version that continues this one.
// It lists the ties of that time, whichever ties the new version has. It is nil if that is yet to be found.
func (b Base) CarriedInto(h Horizon) *records.Carried {
	if b.LacksFlowsBefore(h, 0) {
		return nil
	}
	if shift, leadsIn := b.Shift(h); leadsIn && b.before(shift) != nil {
		return b.before(shift)
	}
	return &records.Carried{}
}

// LacksCarried reports whether the version has a place in time, but no record of the period before its horizon.
func (b Base) LacksCarried() bool {
	return b.Basis.GetCarried() == nil && StartOf(b.Version.GetKey()) != nil && b.Basis.GetGrid().GetPeriodMinutes() > 0
}

// LacksFlowsBefore reports whether a run would have to start from that record.
func (b Base) LacksFlowsBefore(h Horizon, from int) bool {
	shift, leadsIn := b.Shift(h)
	return b.LacksCarried() && leadsIn && shift+from == 0
}

// RollsInto reports whether a version covered the period before a horizon that continues this one.
func (b Base) RollsInto(h Horizon) bool {
	shift, leadsIn := b.Shift(h)
	return leadsIn && (shift > 0 || b.Basis.GetCarried().GetRolled())
}

// before describes the period before one of the version's.
func (b Base) before(period int) *records.Carried {
	if period <= 0 {
		return b.Basis.GetCarried()
	}
	carried := &records.Carried{Rolled: true, Version: b.Version.GetNumber()}
	for _, tie := range b.Basis.GetGrid().GetTies() {
		if flows := FlowsOn([]*pb.Tie{tie}, b.Version.GetFlows()); len(flows) > 0 && period <= len(flows[0].Mw) {
			carried.Ties = append(carried.Ties, carrying(tie, flows[0].Mw[period-1]))
		}
	}
	return carried
}

func carrying(tie *pb.Tie, mw float64) *records.Carried_Tie {
	return &records.Carried_Tie{Name: tie.Name, FromArea: tie.FromArea, ToArea: tie.ToArea, Mw: mw}
}

// flowOn signs a flow as the tie is signed today. A tie that did not then join these two areas carried nothing.
func flowOn(tie *pb.Tie, carried []*records.Carried_Tie) float64 {
	for _, was := range carried {
		if direction := Direction(was, tie); direction != 0 {
			return signed([]float64{was.Mw}, direction)[0]
		}
	}
	return 0
}
