package publish

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
)

// This is an area's side of standing votes.
const (
	// standingPrefix has the next two keys, the lists of replans and the missed versions.
	standingPrefix = "standing/"
	// standingVoteKey has the vote that the installed version lists.
	standingVoteKey = standingPrefix + "vote"
	// standingPlanKey has the plans that came with the area's last vote in person, unless a restore has lost them. They
	// outlast the vote, since missed versions may yet need them.
	standingPlanKey = standingPrefix + "plan"
	// ownRevocationKey has the votes that the area has revoked, and whyRevokedKey has the last reason.
	ownRevocationKey, whyRevokedKey = "revoked", "why-revoked"
)

// offerKey has the StandingPlan that comes with a prepared plan. It replaces the area's last only if that version commits.
func offerKey(key *pb.PlanKey) string { return offerKeyOf(key.GetRun(), preparedKey(key)) }

func offerKeyOf(run, prepared string) string { return Scratch(run) + "offer/" + prepared }

// OfferGiven reports whether the area has prepared a proposal, and returns the standing vote that went with it, or nil.
func (a Area) OfferGiven(ctx context.Context, key *pb.PlanKey) (vote *pb.StandingVote, prepared bool, err error) {
	var offer *records.StandingPlan
	err = store.Read(ctx, a.Store, store.Has(preparedKey(key), &prepared), store.Has(candidateKey(key), &prepared), store.One(offerKey(key), &offer))
	return offer.GetVote(), prepared, err
}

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

// Standing reads the vote that the area's last version lists.
func (a Area) Standing(ctx context.Context, also ...store.Query) (s Standing, err error) {
	var installed uint64
	var revoked ownRevocation
	err = store.Read(ctx, a.Store, slices.Concat(also, revoked.queries(),
		[]store.Query{store.One(standingVoteKey, &s.Vote), store.One(standingPlanKey, &s.Own), store.Count(installedKey, &installed)})...)
	if s.Vote = revoked.mark(s.Vote); err != nil || s.Own == nil {
		return s, err
	}
	var last *pb.Version
	err = store.Read(ctx, unshelved(a.Store), store.One(ReplansKey(s.Own), &s.Replans), store.One(versionKey(installed), &last))
	if s.Last = versionOf(s.Own.Brief); last.GetKey() != nil && OnHorizon(s.Own, last.Key) != nil {
		s.Last = &pb.Version{Key: last.Key, Origin: last.Origin}
	}
	s.Vote = frozen.Carried(s.Vote, s.Own.Brief, s.Last.Key)
	return s, err
}

