// Package timetable says when runs start by themselves, and which periods each of them plans. It is
// arithmetic on times: the coordinator's Frontend starts the runs, and its ledger records the slots.
//
// All runs extend one chain of versions, whose horizon begins at midnight and spans two days. The
// day-ahead run rolls it on, from yesterday and today to today and tomorrow. Every run keeps the
// periods whose gates have closed by its deadline, and plans the rest.
//
//	         yesterday     today          tomorrow
//	11:30    |-------------|-------=======|                  intraday
//	11:45                  |-------=======|==============|   day-ahead
//	12:00                  |--------======|==============|   intraday
package timetable

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

const (
	// shortestSlot leaves a run some time, after the allowance for skew.
	shortestSlot = time.Second
	// While the horizon is behind, because a day-ahead run failed, one intraday slot in this many
	// tries again to roll it. The others keep today's schedule current, whatever tomorrow lacks.
	retryEvery = 4
)

// Timetable is a pb.Timetable in Go's own units. A zero length means no slots of that kind.
type Timetable struct {
	day, dayAheadCloses, dayAheadTakes, intradayEvery time.Duration
	// zone is that of dayAheadCloses. It is UTC if zoneError is set.
	zone      *time.Location
	zoneError error
}

// From reads a timetable, which must pass Check before any other use.
func From(message *pb.Timetable) Timetable {
	t := Timetable{
		day: 24 * time.Hour, dayAheadCloses: message.DayAheadCloses.AsDuration(),
		dayAheadTakes: message.DayAheadTakes.AsDuration(), intradayEvery: message.IntradayEvery.AsDuration(),
	}
	if message.Day != nil {
		t.day = message.Day.AsDuration()
	}
	t.zone, t.zoneError = zoneNamed(message.DayAheadZone)
	return t
}

// Describe says for the audit log what setting a timetable does. Nil stops it.
func Describe(message *pb.Timetable) string {
	if message == nil {
		return "stopped the timetable"
	}
	t, text := From(message), "set the timetable"
	if t.dayAheadTakes != 0 {
		closes := time.Time{}.Add(t.dayAheadCloses).Format(time.TimeOnly)
		text += fmt.Sprintf("; the day-ahead run closes at %s %v and has %v", closes, t.zone, t.dayAheadTakes)
	}
	if t.intradayEvery != 0 {
		text += fmt.Sprintf("; an intraday run starts every %v", t.intradayEvery)
	}
	if message.Day != nil {
		text += fmt.Sprintf("; a day has %v", t.day)
	}
	if message.AllowHold {
		text += "; a run may hold an area"
	}
	switch enough := message.Improvement.GetGoodEnough().(type) {
	case *pb.Improvement_Gap:
		text += fmt.Sprintf("; a gap of %.10g is good enough", enough.Gap)
	case *pb.Improvement_GapShare:
		text += fmt.Sprintf("; a gap of %.10g%% is good enough", 100*enough.GapShare)
	}
	if most := message.Improvement.GetMostTime(); most != nil {
		text += fmt.Sprintf("; a run improves for at most %v", most.AsDuration())
	}
	return text
}

// Check returns an error that names the first field at fault.
func (t Timetable) Check(h publish.Horizon) error {
	days := 1
	if t.dayAheadTakes != 0 {
		days = 2
	}
	switch {
	case t.zoneError != nil:
		return t.zoneError
	case t.zone != time.UTC && (t.day != 24*time.Hour || t.dayAheadTakes == 0):
		return errors.New("day_ahead_zone: needs a day-ahead run, and days of 24h")
	case t.day < shortestSlot || t.day > 24*time.Hour || h.Period <= 0 || t.day%h.Period != 0:
		return fmt.Errorf("day: must be at most 24h and a whole number of periods of %v, not %v", h.Period, t.day)
	case h.Periods < days*int(t.day/h.Period):
		return fmt.Errorf("grid.json: periods: must span %v for this timetable", time.Duration(days)*t.day)
	case t.dayAheadTakes == 0 && t.intradayEvery == 0:
		return errors.New("day_ahead_takes, intraday_every: one of them is needed")
	case t.dayAheadTakes != 0 && (t.dayAheadTakes < shortestSlot || t.dayAheadTakes > t.day/2):
		return fmt.Errorf("day_ahead_takes: must be from %v to %v, not %v", shortestSlot, t.day/2, t.dayAheadTakes)
	case t.dayAheadCloses < 0 || t.dayAheadCloses >= t.day:
		return fmt.Errorf("day_ahead_closes: must be a time of day, not %v", t.dayAheadCloses)
	case t.intradayEvery != 0 && (t.intradayEvery < shortestSlot || t.day%t.intradayEvery != 0):
		return fmt.Errorf("intraday_every: must be at least %v and divide the day, not %v", shortestSlot, t.intradayEvery)
	}
	return nil
}

