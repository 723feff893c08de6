// Package frozen decides whether a version may carry a plan that its area has not made for that run, because the area
// is held or absent. All of it is pure. See journal/frozen-plans.md.
//
//   - Covers says whether what an area has confirmed will do for a run. The coordinator's leader, its deciding write and a
//     held area's gateway all ask it.
//   - CheckFlows checks any version's flows against its grid.
//   - Published and Followed keep the published past apart from what an area has done while it was cut off.
package frozen

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// Confirmed is the public part of what an area's validator has accepted.
type Confirmed struct {
	// Version is the last that has these flows.
	Version uint64
	Horizon Placed
	Ties    []*pb.Tie
	// Flows has one for each tie, with its tail.
	Flows []*pb.Flow
	// Vote is nil if the area gave none. It must say whether it has been revoked: see Marked.
	Vote *pb.StandingVote
}

// Run is what a run that continues that version asks of the area.
type Run struct {
	Horizon    Placed
	FromPeriod int
	Ties       []*pb.Tie
	// Absent says that the area does not vote in person, and GoesBack that the version is not the latest.
	Absent, GoesBack bool
}

// A Gap is why an area cannot be frozen in a run.
type Gap struct {
	// Reply says so across the border.
	Reply  pb.Vote
	Reason string
}

func gap(reply pb.Vote, format string, args ...any) *Gap {
	return &Gap{reply, fmt.Sprintf(format, args...)}
}

// Covers returns nil if the run may publish the confirmed plan, provided that the area's files are still the same.
func Covers(c Confirmed, run Run) *Gap {
	if run.Absent || c.Horizon.GetStartUnixMs() != run.Horizon.GetStartUnixMs() {
		if gap := c.voteCounts(run); gap != nil {
			return gap
		}
	}
	shift, vote := ShiftBetween(c.Horizon, run.Horizon), Carried(c.Vote, c.Horizon, run.Horizon)
	if run.Absent && slices.Contains(vote.UnfitOpenings, uint32(run.FromPeriod)) { // A held area may have a newer plan, and says so itself.
		return gap(pb.Vote_VOTE_OTHER_PERIODS, "its plan of version %d is not confirmed for a run that opens at period %d", c.Version, run.FromPeriod)
	}
	if first := int(vote.GetFromPeriod()); run.FromPeriod < first {
		return gap(pb.Vote_VOTE_OTHER_PERIODS, "its plan of version %d is confirmed only from period %d, so the run must keep the periods before that", c.Version, first)
	}
	if c = c.WithoutRemovedTies(run); len(c.Flows) != len(c.Ties) || !SameTies(c.Ties, run.Ties) {
		return gap(pb.Vote_VOTE_OTHER_TIES, "its plan of version %d was confirmed for other ties", c.Version)
	}
	inLoops := CarriesLoopFlows(c.Ties) || CarriesLoopFlows(run.Ties)
	if !slices.EqualFunc(c.Ties, run.Ties, func(a, b *pb.Tie) bool { return proto.Equal(run.reliedOn(a, inLoops), run.reliedOn(b, inLoops)) }) {
		return gap(pb.Vote_VOTE_OTHER_TIES, "its plan of version %d was confirmed for other reactances, shifts or limits of the ties in its loops", c.Version)
	}
	for k, tie := range run.Ties {
		flowMW, periods := slices.Concat(c.Flows[k].Mw, c.Flows[k].TailMw), len(tie.LimitMw)
		if len(c.Flows[k].Mw) != periods || shift+periods > len(flowMW) {
			return c.otherPeriods()
		}
		if err := cmp.Or(CheckTie(tie, flowMW[shift:][:periods], run.FromPeriod), checkEmergency(c.Ties[k], tie, flowMW, shift, run.FromPeriod)); err != nil {
			return gap(pb.Vote_VOTE_OTHER_TIES, "its %v", err)
		}
	}
	return nil
}

// CarriesLoopFlows reports whether loops may pass through an area with these ties.
func CarriesLoopFlows(ties []*pb.Tie) bool {
	return len(slices.DeleteFunc(slices.Clone(ties), func(tie *pb.Tie) bool { return tie.Reactance == nil })) > 1
}

// reliedOn returns all of a tie that a plan may rest on in the open periods. It takes away what is known not to matter, or
// is checked against the flows instead, so that any other field counts.
func (run Run) reliedOn(tie *pb.Tie, inLoops bool) *pb.Tie {
	tie = proto.CloneOf(tie)
	tie.Kind, tie.RampMw, tie.FlowT0Mw = 0, nil, nil
	if !inLoops || tie.Reactance == nil { // No loss of a line changes its flow.
		tie.LimitMw, tie.ReverseLimitMw, tie.EmergencyLimitMw = nil, nil, nil
		tie.Reactance, tie.ShiftDegrees, tie.BaseMva = nil, nil, 0
	}
	for _, series := range []*[]float64{&tie.LimitMw, &tie.ReverseLimitMw, &tie.EmergencyLimitMw, &tie.ShiftDegrees} {
		*series = (*series)[min(run.FromPeriod, len(*series)):]
	}
	return tie
}

