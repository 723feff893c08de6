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
// alone, from committed versions, and goes to the method and to both ends. See journal/bugs/w1-carried-state.md.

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
		if direction := Direction(was, tie); direction != 0 {
			return signed([]float64{was.Mw}, direction)[0]
		}
	}
	return 0
}

// Continuable reads a version for a run to continue. If it has no record of the period before its horizon, as when
// a restore has rebuilt it, that is found in the versions that it continued.
func (l Ledger) Continuable(ctx context.Context, number uint64) (Base, error) {
	base, err := l.Base(ctx, number)
	if err != nil || !base.LacksCarried() {
		return base, err
	}
	carried, err := l.findCarried(ctx, base)
	if err != nil && l.isArchiving(ctx) {
		return base, fmt.Errorf("version %d: %w: %w", base.Version.Number, ErrCarriedArchived, err)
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
	var record *records.Run // Up to format 3, only this says whether a run went back.
	if err := store.Read(ctx, l.Store, store.One(runPrefix+version.Key.GetRun(), &record)); err != nil {
		return Base{}, err
	}
	number := cmp.Or(version.Key.GetBackToVersion(), record.GetRun().GetRequest().GetBackToVersion(), version.Key.GetBaseVersion())
	return l.lastKnown(ctx, min(number, version.Number-1)) // An area may have made the key up, in a recollection.
}

// LastOldPlanKey has the last version whose plan may be from before the store was migrated.
const LastOldPlanKey = "last-old-plan"

// RolledFromKey has a copy of a version's plan, which is never archived.
func RolledFromKey(number uint64) string { return numbered("rolled-from", number) }

// RolledFromPlan reads the area's plan for a brief's rolled_from_version, gzipped, from which its workers check the
// starting state in the plan that they continue. Only an old plan's can be wrong, so there is none for a later roll, and only
// an old plan's run waits for the archive. Nor is there one after a roll that may have gone on without the area's solver:
// that state may follow from a plan which no version has.
func (a Area) RolledFromPlan(ctx context.Context, brief *pb.Brief) ([]byte, error) {
	number := brief.RolledFromVersion
	if number == 0 {
		return nil, nil
	}
	var archived, lastOld uint64
	var plan *records.Prepared
	var roll *pb.Version
	err := store.Read(ctx, unshelved(a.Store), store.Count(archivedKey, &archived), store.Count(LastOldPlanKey, &lastOld),
		store.One(RolledFromKey(number), &plan), store.One(versionKey(number+1), &roll))
	if key := roll.GetKey(); number > lastOld || roll.GetUnread() || slices.Contains(key.GetAbsent(), a.Name) || slices.Contains(key.GetHeld(), a.Name) {
		return nil, err
	}
	if err == nil && plan == nil && (number > archived || PastVersion(brief) <= lastOld) {
		err = store.Read(ctx, a.Store, store.One(planKey(number), &plan))
	}
	return plan.GetPlanGzip(), err
}

func (l Ledger) isArchiving(ctx context.Context) bool {
	var archived uint64
	return store.Read(ctx, l.Store, store.Count(archivedKey, &archived)) == nil && archived > 0
}
