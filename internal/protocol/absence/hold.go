package absence

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// A run may go on around an area whose solver is down. That area is held: it keeps its plan of the base
// version. No worker can check the plan, so the gateway vouches for it only if nothing has changed that
// the validator saw when it confirmed the plan. An area with a standing vote can also be held at that vote's plans, which
// cover the next roll and follow its files.

// HeldPlan returns the plan at which a run can hold the area, gzipped, or nil. Its vote says the same to the coordinator.
func HeldPlan(ctx context.Context, area participant.Area, brief *pb.Brief) (plan []byte, vote pb.Vote, err error) {
	if publish.PastVersion(brief) == 0 {
		return nil, pb.Vote_VOTE_PLAN_LOST, nil
	}
	version, err := area.Continued(ctx, brief)
	var known *ConfirmedEarlier
	if err == nil {
		known, err = ReadConfirmed(ctx, area, brief)
	}
	switch {
	case err != nil:
	case known.Plans != nil && known.gap == nil:
		if vote = pb.Vote_VOTE_PLAN_STANDS; known.isNew {
			vote = pb.Vote_VOTE_NEW_PLAN_STANDS
		}
		plan, err = planOn(brief.Ties, known.Plans)
	case known.departed != nil: // The version's plan is no longer what the area follows.
		return nil, pb.Vote_VOTE_FILES_REVISED, nil
	default:
		plan, vote, err = versionsPlan(ctx, area, version, brief, known)
	}
	if err == nil {
		var fits bool
		if fits, err = frozen.FitsFrom(plan, brief.FromPeriod); !fits {
			plan, vote = nil, pb.Vote_VOTE_OTHER_PERIODS
		}
	}
	if errors.Is(err, publish.ErrNotFound) {
		return nil, pb.Vote_VOTE_PLAN_LOST, nil
	} else if vote == pb.Vote_VOTE_OTHER_PERIODS && known.hasOtherFiles {
		vote = pb.Vote_VOTE_FILES_REVISED
	}
	return plan, vote, err
}

// versionsPlan is HeldPlan for the version's own plan, which needs no standing vote.
func versionsPlan(ctx context.Context, area participant.Area, version *pb.Version, brief *pb.Brief, known *ConfirmedEarlier) ([]byte, pb.Vote, error) {
	_, plan, err := PlanOf(ctx, area, version.Number)
	if err != nil {
		return nil, pb.Vote_VOTE_PLAN_LOST, err
	}
	// An intraday run confirms only its open periods. For the earlier ones, go back to the run that did.
	for number := version.Number; ; {
		then, err := area.Sources(ctx, number, "")
		if err != nil {
			return nil, pb.Vote_VOTE_PLAN_LOST, err
		}
		if vote := compareSources(then, known.Files, brief); vote != pb.Vote_VOTE_PLAN_STANDS {
			return nil, vote, nil
		}
		if then.Brief.FromPeriod <= brief.FromPeriod {
			confirmed := frozen.Confirmed{Version: version.Number, Horizon: then.Brief, Ties: then.Brief.Ties, Flows: version.Flows}
			if gap := frozen.Covers(confirmed, runOf(brief)); gap != nil {
				return nil, gap.Reply, nil
			}
			if fits, err := fittedFrom(ctx, area, number, brief.FromPeriod); !fits {
				return nil, pb.Vote_VOTE_OTHER_PERIODS, err
			}
			return plan, pb.Vote_VOTE_PLAN_STANDS, nil
		}
		earlier := publish.PastVersion(then.Brief)
		if earlier >= number {
			return nil, pb.Vote_VOTE_PLAN_LOST, nil
		}
		number = earlier
	}
}

// fittedFrom asks the plan of the version that confirmed a period. A later one that keeps the period notes nothing of it.
func fittedFrom(ctx context.Context, area participant.Area, number uint64, first uint32) (bool, error) {
	_, plan, err := PlanOf(ctx, area, number)
	if err != nil {
		return false, err
	}
	return frozen.FitsFrom(plan, first)
}

// compareSources compares what a plan was made from with a run's files and brief.
func compareSources(then, today *records.Inputs, brief *pb.Brief) pb.Vote {
	was := then.Brief
	sameTie := func(a, b *pb.Tie) bool { return proto.Equal(openPart(a, brief), openPart(b, brief)) }
	switch {
	case was.StartUnixMs != brief.StartUnixMs || was.PeriodMs != brief.PeriodMs || was.Periods != brief.Periods:
		return pb.Vote_VOTE_OTHER_PERIODS
	case !onSameHours(then, was, brief):
		return pb.Vote_VOTE_OTHER_PERIODS
	case !slices.EqualFunc(was.Ties, brief.Ties, sameTie):
		return pb.Vote_VOTE_OTHER_TIES
	case !areafiles.SameFiles(then, today):
		return pb.Vote_VOTE_FILES_REVISED
	}
	return pb.Vote_VOTE_PLAN_STANDS
}

// onSameHours reports whether two briefs for one horizon give each period the same numbers of some files. They need not if
// the files have no start, and the length of a day has changed.
func onSameHours(files *records.Inputs, was, brief *pb.Brief) bool {
	return sinceMidnightMS(was) == sinceMidnightMS(brief) || areafiles.HasStart(files)
}

// sinceMidnightMS is how far into a file without a start a brief's horizon begins.
func sinceMidnightMS(brief *pb.Brief) int64 {
	dayMS := brief.DayMs
	if dayMS == 0 && brief.AlignedToDay {
		dayMS = int64(brief.Periods) * brief.PeriodMs
	}
	if dayMS <= 0 {
		return 0
	}
	return brief.StartUnixMs % dayMS
}

// openPart returns a copy of a tie without what concerns only the periods that a run keeps.
func openPart(tie *pb.Tie, brief *pb.Brief) *pb.Tie {
	tie = proto.CloneOf(tie)
	for _, series := range publish.SeriesOf(tie) {
		*series = (*series)[min(int(brief.FromPeriod), len(*series)):]
	}
	if brief.FromPeriod > 0 {
		tie.FlowT0Mw = nil
	}
	return tie
}

// FixHeldTies has a neighbour's workers keep the flows on its ties to held and absent areas. They are those of the
// neighbour's own plan, which it is known to be able to meet, or the published ones if that is lost.
func FixHeldTies(ctx context.Context, area participant.Area, inputs *pb.GetInputsResponse, departed *records.StandingPlan) error {
	brief := proto.CloneOf(inputs.Brief)
	kept, shift, err := area.FrozenIn(ctx, brief)
	if err != nil {
		return fmt.Errorf("the flows to the held areas: %w", err)
	}
	if departed != nil {
		shift = frozen.ShiftBetween(departed.Brief, brief)
	}
	planned := publish.PlannedFlows(inputs.BasePlanJson)
	for k, tie := range brief.Ties {
		published := publish.FlowsOn([]*pb.Tie{tie}, kept)
		if !publish.IsHeld(tie, brief.Held) || len(published) == 0 || len(published[0].Mw) != len(tie.LimitMw) {
			continue
		}
		flowsMW := slices.Clone(published[0].Mw)
		copy(flowsMW, planned[tie.Name][min(shift, len(planned[tie.Name])):])
		for period, mw := range flowsMW { // Only the limits have been checked against what the operator accepts.
			flowsMW[period] = min(max(mw, -tie.ReverseLimitMw[period]), tie.LimitMw[period])
		}
		brief.Ties[k] = publish.FixedInService(tie, flowsMW)
		brief.RatedTies = append(brief.RatedTies, tie)
	}
	inputs.Brief = brief
	return nil
}
