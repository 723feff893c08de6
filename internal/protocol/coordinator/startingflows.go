package coordinator

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// An earlier release may have left the flows before a horizon only in the archive. While that cannot be read, the leader
// asks the ends of each tie for their own records, before it negotiates a run from period 0. Those stand in
// for the published flows in that run alone. See journal/bug-w1-carried-state.md.

// recalling is the part of a run that asks for them.
type recalling struct {
	// unrecalled has the areas that have yet to reply.
	unrecalled []string
	// recalled has the replies about the version recalledOf. One is nil if the area cannot say.
	recalled   map[string]*pb.StartingFlows
	recalledOf uint64
	// keepsOwn has the areas whose gateways are too old to say, but have the plan from which their workers start.
	keepsOwn map[string]bool
}

// withRecalledFlows returns a version with the ends' records in place of the one that it lacks, and the ties for which
// they have none. It returns the version as it is if no tie has a ramp, or if the ends have yet to reply.
func (r *run) withRecalledFlows(past publish.Base) (_ publish.Base, unknown []*pb.Tie) {
	if r.recalledOf != past.Version.Number {
		r.recalled, r.keepsOwn, r.recalledOf = map[string]*pb.StartingFlows{}, map[string]bool{}, past.Version.Number
	}
	ties := slices.Clone(r.submittedGrid.Ties)
	if !slices.ContainsFunc(ties, hasRamp) {
		return past, nil
	}
	// A tie without a ramp counts too. Its ends record what they are told, and it may have one in the next run.
	for k, tie := range ties {
		for _, was := range past.Basis.GetGrid().GetTies() {
			if was.Name == tie.Name && was.FromArea == tie.ToArea && was.ToArea == tie.FromArea {
				// A plan's flows have the signs of its own version's ties.
				ties[k] = &pb.Tie{Name: tie.Name, FromArea: was.FromArea, ToArea: was.ToArea, RampMw: tie.RampMw}
			}
		}
		for _, area := range []string{tie.FromArea, tie.ToArea} {
			if _, replied := r.recalled[area]; !replied && !slices.Contains(r.unrecalled, area) {
				r.unrecalled = append(r.unrecalled, area)
			}
		}
	}
	if len(r.unrecalled) == 0 {
		past.Basis = proto.CloneOf(past.Basis)
		past.Basis.Carried, unknown = recalledRecord(ties, r.recalled)
	}
	return past, unknown
}

func hasRamp(tie *pb.Tie) bool { return len(tie.RampMw) > 0 }

// recalledRecord takes the mean of each tie's two ends, which is as near to both as the published flow was. A tie is
// unknown if neither end can say, or if their replies differ by more than records of one schedule do.
func recalledRecord(ties []*pb.Tie, replies map[string]*pb.StartingFlows) (carried *records.Carried, unknown []*pb.Tie) {
	witnesses := map[bool]int{}
	for _, reply := range replies {
		if reply != nil {
			witnesses[reply.Rolled]++
		}
	}
	// An area that has joined or lost its plan since the roll knows of none. But one area's word must not overrule another's.
	if witnesses[true] == 1 && witnesses[false] > 0 {
		return &records.Carried{}, ties
	}
	carried = &records.Carried{Rolled: witnesses[true] > 0}
	for _, tie := range ties {
		var endsMW []float64
		for _, area := range []string{tie.FromArea, tie.ToArea} {
			if reply := replies[area]; reply != nil && reply.Rolled == carried.Rolled {
				flows := append(publish.FlowsOn([]*pb.Tie{tie}, reply.Flows), &pb.Flow{Mw: []float64{0}})
				endsMW = append(endsMW, flows[0].Mw[0])
			}
		}
		if len(endsMW) == 0 || slices.Max(endsMW)-slices.Min(endsMW) > 2*publish.ToleranceMW {
			unknown = append(unknown, tie)
			continue
		}
		mw := (slices.Max(endsMW) + slices.Min(endsMW)) / 2
		carried.Ties = append(carried.Ties, &records.Carried_Tie{Name: tie.Name, FromArea: tie.FromArea, ToArea: tie.ToArea, Mw: mw})
	}
	return carried, unknown
}

// withoutAStart returns one of the unknown ties that the run cannot do without knowing, if there is any. Two ends that
// keep their own records keep the ramp too, but only the coordinator can lift it for an outage.
func (r *run) withoutAStart(unknown []*pb.Tie, past publish.Base) *pb.Tie {
	for _, tie := range r.submittedGrid.Ties {
		if hasRamp(tie) && isAmong(unknown, tie.Name) && (!r.keepsOwn[tie.FromArea] || !r.keepsOwn[tie.ToArea] || mayTrip(tie, r.submittedGrid, past)) {
			return tie
		}
	}
	return nil
}

