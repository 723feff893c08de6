package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// A tie's ramp starts from the flow that was last committed for the period before. That is worked out here
// alone, from committed versions, and goes to the method and to both ends. See journal/bug-w1-carried-state.md.

// StartingFlows returns each tie's committed flow in the period before a run's first open one, as a series of
// one number. It returns none if the run continues no version, and so starts from the grid's flow_t0_mw.
func (b Base) StartingFlows(ties []*pb.Tie, h Horizon, from int) (flows []*pb.Flow) {
	shift, leadsIn := b.Shift(h)
	before := b.before(shift + from)
	if !leadsIn || !before.GetRolled() {
		return nil
	}
	for _, tie := range ties {
		flows = append(flows, &pb.Flow{Tie: tie.Name, Mw: []float64{flowOn(tie, before.Ties)}})
	}
	return flows
}

// CarriedInto returns the record of the period before a horizon, for a version that continues this one.
// It lists the ties of that time, whichever ties the new version has. It is nil if that is yet to be found.
func (b Base) CarriedInto(h Horizon) *records.Carried {
	if b.LacksFlowsBefore(h, 0) {
		return nil
	}
	if shift, leadsIn := b.Shift(h); leadsIn && b.before(shift) != nil {
		return b.before(shift)
	}
	return &records.Carried{}
}

// LacksCarried reports whether the version has a place in time, but no record of the period before its horizon.
func (b Base) LacksCarried() bool {
	return b.Basis.GetCarried() == nil && StartOf(b.Version.GetKey()) != nil && b.Basis.GetGrid().GetPeriodMinutes() > 0
}

// LacksFlowsBefore reports whether a run would have to start from that record.
func (b Base) LacksFlowsBefore(h Horizon, from int) bool {
	shift, leadsIn := b.Shift(h)
	return b.LacksCarried() && leadsIn && shift+from == 0
}

// ErrCarriedArchived comes with a version that is complete but for that record. Nearly every run can do without it.
var ErrCarriedArchived = errors.New("the flows before the horizon are only in the archive, which cannot be read")

// RollsInto reports whether a version covered the period before a horizon that continues this one.
func (b Base) RollsInto(h Horizon) bool {
	shift, leadsIn := b.Shift(h)
	return leadsIn && (shift > 0 || b.Basis.GetCarried().GetRolled())
}

// before describes the period before one of the version's.
func (b Base) before(period int) *records.Carried {
	if period <= 0 {
		return b.Basis.GetCarried()
	}
	carried := &records.Carried{Rolled: true, Version: b.Version.GetNumber()}
	for _, tie := range b.Basis.GetGrid().GetTies() {
		if flows := FlowsOn([]*pb.Tie{tie}, b.Version.GetFlows()); len(flows) > 0 && period <= len(flows[0].Mw) {
			carried.Ties = append(carried.Ties, carrying(tie, flows[0].Mw[period-1]))
		}
	}
	return carried
}

func carrying(tie *pb.Tie, mw float64) *records.Carried_Tie {
	return &records.Carried_Tie{Name: tie.Name, FromArea: tie.FromArea, ToArea: tie.ToArea, Mw: mw}
}

// flowOn signs a flow as the tie is signed today. A tie that did not then join these two areas carried nothing.
func flowOn(tie *pb.Tie, carried []*records.Carried_Tie) float64 {
	for _, was := range carried {
		switch {
		case was.Name != tie.Name:
		case was.FromArea == tie.FromArea && was.ToArea == tie.ToArea:
			return was.Mw
		case was.FromArea == tie.ToArea && was.ToArea == tie.FromArea:
			return 0 - was.Mw
		}
	}
	return 0
}

// Continuable reads a version for a run to continue. If an earlier build made it, or a restore rebuilt it, it
// has no record of the period before its horizon. That is then found in the versions that it continued.
func (l Ledger) Continuable(ctx context.Context, number uint64) (Base, error) {
	base, err := l.Base(ctx, number)
	if err != nil {
		return base, err
	}
	return l.withCarried(ctx, base)
}

func (l Ledger) withCarried(ctx context.Context, base Base) (Base, error) {
	if !base.LacksCarried() {
		return base, nil
	}
	carried, err := l.findCarried(ctx, base)
	if err != nil && l.isArchiving(ctx) {
		if len(base.Basis.GetCarriedFlows()) == 0 {
			return base, fmt.Errorf("version %d: %w: %w", base.Version.Number, ErrCarriedArchived, err)
		}
		carried, err = carriedByProtocol3(base.Basis), nil // No run should wait for the archive.
	}
	if err != nil {
		return base, fmt.Errorf("the flows before the horizon of version %d: %w", base.Version.Number, err)
	}
	base.Basis = proto.CloneOf(base.Basis)
	base.Basis.Carried = carried
	return base, nil
}