// checkEmergency rejects a flow beyond a tie's emergency limit, unless the area has confirmed it beyond that limit too, as
// one without contingencies may. The flows have their tail, which repeats the first periods.
func checkEmergency(confirmed, tie *pb.Tie, flowMW []float64, shift, from int) error {
	for period := from; period < len(tie.EmergencyLimitMw) && tie.Reactance != nil; period++ {
		mw, was := math.Abs(flowMW[shift+period]), confirmed.EmergencyLimitMw
		if mw > tie.EmergencyLimitMw[period]+roundingMW && (len(was) == 0 || confirmed.Reactance == nil || mw <= was[(shift+period)%len(was)]+roundingMW) {
			return fmt.Errorf("flow of %.2f MW on %s in period %d is beyond that tie's new emergency limit of %g MW", mw, tie.Name, period, tie.EmergencyLimitMw[period])
		}
	}
	return nil
}

// WithoutRemovedTies leaves out the closed ties that a run lacks, if they carry nothing on its horizon. A tie that has been
// removed stays in the versions only while they keep a period in which it was used. The periods that a roll drops do not
// count: for a plan that was made at frozen flows, the limits there are those flows.
func (c Confirmed) WithoutRemovedTies(run Run) Confirmed {
	shift, ties, flows := max(ShiftBetween(c.Horizon, run.Horizon), 0), c.Ties, c.Flows
	if len(ties) == len(run.Ties) || len(ties) != len(flows) {
		return c
	}
	c.Ties, c.Flows = nil, nil
	for k, tie := range ties {
		flowMW := slices.Concat(flows[k].Mw, flows[k].TailMw)
		used := slices.ContainsFunc(flowMW[min(shift, len(flowMW)):], func(mw float64) bool { return mw != 0 })
		if used || !isClosedFrom(tie, shift) || slices.ContainsFunc(run.Ties, func(other *pb.Tie) bool { return other.Name == tie.Name }) {
			c.Ties, c.Flows = append(c.Ties, tie), append(c.Flows, flows[k])
		}
	}
	return c
}

// IsClosed reports whether a tie can carry nothing in any period.
func IsClosed(tie *pb.Tie) bool { return isClosedFrom(tie, 0) }

// isClosedFrom counts the last period in any case.
func isClosedFrom(tie *pb.Tie, period int) bool {
	isOpen := func(limitMW []float64) bool {
		return slices.ContainsFunc(limitMW[max(min(period, len(limitMW)-1), 0):], func(mw float64) bool { return mw != 0 })
	}
	return !isOpen(tie.LimitMw) && !isOpen(tie.ReverseLimitMw)
}

// voteCounts checks the standing vote, which an area needs in order to be absent or to be held across a roll.
func (c Confirmed) voteCounts(run Run) *Gap {
	falls := func(format string, args ...any) *Gap {
		return gap(pb.Vote_VOTE_OTHER_PERIODS, "its standing vote of version %d %s", c.Vote.Version, fmt.Sprintf(format, args...))
	}
	switch start := run.Horizon.GetStartUnixMs(); {
	case c.Vote == nil && !run.Absent:
		return c.otherPeriods()
	case run.GoesBack:
		return gap(pb.Vote_VOTE_OTHER_PERIODS, "no standing vote covers a run that goes back to an earlier version")
	case c.Vote == nil:
		return gap(pb.Vote_VOTE_PLAN_LOST, "it has no standing vote")
	case c.Vote.Revoked:
		return falls("has been revoked")
	case run.Absent && c.Vote.LastVersion <= c.Version:
		return falls("has lasted its %d versions", VoteLasts)
	case start == c.Horizon.GetStartUnixMs(), IsEve(c.Vote, run.Horizon):
	case c.Vote.RolledStart == nil:
		return falls("does not cover this run's periods")
	case c.Vote.RolledStart.AsTime().UnixMilli() != start:
		return falls("covers only a roll to %s", c.Vote.RolledStart.AsTime().Format(time.RFC3339))
	}
	return nil
}

func (c Confirmed) otherPeriods() *Gap {
	return gap(pb.Vote_VOTE_OTHER_PERIODS, "its plan of version %d does not cover this run's periods", c.Version)
}

// SameTies reports whether the same flows mean the same to an area on both lists of ties, whatever their limits.
func SameTies(a, b []*pb.Tie) bool {
	return slices.EqualFunc(a, b, func(a, b *pb.Tie) bool {
		return a.Name == b.Name && a.FromArea == b.FromArea && a.ToArea == b.ToArea && a.LossFactor == b.LossFactor
	})
}

// Placed is a Brief or a PlanKey.
type Placed interface {
	GetStartUnixMs() int64
	GetPeriodMs() int64
}

// ShiftBetween counts the periods by which one horizon begins later than another.
func ShiftBetween(earlier, later Placed) int {
	return int((later.GetStartUnixMs() - earlier.GetStartUnixMs()) / max(earlier.GetPeriodMs(), 1))
}
