package timetable

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

func inZone(zone string, closes time.Duration) Timetable {
	quarter := durationpb.New(15 * time.Minute)
	return From(&pb.Timetable{DayAheadZone: zone, DayAheadCloses: durationpb.New(closes), DayAheadTakes: quarter, IntradayEvery: quarter})
}

func TestTheGateFollowsTheLocalClockThroughBothChanges(t *testing.T) {
	for _, c := range []struct {
		why, zone  string
		closes     time.Duration
		last, next string // in UTC
	}{
		{"a day of 23 hours", "Europe/Berlin", 12 * time.Hour, "2030-03-30 11:00", "2030-03-31 10:00"},
		{"a day of 25 hours", "Europe/Berlin", 12 * time.Hour, "2030-10-26 10:00", "2030-10-27 11:00"},
		{"a time that is skipped", "Europe/Berlin", 150 * time.Minute, "2030-03-30 01:30", "2030-03-31 01:30"},
		{"a time that comes twice", "Europe/Berlin", 150 * time.Minute, "2030-10-27 00:30", "2030-10-28 01:30"},
		{"one that is skipped, west of Greenwich", "America/New_York", 150 * time.Minute, "2030-03-10 07:30", "2030-03-11 06:30"},
		{"one that comes twice there", "America/New_York", 90 * time.Minute, "2030-11-03 05:30", "2030-11-04 06:30"},
	} {
		const layout = "2006-01-02 15:04"
		by, _ := time.Parse(layout, c.last)
		if last, next := inZone(c.zone, c.closes).gatesAround(by); last.Format(layout) != c.last || next.Format(layout) != c.next {
			t.Errorf("%s: want %s and %s, got %v and %v", c.why, c.last, c.next, last, next)
		}
	}
}

// In Sydney the gate crosses midnight UTC when the clocks change.
func TestAYearHasOneGateEachLocalDayAndNoHourWithoutASchedule(t *testing.T) {
	for _, zone := range []string{"Europe/Berlin", "America/Los_Angeles", "Australia/Sydney", "Australia/Lord_Howe", "Asia/Kolkata"} {
		table, latest := inZone(zone, 630*time.Minute), publish.Horizon{Period: time.Hour, Periods: 48}
		var gate, closed time.Time
		for s := table.Next(monday); s.Opens.AsTime().Before(monday.AddDate(1, 0, 0)); s = table.Next(s.Opens.AsTime()) {
			if !closed.IsZero() && !s.Opens.AsTime().Equal(closed) {
				t.Fatalf("%s: %v follows a slot that closed at %v", zone, s, closed)
			}
			if closed = s.Closes.AsTime(); s.Kind == pb.Slot_KIND_DAY_AHEAD {
				if !gate.IsZero() && !closed.Equal(gate.AddDate(0, 0, 1)) || closed.In(table.zone).Format("15:04") != "10:30" {
					t.Fatalf("%s: the gate after %v is %v", zone, gate, closed)
				}
				gate = closed.In(table.zone)
			}
			start, from := table.Plan(s, latest)
			kept := start.Add(time.Duration(from) * time.Hour)
			if latest.Timed() && (start.Before(latest.Start) || kept.After(latest.Start.Add(48*time.Hour)) || kept.Before(closed) || from >= 48) {
				t.Fatalf("%s: after a horizon from %v, %v plans from period %d of %v", zone, latest.Start, s, from, start)
			}
			latest.Start = start
		}
	}
}

func TestAZoneMustBeTheSameEverywhere(t *testing.T) {
	for _, zone := range []string{"Europe/Berlim", "Local", "../../etc/localtime"} {
		err := inZone(zone, 0).Check(publish.Horizon{Period: time.Hour, Periods: 48})
		if err == nil || !strings.HasPrefix(err.Error(), "day_ahead_zone: ") {
			t.Errorf("%s: got %v", zone, err)
		}
	}
}
