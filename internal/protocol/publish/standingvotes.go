package publish

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
)

// This is the coordinator's side of standing votes. A version's basis lists them, and a counter for each area says up
// to which version its votes have been revoked. See journal/standing-votes.md.

// VoteLasts is the number of versions for which a standing vote counts. A count needs no clock, and bounds the numbers
// that a restore must give up.
const VoteLasts = 96

// allRevokedKey is revokedKey for every area. A restore sets it, since the backup may lack a revocation.
const allRevokedKey = "votes-revoked"

// latestVotesKey has a copy of the latest version's list, so that a status need not read its large basis.
const latestVotesKey = "votes"

func revokedKey(area string) string { return allRevokedKey + "/" + area }

// NewVote returns the standing vote that an area gives with a proposal, having confirmed a tail of so many periods.
func NewVote(area string, key *pb.PlanKey, periods, tail uint32) *pb.StandingVote {
	vote := &pb.StandingVote{Area: area, Version: key.BaseVersion + 1, LastVersion: key.BaseVersion + 1 + VoteLasts}
	if key.StartUnixMs != 0 {
		vote.Until = fromUnixMS(key.StartUnixMs + int64(periods+tail)*key.PeriodMs)
	}
	if tail > 0 {
		vote.RolledStart = fromUnixMS(key.StartUnixMs + int64(tail)*key.PeriodMs)
	}
	return vote
}

// StandingVote returns the one that the version lists for an area, or nil. It may have been revoked since.
func (b Base) StandingVote(area string) *pb.StandingVote {
	votes := b.Basis.GetStandingVotes()
	if i := slices.IndexFunc(votes, func(vote *pb.StandingVote) bool { return vote.Area == area }); i >= 0 && byVote(b.Version) {
		return votes[i]
	}
	return nil
}

// WhyNoVote says why the version lists no vote of an area that covers the next one, on a given horizon. Otherwise it returns "".
func (b Base) WhyNoVote(area string, startUnixMS int64) string {
	switch vote := b.StandingVote(area); {
	case vote == nil:
		return "it has no standing vote"
	case vote.LastVersion <= b.Version.Number:
		return fmt.Sprintf("its standing vote of version %d has lasted its %d versions", vote.Version, VoteLasts)
	case startUnixMS == b.Version.Key.StartUnixMs:
	case vote.RolledStart == nil:
		return fmt.Sprintf("its standing vote of version %d does not cover this run's periods", vote.Version)
	case vote.RolledStart.AsTime().UnixMilli() != startUnixMS:
		return fmt.Sprintf("its standing vote of version %d covers only a roll to %s", vote.Version, vote.RolledStart.AsTime().Format(time.RFC3339))
	}
	return ""
}

// countStandingVotes checks that those of a proposal's absent areas count for it. The deciding write must have its conditions.
func (l Ledger) countStandingVotes(ctx context.Context, proposal *records.Proposal) ([]store.Condition, error) {
	key, grid := proposal.Key, proposal.Basis.GetGrid()
	if len(key.Absent) == 0 {
		return nil, nil
	}
	base, err := l.Base(ctx, key.BaseVersion)
	if err != nil {
		return nil, err
	}
	inPerson := func(area string) bool { return slices.Contains(grid.Areas, area) && !slices.Contains(key.Absent, area) }
	if !slices.ContainsFunc(base.Areas(), inPerson) { // A restore counts on that.
		return nil, ErrVoteFell
	}
	frozen := FrozenFlows(base.Version.Flows, ShiftBetween(base.Version.Key, key))
	var votes []*pb.StandingVote
	for _, area := range key.Absent {
		then, now := FlowsOn(TiesOf(area, base.Basis.GetGrid()), frozen), FlowsOn(TiesOf(area, grid), proposal.Flows)
		if key.StartUnixMs != base.Version.Key.GetStartUnixMs() { // The vote covers no further roll.
			now = WithoutTails(now)
		}
		if votes = append(votes, base.StandingVote(area)); base.WhyNoVote(area, key.StartUnixMs) != "" || !SameMW(then, now) {
			return nil, fmt.Errorf("%s: %w", area, ErrVoteFell)
		}
	}
	votes, unrevoked, err := l.readRevocations(ctx, votes)
	if err == nil && slices.ContainsFunc(votes, (*pb.StandingVote).GetRevoked) {
		err = ErrVoteFell
	}
	return unrevoked, err
}