// Next returns the first slot that opens after a time. Slots never overlap: the day-ahead run plans
// the rest of today too, so it takes the place of the intraday runs that would have raced it.
func (t Timetable) Next(after time.Time) *pb.Slot {
	if t.dayAheadTakes == 0 {
		return t.intraday(floor(after, t.intradayEvery).Add(t.intradayEvery))
	}
	closed, closes := t.gatesAround(after)
	dayAhead := slot(pb.Slot_KIND_DAY_AHEAD, closes.Add(-t.dayAheadTakes), closes)
	if t.intradayEvery == 0 {
		return dayAhead
	}
	opens := floor(after, t.intradayEvery).Add(t.intradayEvery)
	for opens.Before(closed) {
		opens = opens.Add(t.intradayEvery)
	}
	if opens.Add(t.intradayEvery).After(dayAhead.Opens.AsTime()) {
		return dayAhead
	}
	return t.intraday(opens)
}

func (t Timetable) intraday(opens time.Time) *pb.Slot {
	return slot(pb.Slot_KIND_INTRADAY, opens, opens.Add(t.intradayEvery))
}

func slot(kind pb.Slot_Kind, opens, closes time.Time) *pb.Slot {
	return &pb.Slot{Kind: kind, Opens: timestamppb.New(opens), Closes: timestamppb.New(closes)}
}

// Plan returns the start of a slot's horizon and the first period that its run may change, given the
// horizon of the latest version.
func (t Timetable) Plan(s *pb.Slot, latest publish.Horizon) (start time.Time, fromPeriod int) {
	first := floor(s.Closes.AsTime().Add(latest.GateClosure+latest.Period-1), latest.Period) // The first whose gate is still open.
	end := latest.Start.Add(time.Duration(latest.Periods) * latest.Period)
	start = floor(first, t.day)
	gate, _ := t.gatesAround(s.Opens.AsTime())
	if rolled := floor(gate, t.day); t.dayAheadTakes != 0 && !end.Before(rolled) &&
		first.Before(rolled.Add(2*t.day)) {
		start = rolled
	}
	start = t.withThePresent(start, s, first, latest)
	if !latest.Timed() {
		return start, 0 // There is no past to keep.
	}
	if end.Before(start) {
		return start, max(0, int(first.Sub(start)/latest.Period))
	}
	if start.Before(latest.Start) || first.Before(end) && !t.rolls(s, latest) {
		start = latest.Start
	}
	if today := floor(s.Opens.AsTime(), t.day); start.Before(today) && t.endsInNextGate(s, start.Add(end.Sub(latest.Start))) {
		start = today
	}
	return start, max(0, int(first.Sub(start)/latest.Period))
}

// endsInNextGate reports whether a horizon would end before the day-ahead slot that comes next has closed. That is
// so when the clocks go back and move a gate past midnight, which leaves a UTC day without one.
func (t Timetable) endsInNextGate(s *pb.Slot, end time.Time) bool {
	next := t.Next(s.Opens.AsTime())
	return next.Kind == pb.Slot_KIND_DAY_AHEAD && end.Before(next.Closes.AsTime())
}

// withThePresent moves a horizon's start back if it is after the slot opens, since the latest version must have
// the present period. It goes back to the midnight before, if the horizon then still has what the slot is for.
func (t Timetable) withThePresent(start time.Time, s *pb.Slot, first time.Time, h publish.Horizon) time.Time {
	opens, length := s.Opens.AsTime(), time.Duration(h.Periods)*h.Period
	// No later slot would bring in the day after such a gate. Its run waits for midnight instead.
	aloneAcrossMidnight := s.Kind == pb.Slot_KIND_DAY_AHEAD && t.Next(opens).Kind == pb.Slot_KIND_DAY_AHEAD &&
		s.Closes.AsTime().After(start)
	switch today, now := floor(opens, t.day), floor(opens, h.Period); {
	case !start.After(opens) || aloneAcrossMidnight:
		return start
	case first.Before(today.Add(length)):
		return today
	case first.Before(now.Add(length)):
		return now
	}
	return start
}

// rolls reports whether a slot moves the horizon on even if the present one has periods left.
func (t Timetable) rolls(s *pb.Slot, latest publish.Horizon) bool {
	opens := s.Opens.AsTime()
	backToMidnight := floor(opens, t.day).Equal(opens) && !floor(latest.Start, t.day).Equal(latest.Start)
	return s.Kind == pb.Slot_KIND_DAY_AHEAD || backToMidnight || t.followsMidnightGate(opens) ||
		opens.UnixNano()/int64(t.intradayEvery)%retryEvery == retryEvery-1
}

// followsMidnightGate reports whether an intraday slot is the first after a day-ahead slot that opened before
// midnight and closed at or after it. That run had to keep the present period, so it left the roll to this one.
func (t Timetable) followsMidnightGate(opens time.Time) bool {
	if t.dayAheadTakes == 0 {
		return false
	}
	gate, _ := t.gatesAround(opens)
	return gate.Add(-t.dayAheadTakes).Before(floor(gate, t.day)) && opens.Before(gate.Add(t.intradayEvery))
}

// floor rounds down to a multiple of a length, counted from a midnight.
func floor(t time.Time, length time.Duration) time.Time {
	return t.Add(-time.Duration(t.UnixNano() % int64(length)))
}
