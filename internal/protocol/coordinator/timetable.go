package coordinator

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/clock"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/timetable"
)

const (
	// timetableInterval is how soon the leader notices a new timetable. It knows when a slot opens.
	timetableInterval = 500 * time.Millisecond
	// slotsPerWrite bounds the write that follows a long outage.
	slotsPerWrite = 500
	slotsListed   = 100
	// slotsKept is over three months of a slot every 15 minutes.
	slotsKept = 10_000

	missedForOutage  = "the coordinator was unavailable for as long as the slot was open"
	missedForRestore = "the coordinator was restored from a backup that is older than the slot, so it may have had a run"
)

const theTimetable = "the timetable"

// errSlotInDoubt lasts until the slowest of the agreeing clocks has reached the slot too. Clients try again.
var errSlotInDoubt = errors.New("a slot is opening just now, and the replicas' clocks differ on whether it has")

// SetTimetable replaces the timetable for the slots that have yet to open. Nil stops it. If the
// timetable has run ahead of the time, setting it opens those slots again.
func (d Frontend) SetTimetable(ctx context.Context, message *pb.Timetable) error {
	var t timetable.Timetable
	var h publish.Horizon
	if message != nil {
		grid, _, err := d.gridFor(ctx, &pb.SubmitRunRequest{})
		if err != nil {
			return err
		}
		t, h = timetable.From(message), publish.HorizonOf(grid, nil)
		if err := t.Check(h); err != nil {
			return machine.InputErrorf("timetable: %w", err)
		}
		if err := checkImprovement(message.Improvement); err != nil {
			return err
		}
	}
	for {
		read, err := d.Ledger.Timetable(ctx)
		if err != nil {
			return err
		}
		confirmed, err := d.Clock(ctx) // After the record, or a pause in between would look as if that had run ahead.
		now := confirmed.Earliest
		if err != nil || proto.Equal(read.GetTimetable(), message) && !publish.RanAhead(read, now) {
			return err
		}
		if err := t.CheckGateClosure(h, now); err != nil {
			return machine.InputErrorf("timetable: %w", err)
		}
		var set bool
		switch {
		case len(opened(read, now, "")) > 0:
			_, err = d.FollowTimetable(ctx) // The old timetable's slots must not go unrecorded.
		case len(opened(read, confirmed.Latest, "")) > 0:
			err = errSlotInDoubt
		default:
			set, err = d.Ledger.SetTimetable(ctx, read, message, now, timetable.Describe(message))
		}
		if set || err != nil {
			return err
		}
	}
}

// Timetable reads the timetable and its slots.
func (d Frontend) Timetable(ctx context.Context, request *pb.GetTimetableRequest) (*pb.GetTimetableResponse, error) {
	limit := slotsListed
	if request.Date != "" {
		if _, err := time.Parse(time.DateOnly, request.Date); err != nil {
			return nil, machine.InputErrorf("date: must be like 2030-01-31, not %.20q", request.Date)
		}
		limit = slotsKept
	}
	if request.Limit != 0 {
		limit = int(min(request.Limit, slotsKept))
	}
	read, err := d.Ledger.Timetable(ctx)
	if err != nil {
		return nil, err
	}
	slots, err := d.Ledger.Slots(ctx, request.Date, limit)
	return &pb.GetTimetableResponse{Timetable: read.GetTimetable(), Next: nextSlot(read), Slots: slots}, err
}

func nextSlot(read *records.Timetable) *pb.Slot {
	if read.GetTimetable() == nil {
		return nil
	}
	return timetable.From(read.Timetable).Next(read.Followed.AsTime())
}

// opened returns the first few slots that have opened by a time and are not yet recorded, as missed.
func opened(read *records.Timetable, by time.Time, reason string) (slots []*pb.Slot) {
	for next := nextSlot(read); next != nil && !next.Opens.AsTime().After(by) && len(slots) < slotsPerWrite; {
		next.State, next.Reason = pb.Slot_STATE_MISSED, reason
		slots = append(slots, next)
		next = timetable.From(read.Timetable).Next(next.Opens.AsTime())
	}
	return slots
}

// FollowTimetable starts the run of the slot that is open, and records the slots that closed without
// one. It returns the slots that this call recorded, and when the next one opens.
func (d Frontend) FollowTimetable(ctx context.Context) (followed Followed, err error) {
	read, err := d.Ledger.Timetable(ctx)
	if err != nil || read.GetTimetable() == nil {
		return followed, err
	}
	confirmed, err := d.Clock(ctx)
	if err != nil {
		return followed, err
	}
	now := confirmed.Earliest // So that no wrong clock can open a slot early.
	slots := opened(read, now, missedForOutage)
	if len(slots) == 0 {
		return Followed{Next: nextSlot(read).Opens.AsTime(), RanAhead: publish.RanAhead(read, now)}, nil
	}
	var work *publish.Work
	last := slots[len(slots)-1]
	if now.Add(publish.SkewAllowance).Before(last.Closes.AsTime()) {
		switch work, err = d.draftSlot(ctx, read.Timetable, last, now); {
		case errors.As(err, &machine.InputError{}):
			last.Reason = err.Error()
		case err != nil:
			return followed, err
		default:
			last.State, last.Reason, last.Run, work.Run.Slot = pb.Slot_STATE_RUNNING, "", work.Run.Id, last
		}
	}
	recorded, err := d.Ledger.Follow(ctx, read, slots, work)
	if errors.Is(err, store.ErrFull) {
		last.State, last.Reason, last.Run = pb.Slot_STATE_MISSED, err.Error(), ""
		recorded, err = d.Ledger.Follow(ctx, read, slots, nil)
	}
	if recorded {
		followed = Followed{Slots: slots, Next: timetable.From(read.Timetable).Next(last.Opens.AsTime()).Opens.AsTime()}
	}
	return followed, err
}