// keptCarried returns the records that the coordinator completes before a version leaves its store, since they may be
// found only through that version. Every later version leads back to the next one, unless a run went back further.
func (a Archive) keptCarried(ctx context.Context, leaving, latest uint64) (entries []store.Entry) {
	if a.Area != "" {
		return nil
	}
	ledger := Ledger{Store: a}
	for _, number := range slices.Compact([]uint64{leaving + 1, latest}) {
		base, err := ledger.Base(ctx, number)
		if err != nil || !base.LacksCarried() {
			continue
		}
		// An older file that is damaged must not stop the archiving.
		if base.Basis.Carried, err = ledger.findCarried(ctx, base); err == nil {
			entries = append(entries, store.Record(basisKey(number), base.Basis))
		}
	}
	return entries
}

// KeepCarried completes the latest version's record while the archive can be read, since an earlier release may have
// archived the versions that have it. It reports whether there is nothing left to do.
func (a Archive) KeepCarried(ctx context.Context) bool {
	var archived, latest uint64
	var restored bool
	err := store.Read(ctx, a.Store, store.Count(archivedKey, &archived), store.Count(latestKey, &latest), store.Has(store.RestoredKey, &restored))
	if err != nil || restored || a.Area != "" || archived == 0 {
		return err == nil && !restored
	}
	if entries := a.keptCarried(ctx, latest-1, latest); len(entries) > 0 {
		_, _ = a.Store.Write(ctx, store.Change{If: []store.Condition{store.CounterAt(archivedKey, archived)}, Put: entries})
	}
	base, err := Ledger{Store: a}.LatestBase(ctx)
	return err == nil && !base.LacksCarried()
}

func (l Ledger) findCarried(ctx context.Context, base Base) (*records.Carried, error) {
	h := HorizonOf(base.Basis.GetGrid(), StartOf(base.Version.Key))
	for {
		earlier, err := l.continuedBy(ctx, base.Version)
		// Only a run that went back can begin before its base. If its record is lost too, it is taken to have gone
		// back to the last version from which it could have.
		for err == nil && earlier.Version.Key.GetStartUnixMs() > h.StartUnixMS() {
			earlier, err = l.lastKnown(ctx, earlier.Version.Number-1)
		}
		if err != nil {
			return nil, err
		}
		h.Periods = max(h.Periods, int(earlier.Basis.GetGrid().GetPeriods())) // A rebuilt version with no ties has none.
		if shift, leadsIn := earlier.Shift(h); shift != 0 || !leadsIn || earlier.Basis.GetCarried() != nil {
			return earlier.CarriedInto(h), nil
		}
		base = earlier
	}
}

// continuedBy reads the version from which another took its past.
func (l Ledger) continuedBy(ctx context.Context, version *pb.Version) (Base, error) {
	var record *records.Run // The keys of earlier builds do not say whether a run went back.
	if err := store.Read(ctx, l.Store, store.One(runPrefix+version.Key.GetRun(), &record)); err != nil {
		return Base{}, err
	}
	number := cmp.Or(version.Key.GetBackToVersion(), record.GetRun().GetRequest().GetBackToVersion(), version.Key.GetBaseVersion())
	return l.lastKnown(ctx, min(number, version.Number-1)) // An area may have made the key up, in a recollection.
}

// RolledFromPlan reads the area's plan for a brief's rolled_from_version, gzipped. It returns nil if the store
// does not have it, since no run waits for the archive.
func (a Area) RolledFromPlan(ctx context.Context, brief *pb.Brief) ([]byte, error) {
	var archived uint64
	var plan, named *records.Prepared
	if brief.RolledFromVersion == 0 {
		return nil, nil
	}
	err := store.Read(ctx, a.Store, store.Count(archivedKey, &archived), store.One(numbered(rolledFromKind, brief.RolledFromVersion), &plan),
		store.One(numbered(namedPlanKind, brief.RolledFromVersion), &named))
	if err == nil && brief.RolledFromVersion > archived {
		err = store.Read(ctx, a.Store, store.One(planKey(brief.RolledFromVersion), &plan))
	}
	return cmp.Or(plan, named).GetPlanGzip(), err
}

