package participant

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
)

// This is an area's side of a restore: of its own, and of the coordinator's.

// Recall returns the public side of what the area holds after a version.
func (a Area) Recall(ctx context.Context, after uint64) (*pb.Recollection, error) {
	return a.recall(ctx, after, false)
}

// Charges returns those that the area has kept.
func (a Area) Charges(ctx context.Context) (charges []*pb.Charge, err error) {
	err = store.Read(ctx, a.Store, store.All(store.Under(chargePrefix), &charges))
	return charges, err
}

// RecallInFirstEpoch is Recall for an area that has heard of no later epoch. A new coordinator of one asks then. If the
// area has seen no run, there is none that this coordinator could have forgotten, so the area can still become a founder.
func (a Area) RecallInFirstEpoch(ctx context.Context, after uint64) (*pb.Recollection, error) {
	return a.recall(ctx, after, true)
}

func (a Area) recall(ctx context.Context, after uint64, firstEpoch bool) (*pb.Recollection, error) {
	a.Store = archive.UntilItHangs(a.Store)
	var founder, member bool
	var service []byte
	var prepared []*records.Prepared
	var standing *pb.StandingVote
	memory := &pb.Recollection{}
	err := store.Read(ctx, a.Store, store.Count(publish.InstalledKey, &memory.InstalledVersion),
		store.Has(store.RestoredKey, &memory.Restored), store.Has(LeavingKey, &memory.Leaving), store.Has(MemberKey, &member),
		store.All(store.Under(publish.PreparedPrefix), &prepared), store.Has(founderKey, &founder), store.One(StandingVoteKey, &standing),
		store.Bytes(store.HeardServiceKey, &service), store.Bytes(store.ServiceKey, &service))
	memory.KnowsVotes = memory.Leaving && member && !memory.Restored
	if err == nil && !memory.Leaving && !memory.Restored && len(prepared) == 0 {
		memory.Leaving, err = a.isNewcomer(ctx, memory.InstalledVersion)
	}
	if err == nil && memory.InstalledVersion == 0 && (founder || !firstEpoch) {
		_, err = a.Store.Write(ctx, store.Change{Put: []store.Entry{{Key: founderInDoubtKey}}})
	}
	if err != nil {
		return nil, err
	}
	memory.Service, memory.StandingThrough = publish.ServiceToken(string(service)), standing.GetLastVersion()
	for _, plan := range prepared {
		memory.Prepared = append(memory.Prepared, &pb.Holding{Version: plan.Holding.GetVersion(), Ties: plan.Holding.GetTies()})
	}
	shared := min(after, memory.InstalledVersion)
	for number := max(shared, 2) - 1; number <= shared; number++ {
		if version, err := archive.ReadUnlessArchived(ctx, a.Store, number); err != nil {
			return nil, err
		} else if version != nil && !version.Unread {
			memory.Earlier = append(memory.Earlier, publish.Heading(version))
		}
	}
	memory.Installed, err = a.holdings(ctx, after, publish.NextVersions(after, memory.InstalledVersion))
	if memory.ArchiveUnreadable = errors.Is(err, archive.ErrUnreadable); memory.ArchiveUnreadable { // Its neighbours may have every tie.
		memory.Installed, err = Area{Store: archive.Unshelved(a.Store)}.holdings(ctx, after, publish.NextVersions(after, memory.InstalledVersion))
	}
	if err == nil && memory.InstalledVersion > after+uint64(len(memory.Installed)) {
		if memory.Last, err = archive.ReadUnlessArchived(ctx, a.Store, memory.InstalledVersion); memory.Last != nil {
			memory.Last.Flows, memory.Last.Ties, memory.Last.Salts, memory.Last.Sealed = nil, nil, nil, nil
		}
	} else if err == nil && memory.Restored {
		err = a.recallArchived(ctx, after, memory)
	}
	return memory, err
}

// holdings reads some consecutive versions, or as many as fit in a message.
// One without a certificate may have its ties only in its plan.
func (a Area) holdings(ctx context.Context, after, count uint64) ([]*pb.Holding, error) {
	holdings, plans := make([]*pb.Holding, count), make([]*records.Prepared, count)
	var versions, older []store.Query
	for i := range holdings {
		holdings[i] = &pb.Holding{}
		versions = append(versions, store.One(publish.VersionKey(after+uint64(i)+1), &holdings[i].Version))
	}
	err := store.Read(ctx, a.Store, versions...)
	for i, holding := range holdings {
		if len(holding.Version.GetTies()) < len(holding.Version.GetFlows()) {
			older = append(older, store.One(publish.StoredPlanKey(holding.Version.Number), &plans[i]))
		}
	}
	if err == nil {
		err = store.Read(ctx, a.Store, older...)
	}
	room := publish.VersionBytesPerMessage
	for i, holding := range holdings {
		holding.Version = cmp.Or(holding.Version, &pb.Version{Number: after + uint64(i) + 1, Unread: true})
		holding.Ties = plans[i].GetHolding().GetTies()
		if room -= proto.Size(holding); room <= 0 {
			return holdings[:i+1], err
		}
	}
	return holdings, err
}

// AwaitVoid keeps the area from answering alone until it has a number. A false one can do so for only as long as a standing vote.
func (a Area) AwaitVoid(ctx context.Context, number uint64) error {
	if number == 0 {
		return nil
	}
	installed, err := a.Installed(ctx)
	if err != nil {
		return err
	}
	return store.Raise(ctx, a.Store, publish.NextVoidKey, min(number, installed+2+frozen.VoteLasts))
}

// recallArchived adds to a restored area's reply the certified versions that only its archive has. It may be the last copy of a tie.
func (a Area) recallArchived(ctx context.Context, after uint64, memory *pb.Recollection) error {
	read, err := archive.ShelfOf(ctx, a.Store)
	number, room := max(after, memory.InstalledVersion), publish.VersionBytesPerMessage-proto.Size(memory)
	for ; err == nil && number < after+publish.VersionsPerMessage; number++ {
		version := &pb.Version{}
		if !read(publish.VersionKey(number+1), version) || version.Certificate == nil || !proto.Equal(version.Certificate.Service, memory.Service) {
			break
		}
		memory.InstalledVersion, memory.Prepared = number+1, nil
		if room <= 0 && len(memory.Installed) > 0 { // The coordinator will ask again.
			break
		}
		memory.Installed, room = append(memory.Installed, &pb.Holding{Version: version}), room-proto.Size(version)
	}
	return err
}
