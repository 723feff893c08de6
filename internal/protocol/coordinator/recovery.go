package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/protocol/publish/recovery"
)

const (
	recallInterval = 500 * time.Millisecond
	// longestEpochJump keeps an area that names the last epoch there is from using them all up. A
	// true epoch that is further ahead only takes another term to reach.
	longestEpochJump = 1 << 32
)

// Machine is what runs during a term: a Leader or a Recovery.
type Machine interface {
	Tick()
	Refresh()
	Attend(area string)
	Receive(area string, report *pb.Report)
}

// Start returns the machine that the state of the ledger calls for.
func Start(ctx context.Context, term Term) (Machine, error) {
	var restored bool
	var shape *pb.Grid
	var silences *records.Silences
	var nextVoid uint64
	var err error
	term.Ledger, err = term.Ledger.Identified(ctx,
		store.Has(store.RestoredKey, &restored), store.One(frontend.ShapeKey, &shape), store.One(silencesKey, &silences), store.Count(publish.NextVoidKey, &nextVoid))
	if err != nil {
		return nil, err
	}
	if !restored {
		return &Leader{Term: term, attendance: newAttendance(silences), steps: machine.Semaphore[*run]{Limit: 1}}, nil
	}
	base, err := term.Ledger.LatestBase(ctx)
	return &Recovery{
		Term: term, founders: shape.GetAreas(), members: base.Areas(), latest: base.Version.GetNumber(), replies: map[string]*pb.Recollection{},
		nextVoid: nextVoid,
	}, err
}

// Recovery reconciles a coordinator that was restored from a backup. It asks every area what the
// backup lacks, takes one step with the replies, and ends the term. The next term takes the next
// step, or finds the ledger reconciled.
type Recovery struct {
	Term
	// founders and members are the areas of the backup's first run and of its latest version.
	founders, members []string
	latest, nextVoid  uint64
	replies           map[string]*pb.Recollection

	nextRecall time.Time
	recovering machine.Periodic
}

// Tick asks the areas that have not replied yet.
func (r *Recovery) Tick() {
	replies := recovery.Recollections{}
	var silent []string
	for _, area := range r.awaited() {
		if reply := r.replies[area]; reply != nil {
			replies[area] = reply
		} else {
			silent = append(silent, area)
		}
	}
	if len(silent) == 0 {
		r.recovering.Start(r.Host, recallInterval, func(ctx context.Context) func() { return r.step(ctx, replies) })
	} else if now := r.Host.Now(); !now.Before(r.nextRecall) {
		r.nextRecall = now.Add(recallInterval)
		r.Log.Info("restored from a backup: waiting to hear from every area", "silent", silent)
		for _, area := range silent {
			// The sequence says which question a reply is for.
			recall := &pb.Instruction_Recall{Recall: &pb.Recall{AfterVersion: r.latest, WantsCharges: true, NextVoid: r.nextVoid}}
			r.Send(area, &pb.Instruction{Epoch: r.Epoch, Sequence: r.latest, Body: recall})
		}
	}
}

// awaited returns the areas whose replies are needed. Any area that is trusted may have joined since the
// backup, and alone have heard of a version. One that is not trusted may have left for good. It can be
// passed over once a member has replied without which nothing can have committed.
func (r *Recovery) awaited() []string {
	known := gridrules.Union(r.founders, r.members)
	stays := func(area string) bool { return r.replies[area] != nil && !r.replies[area].Leaving }
	if trusted := r.TrustedAreas(); slices.ContainsFunc(trusted, func(area string) bool { return slices.Contains(known, area) && stays(area) }) {
		return gridrules.Union(trusted)
	}
	return gridrules.Union(known, r.TrustedAreas())
}

// step is an effect. The epoch comes first: once the ledger is reconciled, nothing would raise it.
func (r *Recovery) step(ctx context.Context, replies recovery.Recollections) func() {
	var highest uint64
	for _, reply := range replies {
		highest = max(highest, reply.HighestEpoch)
	}
	var err error
	if highest >= r.Epoch {
		err = r.RaiseEpoch(ctx, min(highest, r.Epoch+longestEpochJump))
	} else if err = passSlots(ctx, r.Ledger, r.Clock); err == nil {
		err = recovery.Recover(ctx, r.Ledger, r.latest, replies, r.founders, r.Clock, func(ctx context.Context) error {
			return errors.Join(recoverShape(ctx, r.Ledger), frontend.TakeBack(ctx, r.Ledger, replies), recountQuotas(ctx, r.Ledger, replies))
		})
	}
	if err != nil {
		r.Log.Warn("cannot reconcile the ledger", "error", err)
	}
	return r.Resign
}

// recoverShape fixes the periods as the first run did, if the backup is older than that run.
func recoverShape(ctx context.Context, ledger ledger.Ledger) error {
	var shaped bool
	if err := store.Read(ctx, ledger.Store, store.Has(frontend.ShapeKey, &shaped)); err != nil || shaped {
		return err
	}
	latest, err := ledger.LatestBase(ctx)
	if grid := latest.Basis.GetGrid(); err == nil && grid.GetPeriods() > 0 && grid.PeriodMinutes > 0 {
		_, err = ledger.Store.Write(ctx, store.Change{Put: []store.Entry{store.Record(frontend.ShapeKey, gridrules.ShapeOf(grid))}})
	}
	return err
}

// Receive takes an area's recollection.
func (r *Recovery) Receive(area string, report *pb.Report) {
	if report.Epoch == r.Epoch && report.Sequence == r.latest && report.GetRecollection() != nil {
		r.replies[area] = report.GetRecollection()
	}
}

// Attend does nothing: the next recall reaches the area.
func (r *Recovery) Attend(string) {}

// Refresh does nothing: no run can be submitted yet.
func (r *Recovery) Refresh() {}

// awaitsConfirmation is why runs are refused after a group has been reconciled.
func awaitsConfirmation(group, person string) string {
	return group + " was restored from a backup, and publishes nothing until its files have been loaded or confirmed again: " +
		person + " must enter any outages and revisions since the backup, and then run `tieline load` or `tieline confirm`"
}