const (
	// rolledFromKind names the copy of a plan that KeepRolledFrom makes.
	rolledFromKind = "rolled-from"
	// namedPlanKind names the one that KeepNamedPlan makes. They are apart, so that a refused run cannot displace the first.
	namedPlanKind = "named-plan"
	// namedVersionKey has the rolled_from_version of the last brief for which the area prepared a plan.
	namedVersionKey = "named-version"
)

// KeepNamedPlan copies the archived plan that the last brief named into an area's store, for the runs after it.
// KeepRolledFrom cannot find that plan if an earlier release's roll went back. It is given what it last returned,
// which is the version that needs no more work.
func (a Archive) KeepNamedPlan(ctx context.Context, done uint64) uint64 {
	var named, archived uint64
	var restored bool
	var copies []string
	err := store.Read(ctx, a.Store, store.Count(namedVersionKey, &named), store.Count(archivedKey, &archived),
		store.Has(store.RestoredKey, &restored), store.Names(namedPlanKind+"/", &copies))
	if err != nil || restored || named == 0 || named == done || named > archived || !a.copyPlan(ctx, namedPlanKind, named, copies) {
		return done
	}
	return named
}

// KeepRolledFrom copies an area's plan from before the last roll into its store, unless that is among the last `keep`.
// Its workers need it to correct a record that an earlier release has bent. It reports whether there is nothing left to do.
func (a Archive) KeepRolledFrom(ctx context.Context, keep uint64) bool {
	var installed uint64
	var restored bool
	var copies []string
	err := store.Read(ctx, a.Store, store.Count(installedKey, &installed), store.Has(store.RestoredKey, &restored), store.Names(rolledFromKind+"/", &copies))
	if err != nil || restored || installed <= keep {
		return err == nil && !restored
	}
	number, err := a.beforeRoll(ctx, installed)
	if err != nil || number == 0 || number+keep > installed {
		return err == nil
	}
	return a.copyPlan(ctx, rolledFromKind, number, copies)
}

// copyPlan replaces the copies of one kind with that of a version's plan. It reports whether there is nothing left to do.
func (a Archive) copyPlan(ctx context.Context, kind string, number uint64, copies []string) bool {
	var plan *records.Prepared
	if err := store.Read(ctx, a, store.One(planKey(number), &plan)); err != nil || plan == nil {
		return err == nil
	}
	key := numbered(kind, number)
	change := store.Change{Put: []store.Entry{store.Record(key, &records.Prepared{PlanGzip: plan.PlanGzip})}}
	for _, name := range copies {
		if kind+"/"+name == key {
			return true
		}
		change.Delete = append(change.Delete, store.Key(kind+"/"+name))
	}
	_, err := a.Store.Write(ctx, change)
	return err == nil
}

// beforeRoll returns the last version that begins earlier than the given one, of those that it continues, or 0.
func (a Archive) beforeRoll(ctx context.Context, number uint64) (uint64, error) {
	var startMS int64
	for ; number > 0; number-- {
		var version *pb.Version
		if err := store.Read(ctx, a, store.One(versionKey(number), &version)); err != nil {
			return 0, err
		}
		key := version.GetKey()
		switch {
		case key == nil:
		case key.StartUnixMs == 0:
			return 0, nil
		case startMS == 0:
			startMS = key.StartUnixMs
		case key.StartUnixMs < startMS:
			return number, nil
		}
		if back := key.GetBackToVersion(); back != 0 && back < number && key.StartUnixMs == startMS {
			number = back + 1
		}
	}
	return 0, nil
}

func (l Ledger) isArchiving(ctx context.Context) bool {
	var archived uint64
	return store.Read(ctx, l.Store, store.Count(archivedKey, &archived)) == nil && archived > 0
}

// carriedByProtocol3 reads the record that protocol 3 kept, which lacks the ties' ends.
func carriedByProtocol3(basis *records.Basis) *records.Carried {
	carried, ties := &records.Carried{Rolled: true}, basis.GetGrid().GetTies()
	for _, flow := range basis.CarriedFlows {
		if k := slices.IndexFunc(ties, func(tie *pb.Tie) bool { return tie.Name == flow.Tie }); k >= 0 {
			carried.Ties = append(carried.Ties, carrying(ties[k], flow.Mw[0]))
		}
	}
	return carried
}
