package timetable

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

var (
	monday = time.Date(2030, 1, 7, 0, 0, 0, 0, time.UTC)
	usual  = Timetable{day: 24 * time.Hour, dayAheadCloses: 12 * time.Hour, dayAheadTakes: 15 * time.Minute, intradayEvery: 15 * time.Minute, zone: time.UTC}
)

// at reads a time such as "Tue 11:45".
func at(text string) time.Time {
	clock, _ := time.Parse("15:04", text[4:])
	days := slices.Index([]string{"Sun", "Mon", "Tue", "Wed", "Thu"}, text[:3]) - 1
	return monday.AddDate(0, 0, days).Add(time.Duration(clock.Hour())*time.Hour + time.Duration(clock.Minute())*time.Minute)
}

func TestADayHasOneDayAheadSlotAndNoTwoOverlap(t *testing.T) {
	for _, c := range []struct {
		closes, takes time.Duration
		slots         int
	}{{12 * time.Hour, 15 * time.Minute, 96}, {12 * time.Hour, time.Hour, 93}, {5 * time.Minute, 10 * time.Minute, 95}, {0, 20 * time.Minute, 95}} {
		table := usual
		table.dayAheadCloses, table.dayAheadTakes = c.closes, c.takes
		var slots, dayAheads int
		var closed time.Time
		for s := table.Next(monday); !s.Opens.AsTime().After(monday.Add(table.day)); s = table.Next(s.Opens.AsTime()) {
			if slots++; s.Kind == pb.Slot_KIND_DAY_AHEAD {
				dayAheads++
			}
			if s.Opens.AsTime().Before(closed) {
				t.Errorf("%v: %v opens before %v", c, s, closed)
			}
			closed = s.Closes.AsTime()
		}
		if slots != c.slots || dayAheads != 1 {
			t.Errorf("%v: %d slots, %d of them day-ahead", c, slots, dayAheads)
		}
	}
}

func TestWhatEachSlotPlans(t *testing.T) {
	for _, c := range []struct{ why, opens, latest, want string }{
		{"the first run", "Mon 09:00", "", "Mon 0"},
		{"the morning has the rest of today", "Mon 09:00", "Sun", "Sun 34"},
		{"a period that begins at the deadline is still open", "Mon 09:45", "Sun", "Sun 34"},
		{"the day-ahead run brings in tomorrow", "Mon 11:45", "Sun", "Mon 12"},
		{"the afternoon has both days", "Mon 12:00", "Mon", "Mon 13"},
		{"midnight changes nothing", "Mon 23:45", "Mon", "Mon 24"},
		{"today goes on after a failed day-ahead run", "Mon 12:00", "Sun", "Sun 37"},
		{"and the roll is tried again each hour", "Mon 12:45", "Sun", "Mon 13"},
		{"and always once today is over", "Mon 23:00", "Sun", "Mon 24"},
		{"hours that passed in a lapse are kept too", "Tue 03:00", "Sun", "Mon 28"},
		{"a long outage leaves only the rest of the day to plan", "Thu 09:00", "Sun", "Thu 10"},
		{"a dispatcher has rolled ahead", "Mon 09:00", "Tue", "Tue 0"},
	} {
		latest := publish.Horizon{Period: time.Hour, Periods: 48}
		if c.latest != "" {
			latest.Start = at(c.latest + " 00:00")
		}
		start, from := usual.Plan(usual.Next(at(c.opens).Add(-time.Second)), latest)
		if got := fmt.Sprint(start.Format("Mon "), from); got != c.want || start.Hour() != 0 {
			t.Errorf("%s: want %s, got %v from period %d", c.why, c.want, start, from)
		}
	}
}

