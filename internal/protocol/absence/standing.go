// Package absence is an area's side of being held or absent: its standing vote, the plans that it makes again at that
// vote's flows, those that its operator adopts, and the plans of the versions that it has missed.
//
// Package frozen has the rule by which either side judges such a plan.
package absence

import (
	"context"
	"fmt"
	"slices"
	"strings"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/participant"
)

// This is an area's side of standing votes.
// ownRevocationKey has the votes that the area has revoked, and whyRevokedKey has the last reason.
const ownRevocationKey, whyRevokedKey = "revoked", "why-revoked"

// Standing is a standing vote with all that the area has confirmed for it.
type Standing struct {
	// Vote says whether the area has revoked it. It is nil if there is none, or a version has ended it.
	Vote *pb.StandingVote
	// Own has the plans that came with it, and is nil if they are lost.
	Own *records.StandingPlan
	// Replans is nil unless the files have changed since, or the operator has adopted the tail.
	Replans *records.Replans
	// Last is the last version that has its flows, as far as the area knows. Only its key and its origin are set.
	Last *pb.Version
	// Undecided says that the area has yet to hear whether that version has committed.
	Undecided bool
}

// Shift counts the periods by which the last version's horizon begins later than the vote's.
func (s Standing) Shift() int { return frozen.ShiftBetween(s.Own.Brief, s.Last.Key) }

// ReadStanding reads the vote that the area's last version lists.
func ReadStanding(ctx context.Context, a participant.Area, also ...store.Query) (s Standing, err error) {
	var installed uint64
	var revoked ownRevocation
	err = store.Read(ctx, a.Store, slices.Concat(also, revoked.queries(),
		[]store.Query{store.One(participant.StandingVoteKey, &s.Vote), store.One(participant.StandingPlanKey, &s.Own), store.Count(publish.InstalledKey, &installed)})...)
	if s.Vote = revoked.mark(s.Vote); err != nil || s.Own == nil {
		return s, err
	}
	var last *pb.Version
	err = store.Read(ctx, archive.Unshelved(a.Store), store.One(ReplansKey(s.Own), &s.Replans), store.One(publish.VersionKey(installed), &last))
	if s.Last = versionOf(s.Own.Brief); last.GetKey() != nil && publish.OnHorizon(s.Own, last.Key) != nil {
		s.Last = &pb.Version{Key: last.Key, Origin: last.Origin}
	}
	s.Vote = frozen.Carried(s.Vote, s.Own.Brief, s.Last.Key)
	return s, err
}

// UndecidedVotes reads those that wait with the area's prepared plans. Any of them may count already.
func UndecidedVotes(ctx context.Context, a participant.Area) (votes []Standing, err error) {
	var prepared []string
	var revoked ownRevocation
	err = store.Read(ctx, a.Store, append(revoked.queries(), store.Names(publish.PreparedPrefix, &prepared))...)
	for _, name := range prepared {
		run, _, _ := strings.Cut(name, "/")
		s := Standing{Undecided: true}
		if err == nil {
			err = store.Read(ctx, a.Store, store.One(participant.OfferKeyOf(run, publish.PreparedPrefix+name), &s.Own))
		}
		if err == nil && s.Own != nil {
			err = store.Read(ctx, a.Store, store.One(ReplansKey(s.Own), &s.Replans))
			s.Vote, s.Last = revoked.mark(s.Own.Vote), versionOf(s.Own.Brief)
			votes = append(votes, s)
		}
	}
	return votes, err
}

func versionOf(brief *pb.Brief) *pb.Version {
	return &pb.Version{Key: &pb.PlanKey{StartUnixMs: brief.StartUnixMs, PeriodMs: brief.PeriodMs}, Origin: &pb.Origin{FromPeriod: brief.FromPeriod}}
}

// Glance is what can be read cheaply of an area's standing votes.
type Glance struct {
	// Revisions changes whenever any of the records about them does.
	Revisions map[string]int64
	Revoked   *records.Revocation
	Restored  bool

	records, prepared []string
}

// MayHaveVote reports whether the area has a standing vote, or anything that is left of one or may become one.
func (g *Glance) MayHaveVote() bool { return len(g.records)+len(g.prepared) > 0 }

