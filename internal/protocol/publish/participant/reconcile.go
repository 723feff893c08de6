package participant

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
)

// reconcile brings an area that was restored from a backup up to date. The versions since the
// backup get their flows back, but their plans are lost unless the archive has them.
//
// The area may also have forgotten a plan that it prepared for a run that is still open. A blank
// one takes its place, so that the area does not answer alone until that run is decided.
func (a Area) reconcile(ctx context.Context, s position) error {
	if err := a.checkBackup(ctx, s); err != nil {
		return publish.Explain(ctx, a.Store, err)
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
	return a.endReconciliation(ctx, decisions.LatestVersion)
}

// ReconcileAsFormer is for a restored area that the coordinator does not answer. If its backup shows that it had left
// the grid, it has nobody to compare with, and its old plans are all that it serves. Being no member, it never answers alone.
// It returns nil once there is nothing more for it to do.
func (a Area) ReconcileAsFormer(ctx context.Context) error {
	s, err := a.position(ctx)
	if err != nil || !s.restored || s.member || s.installed == 0 {
		return err
	}
	if last, err := a.AsInstalled(ctx, s.installed); err != nil || !last.Absent || last.Unread {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, doubtfulPatience)
	defer cancel()
	if _, refused := a.askMembership(asking, s); refused == nil {
		return errors.New("the coordinator answers, so the area can be compared with it")
	}
	return a.endReconciliation(ctx, s.installed)
}

func (a Area) endReconciliation(ctx context.Context, installed uint64) error {
	change := publish.Reconciled()
	change.If = append(change.If, store.CounterAt(publish.InstalledKey, installed))
	change.Put = append(change.Put, store.Entry{Key: founderInDoubtKey})
	change.Delete = append(change.Delete, store.Key(StandingPlanKey)) // It may have been revoked since the backup.
	return writeRefusingWhatIfs(ctx, a.Store, change)
}

// blank is a prepared plan with no content. It stops the area from answering alone.
func blank(run string) store.Entry {
	return store.Entry{Key: publish.PreparedKey(&pb.PlanKey{Run: run})}
}

// checkBackup compares a restored area's service and last version with the coordinator's.
func (a Area) checkBackup(ctx context.Context, s position) error {
	var orders *records.RestoreOrders
	if err := store.Read(ctx, a.Store, store.One(store.RestoreOrdersKey, &orders)); err != nil {
		return err
	}
	own, err := archive.ReadUnlessArchived(ctx, a.Store, s.installed)
	if err != nil {
		return err
	}
	decisions, err := a.Inquire(ctx, &pb.Inquiry{InstalledVersion: max(s.installed, 1) - 1, Archived: pb.Inquiry_ARCHIVED_SKIP_UNREADABLE})
	if err != nil {
		return err
	}
	if theirs := publish.ServiceName(decisions.Service); s.isForeign(theirs) {
		return fmt.Errorf("%w: it is of service %s, and the coordinator is %s", publish.ErrOtherHistory, s.service, theirs)
	} else if s.service != "" && theirs != "" && s.service != theirs && !orders.GetRefounded() {
		return fmt.Errorf("%w: it is of service %s, and the coordinator is %s. %s", publish.ErrOtherHistory, s.service, theirs, publish.IfRefounded)
	}
	if len(decisions.Versions) == 0 {
		return nil
	}
	theirs := decisions.Versions[0]
	if publish.Differ(own, theirs) || len(own.GetFlows()) > 0 && len(theirs.Flows) > 0 && !publish.SameFlows(own.Flows, theirs.Flows) {
		return fmt.Errorf("%w: its version %d is not the coordinator's", publish.ErrOtherHistory, s.installed)
	}
	return nil
}

// ArchivedPlan returns an area's stored plan for a version if its archive has it, or else nil.
func (a Area) ArchivedPlan(ctx context.Context, version *pb.Version) ([]byte, error) {
	var plan records.Prepared
	read, err := archive.ShelfOf(ctx, a.Store)
	if err != nil || !read(publish.StoredPlanKey(version.Number), &plan) || !proto.Equal(plan.Holding.GetVersion().GetKey(), version.Key) {
		return nil, err
	}
	return store.Record("", &plan).Value, nil
}

// AcceptanceKey has all that an area's operator has agreed to, with its caps.
const AcceptanceKey = "acceptance"

// writeRefusingWhatIfs makes the change that ends an area's reconciliation.
func writeRefusingWhatIfs(ctx context.Context, s store.Store, change store.Change) error {
	accepted := &pb.Acceptance{}
	if err := store.Read(ctx, s, store.One(AcceptanceKey, &accepted)); err != nil {
		return err
	}
	note := audit.Files("refused all what-ifs. The backup had %s on what-ifs, and %s on those of other operators",
		capInWords(accepted.WhatIfCap), capInWords(accepted.OperatorsCap))
	accepted.WhatIfCap, accepted.OperatorsCap = &pb.WhatIfCap{}, &pb.WhatIfCap{}
	change.Put = append(change.Put, store.Record(AcceptanceKey, accepted))
	return publish.WriteAsRestore(ctx, s, change, note)
}

func capInWords(limit *pb.WhatIfCap) string {
	if limit == nil {
		return "no cap"
	}
	return fmt.Sprintf("a cap of %d in %v", limit.Most, limit.Per.AsDuration())
}