// Every run commits, at some time in its slot.
func TestTheLatestVersionAlwaysHasThePresentPeriod(t *testing.T) {
	const quarter = 15 * time.Minute
	for name, c := range map[string]struct {
		closes, takes, every time.Duration
		periods              int
		atMidnight           bool
	}{
		"a gate at noon":                 {12 * time.Hour, quarter, quarter, 48, true},
		"a gate at midnight":             {0, quarter, quarter, 48, true},
		"a gate just after":              {5 * time.Minute, quarter, quarter, 48, true},
		"a gate just before":             {23*time.Hour + 50*time.Minute, quarter, quarter, 48, true},
		"only a gate at midnight":        {0, quarter, 0, 48, true},
		"only a gate just after":         {5 * time.Minute, quarter, 0, 48, true},
		"no gate":                        {0, 0, quarter, 48, true},
		"no gate, and one day's horizon": {0, 0, quarter, 24, false},
		"the same, every six hours":      {0, 0, 6 * time.Hour, 24, false},
	} {
		table, latest := usual, publish.Horizon{Period: time.Hour, Periods: c.periods}
		table.dayAheadCloses, table.dayAheadTakes, table.intradayEvery = c.closes, c.takes, c.every
		for s := table.Next(at("Sun 23:00")); s.Opens.AsTime().Before(at("Thu 12:00")); s = table.Next(s.Opens.AsTime()) {
			start, from := table.Plan(s, latest)
			latest.Start = start
			replaced, end := table.Next(s.Opens.AsTime()).Closes.AsTime(), start.Add(time.Duration(c.periods)*time.Hour)
			commits := s.Opens.AsTime()
			if start.After(commits) && start.Before(s.Closes.AsTime()) { // The coordinator holds such a run until its start.
				commits = start
			}
			if c.every == 0 { // And it holds the next, which may commit as soon as its own horizon begins.
				replaced = replaced.Truncate(24 * time.Hour)
			}
			if start.After(commits) || end.Before(replaced) || from >= c.periods || c.atMidnight && start.Hour() != 0 {
				t.Errorf("%s: the slot of %v plans from period %d of %v", name, s.Opens.AsTime(), from, start)
			}
		}
	}
}

func TestAnErrorNamesItsField(t *testing.T) {
	for field, change := range map[string]func(*Timetable, *publish.Horizon){
		"day:":              func(_ *Timetable, h *publish.Horizon) { h.Period = 7 * time.Hour },
		"periods:":          func(_ *Timetable, h *publish.Horizon) { h.Periods = 47 },
		"day_ahead_takes:":  func(t *Timetable, _ *publish.Horizon) { t.dayAheadTakes = -time.Hour },
		"day_ahead_closes:": func(t *Timetable, _ *publish.Horizon) { t.dayAheadCloses = t.day },
		"intraday_every:":   func(t *Timetable, _ *publish.Horizon) { t.intradayEvery = 7 * time.Minute },
	} {
		table, horizon := usual, publish.Horizon{Period: time.Hour, Periods: 48}
		change(&table, &horizon)
		if err := table.Check(horizon); err == nil || !strings.Contains(err.Error(), field) {
			t.Errorf("want an error about %s, got %v", field, err)
		}
	}
}

func TestTheAuditLogHasEveryOptionOfATimetable(t *testing.T) {
	described := map[string]*pb.Timetable{}
	for _, message := range []*pb.Timetable{
		{},
		{AllowHold: true},
		{Day: durationpb.New(time.Hour)},
		{Improvement: &pb.Improvement{GoodEnough: &pb.Improvement_Gap{Gap: 1}}},
		{Improvement: &pb.Improvement{GoodEnough: &pb.Improvement_GapShare{GapShare: 1}}},
		{Improvement: &pb.Improvement{MostTime: durationpb.New(0)}},
	} {
		message.IntradayEvery = durationpb.New(time.Minute)
		text := Describe(message)
		if other, found := described[text]; found {
			t.Errorf("%v and %v are both logged as %q", message, other, text)
		}
		described[text] = message
	}
}