// UndecidedVotes reads those that wait with the area's prepared plans. Any of them may count already.
func (a Area) UndecidedVotes(ctx context.Context) (votes []Standing, err error) {
	var prepared []string
	var revoked ownRevocation
	err = store.Read(ctx, a.Store, append(revoked.queries(), store.Names(preparedPrefix, &prepared))...)
	for _, name := range prepared {
		run, _, _ := strings.Cut(name, "/")
		s := Standing{Undecided: true}
		if err == nil {
			err = store.Read(ctx, a.Store, store.One(offerKeyOf(run, preparedPrefix+name), &s.Own))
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
		store.Revisions(standingPrefix, g.Revisions), store.Revisions(preparedPrefix, g.Revisions), store.One(ownRevocationKey, &g.Revoked),
		store.Has(store.RestoredKey, &g.Restored),
		store.LastNames(standingPrefix, 1, &g.records), store.LastNames(preparedPrefix, 1, &g.prepared),
	}
}

// HasStandingPlans reads whether the area has those of a vote.
func HasStandingPlans(into *bool) store.Query { return store.Has(standingPlanKey, into) }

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
func (a Area) Revoke(ctx context.Context, s Standing, why string, outdated func(*records.Inputs) bool) error {
	var before *records.Revocation
	var listed *pb.StandingVote
	var joined []string
	err := store.Read(ctx, a.Store, store.One(ownRevocationKey, &before), store.One(standingVoteKey, &listed), store.Names(joinedPrefix, &joined))
	if err != nil {
		return err
	}
	revocation := &records.Revocation{ThroughVersion: s.Vote.Version}
	if s.Undecided {
		revocation = &records.Revocation{Runs: []string{s.Vote.Run}}
	}
	for _, run := range joined {
		if copied, err := a.lastInputs(ctx, run); err != nil {
			return err
		} else if copied != nil && outdated(copied) {
			revocation.Runs = append(revocation.Runs, run)
		}
	}
	after, _ := frozen.Joined(before, revocation)
	after.Runs = slices.DeleteFunc(after.Runs, func(run string) bool {
		return run != s.Vote.Run && run != listed.GetRun() && !slices.Contains(joined, run)
	})
	return a.write(ctx, store.Change{
		If:  []store.Condition{unchanged(ownRevocationKey, before)},
		Put: []store.Entry{store.Record(ownRevocationKey, after), {Key: whyRevokedKey, Value: []byte(why)}},
	})
}

// RevokeEve takes back only a vote's cover of the roll to the day's last period.
func (a Area) RevokeEve(ctx context.Context, vote *pb.StandingVote) error {
	var before *records.Revocation
	if err := store.Read(ctx, a.Store, store.One(ownRevocationKey, &before)); err != nil {
		return err
	}
	after, _ := frozen.Joined(before, &records.Revocation{EveThroughVersion: vote.Version})
	return a.write(ctx, store.Change{If: []store.Condition{unchanged(ownRevocationKey, before)}, Put: []store.Entry{store.Record(ownRevocationKey, after)}})
}

// lastInputs reads the files that a run which follows a version has last copied. It returns nil for a what-if.
func (a Area) lastInputs(ctx context.Context, run string) (copied *records.Inputs, err error) {
	var bases []string
	prefix := Scratch(run) + "inputs/"
	if err = store.Read(ctx, a.Store, store.LastNames(prefix, 1, &bases)); err == nil && len(bases) > 0 && prefix+bases[0] != InputsKey(&pb.Brief{Run: run}) {
		err = store.Read(ctx, a.Store, store.One(prefix+bases[0], &copied))
	}
	return copied, err
}

// RollOf counts the periods by which the horizon of the next roll begins later, or is 0 if the plans do not cover it.
func RollOf(plan *records.StandingPlan) int {
	if plan.GetVote().GetRolledStart() == nil {
		return 0
	}
	return frozen.ShiftBetween(plan.Brief, &pb.Brief{StartUnixMs: plan.Vote.RolledStart.AsTime().UnixMilli()})
}

// FrozenTask asks for a plan at a standing vote's flows, on a horizon that begins `shift` periods after the vote's.
func FrozenTask(plan *records.StandingPlan, shift, from int) *pb.FrozenTask {
	brief, flows := proto.CloneOf(plan.Brief), FrozenFlows(plan.Flows, shift)
	brief.StartUnixMs += int64(shift) * brief.PeriodMs
	brief.FromPeriod, brief.BaseVersion, brief.BackToVersion, brief.Held = uint32(from), plan.Vote.Version, 0, nil
	brief.Unscheduled = nil
	for _, period := range plan.Brief.Unscheduled {
		if period -= int32(shift); period >= -1 {
			brief.Unscheduled = append(brief.Unscheduled, period)
		}
	}
	if shift > 0 {
		brief.Rolled, brief.RolledFromVersion = true, 0
	}
	if shift+from > 0 || plan.Brief.FromPeriod > 0 {
		brief.StartingFlows = nil
	}
	for k, flow := range flows {
		mw := slices.Concat(plan.Flows[k].Mw, plan.Flows[k].TailMw)
		if brief.Ties[k] = Fixed(brief.Ties[k], flow.Mw); shift > 0 {
			brief.Ties[k].FlowT0Mw = &mw[shift-1]
		}
		if shift+from > 0 {
			brief.StartingFlows = append(brief.StartingFlows, &pb.Flow{Tie: flow.Tie, Mw: mw[shift+from-1:][:1]})
		}
	}
	return &pb.FrozenTask{Brief: brief, Flows: flows}
}

// OnHorizon returns a standing vote's plans as they are once the horizon is the given one, or nil if they do not cover it.
func OnHorizon(plan *records.StandingPlan, horizon frozen.Placed) *records.StandingPlan {
	if plan == nil || plan.Brief.StartUnixMs == horizon.GetStartUnixMs() {
		return plan
	}
	shift, first, next := RollOf(plan), plan.RolledPlanGzip, []byte(nil)
	if frozen.IsEve(plan.Vote, horizon) {
		shift, first, next = shift-1, plan.EvePlanGzip, plan.RolledPlanGzip
	}
	task := FrozenTask(plan, shift, max(int(plan.Brief.FromPeriod)-shift, 0))
	if task.Brief.StartUnixMs != horizon.GetStartUnixMs() {
		return nil
	}
	return &records.StandingPlan{
		Vote: frozen.Carried(plan.Vote, plan.Brief, horizon), Brief: task.Brief, Flows: task.Flows, PlanGzip: first, RolledPlanGzip: next, Files: plan.Files,
	}
}

// installVote adds to the change that installs a version what becomes of the standing vote, if the area voted in person.
func installVote(change *store.Change, offer *records.StandingPlan) {
	if offer != nil {
		change.Put = append(change.Put, store.Record(standingVoteKey, offer.Vote), store.Record(standingPlanKey, offer))
	} else {
		change.Delete = append(change.Delete, store.Key(standingVoteKey), store.Key(standingPlanKey))
	}
}

// installForgotten is installVote for a vote that an earlier store of the area gave. A version that a restore has rebuilt
// does not say whether it stood, so it may have for all up to the latest.
func installForgotten(change *store.Change, version *pb.Version, latest uint64) {
	vote := &pb.StandingVote{Version: version.Number, LastVersion: max(version.StandingThrough, latest), Revoked: version.StandingThrough == 0}
	if vote.LastVersion <= version.Number {
		installVote(change, nil)
		return
	}
	change.Put = append(change.Put, store.Record(standingVoteKey, vote))
	change.Delete = append(change.Delete, store.Key(standingPlanKey))
}

// InForce returns the area's last version with its tails, and its standing vote. Any later version has the same flows on
// its ties, so it can say this even while it is cut off with a standing vote.
func (a Area) InForce(ctx context.Context) (*pb.Schedule, Standing, error) {
	if _, knows, err := a.knowsItsFlows(ctx); err != nil {
		return nil, Standing{}, err
	} else if !knows {
		if _, err := a.Latest(ctx); err != nil {
			return nil, Standing{}, fmt.Errorf("the flows in force: %w", err)
		}
	}
	var installed uint64
	standing, err := a.Standing(ctx, store.Count(installedKey, &installed))
	if err != nil {
		return nil, standing, err
	}
	version, err := a.version(ctx, installed)
	if err != nil {
		return nil, standing, err
	}
	schedule, err := scheduleOf(0, installed, version)
	if err == nil {
		schedule.Flows = version.GetFlows()
	}
	return schedule, standing, err
}

// FrozenIn returns the flows of the version that a brief continues, over the brief's horizon, and the shift between the two.
func (a Area) FrozenIn(ctx context.Context, brief *pb.Brief) (flows []*pb.Flow, shift int, err error) {
	version, err := a.Continued(ctx, brief)
	shift = frozen.ShiftBetween(version.GetKey(), brief)
	return FrozenFlows(version.GetFlows(), shift), shift, err
}

// Continued reads the version that a brief continues.
func (a Area) Continued(ctx context.Context, brief *pb.Brief) (*pb.Version, error) {
	number, err := a.resolve(ctx, PastVersion(brief))
	if err != nil {
		return nil, err
	}
	version, err := a.version(ctx, number)
	if err == nil && version == nil {
		err = fmt.Errorf("version %d: %w", number, ErrNotFound)
	}
	return version, err
}

// wentWithout reports whether a run committed a version on an area's standing vote.
func wentWithout(version *pb.Version, area string) bool {
	return byVote(version) && slices.Contains(version.Key.Absent, area)
}
