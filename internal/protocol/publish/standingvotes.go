package publish

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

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

func revokedKey(area string) string { return allRevokedKey + "/" + area }

// StandingVote returns the one that the version lists for an area, or nil. It may have been revoked since.
func (b Base) StandingVote(area string) *pb.StandingVote {
	votes := b.Basis.GetStandingVotes()
	if i := slices.IndexFunc(votes, func(vote *pb.StandingVote) bool { return vote.Area == area }); i >= 0 && byVote(b.Version) {
		return votes[i]
	}
	return nil
}

// StandingVotes returns those that a version lists, and says which are revoked.
func (l Ledger) StandingVotes(ctx context.Context, base Base) ([]*pb.StandingVote, error) {
	votes, _, err := l.readRevocations(ctx, base.Basis.GetStandingVotes())
	return votes, err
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
