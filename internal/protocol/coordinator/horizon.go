package coordinator

import (
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
)

func (r *run) horizon() publish.Horizon { return publish.HorizonOf(r.submittedGrid, r.Start) }

// followsOn reports whether the run's plans continue the base version's, and so hold on no other base.
func (r *run) followsOn() bool { return r.Request.FromPeriod > 0 || r.Start != nil }

// inherited returns the warm start of the version that a run continues, rolled on to the run's horizon.
func (l *Leader) inherited(r *run) []byte {
	past := l.pastOf(r)
	shift, _ := past.Shift(r.horizon())
	return method.Roll(past.Basis.GetWarmStart(), shift)
}

func (r *run) unscheduled() []int32 {
	return gridrules.Unscheduled(r.horizon(), int(r.Request.FromPeriod), r.past)
}

// keptFlows is the base's FlowsIn, with zeros from its end up to a run's first open period.
func keptFlows(base publish.Base, grid *pb.Grid, from int) (flows []*pb.Flow) {
	for _, flow := range base.FlowsIn(grid) {
		if lacking := from - len(flow.Mw); lacking > 0 {
			flow = &pb.Flow{Tie: flow.Tie, Mw: slices.Concat(flow.Mw, make([]float64, lacking))}
		}
		flows = append(flows, flow)
	}
	return flows
}
