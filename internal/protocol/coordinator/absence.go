package coordinator

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/method/coupling"
	"tieline/internal/protocol/publish"
)

// An area that is out of reach is frozen like one that is held, but its standing vote takes the place of its gateway's.
// That it is out of reach is a guess, on which no promise depends. See journal/standing-votes.md.
const (
	// absentAfter is well beyond the longest failover of a gateway that has been seen, which took 9.2 s.
	absentAfter = 15 * time.Second
	// stillAbsentAfter is how long a new leader listens for an area that was absent from the latest version.
	stillAbsentAfter = 2 * time.Second
	// longestTick is how much of a pause between two ticks counts as silence. The leader itself may have been paused.
	longestTick = time.Second
)

// attendance is what a leader knows of who is in reach, and whose standing votes are revoked.
type attendance struct {
	// listened is how long the leader has been ticking, and heardAfter how long it had when each area last replied.
	listened   time.Duration
	tickedAt   time.Time
	heardAfter map[string]time.Duration
	// revoked has, for an area, a version up to which the ledger is known to have its votes as revoked.
	revoked  map[string]uint64
	revoking machine.Periodic
}

func (a *attendance) listen(now time.Time) {
	if !a.tickedAt.IsZero() {
		a.listened += min(max(now.Sub(a.tickedAt), 0), longestTick)
	}
	a.tickedAt = now
}

func (a *attendance) silence(area string) time.Duration { return a.listened - a.heardAfter[area] }

func (l *Leader) isOutOfReach(area string) bool {
	_, heard := l.heardAfter[area]
	return l.silence(area) >= absentAfter || !heard && l.listened >= stillAbsentAfter && slices.Contains(l.latest.Version.Key.GetAbsent(), area)
}

// noteRevocation records an area's own. Receipts keep coming, so a write that fails is tried again.
func (l *Leader) noteRevocation(area string, receipt *pb.Receipt) {
	latest, vote := l.latest.Version.GetNumber(), l.latest.StandingVote(area)
	through := min(receipt.RevokedThrough, latest+1)
	if l.confirmed.IsZero() || through <= l.revoked[area] || through <= latest && (vote == nil || vote.Version > through) {
		return
	}
	caller := audit.Caller{Name: "the gateway of " + area, At: l.timeOfDay()}
	l.revoking.Start(l.Host, 0, func(ctx context.Context) func() {
		if err := l.Ledger.Revoke(audit.WithCaller(ctx, caller), area, through); err != nil {
			return func() { l.warn("cannot record a revocation", err, "area", area) }
		}
		return func() { l.revoked[area] = max(l.revoked[area], through) }
	})
}

// needsEveryArea reports whether the run's version could be one that an older disk has lost, and only an absent area has.
func (l *Leader) needsEveryArea(r *run) bool { return !isWhatIf(r) && l.isUnconfirmed() }

// whyNotAbsent says why a run cannot go on without an area, or returns "".
func (l *Leader) whyNotAbsent(r *run, area string) string {
	past := l.pastOfProposal(r)
	vote := past.StandingVote(area)
	switch why := past.WhyNoVote(area, r.horizon().StartUnixMS()); {
	case r.backTo.Version != nil:
		return "no standing vote covers a run that goes back to an earlier version"
	case why != "":
		return why
	case vote.Version <= l.revoked[area]:
		return fmt.Sprintf("its standing vote of version %d has been revoked", vote.Version)
	}
	return r.whyUnfit(area, past)
}

// whyUnfit says why an area's flows of a version do not fit a run's ties, or returns "".
func (r *run) whyUnfit(area string, past publish.Base) string {
	shift, _ := past.Shift(r.horizon())
	ties, confirmed := publish.TiesOf(area, r.grid), publish.TiesOf(area, past.Basis.GetGrid())
	flows := publish.FrozenFlows(publish.FlowsOn(confirmed, past.Version.Flows), shift)
	if len(flows) != len(ties) || !slices.EqualFunc(ties, confirmed, func(a, b *pb.Tie) bool {
		return a.Name == b.Name && a.FromArea == b.FromArea && a.ToArea == b.ToArea && a.LossFactor == b.LossFactor
	}) {
		return fmt.Sprintf("its plan of version %d was confirmed for other ties", past.Version.Number)
	}
	for k, tie := range ties {
		for period := int(r.Request.FromPeriod); period < int(r.grid.Periods); period++ {
			beyond := func(mw float64) bool {
				return max(mw-tie.LimitMw[period], -tie.ReverseLimitMw[period]-mw) > coupling.RoundingMW
			}
			mw, before := flows[k].Mw[period], tie.FlowT0Mw
			if period > 0 {
				before = &flows[k].Mw[period-1]
			}
			if beyond(mw) {
				return fmt.Sprintf("its flow of %.2f MW on %s in period %d is outside that tie's limits of %g to %g MW",
					mw, tie.Name, period, 0-tie.ReverseLimitMw[period], tie.LimitMw[period])
			}
			// A tie whose limits exclude its last flow may move as it must.
			if hasRamp(tie) && before != nil && !beyond(*before) && math.Abs(mw-*before) > tie.RampMw[period]+2*coupling.RoundingMW {
				return fmt.Sprintf("its flow on %s moves by %.2f MW into period %d, and that tie's ramp_mw is %g",
					tie.Name, math.Abs(mw-*before), period, tie.RampMw[period])
			}
		}
	}
	return ""
}

// standingVotes lists those that a run's version has: the ones that came with it, and those of its absent areas.
func (l *Leader) standingVotes(r *run) (votes []*pb.StandingVote) {
	key := r.proposal.Key
	for _, area := range slices.Sorted(slices.Values(r.grid.Areas)) {
		switch was := l.latest.StandingVote(area); {
		case isWhatIf(r):
		case r.votes[area] == pb.Vote_VOTE_STANDING:
			votes = append(votes, publish.NewVote(area, key, r.grid.Periods, 0))
		case r.votes[area] == pb.Vote_VOTE_STANDING_WITH_TAIL:
			votes = append(votes, publish.NewVote(area, key, r.grid.Periods, r.tailPeriods()))
		case !slices.Contains(key.Absent, area):
		case key.StartUnixMs == l.latest.Version.Key.GetStartUnixMs():
			votes = append(votes, was)
		default:
			votes = append(votes, &pb.StandingVote{Area: area, Version: was.GetVersion(), LastVersion: was.GetLastVersion(), Until: was.GetUntil()})
		}
	}
	return votes
}
