package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// This is an area's side of a restore: of its own, and of the coordinator's.

// reconcile brings an area that was restored from a backup up to date. The versions since the
// backup get their flows back, but their plans are lost unless the archive has them.
//
// The area may also have forgotten a plan that it prepared for a run that is still open. A blank
// one takes its place, so that the area does not answer alone until that run is decided.
func (a Area) reconcile(ctx context.Context, s position) error {
	if err := a.checkBackup(ctx, s); err != nil {
		return explain(ctx, a.Store, err)
	}
	decisions, err := a.catchUp(ctx, s)
	if err == nil {
		if decisions, err = a.confirmPresent(ctx, decisions); err != nil && a.Unconfirmed != nil {
			a.Unconfirmed()
		}
	}
	if err != nil {
		return err
	}
	if err := a.recountWhatIfs(ctx, decisions.LatestVersion); err != nil {
		return err
	}
	for _, run := range decisions.OpenRuns {
		change := Join(run)
		change.Put = append(change.Put, blank(run))
		if _, err := a.Store.Write(ctx, change); err != nil {
			return err
		}
	}
	change := reconciled()
	change.If = append(change.If, store.CounterAt(installedKey, decisions.LatestVersion))
	change.Put = append(change.Put, store.Entry{Key: founderInDoubtKey})
	change.Delete = append(change.Delete, store.Key(standingPlanKey)) // It may have been revoked since the backup.
	return writeRefusingWhatIfs(ctx, a.Store, change)
}

// blank is a prepared plan with no content. It stops the area from answering alone.
func blank(run string) store.Entry { return store.Entry{Key: preparedKey(&pb.PlanKey{Run: run})} }

// checkBackup compares a restored area's service and last version with the coordinator's.
func (a Area) checkBackup(ctx context.Context, s position) error {
	var orders *records.RestoreOrders
	if err := store.Read(ctx, a.Store, store.One(store.RestoreOrdersKey, &orders)); err != nil {
		return err
	}
	own, err := readUnlessArchived(ctx, a.Store, s.installed)
	if err != nil {
		return err
	}
	decisions, err := a.Inquire(ctx, &pb.Inquiry{InstalledVersion: max(s.installed, 1) - 1, Archived: pb.Inquiry_ARCHIVED_SKIP_UNREADABLE})
	if err != nil {
		return err
	}
	if theirs := ServiceName(decisions.Service); s.isForeign(theirs) {
		return fmt.Errorf("%w: it is of service %s, and the coordinator is %s", errOtherHistory, s.service, theirs)
	} else if s.service != "" && theirs != "" && s.service != theirs && !orders.GetRefounded() {
		return fmt.Errorf("%w: it is of service %s, and the coordinator is %s. %s", errOtherHistory, s.service, theirs, ifRefounded)
	}
	if len(decisions.Versions) == 0 {
		return nil
	}
	theirs := decisions.Versions[0]
	if differ(own, theirs) || len(own.GetFlows()) > 0 && len(theirs.Flows) > 0 && !sameFlows(own.Flows, theirs.Flows) {
		return fmt.Errorf("%w: its version %d is not the coordinator's", errOtherHistory, s.installed)
	}
	return nil
}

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
	a.Store = untilItHangs(a.Store)
	var founder, member bool
	var service []byte
	var prepared []*records.Prepared
	var standing *pb.StandingVote
	memory := &pb.Recollection{}
	err := store.Read(ctx, a.Store, store.Count(installedKey, &memory.InstalledVersion),
		store.Has(store.RestoredKey, &memory.Restored), store.Has(leavingKey, &memory.Leaving), store.Has(memberKey, &member),
		store.All(store.Under(preparedPrefix), &prepared), store.Has(founderKey, &founder), store.One(standingVoteKey, &standing),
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
	memory.Service, memory.StandingThrough = ServiceToken(string(service)), standing.GetLastVersion()
	for _, plan := range prepared {
		memory.Prepared = append(memory.Prepared, &pb.Holding{Version: plan.Holding.GetVersion(), Ties: plan.Holding.GetTies()})
	}
	shared := min(after, memory.InstalledVersion)
	for number := max(shared, 2) - 1; number <= shared; number++ {
		if version, err := readUnlessArchived(ctx, a.Store, number); err != nil {
			return nil, err
		} else if version != nil && !version.Unread {
			memory.Earlier = append(memory.Earlier, heading(version))
		}
	}
	memory.Installed, err = a.holdings(ctx, after, nextVersions(after, memory.InstalledVersion))
	if memory.ArchiveUnreadable = errors.Is(err, errArchive); memory.ArchiveUnreadable { // Its neighbours may have every tie.
		memory.Installed, err = Area{Store: unshelved(a.Store)}.holdings(ctx, after, nextVersions(after, memory.InstalledVersion))
	}
	if err == nil && memory.InstalledVersion > after+uint64(len(memory.Installed)) {
		if memory.Last, err = readUnlessArchived(ctx, a.Store, memory.InstalledVersion); memory.Last != nil {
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
		versions = append(versions, store.One(versionKey(after+uint64(i)+1), &holdings[i].Version))
	}
	err := store.Read(ctx, a.Store, versions...)
	for i, holding := range holdings {
		if len(holding.Version.GetTies()) < len(holding.Version.GetFlows()) {
			older = append(older, store.One(planKey(holding.Version.Number), &plans[i]))
		}
	}
	if err == nil {
		err = store.Read(ctx, a.Store, older...)
	}
	room := versionBytesPerMessage
	for i, holding := range holdings {
		holding.Version = cmp.Or(holding.Version, &pb.Version{Number: after + uint64(i) + 1, Unread: true})
		holding.Ties = plans[i].GetHolding().GetTies()
		if room -= proto.Size(holding); room <= 0 {
			return holdings[:i+1], err
		}
	}
	return holdings, err
}
