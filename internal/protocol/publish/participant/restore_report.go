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
	err = a.recallInstalled(ctx, after, memory)
	if err == nil && memory.InstalledVersion > after+uint64(len(memory.Installed)) {
		if memory.Last, err = archive.ReadUnlessArchived(ctx, a.Store, memory.InstalledVersion); memory.Last != nil {
			memory.Last.Flows, memory.Last.Ties, memory.Last.Salts, memory.Last.Sealed = nil, nil, nil, nil
		}
	} else if err == nil && memory.Restored {
		err = a.recallArchived(ctx, after, memory)
	}
	return memory, err
}

// recallInstalled adds some consecutive versions, or as many as fit in a message. One that cannot be read from the archive
// is given as unread, and costs no other: its neighbours may have every tie.
func (a Area) recallInstalled(ctx context.Context, after uint64, memory *pb.Recollection) error {
	holdings := make([]*pb.Holding, publish.NextVersions(after, memory.InstalledVersion))
	var queries []store.Query
	for i := range holdings {
		holdings[i] = &pb.Holding{}
		queries = append(queries, store.One(publish.VersionKey(after+uint64(i)+1), &holdings[i].Version))
	}
	if err := store.Read(ctx, archive.Unshelved(a.Store), queries...); err != nil {
		return err
	}
	room := publish.VersionBytesPerMessage
	for i := 0; i < len(holdings) && room > 0; i++ {
		number, holding := after+uint64(i)+1, holdings[i]
		if err := a.completeHolding(ctx, number, holding); errors.Is(err, archive.ErrUnreadable) {
			memory.ArchiveUnreadable = memory.ArchiveUnreadable || !errors.Is(err, archive.ErrGivenUp)
			holding.Version = nil
		} else if err != nil {
			return err
		}
		holding.Version = cmp.Or(holding.Version, &pb.Version{Number: number, Unread: true})
		memory.Installed, room = append(memory.Installed, holding), room-proto.Size(holding)
	}
	return nil
}

// completeHolding reads a version that has left the store. One without a certificate may have its ties only in its plan.
func (a Area) completeHolding(ctx context.Context, number uint64, holding *pb.Holding) (err error) {
	if holding.Version == nil {
		err = store.Read(ctx, a.Store, store.One(publish.VersionKey(number), &holding.Version))
	}
	if err == nil && len(holding.Version.GetTies()) < len(holding.Version.GetFlows()) {
		var plan *records.Prepared
		err = store.Read(ctx, a.Store, store.One(publish.StoredPlanKey(number), &plan))
		holding.Ties = plan.GetHolding().GetTies()
	}
	return err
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
// Nothing says where that archive ends, so it looks a message's length past any file that it cannot read.
func (a Area) recallArchived(ctx context.Context, after uint64, memory *pb.Recollection) error {
	read, err := archive.ShelfOf(ctx, a.Store)
	found, room := max(after, memory.InstalledVersion), publish.VersionBytesPerMessage-proto.Size(memory)
	hasRoom := func() bool {
		return len(memory.Installed) < publish.VersionsPerMessage && (room > 0 || len(memory.Installed) == 0)
	}
	for number := found + 1; err == nil && number <= found+publish.VersionsPerMessage; number++ {
		version := &pb.Version{}
		if !read(publish.VersionKey(number), version) || version.Certificate == nil || !proto.Equal(version.Certificate.Service, memory.Service) {
			continue
		}
		memory.InstalledVersion, memory.Prepared = number, nil
		for found++; found < number && hasRoom(); found++ {
			memory.Installed = append(memory.Installed, &pb.Holding{Version: &pb.Version{Number: found, Unread: true}})
		}
		if !hasRoom() { // The coordinator will ask again.
			break
		}
		memory.Installed, room = append(memory.Installed, &pb.Holding{Version: version}), room-proto.Size(version)
	}
	return err
}
