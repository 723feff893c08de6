package areafiles

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// A unit that has been out has been so for good. Whoever drops its outage from the file ends it at the present, and the
// time that it has lasted stays among the recorded ones.
const (
	// actualFrom says from when a recorded outage corrects kept periods. Without it, it only closes open ones.
	actualFrom = "x-actual_from"
	// ended marks what the gateway keeps of a dropped outage, until no run can need it.
	ended = "x-ended"
	// stamped marks an end that only says "repaired by then".
	stamped = "x-stamped"

	never = time.Duration(math.MaxInt64)
	// So many of an area's stay whatever their age, since after a gap or a mistaken roll a run may replay from long before.
	// Without times, they are each unit's.
	endedKept = 200
)

// A stretch is a time out of service, counted from the beginning of the horizon in force.
type stretch struct{ from, until time.Duration }

// endedOutage is the part of a dropped outage that has elapsed.
type endedOutage struct {
	unit string
	stretch
	isStamped bool
}

// endedPeriods is the same in a study without times, where the file's periods would recur every day.
type endedPeriods struct {
	From         int    `json:"from"`
	Until        int    `json:"until"`
	AfterVersion uint64 `json:"after_version"`
	Stamped      bool   `json:"stamped,omitempty"`
}

// A unitsFile has what dates one unit's outages: its file's start, and the first midnight of its daily ones.
type unitsFile struct{ start, dailyFrom string }

// stretches returns when an outage of this kind says that its unit has been out. A daily one has one for each day up to
// the present.
func (o outage) stretches(key string, in unitsFile, now present) (all []stretch) {
	from := o["from"]
	if key == recorded && !o.withdraws() {
		if from = o[actualFrom]; from == nil {
			return nil
		}
	}
	counted := func(origin time.Duration) stretch {
		place := func(moment any) time.Duration {
			if period, byPeriod := moment.(float64); byPeriod {
				return origin + time.Duration(period)*now.Period
			} else if at := timeOf(moment); !at.IsZero() && now.Timed() {
				return at.Sub(now.Start)
			}
			return never
		}
		return stretch{place(from), place(o["until"])}
	}
	if !now.Timed() {
		return []stretch{counted(0)}
	}
	if !o.isDaily(key, in.start) {
		origin := cmp.Or(timeOf(o["counted_from"]), timeOf(in.start), cmp.Or(now.firstStart, now.Start).Truncate(day))
		return []stretch{counted(origin.Sub(now.Start))}
	}
	own := counted(0)
	origin := now.startOf(now.bound()).Add(-min(own.until, mostLead)).Truncate(day)
	if timeOf(in.dailyFrom).After(origin) {
		origin = timeOf(in.dailyFrom)
	}
	for ; origin.Sub(now.Start)+own.from < now.elapsed(); origin = origin.Add(day) {
		all = append(all, counted(origin.Sub(now.Start)))
	}
	return all
}

// withdraws reports whether it ends before it begins, which says that the unit has not been out at all.
func (o outage) withdraws() bool {
	from, byPeriod := o["from"].(float64)
	if until, hasEnd := o["until"].(float64); byPeriod {
		return hasEnd && until <= from
	}
	return !timeOf(o["until"]).IsZero() && !timeOf(o["until"]).After(timeOf(o["from"]))
}

// endDropped finds what has elapsed of the outages that the next file lacks, and those that it adds. `kept` has its own, by kind.
func (made *withOutages) endDropped(old, next document, kept map[string]outagesByUnit, dailyFrom map[string]string, now present) {
	if now.Period == 0 || !next.takesOutages() {
		return
	}
	earlier := map[string]outagesByUnit{}
	for key := range kept {
		earlier[key], _ = old.outages(key) // No run has used what cannot be read.
	}
	start, nextStart := old.text("start"), next.text("start")
	knownFrom := -never
	if nextStart != "" && now.Timed() {
		knownFrom = timeOf(nextStart).Sub(now.Start)
	}
	before := func(unit string) []stretch { return stretchesOf(earlier, unit, unitsFile{start, dailyFrom[unit]}, now) }
	after := func(unit string) []stretch {
		return stretchesOf(kept, unit, unitsFile{nextStart, made.dailyFrom[unit]}, now)
	}
	made.added = map[string][]stretch{}
	for _, own := range kept {
		for unit := range own {
			known := before(unit)
			made.added[unit] = slices.DeleteFunc(after(unit), func(s stretch) bool { return slices.Contains(known, s) })
		}
	}
	lines := old.lines()
	for _, key := range []string{stated, recorded} {
		for _, unit := range slices.Sorted(maps.Keys(earlier[key])) {
			if unit == forgotten || lines[unit] != nil { // A line has no state to correct.
				continue
			}
			staying := after(unit)
			for _, o := range earlier[key][unit] {
				for _, s := range o.stretches(key, unitsFile{start, dailyFrom[unit]}, now) {
					left := endedOutage{unit, s, o[stamped] == true}
					if o[ended] != true && s.until > now.elapsed() {
						left.until, left.isStamped = now.elapsed(), true
					}
					if slices.Contains(staying, s) {
						continue
					}
					rest := left.correctedBy(made.added[unit], knownFrom)
					if rest.from < rest.until && !slices.Contains(made.ended, rest) {
						made.ended = append(made.ended, rest)
					}
					if rest != left && left.from < left.until {
						made.corrected = append(made.corrected, left)
					}
				}
			}
		}
	}
}

func stretchesOf(byKind map[string]outagesByUnit, unit string, in unitsFile, now present) (all []stretch) {
	for _, key := range []string{stated, recorded} {
		for _, o := range byKind[key][unit] {
			all = append(all, o.stretches(key, in, now)...)
		}
	}
	return all
}

