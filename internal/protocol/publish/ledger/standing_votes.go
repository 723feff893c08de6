package ledger

import (
	"context"
	"fmt"
	"slices"
	"strings"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
)

// This is the coordinator's side of standing votes. A version's basis lists them, and a record for each area says which
// of its votes have been revoked. See journal/standing-votes.md.

// AllRevokedKey is revokedKey for every area. A restore sets it, since the backup may lack a revocation.
const AllRevokedKey = "votes-revoked"

// LatestVotesKey has a copy of the latest version's list, so that a status need not read its large basis.
const LatestVotesKey = "votes"

func revokedKey(area string) string { return AllRevokedKey + "/" + area }

// checkFrozenAreas checks that a proposal may publish its held and absent areas' plans. The deciding write must have its
// conditions, which hold until one of those areas' votes is revoked.
func (l Ledger) checkFrozenAreas(ctx context.Context, proposal *records.Proposal, from int) ([]store.Condition, error) {
	key, grid := proposal.Key, proposal.Basis.GetGrid()
	areas := slices.Concat(key.Absent, key.Held)
	if len(areas) == 0 {
		return nil, nil
	}
	base, err := l.Base(ctx, publish.PastVersion(&pb.Brief{BaseVersion: key.BaseVersion, BackToVersion: key.BackToVersion}))
	if err != nil {
		return nil, err
	}
	inPerson := func(area string) bool { return slices.Contains(grid.Areas, area) && !slices.Contains(key.Absent, area) }
	if !slices.ContainsFunc(base.Areas(), inPerson) { // A restore counts on that.
		return nil, publish.ErrVoteFell
	}
	all, each, err := l.readRevocations(ctx, areas)
	if err != nil {
		return nil, err
	}
	var unrevoked []store.Condition
	for i, area := range areas {
		confirmed := base.ConfirmedBy(area, all, each[i])
		run := frozen.Run{Horizon: key, FromPeriod: from, Ties: publish.TiesOf(area, grid), Absent: !inPerson(area), GoesBack: key.BackToVersion != 0}
		if gap := frozen.Covers(confirmed, run); gap != nil {
			return nil, fmt.Errorf("%w: %s: %s", publish.ErrVoteFell, area, gap.Reason)
		}
		if run.Absent && !keepsFlows(confirmed.WithoutRemovedTies(run), run, proposal.Flows) { // A held area's gateway has compared them.
			return nil, fmt.Errorf("%w: the flows of %s have moved", publish.ErrVoteFell, area)
		}
		unrevoked = append(unrevoked, publish.Unchanged(revokedKey(area), each[i]))
	}
	return unrevoked, nil
}

func keepsFlows(confirmed frozen.Confirmed, run frozen.Run, proposed []*pb.Flow) bool {
	shift, now := frozen.ShiftBetween(confirmed.Horizon, run.Horizon), publish.FlowsOn(run.Ties, proposed)
	if shift != 0 && !frozen.IsEve(confirmed.Vote, run.Horizon) { // The vote covers no further roll.
		now = publish.WithoutTails(now)
	}
	return publish.SameMW(publish.FrozenFlows(confirmed.Flows, shift), now)
}

// StandingVotes returns those that a version lists, and says which are revoked.
func (l Ledger) StandingVotes(ctx context.Context, base publish.Base) ([]*pb.StandingVote, error) {
	if base.Version.GetRepeats() != 0 {
		return nil, nil
	}
	return l.marked(ctx, base.Basis.GetStandingVotes())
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
	var numbers numbering
	if err = store.Read(ctx, l.Store, numbers.with(store.One(LatestVotesKey, &listed))...); err == nil {
		latest.Version = numbers.published()
		latest.Votes, err = l.marked(ctx, listed.GetStandingVotes())
	}
	for _, vote := range latest.Votes {
		if vote.Version < latest.Version {
			latest.Absent = append(latest.Absent, vote.Area)
		}
	}
	return latest, err
}

func (l Ledger) marked(ctx context.Context, votes []*pb.StandingVote) (marked []*pb.StandingVote, err error) {
	if len(votes) == 0 {
		return nil, nil
	}
	var areas []string
	for _, vote := range votes {
		areas = append(areas, vote.Area)
	}
	all, each, err := l.readRevocations(ctx, areas)
	for i, vote := range votes {
		marked = append(marked, frozen.Marked(vote, all, each[i]))
	}
	return marked, err
}

func (l Ledger) readRevocations(ctx context.Context, areas []string) (all *records.Revocation, each []*records.Revocation, err error) {
	each = make([]*records.Revocation, len(areas))
	queries := []store.Query{store.One(AllRevokedKey, &all)}
	for i, area := range areas {
		queries = append(queries, store.One(revokedKey(area), &each[i]))
	}
	err = store.Read(ctx, l.Store, queries...)
	return all, each, err
}

// Revoke ends some of an area's standing votes.
func (l Ledger) Revoke(ctx context.Context, area string, revocation *records.Revocation) error {
	text := fmt.Sprintf("revoked the standing votes of %s", area)
	if revocation.ThroughVersion > 0 {
		text += fmt.Sprintf(" up to version %d", revocation.ThroughVersion)
	}
	if revocation.ThroughVersion > 0 && len(revocation.Runs) > 0 {
		text += " and"
	}
	if len(revocation.Runs) > 0 {
		text += " in run " + strings.Join(revocation.Runs, ", ")
	}
	if revocation.ThroughVersion == 0 && len(revocation.Runs) == 0 {
		text += fmt.Sprintf(" up to version %d, but only for the roll to the day's last period", revocation.EveThroughVersion)
	}
	for {
		var before *records.Revocation
		var listed *records.Basis
		agenda := &pb.Agenda{}
		err := store.Read(ctx, l.Store, append(agendaQueries(agenda), store.One(revokedKey(area), &before), store.One(LatestVotesKey, &listed))...)
		after, adds := frozen.Joined(before, revocation)
		if err != nil || !adds {
			return err
		}
		after.Runs = slices.DeleteFunc(after.Runs, func(run string) bool { // No vote of such a run can count any more.
			gave := func(vote *pb.StandingVote) bool { return vote.Run == run }
			return !slices.Contains(revocation.Runs, run) && !slices.Contains(agenda.OpenRuns, run) && !slices.ContainsFunc(listed.GetStandingVotes(), gave)
		})
		change := store.Change{If: []store.Condition{publish.Unchanged(revokedKey(area), before)}, Put: []store.Entry{store.Record(revokedKey(area), after)}}
		if done, err := audit.Write(ctx, l.Store, change, audit.Note{Subject: pb.AuditEntry_SUBJECT_VOTES, Text: text}); err != nil || done {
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
	open, err := l.runsByID(ctx, agenda.OpenRuns)
	if err != nil {
		return err
	}
	revocation := &records.Revocation{ThroughVersion: agenda.LatestVersion}
	for _, run := range open {
		if !run.GetRequest().GetWhatIf() {
			revocation.Runs = append(revocation.Runs, run.GetId())
		}
	}
	return l.Revoke(ctx, area, revocation)
}
