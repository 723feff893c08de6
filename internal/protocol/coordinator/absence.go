package coordinator

import (
	"context"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
)

// An area that is out of reach is frozen like one that is held, but its standing vote takes the place of its gateway's.
// See journal/standing-votes.md.

// revocations has, for each area, the votes that the ledger is known to have as revoked.
type revocations struct {
	revoked  map[string]*records.Revocation
	revoking machine.Periodic
}

func (r *revocations) noteRevoked(area string, revocation *records.Revocation) {
	if r.revoked == nil {
		r.revoked = map[string]*records.Revocation{}
	}
	r.revoked[area], _ = frozen.Joined(r.revoked[area], revocation)
}

// noteRevocation records an area's own, as far as it concerns votes that could count. Receipts keep coming, so a write that
// fails is tried again.
func (l *Leader) noteRevocation(area string, receipt *pb.Receipt) {
	vote, revocation := l.latest.StandingVote(area), &records.Revocation{}
	if vote != nil && frozen.Ends(&records.Revocation{ThroughVersion: receipt.RevokedThrough, Runs: receipt.RevokedRuns}, vote) {
		revocation.ThroughVersion = vote.Version
	}
	if vote.GetRolledStart() != nil && vote.Version <= receipt.EveRevokedThrough {
		if vote.EveStart != nil {
			revocation.EveThroughVersion = vote.Version
		} else if vote.Version < l.latest.Version.Number { // That roll has been made, so all that is left rests on it.
			revocation.ThroughVersion = vote.Version
		}
	}
	for _, r := range l.runs {
		if !isWhatIf(r) && slices.Contains(receipt.RevokedRuns, r.Id) {
			revocation.Runs = append(revocation.Runs, r.Id)
		}
	}
	if vote != nil && frozen.Ends(l.revoked[area], vote) {
		revocation.ThroughVersion = 0
	}
	if _, adds := frozen.Joined(l.revoked[area], revocation); adds {
		l.revoke(area, "the gateway of "+area, revocation, func(ctx context.Context) error { return l.Ledger.Revoke(ctx, area, revocation) })
	}
}

// revokeForExpelled ends the votes of the areas that are no longer trusted, so that a new admission does not revive them.
// A replica that has only just caught up may have yet to learn of an admission.
func (l *Leader) revokeForExpelled() {
	votes := l.latest.Basis.GetStandingVotes()
	if len(votes) == 0 || l.listened < stillAbsentAfter {
		return
	}
	trusted := l.TrustedAreas()
	for _, vote := range votes {
		if !slices.Contains(trusted, vote.Area) && !frozen.Ends(l.revoked[vote.Area], vote) {
			l.revoke(vote.Area, "the expulsion of "+vote.Area, &records.Revocation{ThroughVersion: vote.Version},
				func(ctx context.Context) error { return l.Ledger.RevokeFor(ctx, vote.Area) })
		}
	}
}

// revoke starts a write that records at least the given revocation.
func (l *Leader) revoke(area, by string, revocation *records.Revocation, write func(context.Context) error) {
	if l.confirmed.IsZero() {
		return
	}
	caller := audit.Caller{Name: by, At: l.timeOfDay()}
	l.revoking.Start(l.Host, 0, func(ctx context.Context) func() {
		if err := write(audit.WithCaller(ctx, caller)); err != nil {
			return func() { l.warn("cannot record a revocation", err, "area", area) }
		}
		return func() { l.noteRevoked(area, revocation) }
	})
}

// needsEveryArea reports whether the run's version could be one that an older disk has lost, and only an absent area has.
func (l *Leader) needsEveryArea(r *run) bool { return !isWhatIf(r) && l.isUnconfirmed() }

// whyNotFrozen says why a run cannot publish an area's earlier plan, as far as the coordinator can tell, or returns "".
func (l *Leader) whyNotFrozen(r *run, area string, absent bool) string {
	if absent && !slices.Contains(l.TrustedAreas(), area) {
		return "it has been expelled"
	}
	run := frozen.Run{
		Horizon:    &pb.PlanKey{StartUnixMs: r.horizon().StartUnixMS(), PeriodMs: r.horizon().Period.Milliseconds()},
		FromPeriod: int(r.Request.FromPeriod), Ties: publish.TiesOf(area, r.grid), Absent: absent, GoesBack: r.backTo.Version != nil,
	}
	if gap := frozen.Covers(l.pastOfProposal(r).ConfirmedBy(area, l.revoked[area]), run); gap != nil {
		return gap.Reason
	}
	return ""
}

// standingVotes lists those that a run's version has: the ones that came with it, and those of its absent areas.
func (l *Leader) standingVotes(r *run) (votes []*pb.StandingVote) {
	key, kept := r.proposal.Key, r.Request.FromPeriod
	for _, area := range slices.Sorted(slices.Values(r.grid.Areas)) {
		from := kept - min(r.votes[area].GetKeptPeriodsCovered(), kept)
		switch vote := r.votes[area].GetVote(); {
		case isWhatIf(r):
		case slices.Contains(key.Absent, area):
			votes = append(votes, frozen.Carried(l.latest.StandingVote(area), l.latest.Version.Key, key))
		case vote == pb.Vote_VOTE_STANDING || vote == pb.Vote_VOTE_STANDING_WITH_TAIL:
			var tail uint32
			if vote == pb.Vote_VOTE_STANDING_WITH_TAIL {
				tail = r.tailPeriods()
			}
			given := frozen.NewVote(area, key, from, r.grid.Periods, tail)
			given.UnfitOpenings = frozen.Moved(r.votes[area].UnfitOpenings, 0, int(r.grid.Periods+tail))
			if r.votes[area].CoversEve && tail > 1 {
				frozen.CoverEve(given, key)
			}
			votes = append(votes, given)
		}
	}
	return votes
}
