package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// A run that allows it goes on around an area whose solver is down. That area is held: it keeps its plan
// of the base version, and its ties keep their flows. The leader first asks the area's gateway whether
// that plan still stands. If so, it starts a new negotiation in which the area is never called. If not,
// the negotiation goes on undisturbed, in case the solver returns. See journal/holding-an-area.md.
// An absent area takes the same way, except that its standing vote answers the question: see absence.go.

const flowsFixedClause = "with its flows fixed, "

// holding is the part of a run that deals with held areas. All of it is about one base version.
type holding struct {
	// held has the areas that are frozen, absent those of them that are out of reach, and repriced those whose plans have
	// other end prices than the base version's. The names are sorted. These are stored with the negotiation, and the
	// rest is found out again after a failover.
	held, absent []string
	repriced     []*records.Repriced
	// standing has the areas whose gateways have said that their plans stand.
	standing []string
	// obstacles says why areas cannot be held.
	obstacles map[string]ledger.Refusal
	// unable has the areas that are known to be unable to serve the run, and the refusal if it cannot go on without them.
	unable map[string]ledger.Refusal
	// tried has the absent areas of a negotiation that found no agreement.
	tried []string
	// unanswered has the areas that are down, and whose gateways are being asked.
	unanswered []string
	stuck      frontend.Stuck
}

// Settler is a Negotiation that may have an agreement while it goes on looking for a better one.
type Settler interface {
	// SettleForBest ends the negotiation on that agreement, and reports whether there was one.
	SettleForBest() bool
	// OwesSteps reports whether it has one, but has yet to make sure that no load is shed for the sake of a store's level.
	OwesSteps() bool
}

var _ Settler = (*method.Run)(nil)

// reviewHolding decides which areas a run freezes. It may start a new negotiation, or refuse the run.
func (l *Leader) reviewHolding(r *run) {
	r.unanswered, r.stuck = nil, frontend.Stuck{}
	if !r.asksAreas() {
		return
	}
	down := l.silentAreas(r)
	if !r.Request.AllowHold {
		for _, d := range down {
			const why = "the run was not submitted with --allow-hold"
			r.stuck = d.stuck(why, why)
		}
		return
	}
	agreement, failure := r.outcome()
	l.reviewObstacles(r, failure)
	thaws := func(area string) bool {
		return r.hasObstacle(area) || l.needsEveryArea(r) && slices.Contains(r.absent, area)
	}
	held, absent := slices.DeleteFunc(slices.Clone(r.held), thaws), slices.DeleteFunc(slices.Clone(r.absent), thaws)
	if len(held) == len(r.held) {
		if agreement == nil {
			down = append(down, l.downAreas(r, failure)...)
		}
		for _, d := range l.areasToHold(r, down) {
			if held = gridrules.Union(held, []string{d.area}); d.silent {
				absent = gridrules.Union(absent, []string{d.area})
			}
		}
	}
	if !r.asksAreas() || slices.Equal(held, r.held) && slices.Equal(absent, r.absent) {
		return
	}
	l.Log.Warn("going on with other areas frozen", "run", r.Id, "held", gridrules.Without(held, absent), "absent", absent)
	r.withdraw()
	if r.absent = absent; !slices.Equal(held, r.held) {
		r.held, r.unanswered = held, nil
		l.negotiate(r, l.inherited(r))
	}
}

// freezeAbsent spares a run a negotiation that reviewHolding would give up at once.
func (l *Leader) freezeAbsent(r *run) {
	if r.Request.AllowHold {
		for _, d := range l.areasToHold(r, l.silentAreas(r)) {
			r.held, r.absent = gridrules.Union(r.held, []string{d.area}), gridrules.Union(r.absent, []string{d.area})
		}
	}
}

// reviewObstacles notes why frozen areas cannot stay so.
func (l *Leader) reviewObstacles(r *run, failure *method.Failure) {
	isAway := func(area string) bool { return l.isAway(r, area) }
	if failure != nil && failure.Refusal == pb.Run_REFUSAL_NO_AGREEMENT && len(r.held) > 0 {
		thawed := slices.DeleteFunc(slices.Clone(r.absent), isAway) // Those that have returned may be enough.
		if len(thawed) == 0 {
			thawed, r.tried = r.held, r.absent
		}
		for _, area := range thawed {
			r.noteObstacle(area, failure.Refusal, flowsFixedClause+failure.Reason)
		}
	} else if slices.ContainsFunc(r.tried, func(area string) bool { return !isAway(area) }) { // With its flows free, the others' may do.
		maps.DeleteFunc(r.obstacles, func(area string, _ ledger.Refusal) bool { return slices.Contains(r.tried, area) })
		r.tried = nil
	}
	for _, area := range r.held { // A vote may have been revoked, or the grid read again.
		if why := l.whyNotFrozen(r, area, slices.Contains(r.absent, area)); why != "" {
			r.noteObstacle(area, pb.Run_REFUSAL_AREA_FAILED, why)
		}
	}
}

