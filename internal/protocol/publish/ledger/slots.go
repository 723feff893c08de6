package ledger

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
)

const (
	timetableKey = "timetable"
	// stoppedKey has the timetable that was last stopped.
	stoppedKey = "stopped-timetable"
	// slotPrefix has each slot that has opened, by date and time. Slots outlive their runs' records.
	slotPrefix = "slot/"
)

func slotKey(opens time.Time) string {
	return slotPrefix + opens.UTC().Format("2006-01-02/15:04:05.000")
}

func slotEntry(slot *pb.Slot) store.Entry { return store.Record(slotKey(slot.Opens.AsTime()), slot) }

// Timetable reads the timetable. The record is nil if there has never been one.
func (l Ledger) Timetable(ctx context.Context) (record *records.Timetable, err error) {
	err = store.Read(ctx, l.Store, store.One(timetableKey, &record))
	return record, err
}

// Day gathers the length of a day, as part of a larger read. A rehearsal's days stay short when its timetable is stopped.
type Day struct {
	record  *records.Timetable
	stopped *pb.Timetable
}

// Queries returns what must be read.
func (d *Day) Queries() []store.Query {
	return []store.Query{store.One(timetableKey, &d.record), store.One(stoppedKey, &d.stopped)}
}

// Length is nil for 24 hours.
func (d *Day) Length() *durationpb.Duration {
	return cmp.Or(d.record.GetTimetable(), d.stopped).GetDay()
}

// RanAhead reports whether a timetable has been followed into the future, as it is while a majority of
// the clocks is ahead. Otherwise no two readings can differ by so much.
func RanAhead(read *records.Timetable, now time.Time) bool {
	return read.GetFollowed().AsTime().Sub(now) > 2*(SkewAllowance+clock.Tolerance+clock.Patience)
}

// SetTimetable replaces the timetable, unless the record has changed since it was read. If it ran
// ahead, the slots after now are forgotten, and will open at their right times.
func (l Ledger) SetTimetable(ctx context.Context, read *records.Timetable, timetable *pb.Timetable, now time.Time, inWords string) (bool, error) {
	next, ranAhead := &records.Timetable{Timetable: timetable, Followed: timestamppb.New(now)}, RanAhead(read, now)
	if !ranAhead && read.GetFollowed().AsTime().After(now) { // Another replica's clock may be a little ahead.
		next.Followed = read.Followed
	}
	change := replacing(read, next)
	if timetable == nil && read.GetTimetable() != nil {
		change.Put = append(change.Put, store.Record(stoppedKey, read.Timetable))
	}
	if ranAhead {
		var err error
		if change.Delete, err = l.slotsAfter(ctx, now); err != nil {
			return false, err
		}
	}
	return audit.Write(ctx, l.Store, change, audit.Note{Subject: pb.AuditEntry_SUBJECT_TIMETABLE, Text: inWords})
}

// TakeBackSlots forgets the slots after now, so that they open at their right times. It goes no further back than
// the last one that may have published, since only a person can undo that one's roll.
func (l Ledger) TakeBackSlots(ctx context.Context, read *records.Timetable, now time.Time) error {
	slots, err := l.Slots(ctx, "", 0)
	if err != nil {
		return err
	}
	for _, slot := range slots {
		if opens := slot.Opens.AsTime(); opens.After(now) && slot.State != pb.Slot_STATE_MISSED && slot.State != pb.Slot_STATE_REFUSED {
			now = opens
		}
	}
	change := replacing(read, &records.Timetable{Timetable: read.Timetable, Followed: timestamppb.New(now)})
	if change.Delete, err = l.slotsAfter(ctx, now); err != nil || !now.Before(read.Followed.AsTime()) {
		return err
	}
	text := "took back the slots after " + now.UTC().Format(time.RFC3339) + ", which clocks that were ahead had used up"
	_, err = audit.Write(ctx, l.Store, change, audit.Note{Subject: pb.AuditEntry_SUBJECT_TIMETABLE, Text: text})
	return err
}

func (l Ledger) slotsAfter(ctx context.Context, now time.Time) (spans []store.Span, err error) {
	var names []string
	err = store.Read(ctx, l.Store, store.Names(slotPrefix, &names))
	for _, name := range names {
		if key := slotPrefix + name; key > slotKey(now) {
			spans = append(spans, store.Key(key))
		}
	}
	return spans, err
}

// Follow records the timetable's next slots, and accepts the last one's run unless that is nil. All
// of that is one write, which moves the record on and is void if it has moved since it was read.
// So each slot is dealt with exactly once, whoever tries and however often.
func (l Ledger) Follow(ctx context.Context, read *records.Timetable, slots []*pb.Slot, work *Work) (bool, error) {
	change := replacing(read, &records.Timetable{Timetable: read.Timetable, Followed: slots[len(slots)-1].Opens})
	for _, slot := range slots {
		change.Put = append(change.Put, slotEntry(slot))
	}
	if work != nil {
		change.Put, change.NewWork = append(change.Put, Opening(work)...), true
	}
	return l.Store.Write(ctx, change)
}

func replacing(read, next *records.Timetable) store.Change {
	unchanged := store.Absent(timetableKey)
	if read != nil {
		unchanged = store.Condition{Key: timetableKey, Exists: true, Value: store.Record(timetableKey, read).Value}
	}
	return store.Change{If: []store.Condition{unchanged}, Put: []store.Entry{store.Record(timetableKey, next)}}
}

// SlotOutcome returns what a run's decision must write for its slot, if it has one.
func SlotOutcome(run *pb.Run) []store.Entry {
	if run.Slot == nil {
		return nil
	}
	slot := proto.CloneOf(run.Slot)
	slot.State, slot.Version, slot.Reason = pb.Slot_STATE_REFUSED, run.LatestVersion, run.Reason
	if run.Outcome == pb.Run_OUTCOME_COMMITTED {
		slot.State = pb.Slot_STATE_COMMITTED
	}
	return []store.Entry{slotEntry(slot)}
}

// Slots reads the newest slots whose date, such as 2030-01-31, starts as given. The newest is first.
func (l Ledger) Slots(ctx context.Context, date string, limit int) (slots []*pb.Slot, err error) {
	err = store.Read(ctx, l.Store, store.All(store.Span{Key: slotPrefix + date, Prefix: true, Last: limit}, &slots))
	slices.SortFunc(slots, func(a, b *pb.Slot) int { return b.Opens.AsTime().Compare(a.Opens.AsTime()) })
	return slots, err
}

// PruneSlots forgets all but the last `keep` slots, but deletes only a limited number in each call.
func (l Ledger) PruneSlots(ctx context.Context, keep int) error {
	var names []string
	if err := store.Read(ctx, l.Store, store.Names(slotPrefix, &names)); err != nil || len(names) <= keep {
		return err
	}
	slices.Sort(names)
	var change store.Change
	for _, name := range names[:min(len(names)-keep, keep)] {
		change.Delete = append(change.Delete, store.Key(slotPrefix+name))
	}
	_, err := l.Store.Write(ctx, change)
	return err
}