// Queries reads it.
func (g *Glance) Queries() []store.Query {
	g.Revisions = map[string]int64{}
	return []store.Query{
		store.Revisions(publish.StandingPrefix, g.Revisions), store.Revisions(publish.PreparedPrefix, g.Revisions), store.One(ownRevocationKey, &g.Revoked),
		store.Has(store.RestoredKey, &g.Restored),
		store.LastNames(publish.StandingPrefix, 1, &g.records), store.LastNames(publish.PreparedPrefix, 1, &g.prepared),
	}
}

type ownRevocation struct {
	record *records.Revocation
	why    []byte
}

func (r *ownRevocation) queries() []store.Query {
	return []store.Query{store.One(ownRevocationKey, &r.record), store.Bytes(whyRevokedKey, &r.why)}
}

func (r *ownRevocation) mark(vote *pb.StandingVote) *pb.StandingVote {
	if vote = frozen.Marked(vote, r.record); vote != nil && frozen.Ends(r.record, vote) {
		vote.Trouble = string(r.why)
	}
	return vote
}

// Revoke has the area ask the coordinator to end a vote, and any that an open run may yet take from files that are outdated.
func Revoke(ctx context.Context, a participant.Area, s Standing, why string, outdated func(*records.Inputs) bool) error {
	var before *records.Revocation
	var listed *pb.StandingVote
	var joined []string
	err := store.Read(ctx, a.Store, store.One(ownRevocationKey, &before), store.One(participant.StandingVoteKey, &listed), store.Names(participant.JoinedPrefix, &joined))
	if err != nil {
		return err
	}
	revocation := &records.Revocation{ThroughVersion: s.Vote.Version}
	if s.Undecided {
		revocation = &records.Revocation{Runs: []string{s.Vote.Run}}
	}
	for _, run := range joined {
		if copied, err := lastInputs(ctx, a, run); err != nil {
			return err
		} else if copied != nil && outdated(copied) {
			revocation.Runs = append(revocation.Runs, run)
		}
	}
	after, _ := frozen.Joined(before, revocation)
	after.Runs = slices.DeleteFunc(after.Runs, func(run string) bool {
		return run != s.Vote.Run && run != listed.GetRun() && !slices.Contains(joined, run)
	})
	return write(ctx, a, store.Change{
		If:  []store.Condition{publish.Unchanged(ownRevocationKey, before)},
		Put: []store.Entry{store.Record(ownRevocationKey, after), {Key: whyRevokedKey, Value: []byte(why)}},
	})
}

// RevokeEve takes back only a vote's cover of the roll to the day's last period.
func RevokeEve(ctx context.Context, a participant.Area, vote *pb.StandingVote) error {
	var before *records.Revocation
	if err := store.Read(ctx, a.Store, store.One(ownRevocationKey, &before)); err != nil {
		return err
	}
	after, _ := frozen.Joined(before, &records.Revocation{EveThroughVersion: vote.Version})
	return write(ctx, a, store.Change{If: []store.Condition{publish.Unchanged(ownRevocationKey, before)}, Put: []store.Entry{store.Record(ownRevocationKey, after)}})
}

// lastInputs reads the files that a run which follows a version has last copied. It returns nil for a what-if.
func lastInputs(ctx context.Context, a participant.Area, run string) (copied *records.Inputs, err error) {
	var bases []string
	prefix := participant.Scratch(run) + "inputs/"
	if err = store.Read(ctx, a.Store, store.LastNames(prefix, 1, &bases)); err == nil && len(bases) > 0 && prefix+bases[0] != participant.InputsKey(&pb.Brief{Run: run}) {
		err = store.Read(ctx, a.Store, store.One(prefix+bases[0], &copied))
	}
	return copied, err
}

// InForce returns the area's last version with its tails, and its standing vote. Any later version has the same flows on
// its ties, so it can say this even while it is cut off with a standing vote.
func InForce(ctx context.Context, a participant.Area) (*pb.Schedule, Standing, error) {
	if _, knows, err := a.KnowsItsFlows(ctx); err != nil {
		return nil, Standing{}, err
	} else if !knows {
		if _, err := a.Latest(ctx); err != nil {
			return nil, Standing{}, fmt.Errorf("the flows in force: %w", err)
		}
	}
	var installed uint64
	standing, err := ReadStanding(ctx, a, store.Count(publish.InstalledKey, &installed))
	if err != nil {
		return nil, standing, err
	}
	version, err := a.Version(ctx, installed)
	if err != nil {
		return nil, standing, err
	}
	schedule, err := publish.ScheduleOf(0, installed, version)
	if err == nil {
		schedule.Flows = version.GetFlows()
	}
	return schedule, standing, err
}
