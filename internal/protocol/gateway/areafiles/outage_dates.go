package areafiles

import (
	"cmp"
	"slices"
	"time"
)

// An outage by period counts from its `counted_from`, or else from its file's start. In a file without one, a stated outage
// with an end is part of the daily profile, and any other is dated by the horizon in force when it is loaded. If that has
// no times, it is dated by the study's first start.

// daily marks an outage that has come from a daily profile into a file with a start, and goes on recurring.
const daily = "x-daily"

func (o outage) lacksDate() bool {
	_, byPeriod := o["from"].(float64)
	return byPeriod && o["counted_from"] == nil && o[daily] != true
}

// awaitsDate is for an outage of this kind in a file without a start.
func (o outage) awaitsDate(key string) bool {
	return o.lacksDate() && (key == recorded || o["until"] == nil)
}

// isDaily is for an outage of this kind in a file with that start, or none.
func (o outage) isDaily(key, start string) bool {
	return o[daily] == true || start == "" && o.lacksDate() && !o.awaitsDate(key)
}

func (d document) hasUndatedOutage() bool {
	for _, key := range []string{stated, recorded} {
		all, _ := d.outages(key)
		for _, own := range all {
			if d.text("start") == "" && slices.ContainsFunc(own, func(o outage) bool { return o.awaitsDate(key) }) {
				return true
			}
		}
	}
	return false
}

// dateNew dates the outages that a file without a start has itself. One that it only repeats keeps its time.
func dateNew(old, next document, key string, own outagesByUnit, now present) {
	if next.text("start") != "" {
		return
	}
	earlier, _ := old.outages(key)
	for unit, outages := range own {
		for _, o := range outages {
			repeats := slices.IndexFunc(earlier[unit], func(was outage) bool {
				return was["from"] == o["from"] && (was["counted_from"] != nil || was.awaitsDate(key)) // A daily one has no time to keep.
			})
			switch {
			case !o.awaitsDate(key):
			case repeats >= 0 && old.text("start") == "":
				if origin := earlier[unit][repeats]["counted_from"]; origin != nil {
					o["counted_from"] = origin
				}
			case now.Timed():
				o["counted_from"] = midnight(now.Start)
			}
		}
	}
}

// keepHours is for an outage that passes from a file with one start, or none, to a file with another. It may change its kind.
func (o outage) keepHours(key, nextKey, start, nextStart string, now present) {
	wasDaily := o.isDaily(key, start)
	switch {
	case wasDaily && now.Timed() && nextKey == recorded: // Only a file can have a profile.
		delete(o, daily)
		o["counted_from"] = midnight(now.Start)
	case !o.lacksDate() || start == nextStart:
	case start != "":
		o["counted_from"] = start
	case !now.Timed(): // The study gets its first start with this file.
	case wasDaily:
		o[daily] = true
	default:
		o["counted_from"] = midnight(cmp.Or(now.firstStart, now.Start))
	}
}

// isOver reports whether it has ended by the clock, and in a study of other days before the horizon in force.
func (o outage) isOver(key, start string, now present) bool {
	ends := timeOf(o["until"])
	if periods, byPeriod := o["until"].(float64); byPeriod && now.Timed() && o[daily] != true {
		origin := cmp.Or(timeOf(o["counted_from"]), timeOf(start))
		if origin.IsZero() && o.awaitsDate(key) {
			origin = timeOf(midnight(now.firstStart))
		}
		if !origin.IsZero() {
			ends = origin.Add(time.Duration(periods) * now.Period)
		}
	}
	by := now.clock
	if now.Timed() && !now.live {
		by = now.Start
	}
	return o[ended] == true || !ends.IsZero() && !ends.After(by)
}

// dailyFromAfter returns for each unit the midnight from which its daily outages count. New ones say nothing of earlier
// days. Those that came before the study had times have none.
func dailyFromAfter(dailyFrom map[string]string, old, next document, own outagesByUnit, now present) map[string]string {
	dailyOnes := func(outages []outage, of document) (texts []string) {
		for _, o := range outages {
			if o.isDaily(stated, of.text("start")) {
				texts = append(texts, o.String())
			}
		}
		return texts
	}
	earlier, _ := old.outages(stated) // No run has used what cannot be read.
	after := map[string]string{}
	for unit, outages := range own {
		switch texts := dailyOnes(outages, next); {
		case len(texts) == 0 || !now.Timed():
		case !slices.Equal(texts, dailyOnes(earlier[unit], old)):
			after[unit] = midnight(now.Start.Add(min(now.elapsed(), 0)))
		case dailyFrom[unit] != "":
			after[unit] = dailyFrom[unit]
		}
	}
	return after
}