// mayTrip reports whether it takes a tie's starting flow to say what an outage does to its ramp. It does not if the
// tie can ramp down in time from any flow that it may have had.
func mayTrip(tie *pb.Tie, grid *pb.Grid, base publish.Base) bool {
	return slices.ContainsFunc([]float64{-1, 1}, func(sign float64) bool {
		worst := proto.CloneOf(grid)
		worst.Ties = []*pb.Tie{proto.CloneOf(tie)}
		worst.Ties[0].FlowT0Mw = proto.Float64(sign * mostStartingMW(tie, base))
		return !slices.Equal(withOutages(worst, 0, base).Ties[0].RampMw, tie.RampMw)
	})
}

// mostStartingMW bounds a tie's flow before a version's horizon by its limits, and by the version's first flow and ramp.
func mostStartingMW(tie *pb.Tie, base publish.Base) float64 {
	mostMW := max(slices.Max(tie.LimitMw), slices.Max(tie.ReverseLimitMw), math.Abs(tie.GetFlowT0Mw()))
	for _, was := range base.Basis.GetGrid().GetTies() {
		if flows := publish.FlowsOn([]*pb.Tie{was}, base.Version.GetFlows()); was.Name == tie.Name && len(was.RampMw) > 0 && len(flows) > 0 && len(flows[0].Mw) > 0 {
			mostMW = max(mostMW, math.Abs(flows[0].Mw[0])+was.RampMw[0])
		}
	}
	return mostMW + publish.ToleranceMW
}

// withoutStartsOf is the method's grid, in which no bound or proof rests on a guess.
func withoutStartsOf(unknown []*pb.Tie, grid *pb.Grid) *pb.Grid {
	if len(unknown) == 0 {
		return grid
	}
	grid = proto.CloneOf(grid)
	for _, tie := range grid.Ties {
		if isAmong(unknown, tie.Name) {
			tie.FlowT0Mw = nil
		}
	}
	return grid
}

func isAmong(ties []*pb.Tie, name string) bool {
	return slices.ContainsFunc(ties, func(tie *pb.Tie) bool { return tie.Name == name })
}

// withoutFlowsOn leaves out the ties whose flows are unknown, since their ends would record whatever they are told.
func withoutFlowsOn(unknown []*pb.Tie, flows []*pb.Flow) []*pb.Flow {
	return slices.DeleteFunc(flows, func(flow *pb.Flow) bool { return isAmong(unknown, flow.Tie) })
}

func asksForStartingFlows(order *pb.Instruction) bool {
	return order.GetOrder().GetHold().GetStartingFlows()
}

// recallStartingFlows asks the areas that have yet to reply, and begins the negotiation once all have.
func (l *Leader) recallStartingFlows(r *run) {
	if len(r.unrecalled) == 0 || r.phase != negotiating {
		return
	}
	awaited := slices.DeleteFunc(slices.Clone(r.unrecalled), func(area string) bool { _, replied := r.recalled[area]; return replied })
	if len(awaited) == 0 {
		l.negotiate(r, l.inherited(r))
		awaited = r.unrecalled
	}
	for _, area := range awaited {
		if !r.orders.awaits(area) {
			l.order(r, area, &pb.Order{Branch: publish.HoldBranch, Want: &pb.Order_Hold{Hold: &pb.HoldQuestion{StartingFlows: true}}})
		}
	}
	if len(awaited) > 0 {
		history := r.progress.GetHistory()
		r.progress = r.total(r.negotiation.Progress())
		r.progress.History, r.progress.WaitingFor = history, awaited
	}
}

// noteStartingFlows only records a reply, because an effect may be using the negotiation.
func (r *run) noteStartingFlows(area string, open *pb.Instruction, report *pb.Report) {
	r.orders.remove(area, open)
	reply, vote := report.GetStartingFlows(), report.GetVote()
	// An earlier gateway takes the question for whether its plan stands.
	r.keepsOwn[area] = vote != pb.Vote_VOTE_UNSPECIFIED && vote != pb.Vote_VOTE_PLAN_LOST
	if slices.ContainsFunc(reply.GetFlows(), func(flow *pb.Flow) bool { return len(flow.GetMw()) != 1 || !(math.Abs(flow.Mw[0]) <= largestNumber) }) {
		reply = nil
	}
	r.recalled[area] = reply
}