// Followed is what FollowTimetable has done. Next is zero if it is not known.
type Followed struct {
	Slots []*pb.Slot
	Next  time.Time
	// RanAhead says that the clocks have been put back since the timetable was last followed.
	RanAhead bool
}

func (d Frontend) draftSlot(ctx context.Context, rules *pb.Timetable, slot *pb.Slot, now time.Time) (*publish.Work, error) {
	t := timetable.From(rules)
	request := &pb.SubmitRunRequest{
		Deadline: durationpb.New(slot.Closes.AsTime().Sub(now)), Improvement: rules.Improvement, AllowHold: rules.AllowHold,
	}
	grid, _, err := d.gridFor(ctx, request)
	if err != nil {
		return nil, err
	}
	latest, err := d.Ledger.LatestBase(ctx)
	if err != nil {
		return nil, err
	}
	horizon := publish.HorizonOf(grid, publish.StartOf(latest.Version.Key))
	if err := t.Check(horizon); err != nil { // Until the first run, the grid's periods can change.
		return nil, machine.InputErrorf("timetable: %w", err)
	}
	start, from := t.Plan(slot, horizon)
	request.Start, request.FromPeriod = timestamppb.New(start), uint32(from)
	request.RewritePast = true // The timetable has chosen what to keep, by the slot's closing time.
	work, err := d.draft(audit.WithCaller(ctx, audit.Caller{Name: theTimetable}), request, now)
	if err == nil && work.GridReadAfter != latest.Version.Number {
		// The run would not know that it has been overtaken, and so would keep a horizon that this version may have taken back.
		return d.draftSlot(ctx, rules, slot, now)
	}
	return work, err
}

// rankedDeadline is the deadline by which the areas rank a run. A slot's run counts as due in the
// middle of its slot, so that a run by hand which has no schedule to find leaves it at least half.
func (r *run) rankedDeadline() time.Time {
	if r.Slot == nil {
		return r.Deadline.AsTime()
	}
	opens := r.Slot.Opens.AsTime()
	return opens.Add(r.Slot.Closes.AsTime().Sub(opens) / 2)
}

// awaitsMidnight reports whether a day-ahead slot spans the midnight to which its run rolls the horizon, and that is
// still ahead. The run then keeps its agreement until midnight, since the latest version must have the present period.
func (l *Leader) awaitsMidnight(r *run) bool {
	if r.Slot == nil || r.Start == nil || r.phase != negotiating {
		return false
	}
	shift, _ := l.latest.Shift(r.horizon())
	stays := l.latest.Version.Number > 0 && shift == 0
	return !stays && l.timeOfDay().Before(r.Start.AsTime()) && r.Start.AsTime().Before(r.Slot.Closes.AsTime())
}

// followTimetable starts each slot's run when the slot opens, and notices changes to the timetable.
func (l *Leader) followTimetable() {
	if !l.nextSlot.IsZero() && !l.timeOfDay().Before(l.nextSlot) {
		l.nextSlot = time.Time{}
		l.following.Hasten()
	}
	l.following.Start(l.Host, timetableInterval, func(ctx context.Context) func() {
		followed, err := Frontend{Ledger: l.Ledger, Clock: l.Clock, Random: l.Random}.FollowTimetable(ctx)
		if err != nil {
			l.warn("cannot follow the timetable", err)
			return l.following.Hasten
		}
		return func() {
			l.nextSlot = followed.Next
			for _, slot := range followed.Slots {
				l.noteSlot(slot)
			}
			if followed.RanAhead {
				l.takeBackSlots()
			}
		}
	})
}

func (l *Leader) noteSlot(slot *pb.Slot) {
	if slot.State == pb.Slot_STATE_RUNNING {
		l.Log.Info("started a slot", "opens", slot.Opens.AsTime(), "kind", slot.Kind.String(), "run", slot.Run)
		l.Refresh()
		return
	}
	l.Log.Error("missed a slot", "opens", slot.Opens.AsTime(), "reason", slot.Reason)
	if l.Missed != nil {
		l.Missed()
	}
}

// passSlots records as missed the slots that a backup knows nothing of. The lost coordinator may have
// started any of them, even the one that is still open.
func passSlots(ctx context.Context, ledger publish.Ledger, source clock.Source) error {
	now, err := source(ctx)
	if err != nil {
		return err
	}
	for {
		read, err := ledger.Timetable(ctx)
		slots := opened(read, now.Latest, missedForRestore)
		if err != nil || len(slots) == 0 {
			return err
		}
		if _, err := ledger.Follow(ctx, read, slots, nil); err != nil {
			return err
		}
	}
}