// StandingVotes returns those that a version lists, and says which are revoked.
func (l Ledger) StandingVotes(ctx context.Context, base Base) ([]*pb.StandingVote, error) {
	if base.Version.GetRepeats() != 0 {
		return nil, nil
	}
	votes, _, err := l.readRevocations(ctx, base.Basis.GetStandingVotes())
	return votes, err
}

// LatestVotes describes the latest version for a status.
type LatestVotes struct {
	Version uint64
	Votes   []*pb.StandingVote
	Absent  []string
}

// LatestVotes reads that. After a restore it has no votes.
func (l Ledger) LatestVotes(ctx context.Context) (latest LatestVotes, err error) {
	var listed *records.Basis
	if err = store.Read(ctx, l.Store, store.Count(latestKey, &latest.Version), store.One(latestVotesKey, &listed)); err == nil {
		latest.Votes, _, err = l.readRevocations(ctx, listed.GetStandingVotes())
	}
	for _, vote := range latest.Votes {
		if vote.Version < latest.Version {
			latest.Absent = append(latest.Absent, vote.Area)
		}
	}
	return latest, err
}

// readRevocations marks copies of some votes. Its conditions hold until one of those areas revokes another.
func (l Ledger) readRevocations(ctx context.Context, votes []*pb.StandingVote) (marked []*pb.StandingVote, unchanged []store.Condition, err error) {
	if len(votes) == 0 {
		return nil, nil, nil
	}
	var all uint64
	through, queries := make([]uint64, len(votes)), []store.Query{store.Count(allRevokedKey, &all)}
	for i, vote := range votes {
		queries = append(queries, store.Count(revokedKey(vote.Area), &through[i]))
	}
	err = store.Read(ctx, l.Store, queries...)
	for i, vote := range votes {
		marked, unchanged = append(marked, proto.CloneOf(vote)), append(unchanged, store.CounterAt(revokedKey(vote.Area), through[i]))
		marked[i].Revoked = vote.Version <= max(all, through[i])
	}
	return marked, unchanged, err
}

// Revoke ends the standing votes that an area gave, or will give, with the versions up to one.
func (l Ledger) Revoke(ctx context.Context, area string, through uint64) error {
	note := audit.Note{Subject: pb.AuditEntry_SUBJECT_VOTES, Text: fmt.Sprintf("revoked the standing votes of %s up to version %d", area, through)}
	for {
		var before uint64
		if err := store.Read(ctx, l.Store, store.Count(revokedKey(area), &before)); err != nil || before >= through {
			return err
		}
		change := store.Change{If: []store.Condition{store.CounterAt(revokedKey(area), before)}, Put: []store.Entry{store.Counter(revokedKey(area), through)}}
		if done, err := audit.Write(ctx, l.Store, change, note); err != nil || done {
			return err
		}
	}
}

// RevokeFor is Revoke for an area that has telephoned. It covers the open runs, in which the area may have voted on its old files.
func (l Ledger) RevokeFor(ctx context.Context, area string) error {
	agenda, err := l.Agenda(ctx)
	if err != nil {
		return err
	}
	base, err := l.Base(ctx, agenda.LatestVersion)
	if err != nil {
		return err
	}
	if !slices.Contains(base.Areas(), area) {
		return machine.InputErrorf("area: %.200q has no part in the latest version, and so no standing vote", area)
	}
	through := agenda.LatestVersion
	open, err := l.runsByID(ctx, agenda.OpenRuns)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(open, func(run *pb.Run) bool { return !run.GetRequest().GetWhatIf() }) {
		through++
	}
	return l.Revoke(ctx, area, through)
}