// Each run commits as late as it can.
func TestALoneGateThatMovesPastMidnightUTCLeavesNoGap(t *testing.T) {
	for zone, nearMidnightUTC := range map[string]time.Duration{"Europe/Berlin": 0, "Australia/Sydney": 9 * time.Hour, "America/New_York": 18 * time.Hour} {
		for closes := nearMidnightUTC; closes <= nearMidnightUTC+3*time.Hour; closes += 10 * time.Minute {
			for _, takes := range []time.Duration{15 * time.Minute, 2 * time.Hour, 12 * time.Hour} {
				lone, h := inZone(zone, closes), publish.Horizon{Period: time.Hour, Periods: 48}
				lone.dayAheadTakes, lone.intradayEvery = takes, 0
				var closed time.Time
				slots := 0
				for s := lone.Next(monday); s.Opens.AsTime().Before(monday.AddDate(1, 0, 0)); s = lone.Next(s.Opens.AsTime()) {
					start, from := lone.Plan(s, h)
					gap := h.Timed() && s.Closes.AsTime().After(h.Start.Add(48*time.Hour))
					if slots++; gap || s.Opens.AsTime().Before(closed) || start.Hour() != 0 || start.After(s.Closes.AsTime()) || from >= 48 {
						t.Fatalf("%s at %v: after a horizon from %v, %v plans from period %d of %v", zone, closes, h.Start, s, from, start)
					}
					h.Start, closed = start, s.Closes.AsTime()
				}
				if slots < 364 || slots > 367 {
					t.Errorf("%s at %v: a year has %d slots", zone, closes, slots)
				}
			}
		}
	}
}

// Such a day-ahead run cannot roll the horizon, and it may take the place of the only slot that would try again.
func TestTheSlotAfterAGateAcrossMidnightBringsInTomorrow(t *testing.T) {
	for _, every := range []time.Duration{15 * time.Minute, time.Hour, 6 * time.Hour} {
		for _, closes := range []time.Duration{0, 10 * time.Minute} {
			table := usual
			table.dayAheadCloses, table.intradayEvery = closes, every
			latest := publish.Horizon{Start: at("Sun 00:00"), Period: time.Hour, Periods: 48}
			s := table.Next(monday.Add(closes - table.dayAheadTakes))
			if start, _ := table.Plan(s, latest); !start.Equal(monday) {
				t.Errorf("after a gate at %v, %v plans from %v", closes, s, start)
			}
		}
	}
}

// Each run commits as late as it can. Some of these day-ahead slots displace every intraday one.
func TestALongSlotAcrossMidnightLeavesNoGap(t *testing.T) {
	for _, zone := range []string{"UTC", "Europe/Berlin"} {
		for closes := time.Duration(0); closes <= 4*time.Hour; closes += 30 * time.Minute {
			for _, takes := range []time.Duration{15 * time.Minute, 3 * time.Hour, 12 * time.Hour} {
				for _, every := range []time.Duration{time.Hour, 6 * time.Hour, 12 * time.Hour, 24 * time.Hour} {
					table := inZone(zone, closes)
					table.dayAheadTakes, table.intradayEvery = takes, every
					playWeek(t, table, time.Date(2030, 3, 28, 12, 0, 0, 0, time.UTC))  // The clocks go forward on the 31st.
					playWeek(t, table, time.Date(2030, 10, 24, 12, 0, 0, 0, time.UTC)) // They go back on the 27th.
				}
			}
		}
	}
}

func playWeek(t *testing.T, table Timetable, from time.Time) {
	h := publish.Horizon{Period: time.Hour, Periods: 48}
	var closed time.Time
	for s := table.Next(from); s.Opens.AsTime().Before(from.AddDate(0, 0, 7)); s = table.Next(s.Opens.AsTime()) {
		start, first := table.Plan(s, h)
		gap := h.Timed() && s.Closes.AsTime().After(h.Start.Add(48*time.Hour))
		early := start.After(s.Opens.AsTime()) && !start.Before(s.Closes.AsTime()) // Otherwise the run waits for its start.
		if gap || early || s.Opens.AsTime().Before(closed) || start.Hour() != 0 || first >= 48 {
			t.Errorf("%v %v %v %v: after a horizon from %v, the slot from %v to %v plans from period %d of %v",
				table.zone, table.dayAheadCloses, table.dayAheadTakes, table.intradayEvery, h.Start, s.Opens.AsTime(), s.Closes.AsTime(), first, start)
			return
		}
		h.Start, closed = start, s.Closes.AsTime()
	}
}
