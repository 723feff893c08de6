package migration

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
)

// Up to format 6, a standing vote did not say from which period its plan was confirmed.

// completeVotes gives the latest version's votes the first open period of the run in which each was given.
func completeVotes(ctx context.Context, a publish.Archive) error {
	base, err := publish.Ledger{Store: a}.LatestBase(ctx)
	votes := base.Basis.GetStandingVotes()
	if err != nil || len(votes) == 0 {
		return err
	}
	for _, vote := range votes {
		given := base.Version // It stands in for one that is in an archive out of reach.
		if err := store.Read(ctx, a, store.One(numbered("version", vote.Version), &given)); isOfStore(err) {
			return err
		}
		vote.FromPeriod = uint32(max(int(given.Origin.GetFromPeriod())-frozen.ShiftBetween(given.Key, base.Version.Key), 0))
	}
	var listed bool
	if err := store.Read(ctx, a.Store, store.Has("votes", &listed)); err != nil {
		return err
	}
	change := store.Change{Put: []store.Entry{store.Record(numbered("basis", base.Version.Number), base.Basis)}}
	if listed {
		change.Put = append(change.Put, store.Record("votes", &records.Basis{StandingVotes: votes}))
	}
	return write(ctx, a.Store, change)
}

// completeOffers does the same for the votes that await their decision in an area.
func completeOffers(ctx context.Context, s store.Store) error {
	var prepared []string
	err := store.Read(ctx, s, store.Names("prepared/", &prepared))
	for i, name := range slices.Sorted(slices.Values(prepared)) {
		var offer *records.StandingPlan
		run, _, _ := strings.Cut(name, "/")
		key := publish.Scratch(run) + "offer/prepared/" + name
		if err == nil {
			err = store.Read(ctx, s, store.One(key, &offer))
		}
		if err == nil && offer != nil {
			offer.Vote.FromPeriod, offer.Proposal = offer.Brief.FromPeriod, uint64(i+1)
			err = write(ctx, s, store.Change{Put: []store.Entry{store.Record(key, offer)}})
		}
	}
	return err
}

// listReplans converts an area's standing plans. The newest had taken the place of the vote's own, and those that it had
// replaced were kept by the time from which each counted. That was 0 for the vote's own.
func listReplans(ctx context.Context, s store.Store) error {
	const plansKey, voteKey = "standing/plan", "standing/vote"
	type dated struct {
		plans, sources string
		sinceMS        uint64
	}
	var times []string
	var vote *pb.StandingVote
	var hasPlans bool
	newest := dated{plans: plansKey, sources: "standing/sources"}
	err := store.Read(ctx, s, store.Names("replaced/plan/", &times), store.Count("standing/since", &newest.sinceMS), store.One(voteKey, &vote), store.Has(plansKey, &hasPlans))
	if err != nil || vote == nil || !hasPlans {
		return err
	}
	var all []dated
	for _, at := range slices.Sorted(slices.Values(times)) {
		sinceMS, unreadable := strconv.ParseUint(at, 10, 64)
		all, err = append(all, dated{"replaced/plan/" + at, "replaced/sources/" + at, sinceMS}), errors.Join(err, unreadable)
	}
	var own *records.StandingPlan
	list := &records.Replans{}
	for _, old := range append(all, newest) {
		var plans *records.StandingPlan
		var sources []byte
		if err = errors.Join(err, store.Read(ctx, s, store.One(old.plans, &plans), store.Bytes(old.sources, &sources))); err != nil {
			return err
		}
		if plans.Vote.FromPeriod = plans.Brief.FromPeriod; own == nil {
			own = plans
		}
		if old.sinceMS == 0 {
			continue
		}
		replan := &records.Replans_Replan{Number: uint64(len(list.Replans) + 1), State: publish.Planned, Files: plans.Files, SinceUnixMs: int64(old.sinceMS)}
		list.Replans = append(list.Replans, replan)
		newPlans, newSources := publish.ReplanKeys(own, replan.Number)
		change := store.Change{Put: []store.Entry{store.Record(newPlans, plans)}}
		if len(sources) > 0 {
			change.Put = append(change.Put, store.Entry{Key: newSources, Value: sources})
		}
		if err := write(ctx, s, change); err != nil {
			return err
		}
	}
	vote.FromPeriod = own.Vote.FromPeriod
	change := store.Change{
		Put:    []store.Entry{store.Record(plansKey, own), store.Record(voteKey, vote)},
		Delete: []store.Span{store.Under("replaced/"), store.Key(newest.sources), store.Key("standing/since")},
	}
	if len(list.Replans) > 0 {
		change.Put = append(change.Put, store.Record(publish.ReplansKey(own), list))
	}
	return write(ctx, s, change)
}

// markOldVersions records up to which version an area's unread ones have their plans stored beside them.
func markOldVersions(ctx context.Context, s store.Store) error {
	var installed uint64
	if err := store.Read(ctx, s, store.Count("installed", &installed)); err != nil || installed == 0 {
		return err
	}
	return write(ctx, s, store.Change{Put: []store.Entry{store.Counter(publish.LastOfFormat6Key, installed)}})
}
