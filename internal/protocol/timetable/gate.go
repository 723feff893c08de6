package timetable

import (
	"fmt"
	"time"
	_ "time/tzdata" // for machines that have no database of time zones

	"tieline/internal/protocol/publish"
)

// The gate is the moment at which a day-ahead run closes. It is the only part of a timetable that
// follows a local clock. Horizons, periods and intraday slots stay in UTC, where every day has 24 hours.

// zoneNamed returns UTC with its error.
func zoneNamed(name string) (*time.Location, error) {
	zone, err := time.LoadLocation(name)
	if err != nil || name == "Local" || name == "localtime" { // Those could differ from replica to replica.
		return time.UTC, fmt.Errorf("day_ahead_zone: must be the name of a time zone, such as Europe/Berlin, not %.50q", name)
	}
	return zone, nil
}

// gatesAround returns the gate of the last day-ahead slot to have opened by a time, and the next gate.
func (t Timetable) gatesAround(by time.Time) (last, next time.Time) {
	// No zone is as much as a day from UTC, so the gate of this date has passed.
	for date := floor(by, t.day).Add(-2 * t.day); ; date = date.Add(t.day) {
		last, next = next, whenClocksShow(date.Add(t.dayAheadCloses), t.zone)
		if extra, needed := t.gateBetween(last, next); needed {
			if extra.Add(-t.dayAheadTakes).After(by) {
				return last, extra
			}
			last = extra
		}
		if next.Add(-t.dayAheadTakes).After(by) {
			return last, next
		}
	}
}

// gateBetween adds a gate where the clocks go back and move it past midnight UTC. No other run would then roll the
// horizon on that UTC day, unless there are intraday slots, and the last horizon would end before the next began.
func (t Timetable) gateBetween(last, next time.Time) (gate time.Time, needed bool) {
	if last.IsZero() || t.hasIntradayBetween(last, next) || floor(next.Add(-1), t.day).Sub(floor(last.Add(-1), t.day)) <= t.day {
		return gate, false
	}
	if gate = last.Add(t.day); gate.After(next.Add(-t.dayAheadTakes)) { // Slots never overlap.
		gate = next.Add(-t.dayAheadTakes)
	}
	return gate, true
}

// hasIntradayBetween reports whether an intraday slot fits between two day-ahead slots, given their gates.
func (t Timetable) hasIntradayBetween(last, next time.Time) bool {
	return t.intradayEvery != 0 && !floor(last.Add(-1), t.intradayEvery).Add(2*t.intradayEvery).After(next.Add(-t.dayAheadTakes))
}

// whenClocksShow returns when a zone's clocks show the date and time that `reading` has in UTC. It follows
// RFC 5545, section 3.3.5, where time.Date promises nothing: a reading that occurs twice means the first,
// and one that the clocks skip is taken as if they had not changed yet.
func whenClocksShow(reading time.Time, zone *time.Location) time.Time {
	offset := func(at time.Time) time.Duration {
		_, seconds := at.In(zone).Zone()
		return time.Duration(seconds) * time.Second
	}
	before, after := offset(reading.Add(-24*time.Hour)), offset(reading.Add(24*time.Hour))
	if offset(reading.Add(-before)) != before && offset(reading.Add(-after)) == after {
		return reading.Add(-after)
	}
	return reading.Add(-before)
}

// CheckGateClosure checks, for a year from a time, that each day-ahead run can still plan the first period that the one
// before it has left. Intraday slots would roll the horizon in time by themselves.
func (t Timetable) CheckGateClosure(h publish.Horizon, from time.Time) error {
	if t.intradayEvery != 0 || h.GateClosure == 0 {
		return nil
	}
	for range 366 {
		last, next := t.gatesAround(from)
		if left := floor(last, t.day).Add(time.Duration(h.Periods) * h.Period).Sub(next); left < h.GateClosure {
			return fmt.Errorf("day_ahead_closes: is only %v before the horizon ends, so with a gate closure of %v some periods would never "+
				"be planned: make it earlier, add intraday runs, or lengthen the horizon", left, h.GateClosure)
		}
		from = next
	}
	return nil
}