// correctedBy takes a new outage with the same beginning, or for some of the same hours, to restate this one. But a file
// may know nothing of the hours before its own start.
func (e endedOutage) correctedBy(added []stretch, knownFrom time.Duration) endedOutage {
	for _, other := range added {
		if other.from == e.from {
			e.until = e.from
		} else if max(other.from, e.from) < min(other.until, e.until) && knownFrom < e.until {
			e.until, e.isStamped = knownFrom, false
		}
	}
	return e
}

// recordEnded puts them among the recorded outages, and clears those of withdrawals and of what no run can need.
func (all outagesByUnit) recordEnded(dropped []endedOutage, now present) {
	for _, e := range dropped {
		from := timeText(now.Start.Add(e.from))
		o := outage{"from": from, "until": timeText(now.Start.Add(e.until)), actualFrom: from, ended: true}
		if e.isStamped {
			o[stamped] = true
		}
		if now.Timed() {
			all[e.unit] = append(all[e.unit], o)
		}
	}
	var ends []time.Time
	for _, own := range all {
		for _, o := range own {
			if o[ended] == true {
				ends = append(ends, timeOf(o["until"]))
			}
		}
	}
	slices.SortFunc(ends, time.Time.Compare)
	isSpent := func(o outage) bool {
		until := timeOf(o["until"])
		return o.withdraws() || o[ended] == true && until.Before(ends[max(len(ends)-endedKept, 0)]) && until.Before(now.startOf(now.bound()))
	}
	for unit, own := range all {
		if all[unit] = slices.DeleteFunc(own, isSpent); len(all[unit]) == 0 && len(own) > 0 {
			delete(all, unit)
		}
	}
}

// takenBack is a time out of service that has been withdrawn or restated. Without times, it has periods.
type takenBack struct {
	From  any `json:"from"`
	Until any `json:"until"`
}

// noteTakenBack is for a plan of format 8, which has its own record of the periods in which a unit was out.
func (all *events) noteTakenBack(corrected []endedOutage, now present) {
	const kept = 8
	if len(corrected) == 0 {
		return
	} else if all.TakenBack == nil {
		all.TakenBack = map[string][]takenBack{}
	}
	moment := func(since time.Duration) any {
		if !now.Timed() {
			return int(since / now.Period)
		}
		return timeText(now.Start.Add(since))
	}
	for _, e := range corrected {
		own := append(all.TakenBack[e.unit], takenBack{moment(e.from), moment(e.until)})
		all.TakenBack[e.unit] = own[max(len(own)-kept, 0):]
	}
}

// noteEnded is recordEnded for a study without times. It says which the next file has restated or withdrawn.
func (all *events) noteEnded(made withOutages, now present) (changes []string) {
	if now.Timed() {
		all.Ended = nil
		return nil
	}
	for _, unit := range slices.Sorted(maps.Keys(all.Ended)) {
		all.Ended[unit] = slices.DeleteFunc(all.Ended[unit], func(e endedPeriods) bool {
			was := stretch{time.Duration(e.From) * now.Period, time.Duration(e.Until) * now.Period}
			isRestated := slices.ContainsFunc(made.added[unit], func(s stretch) bool { return s.from == was.from })
			if isRestated {
				all.noteTakenBack([]endedOutage{{unit: unit, stretch: was}}, now)
				changes = append(changes, fmt.Sprintf("took back that %s was out from period %d until period %d", unit, e.From, e.Until))
			}
			return isRestated
		})
	}
	for _, e := range made.ended {
		if all.Ended == nil {
			all.Ended = map[string][]endedPeriods{}
		}
		own := append(all.Ended[e.unit], endedPeriods{int(e.from / now.Period), int(e.until / now.Period), now.version, e.isStamped})
		all.Ended[e.unit] = own[max(len(own)-endedKept, 0):]
	}
	return changes
}

// describeEnded says which times out of service have been kept, and which taken back.
func describeEnded(old, next document, now present) (lines []string) {
	describe := func(format string, of, without document, since time.Time) {
		own, _ := of.outages(recorded)
		others, _ := without.outages(recorded)
		for _, unit := range slices.Sorted(maps.Keys(own)) {
			for _, o := range own[unit] {
				if o[ended] == true && !others.has(unit, o) && !timeOf(o["until"]).Before(since) {
					lines = append(lines, fmt.Sprintf(format, unit, o))
				}
			}
		}
	}
	if old.takesOutages() && next.takesOutages() {
		describe("took back that %s was out %s", old, next, now.startOf(now.bound())) // An older one may only have expired.
		describe("kept that %s was out %s", next, old, time.Time{})
	}
	return lines
}

func (d document) lines() (lines document) {
	var network struct{ Lines document }
	_ = json.Unmarshal(d["network"], &network) // There may be none.
	return network.Lines
}

// endedToday lists those of a study without times. The gateway does not know where a day began, but none of this day's can
// end after the present.
func endedToday(ctx context.Context, s store.Store, now present) (listed []*pb.Present_Ended, err error) {
	var record []byte
	if err := store.Read(ctx, s, store.Bytes(EventsKey, &record)); err != nil {
		return nil, err
	}
	all, err := ReadEvents(record)
	for _, unit := range slices.Sorted(maps.Keys(all.Ended)) {
		for _, e := range all.Ended[unit] {
			if e.Until <= now.firstOpen {
				listed = append(listed, &pb.Present_Ended{Unit: unit, FromPeriod: uint32(e.From), UntilPeriod: uint32(e.Until)})
			}
		}
	}
	return listed, err
}
