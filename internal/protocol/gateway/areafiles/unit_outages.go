package areafiles

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// HorizonOf takes the number of periods from the flows if the brief is lost.
func HorizonOf(schedule *pb.Schedule, brief *pb.Brief) publish.Horizon {
	grid := &pb.Grid{Periods: brief.GetPeriods(), PeriodMinutes: schedule.PeriodMinutes}
	for _, flow := range schedule.Flows {
		grid.Periods = uint32(len(flow.Mw))
	}
	return publish.HorizonOf(grid, schedule.Start)
}

// UnitOutages lists the outages in an area's file that touch a horizon. What cannot be read is left out, since a run
// will refuse it.
func UnitOutages(file []byte, h publish.Horizon) (listed []*pb.GetChangesResponse_UnitOutage) {
	var d document
	var known events
	_ = json.Unmarshal(file, &d)
	_ = json.Unmarshal(d[eventsField], &known)
	start := timeOf(d.text("start"))
	for _, key := range []string{stated, recorded} {
		all, _ := d.outages(key)
		delete(all, forgotten)
		for _, unit := range slices.Sorted(maps.Keys(all)) {
			for _, o := range all[unit] {
				if o[ended] == true {
					continue
				}
				origin := start
				if o[daily] == true {
					origin = time.Time{}
				} else if start.IsZero() && o.awaitsDate(key) && known.FirstStart != "" {
					origin = timeOf(midnight(timeOf(known.FirstStart)))
				}
				for _, span := range o.spans(h, origin) {
					listed = append(listed, &pb.GetChangesResponse_UnitOutage{Unit: unit, FromPeriod: uint32(span[0]), UntilPeriod: uint32(span[1])})
				}
			}
		}
	}
	return listed
}

// spans returns the periods of a horizon in which an outage lies. Periods with no date count from every midnight.
func (o outage) spans(h publish.Horizon, fileStart time.Time) (spans [][2]int) {
	add := func(origin time.Time) {
		if from, until := o.periods(h, origin); from < until && (len(spans) == 0 || spans[len(spans)-1][1] < until) {
			spans = append(spans, [2]int{from, until})
		}
	}
	ends, recurs := o["until"].(float64)
	if origin := cmp.Or(timeOf(o["counted_from"]), fileStart); !origin.IsZero() || !h.Timed() || !o.lacksDate() && o[daily] != true {
		add(origin)
	} else if !recurs {
		add(h.Start.Truncate(day))
	} else {
		end := h.Start.Add(time.Duration(h.Periods) * h.Period)
		for origin := h.Start.Add(-min(time.Duration(ends)*h.Period, mostLead)).Truncate(day); origin.Before(end); origin = origin.Add(day) {
			add(origin)
		}
	}
	return spans
}

// periods returns the first period of a horizon that an outage touches, and the one after the last.
func (o outage) periods(h publish.Horizon, origin time.Time) (from, until int) {
	place := func(moment any, touches time.Duration) int {
		period, numbered := moment.(float64)
		switch {
		case numbered && !h.Timed():
			return int(period)
		case numbered:
			return h.PeriodAt(origin) + int(period)
		case h.Timed() && !timeOf(moment).IsZero():
			return h.PeriodAt(timeOf(moment).Add(-touches))
		}
		return h.Periods
	}
	return max(0, place(o["from"], h.Period-time.Nanosecond)), min(h.Periods, place(o["until"], 0))
}
