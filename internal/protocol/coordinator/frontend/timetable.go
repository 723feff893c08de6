package frontend

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/protocol/timetable"
)

func (d Frontend) TakeBackSlots(ctx context.Context, presents map[string]time.Time) error {
	read, err := d.Ledger.Timetable(ctx)
	if err != nil {
		return err
	}
	grid, err := d.Grid(ctx)
	if err != nil {
		return err
	}
	own, err := d.Clock(ctx)
	if err != nil {
		return err
	}
	readings := []time.Time{own.Latest}
	for _, area := range grid.GetAreas() {
		if present, heard := presents[area]; heard {
			readings = append(readings, slices.MaxFunc([]time.Time{present, own.Latest}, time.Time.Compare))
		}
	}
	slices.SortFunc(readings, time.Time.Compare)
	// Neither the coordinator nor most parties have passed this one.
	decisive := (len(grid.GetAreas()) + 1) / 2
	if decisive >= len(readings) || !ledger.RanAhead(read, readings[decisive]) {
		return nil
	}
	ctx = audit.WithCaller(ctx, audit.Caller{Name: gridrules.TheTimetable, At: own.Latest})
	return d.Ledger.TakeBackSlots(ctx, read, readings[decisive])
}

const (
	// slotsPerWrite bounds the write that follows a long outage.
	slotsPerWrite = 500
	slotsListed   = 100
	// SlotsKept is over three months of a slot every 15 minutes.
	SlotsKept = 10_000

	missedForOutage = "the coordinator was unavailable for as long as the slot was open"
)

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
		if err != nil || proto.Equal(read.GetTimetable(), message) && !ledger.RanAhead(read, now) {
			return err
		}
		if err := t.CheckGateClosure(h, now); err != nil {
			return machine.InputErrorf("timetable: %w", err)
		}
		var set bool
		switch {
		case len(Opened(read, now, "")) > 0:
			_, err = d.FollowTimetable(ctx) // The old timetable's slots must not go unrecorded.
		case len(Opened(read, confirmed.Latest, "")) > 0:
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
		limit = SlotsKept
	}
	if request.Limit != 0 {
		limit = int(min(request.Limit, SlotsKept))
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

// Opened returns the first few slots that have opened by a time and are not yet recorded, as missed.
func Opened(read *records.Timetable, by time.Time, reason string) (slots []*pb.Slot) {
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
	slots := Opened(read, now, missedForOutage)
	if len(slots) == 0 {
		return Followed{Next: nextSlot(read).Opens.AsTime(), RanAhead: ledger.RanAhead(read, now)}, nil
	}
	var work *ledger.Work
	last := slots[len(slots)-1]
	if now.Add(ledger.SkewAllowance).Before(last.Closes.AsTime()) {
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

func (d Frontend) draftSlot(ctx context.Context, rules *pb.Timetable, slot *pb.Slot, now time.Time) (*ledger.Work, error) {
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
	work, err := d.draft(audit.WithCaller(ctx, audit.Caller{Name: gridrules.TheTimetable}), request, now)
	if err == nil && work.GridReadAfter != latest.Version.Number {
		// The run would not know that it has been overtaken, and so would keep a horizon that this version may have taken back.
		return d.draftSlot(ctx, rules, slot, now)
	}
	return work, err
}
