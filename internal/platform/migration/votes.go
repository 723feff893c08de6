package migration

import (
	"context"
	"slices"
	"strings"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/protocol/publish/participant"
)

// Up to format 6, a standing vote did not say from which period its plan was confirmed.

// completeVotes gives the latest version's votes the first open period of the run in which each was given.
func completeVotes(ctx context.Context, a archive.Archive) error {
	base, err := ledger.Ledger{Store: a}.LatestBase(ctx)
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
		key := participant.Scratch(run) + "offer/prepared/" + name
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

// restoreOwnPlans puts back the plans that came with an area's vote. The newest had taken their place, and those that it had
// replaced were kept by the time from which each counted. Nobody has adopted any of those.
func restoreOwnPlans(ctx context.Context, s store.Store) error {
	const plansKey, voteKey = "standing/plan", "standing/vote"
	var replaced []string
	var vote *pb.StandingVote
	var own *records.StandingPlan
	err := store.Read(ctx, s, store.Names("replaced/plan/", &replaced), store.One(voteKey, &vote), store.One(plansKey, &own))
	if err != nil || vote == nil || own == nil {
		return err
	}
	if len(replaced) > 0 {
		if err := store.Read(ctx, s, store.One("replaced/plan/"+slices.Min(replaced), &own)); err != nil {
			return err
		}
	}
	own.Vote.FromPeriod, vote.FromPeriod = own.Brief.FromPeriod, own.Brief.FromPeriod
	return write(ctx, s, store.Change{
		Put:    []store.Entry{store.Record(plansKey, own), store.Record(voteKey, vote)},
		Delete: []store.Span{store.Under("replaced/"), store.Key("standing/sources"), store.Key("standing/since")},
	})
}

// markOldVersions records up to which version an area's unread ones have their plans stored beside them.
func markOldVersions(ctx context.Context, s store.Store) error {
	var installed uint64
	if err := store.Read(ctx, s, store.Count("installed", &installed)); err != nil || installed == 0 {
		return err
	}
	return write(ctx, s, store.Change{Put: []store.Entry{store.Counter(participant.LastOfFormat6Key, installed)}})
}
