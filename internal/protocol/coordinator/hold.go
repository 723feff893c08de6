package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/publish"
)

// A run that allows it goes on around an area whose solver is down. That area is held: it keeps its plan
// of the base version, and its ties keep their flows. The leader first asks the area's gateway whether
// that plan still stands. If so, it starts a new negotiation in which the area is never called. If not,
// the negotiation goes on undisturbed, in case the solver returns. See journal/holding-an-area.md.

// CannotHoldClause is followed by why an area cannot be held, which other areas' operators are not shown.
const CannotHoldClause = ", and cannot be held"

// holding is the part of a run that deals with held areas. All of it is about one base version.
type holding struct {
	// held is sorted. It is stored with the negotiation, and the rest is found out again after a failover.
	held []string
	// standing has the areas whose gateways have said that their plans stand.
	standing []string
	// obstacles says why areas cannot be held.
	obstacles map[string]publish.Refusal
	// unanswered has the areas that are down, and whose gateways are being asked.
	unanswered []string
	// stuck, unless it is empty, says that an area is down and why it cannot be held.
	stuck string
}

// Settler is a Negotiation that may have an agreement while it goes on looking for a better one.
type Settler interface {
	// SettleForBest ends the negotiation on that agreement, and reports whether there was one.
	SettleForBest() bool
}

// reviewHolding decides which areas a run holds. It may start a new negotiation, or refuse the run.
func (l *Leader) reviewHolding(r *run) {
	r.unanswered, r.stuck = nil, ""
	if !r.Request.AllowHold || r.phase != negotiating {
		return
	}
	agreement, failure := r.negotiation.Outcome()
	if failure != nil && failure.Refusal == pb.Run_REFUSAL_NO_AGREEMENT {
		for _, area := range r.held {
			r.noteObstacle(area, failure.Refusal, "with its flows fixed, "+failure.Reason)
		}
	}
	held := slices.DeleteFunc(slices.Clone(r.held), r.hasObstacle)
	if len(held) == len(r.held) && agreement == nil {
		held = append(held, l.areasToHold(r, failure)...)
	}
	if slices.Sort(held); !slices.Equal(held, r.held) && r.phase == negotiating {
		l.Log.Warn("negotiating again with other areas held", "run", r.Id, "held", held)
		r.held, r.unanswered = held, nil
		l.negotiate(r, l.inherited(r))
	}
}

// areasToHold returns the areas that are down and whose plans stand, and deals with the others that are down.
func (l *Leader) areasToHold(r *run, failure *method.Failure) (areas []string) {
	down := l.downAreas(r, failure)
	if settler, can := r.negotiation.(Settler); len(down) == 0 || can && settler.SettleForBest() {
		return nil
	}
	for _, d := range down {
		obstacle := r.obstacles[d.area]
		if len(r.held)+len(down) == len(r.grid.Areas) {
			obstacle = publish.Refusal{Kind: pb.Run_REFUSAL_AREA_FAILED, Reason: "no other area is left to take part"}
		} else if carriesLoopFlows(d.area, r.grid) {
			obstacle = publish.Refusal{Kind: pb.Run_REFUSAL_AREA_FAILED, Reason: "it has several ties with a reactance, whose flows depend on its neighbours' plans"}
		}
		switch {
		case obstacle.Reason != "":
			if r.stuck = d.cause + CannotHoldClause + ": " + obstacle.Reason; d.final {
				r.refuse(obstacle.Kind, r.stuck, d.area)
			}
		case slices.Contains(r.standing, d.area):
			areas = append(areas, d.area)
		default:
			r.unanswered = append(r.unanswered, d.area)
		}
	}
	return areas
}

func carriesLoopFlows(area string, grid *pb.Grid) bool {
	return len(slices.DeleteFunc(publish.TiesOf(area, grid), func(tie *pb.Tie) bool { return tie.Reactance == nil })) > 1
}

func (r *run) hasObstacle(area string) bool { return r.obstacles[area].Reason != "" }

func (r *run) noteObstacle(area string, kind pb.Run_Refusal, reason string) {
	if r.obstacles == nil {
		r.obstacles = map[string]publish.Refusal{}
	}
	r.obstacles[area] = publish.Refusal{Kind: kind, Reason: reason}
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
	against := open.GetOrder().GetPrepare() != nil && slices.Contains(r.held, area) && vote != pb.Vote_VOTE_PREPARED
	return vote != pb.Vote_VOTE_UNSPECIFIED && (isHoldQuestion(open) || against)
}

// countHoldVote only records the vote, because an effect may be using the negotiation. reviewHolding acts on
// it.
func (r *run) countHoldVote(area string, open *pb.Instruction, vote pb.Vote) {
	r.orders.remove(area, open)
	if vote == pb.Vote_VOTE_PLAN_STANDS && isHoldQuestion(open) {
		r.standing = append(r.standing, area)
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

// withHeldFlows returns the grid with the limits of the held areas' ties fixed at the base version's flows.
func (r *run) withHeldFlows(grid *pb.Grid, base []*pb.Flow) *pb.Grid {
	if len(r.held) == 0 {
		return grid
	}
	grid = proto.CloneOf(grid)
	for k, tie := range grid.Ties {
		if flows := publish.FlowsOn([]*pb.Tie{tie}, base); publish.IsHeld(tie, r.held) && len(flows) > 0 {
			grid.Ties[k] = publish.Fixed(tie, flows[0].Mw)
		}
	}
	return grid
}

// stateHolding has a proposal say which areas are held. Nothing is known of their costs today, so it has no
// gap bound. Their ends keep their prices, and the next run starts from the last prices in which every area
// had a part.
func (l *Leader) stateHolding(r *run, proposal *records.Proposal) {
	if len(r.held) == 0 {
		return
	}
	proposal.Key.Held, proposal.Basis.WarmStart = r.held, l.inherited(r)
	verb := map[bool]string{true: " was held", false: " were held"}[len(r.held) == 1]
	stateGap(proposal, &method.Agreement{NoGapBound: strings.Join(r.held, " and ") + verb})
	keepHeldEnds(proposal.Basis.Prices, l.pastOfProposal(r).PricesIn(r.horizon()), r.grid, r.held, int(r.Request.FromPeriod))
}