// areasToHold returns those of the areas that are down whose plans stand, and deals with the others.
func (l *Leader) areasToHold(r *run, down []downArea) (areas []downArea) {
	left := gridrules.Without(r.grid.Areas, r.held)
	for _, d := range down {
		left = gridrules.Without(left, []string{d.area})
	}
	settler, canSettle := r.negotiation.(Settler)
	if len(down) == 0 {
		return nil
	}
	if d := down[0]; canSettle && !d.silent {
		// Its worker may only be restarting. To hold it could shed more than either agreement, as when its store is to pump.
		if d.restarts && settler.OwesSteps() {
			const why = "the run is checking that no load is shed for a store's level, and waits for it"
			r.stuck = d.stuck(why, why)
			return nil
		}
		if settler.SettleForBest() {
			return nil
		}
	}
	for _, d := range down {
		obstacle := ledger.Refusal{Kind: pb.Run_REFUSAL_AREA_FAILED}
		switch past := l.pastOfProposal(r); {
		case len(left) == 0 || d.silent && len(gridrules.Without(left, past.Areas())) == len(left) && len(past.Areas()) > 0:
			obstacle.Reason, d.final = "no other area is left to take part", d.final && !d.silent // It may be the leader that is cut off.
		case r.hasObstacle(d.area) && (!d.silent || r.obstacles[d.area].Kind == pb.Run_REFUSAL_NO_AGREEMENT):
			obstacle = r.obstacles[d.area]
		case d.silent:
			if obstacle.Reason = l.whyNotFrozen(r, d.area, true); obstacle.Reason == "" && l.needsEveryArea(r) {
				obstacle.Reason = "the coordinator has one replica and has restarted, so this area may have versions that its disk lacks"
				d.final = d.final && l.listened >= absentAfter // Another area may yet confirm the disk.
			}
		case slices.Contains(r.standing, d.area) || past.StandingVote(d.area) != nil: // Any other gateway is asked first.
			obstacle.Reason = l.whyNotFrozen(r, d.area, false)
		}
		switch {
		case obstacle.Reason != "":
			ownWhy := obstacle.Reason
			if obstacle.Kind == pb.Run_REFUSAL_NO_AGREEMENT { // The proof says who else is short.
				ownWhy = flowsFixedClause + "no agreement exists"
			}
			r.stuck = d.stuck(obstacle.Reason, ownWhy)
			if refusal, unable := r.unable[d.area]; unable || d.final {
				r.refuse(ledger.Refusal{Kind: cmp.Or(refusal.Kind, obstacle.Kind), Reason: r.stuck.Full, Areas: []string{d.area}, Told: r.stuck.Told()})
			}
		case d.silent || slices.Contains(r.standing, d.area):
			areas = append(areas, d)
		default:
			r.unanswered = append(r.unanswered, d.area)
		}
	}
	return areas
}

func (r *run) hasObstacle(area string) bool { return r.obstacles[area].Reason != "" }

func (r *run) noteObstacle(area string, kind pb.Run_Refusal, reason string) {
	if r.obstacles == nil {
		r.obstacles = map[string]ledger.Refusal{}
	}
	r.obstacles[area] = ledger.Refusal{Kind: kind, Reason: reason}
}

// awaitsHoldVote reports whether a negotiation has failed for an area that may yet be held.
func (r *run) awaitsHoldVote(failure *method.Failure) bool {
	return failure.Refusal == pb.Run_REFUSAL_AREA_FAILED && len(r.unanswered) > 0
}

func isHoldQuestion(order *pb.Instruction) bool { return order.GetOrder().GetHold() != nil }

// askWhetherPlansStand adds the questions to a run's orders. Those that were open before stay as they are.
func (l *Leader) askWhetherPlansStand(r *run, before orders) {
	for _, area := range r.unanswered {
		if open := before.find(area, isHoldQuestion); open != nil {
			r.orders[area] = append(r.orders[area], open)
		} else {
			l.order(r, area, &pb.Order{Branch: publish.HoldBranch, Want: &pb.Order_Hold{Hold: &pb.HoldQuestion{}}})
		}
	}
}

