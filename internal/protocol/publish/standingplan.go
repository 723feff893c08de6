package publish

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// This is an area's side of standing votes.
const (
	// StandingPrefix has the next four keys.
	StandingPrefix = "standing/"
	// standingVoteKey has the vote that the installed version lists.
	standingVoteKey = StandingPrefix + "vote"
	// standingPlanKey has its plans, unless a restore has lost them.
	standingPlanKey = StandingPrefix + "plan"
	// replannedKey has their sources, if those are not the installed version's.
	replannedKey = StandingPrefix + "sources"
	// replannedAtKey has the time from which they count, in Unix milliseconds, unless they are the vote's own.
	replannedAtKey = StandingPrefix + "since"
	// ownRevocationKey counts the versions whose votes the area has revoked, and whyRevokedKey has the last reason.
	ownRevocationKey, whyRevokedKey = "revoked", "why-revoked"
)

// offerKey has the StandingPlan that comes with a prepared plan. It replaces the area's last only if that version commits.
func offerKey(key *pb.PlanKey) string { return Scratch(key.GetRun()) + "offer/" + preparedKey(key) }

// Offer returns the plans of a standing vote. The second is nil unless the area has confirmed the tail.
func Offer(area string, brief *pb.Brief, order *pb.Prepare, files, planGzip, rolledPlanGzip []byte) *records.StandingPlan {
	tail := order.TailPeriods
	if rolledPlanGzip == nil {
		tail = 0
	}
	return &records.StandingPlan{
		Vote: NewVote(area, order.Key, brief.Periods, tail), Brief: brief, Flows: order.Flows, Files: files, PlanGzip: planGzip, RolledPlanGzip: rolledPlanGzip,
	}
}

// VoteGiven returns the area's vote for a proposal that it has prepared, or else VOTE_UNSPECIFIED.
func (a Area) VoteGiven(ctx context.Context, key *pb.PlanKey) (vote pb.Vote, err error) {
	var prepared bool
	var offer *records.StandingPlan
	err = store.Read(ctx, a.Store, store.Has(preparedKey(key), &prepared), store.Has(candidateKey(key), &prepared), store.One(offerKey(key), &offer))
	if prepared {
		vote = voteWith(offer)
	}
	return vote, err
}

func voteWith(offer *records.StandingPlan) pb.Vote {
	switch {
	case offer == nil:
		return pb.Vote_VOTE_PREPARED
	case offer.RolledPlanGzip == nil:
		return pb.Vote_VOTE_STANDING
	}
	return pb.Vote_VOTE_STANDING_WITH_TAIL
}

// StandingVote returns the one that the area's last version lists, or nil, and the last version whose vote it has revoked.
func (a Area) StandingVote(ctx context.Context, also ...store.Query) (vote *pb.StandingVote, revoked uint64, err error) {
	var why []byte
	err = store.Read(ctx, a.Store, append(also, store.One(standingVoteKey, &vote), store.Count(ownRevocationKey, &revoked), store.Bytes(whyRevokedKey, &why))...)
	if vote != nil && vote.Version <= revoked {
		vote.Revoked, vote.Trouble = true, string(why)
	}
	return vote, revoked, err
}

// StandingPlan reads that vote's plans.
func StandingPlan(into **records.StandingPlan) store.Query { return store.One(standingPlanKey, into) }

// Revoke has the area ask the coordinator to end a vote. It covers any that an open run may yet take from files that are outdated.
func (a Area) Revoke(ctx context.Context, vote *pb.StandingVote, why string, outdated func(*records.Inputs) bool) error {
	s, err := a.position(ctx)
	through := vote.Version
	for _, run := range s.joined {
		var copied *records.Inputs
		if err == nil {
			err = store.Read(ctx, a.Store, store.One(InputsKey(&pb.Brief{Run: run, BaseVersion: s.installed}), &copied))
		}
		if copied != nil && outdated(copied) {
			through = s.installed + 1
		}
	}
	if err == nil {
		_, err = a.Store.Write(ctx, store.Change{Put: []store.Entry{{Key: whyRevokedKey, Value: []byte(why)}}})
	}
	if err != nil {
		return err
	}
	return store.Raise(ctx, a.Store, ownRevocationKey, through)
}

// RollOf counts the periods by which the horizon of the next roll begins later, or is 0 if the vote does not cover it.
func RollOf(plan *records.StandingPlan) int {
	if plan.GetVote().GetRolledStart() == nil {
		return 0
	}
	return ShiftBetween(plan.Brief, &pb.Brief{StartUnixMs: plan.Vote.RolledStart.AsTime().UnixMilli()})
}