// isAboutHolding reports whether a vote answers that question, or is a held area's vote against a proposal.
func (r *run) isAboutHolding(area string, open *pb.Instruction, vote pb.Vote) bool {
	against := open.GetOrder().GetPrepare() != nil && slices.Contains(r.held, area) &&
		vote != pb.Vote_VOTE_PREPARED && vote != pb.Vote_VOTE_STANDING && vote != pb.Vote_VOTE_STANDING_WITH_TAIL
	return vote != pb.Vote_VOTE_UNSPECIFIED && (isHoldQuestion(open) || against)
}

// countHoldVote only records the vote, because an effect may be using the negotiation. reviewHolding acts on
// it.
func (r *run) countHoldVote(area string, open *pb.Instruction, report *pb.Report) {
	r.orders.remove(area, open)
	vote := report.GetVote()
	if isNew := vote == pb.Vote_VOTE_NEW_PLAN_STANDS; (isNew || vote == pb.Vote_VOTE_PLAN_STANDS) && isHoldQuestion(open) {
		r.repriced = slices.DeleteFunc(slices.Clone(r.repriced), func(was *records.Repriced) bool { return was.Area == area })
		if r.standing = append(r.standing, area); isNew {
			r.repriced = append(r.repriced, repriced(area, report.HeldPerMwh, r.grid, int(r.Request.FromPeriod)))
		}
		return
	}
	r.noteObstacle(area, pb.Run_REFUSAL_AREA_FAILED, whyPlanFalls(vote, cmp.Or(r.Request.BackToVersion, r.base)))
	if r.proposes() {
		r.withdraw()
	}
}

func whyPlanFalls(vote pb.Vote, version uint64) string {
	switch {
	case version == 0:
		return "no version has been committed"
	case vote == pb.Vote_VOTE_OTHER_PERIODS:
		return fmt.Sprintf("its plan of version %d does not cover this run's periods", version)
	case vote == pb.Vote_VOTE_OTHER_TIES:
		return fmt.Sprintf("its plan of version %d was confirmed for other tie limits", version)
	case vote == pb.Vote_VOTE_FILES_REVISED:
		return fmt.Sprintf("its plan of version %d was confirmed on other files (a revision, an outage or a scenario)", version)
	}
	return fmt.Sprintf("its gateway has no plan of version %d that it can vouch for", version)
}

// withHeldFlows returns the run's grid with the limits of the frozen ties fixed at their flows.
func (r *run) withHeldFlows() *pb.Grid {
	if len(r.held) == 0 {
		return r.grid
	}
	shift, _ := r.past.Shift(r.horizon())
	grid, base := proto.CloneOf(r.grid), publish.FrozenFlows(r.past.Version.Flows, shift)
	for k, tie := range grid.Ties {
		if flows := publish.FlowsOn([]*pb.Tie{tie}, base); publish.IsHeld(tie, r.held) && len(flows) > 0 {
			grid.Ties[k] = publish.FixedInService(tie, flows[0].Mw)
		}
	}
	return grid
}

// stateHolding has a proposal say which areas are frozen. Nothing is known of their costs today, so its gap is bounded
// only against the schedules in which they keep their plans. Their ends have the prices that they last stated.
func (l *Leader) stateHolding(r *run, proposal *records.Proposal) {
	if len(r.held) == 0 {
		return
	}
	key := proposal.Key
	key.Held, key.Absent = gridrules.Without(r.held, r.absent), r.absent
	if !r.progress.Warm { // Then there are no real prices on the frozen ties.
		proposal.Basis.WarmStart = l.inherited(r)
	}
	if proposal.NoGapBound == "" {
		proposal.FrozenGapBound = new(proposal.GapBound)
	}
	stateGap(proposal, &method.Agreement{NoGapBound: strings.Join(slices.Concat(were(key.Held, "held"), were(key.Absent, "absent")), ", and ")})
	past, first := l.pastOfProposal(r), int(r.Request.FromPeriod)
	shift, _ := past.Shift(r.horizon())
	keepHeldEnds(proposal.Basis.Prices, past.PricesIn(r.grid), r.grid, r.held, first, publish.Reopens(past.Version, shift, first))
	for _, stated := range r.repriced {
		if slices.Contains(r.held, stated.Area) {
			repriceEnds(proposal.Basis.Prices, r.grid, stated, first)
		}
	}
}

func were(areas []string, state string) []string {
	switch len(areas) {
	case 0:
		return nil
	case 1:
		return []string{areas[0] + " was " + state}
	}
	return []string{strings.Join(areas[:len(areas)-1], ", ") + " and " + areas[len(areas)-1] + " were " + state}
}