// FrozenTask asks for a plan at a standing vote's flows, on a horizon that begins `shift` periods after the vote's.
func FrozenTask(plan *records.StandingPlan, shift, from int) *pb.FrozenTask {
	brief, flows := proto.CloneOf(plan.Brief), FrozenFlows(plan.Flows, shift)
	brief.StartUnixMs += int64(shift) * brief.PeriodMs
	brief.FromPeriod, brief.BaseVersion, brief.BackToVersion, brief.Held = uint32(from), plan.Vote.Version, 0, nil
	if shift > 0 {
		brief.Rolled, brief.RolledFromVersion = true, 0
	}
	if shift+from > 0 {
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
func OnHorizon(plan *records.StandingPlan, horizon placed) *records.StandingPlan {
	if plan == nil || plan.Brief.StartUnixMs == horizon.GetStartUnixMs() {
		return plan
	}
	shift := RollOf(plan)
	task := FrozenTask(plan, shift, max(int(plan.Brief.FromPeriod)-shift, 0))
	if task.Brief.StartUnixMs != horizon.GetStartUnixMs() {
		return nil
	}
	vote := proto.CloneOf(plan.Vote)
	vote.RolledStart = nil
	return &records.StandingPlan{Vote: vote, Brief: task.Brief, Flows: task.Flows, PlanGzip: plan.RolledPlanGzip, Files: plan.Files}
}

// installVote adds to the change that installs a version what becomes of the standing vote, if the area voted in person.
func installVote(change *store.Change, offer *records.StandingPlan) {
	change.Delete = append(change.Delete, store.Key(replannedKey), store.Key(replannedAtKey), store.Under(replacedPrefix))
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
	change.Delete = append(change.Delete, store.Key(standingPlanKey), store.Key(replannedKey), store.Key(replannedAtKey), store.Under(replacedPrefix))
}

// installAbsence returns the area's plan for a version that committed without it, unless a restore has lost that.
func (a Area) installAbsence(ctx context.Context, change *store.Change, version *pb.Version) (plan []byte, made sources, err error) {
	then, newest, files, err := a.standingAt(ctx, change, version)
	standing := OnHorizon(then, version.Key)
	if standing == nil || version.StandingThrough > standing.Vote.LastVersion || !SameMW(WithoutTails(standing.Flows), WithoutTails(version.Flows)) {
		return nil, sources{}, err
	}
	if rolled := OnHorizon(newest, version.Key); rolled != nil && rolled != newest {
		change.Put = append(change.Put, store.Record(standingVoteKey, rolled.Vote), store.Record(standingPlanKey, rolled))
	}
	if made.inputs = files; len(files.GetAreaGzip()) > 0 {
		made.brief = FrozenTask(standing, 0, int(min(max(version.Origin.GetFromPeriod(), standing.Brief.FromPeriod), standing.Brief.Periods-1))).Brief
		made.brief.Run, made.brief.BaseVersion, made.brief.Ties = version.Key.Run, version.Key.BaseVersion, version.Ties
	}
	holding := &pb.Holding{Version: &pb.Version{Key: version.Key, Flows: version.Flows, Salts: version.Salts}, Ties: version.Ties}
	return encode(&records.Prepared{Holding: holding, PlanGzip: standing.PlanGzip}), made, err
}

// InForce returns the area's last version with its tails, and its standing vote's plans, if it has any. Any later
// version has the same flows on its ties, so it can say this even while it is cut off with a standing vote.
func (a Area) InForce(ctx context.Context) (*pb.Schedule, *records.StandingPlan, error) {
	if _, knows, err := a.knowsItsFlows(ctx); err != nil {
		return nil, nil, err
	} else if !knows {
		if _, err := a.Latest(ctx); err != nil {
			return nil, nil, fmt.Errorf("the flows in force: %w", err)
		}
	}
	var installed uint64
	var standing *records.StandingPlan
	if err := store.Read(ctx, a.Store, store.Count(installedKey, &installed), StandingPlan(&standing)); err != nil {
		return nil, nil, err
	}
	version, err := a.version(ctx, installed)
	if err != nil {
		return nil, nil, err
	}
	schedule, err := scheduleOf(installed, version)
	if err == nil {
		schedule.Flows = version.GetFlows()
	}
	return schedule, standing, err
}

// FrozenIn returns the flows of the version that a brief continues, over the brief's horizon, and the shift between the two.
func (a Area) FrozenIn(ctx context.Context, brief *pb.Brief) (flows []*pb.Flow, shift int, err error) {
	number, err := a.resolve(ctx, PastVersion(brief))
	if err != nil {
		return nil, 0, err
	}
	version, err := a.version(ctx, number)
	if err == nil && version == nil {
		err = fmt.Errorf("version %d: %w", number, ErrNotFound)
	}
	shift = ShiftBetween(version.GetKey(), brief)
	return FrozenFlows(version.GetFlows(), shift), shift, err
}

// wentWithout reports whether a run committed a version on an area's standing vote.
func wentWithout(version *pb.Version, area string) bool {
	return byVote(version) && slices.Contains(version.Key.Absent, area)
}
