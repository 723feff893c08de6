package check

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"tieline/tests/faults/record"
)

const (
	// skew is how far the coordinator's clocks may be from the client's.
	skew = 250 * time.Millisecond
	// loginTime is how long a login may outlive its certificate.
	loginTime = 2 * time.Second
)

// inADay is the check of a promise that only a day of operation puts to the test.
func inADay(name string, check func(*history, complain)) promise {
	return promise{name, check, func(h *history) bool { return h.Setup.Day != nil }}
}

// answered lists the successful calls of some kinds.
func (h *history) answered(ops ...record.Op) []record.Call {
	var calls []record.Call
	for _, call := range h.Calls {
		if call.Code == "" && slices.Contains(ops, call.Op) {
			calls = append(calls, call)
		}
	}
	return calls
}

// slots are those of the last reading of the timetable, oldest first.
func (h *history) slots() (slots []record.Slot) {
	if reads := h.answered(record.ReadTimetable); len(reads) > 0 {
		slots = slices.Clone(reads[len(reads)-1].Slots)
	}
	slices.Reverse(slots)
	return slots
}

// onceASlot: the slots are those of the timetable, and each has one run or is recorded as missed.
func onceASlot(h *history, complain complain) {
	slots, sets, day := h.slots(), h.answered(record.SetTimetable), h.Setup.Day
	if len(slots) == 0 || len(sets) != 2 {
		complain("the timetable was not set, followed and stopped")
		return
	}
	if slots[0].Start.After(sets[0].End.Add(day.Slot+skew)) || slots[len(slots)-1].End.Before(h.firstTry(sets[1], sets[0].End).Add(-skew)) {
		complain("the slots do not reach from %s to %s", describe(sets[0]), describe(sets[1]))
	}
	byOpening, byRun := map[time.Time]record.Slot{}, map[string]bool{}
	for i, slot := range slots {
		byOpening[slot.Start], byRun[slot.Run] = slot, true
		atNoon := time.Duration(slot.End.UnixNano())%day.Length == day.Length/2
		if i > 0 && !slot.Start.Equal(slots[i-1].End) || slot.End.Sub(slot.Start) != day.Slot || slot.DayAhead != atNoon {
			complain("the slot of %s is out of place: %+v", clock(slot.Start), slot)
		}
		h.checkSlot(slot, complain)
	}
	over := map[time.Time]time.Time{}
	for _, call := range h.answered(record.ReadTimetable) {
		for _, slot := range call.Slots {
			last, since := byOpening[slot.Start], over[slot.Start]
			if slot.State != record.Running && since.IsZero() {
				over[slot.Start] = call.End
			}
			wasOver := slot.State != record.Running || !since.IsZero() && call.Start.After(since)
			if slot.Run != last.Run || wasOver && slot != last {
				complain("%s shows %+v, which ended as %+v", describe(call), slot, last)
			}
		}
	}
	for _, call := range h.answered(record.ListRuns) {
		for id, key := range call.Keys {
			if key == record.SlotKey(id) && !byRun[id] {
				complain("run %s was started by a slot that has another", id)
			}
		}
	}
}

// firstTry is when a call was first sent after some time, to whichever replica.
func (h *history) firstTry(call record.Call, after time.Time) time.Time {
	for _, other := range h.Calls {
		if other.Op == call.Op && other.Body == call.Body && other.Start.After(after) && other.Start.Before(call.Start) {
			call.Start = other.Start
		}
	}
	return call.Start
}

func (h *history) checkSlot(slot record.Slot, complain complain) {
	if slot.State == record.Missed {
		felt := record.Span{Start: slot.Start.Add(-aftermath), End: slot.End}
		if slot.Run != "" || slot.Reason == "" || !h.faulty(felt, h.hitsCoordinator) {
			complain("the slot of %s was missed without cause: %+v", clock(slot.Start), slot)
		}
		return
	}
	r := h.byKey[record.SlotKey(slot.Run)]
	if r == nil || slot.State != r.Outcome || slot.Version != r.Latest || slot.Reason != r.Reason ||
		!r.Deadline.Equal(slot.End) || r.Submitted.Before(slot.Start) {
		complain("the slot of %s does not fit its %v: %+v", clock(slot.Start), r, slot)
	} else if h.faulty(slot.Span, func(f record.Fault) bool {
		// A replica whose disk is full can still read, and what it proposes may be stored later.
		return f.Contains(slot.Span) && slices.Contains(f.Disables, record.Coordinator) && f.Kind != "full disk"
	}) {
		complain("the slot of %s has a run, though the coordinator was away throughout", clock(slot.Start))
	}
}

// rolling: the horizon begins at a midnight, and never moves back. A slot's run keeps the periods
// that have begun by its deadline, and a day-ahead one that commits has brought in tomorrow.
func rolling(h *history, complain complain) {
	day := h.Setup.Day
	for _, slot := range h.slots() {
		r := h.byKey[record.SlotKey(slot.Run)]
		if r == nil || r.Outcome != record.Committed {
			continue
		}
		planned := h.plansFrom(r)
		if r.Version > 1 && planned.Before(slot.End) ||
			planned.Sub(slot.End) >= h.period() || slot.DayAhead && slot.End.Sub(r.Start) != day.Length/2 {
			complain("%s, for the slot of %s, plans from period %d of %s", r, clock(slot.Start), r.FromPeriod, clock(r.Start))
		}
	}
	for version, r := range h.byVersion {
		before := h.byVersion[version-1]
		if r.Start.UnixNano()%int64(day.Length) != 0 || before != nil && r.Start.Before(before.Start) {
			complain("version %d begins at %s", version, clock(r.Start))
		}
	}
}

// rolledPast reports whether a version had committed that the run cannot follow. A what-if stays on its
// own horizon. A slot or a plain run follows any version that leaves it a period to plan.
func (h *history) rolledPast(r *run) bool {
	kept, keepsUntil := h.byVersion[r.Latest], r.request.Slot.End
	if kept == nil || r.request.WhatIf {
		return false
	}
	if r.request.Plain {
		keepsUntil = r.Decided.Add(2 * skew)
	}
	if keepsUntil.IsZero() {
		return kept.Start.After(r.Start)
	}
	lastBegins := slices.MaxFunc([]time.Time{r.Start, kept.Start}, time.Time.Compare).Add(2*h.Setup.Day.Length - h.period())
	return lastBegins.Before(keepsUntil) && (r.request.Plain || kept.known.Overlaps(r.known))
}

func (h *history) period() time.Duration {
	return 2 * h.Setup.Day.Length / time.Duration(h.Setup.Periods)
}

func (h *history) plansFrom(r *run) time.Time {
	return r.Start.Add(time.Duration(r.FromPeriod) * h.period())
}

// revisions: an area's files are numbered in order, none is lost, and a run has the one that was in
// force at some time between its submission and the area's first answer. A run that another version
// has overtaken may have a later one. No version has an older one than the version before it.
func revisions(h *history, complain complain) {
	type file struct{ area, content string }
	numbers, history := map[file]uint64{}, map[string][]record.Call{}
	for _, call := range h.answered(record.Revise, record.ReadArea) {
		area := h.group(call)
		if earlier := history[area]; len(earlier) > 0 {
			// An area has one forecaster, who makes one call at a time.
			last := earlier[len(earlier)-1]
			if command, found := h.outageCommand(area, record.Span{Start: last.End, End: call.Start}); found && call.Revision > last.Revision {
				// The command does not say which file it loaded, so the read that follows it stands for the load.
				call.Op, call.Start = record.Revise, command.Start
			} else if call.Op == record.Revise && call.Revision != last.Revision+1 ||
				call.Op == record.ReadArea && (call.Revision != last.Revision || call.Body != last.Body) {
				complain("%s shows revision %d, after %s showed %d", describe(call), call.Revision, describe(last), last.Revision)
			}
		}
		numbers[file{area, h.content(call.Body)}], history[area] = call.Revision, append(history[area], call)
	}
	behind := map[string]map[uint64]uint64{} // By area and version.
	for _, call := range h.answered(record.ReadInputs) {
		r, area := h.byKey[call.Request.Key], h.group(call)
		used, known := numbers[file{area, h.content(call.Body)}]
		if !known {
			complain("%s is a file that nobody loaded", describe(call))
		}
		if known && r.Outcome == record.Committed {
			if behind[area] == nil {
				behind[area] = map[uint64]uint64{}
			}
			behind[area][r.Version] = used
		}
		overtaken := !r.request.WhatIf && !h.seenBefore(call.Base, r.Submitted)
		reached := slices.IndexFunc(r.calls, func(c record.Call) bool { return c.Run.Reached == len(h.areas) })
		for i, load := range history[area] {
			switch {
			case !known || load.Op != record.Revise:
			case load.Revision > used && load.End.Before(h.plannedIn(area, r).known.Start):
				complain("%s has revision %d of %s, though %s had loaded %d", r, used, area, describe(load), load.Revision)
			case r.lacks(area): // The check of absences wants the very file of its vote.
			case load.Revision == used && !overtaken && reached >= 0 && h.firstTry(load, history[area][i-1].End).After(r.calls[reached].End):
				complain("%s has revision %d of %s, loaded after %s showed it under way", r, used, area, describe(r.calls[reached]))
			}
		}
	}
	for area, used := range behind {
		h.checkNeverOlder(area, used, complain)
	}
}

// content tells an area's files apart. A run's copy has the gateway's record of measurements in place of those that
// the file states, and carried judges what comes of them.
func (h *history) content(digest string) string {
	var file map[string]any
	if h.Setup.Day == nil || json.Unmarshal(h.Bodies[digest], &file) != nil {
		return digest
	}
	delete(file, "x-events")
	for _, list := range []string{"thermal_generators", "storage"} {
		items, _ := file[list].(map[string]any)
		for _, item := range items {
			fields, _ := item.(map[string]any)
			delete(fields, "measured")
		}
	}
	text, _ := json.Marshal(file)
	return record.Digest(text)
}

// seenBefore reports whether some client had been told of a version by a time.
func (h *history) seenBefore(version uint64, t time.Time) bool {
	return version == 0 || version <= uint64(len(h.firstTold)) && h.firstTold[version-1].Before(t)
}

// checkNeverOlder takes the revision that an area used for each version whose inputs were read. Within one absence,
// a version that opens earlier periods than another may have an older one. That is the known issue B1740.
func (h *history) checkNeverOlder(area string, used map[uint64]uint64, complain complain) {
	var earlier []uint64
	for _, version := range slices.Sorted(maps.Keys(used)) {
		r := h.byVersion[version]
		for _, before := range earlier {
			was := h.byVersion[before]
			reopens := r.lacks(area) && was.lacks(area) && h.lastVote(area, version) == h.lastVote(area, before) && h.plansFrom(r).Before(h.plansFrom(was))
			if used[version] < used[before] && !reopens {
				complain("version %d has revision %d of %s, after version %d had revision %d", version, used[version], area, before, used[before])
			}
		}
		if !r.lacks(area) {
			earlier = nil
		}
		earlier = append(earlier, version)
	}
}

// archived: versions that have moved to an archive are still served by every replica. That they are
// the same as before is a part of whole.
func archived(h *history, complain complain) {
	for _, shelf := range h.Shelves {
		if kept := uint64(h.Setup.Day.VersionsKept); shelf.Versions == 0 && kept > 0 && h.latest > 4*kept {
			complain("%s has archived none of %d versions", shelf.Group, h.latest)
		}
		served := h.served(shelf.At)
		for version := uint64(1); version <= shelf.Versions; version++ {
			h.checkServed(served, version, complain, shelf.Group)
		}
	}
}

// admission: a run that was turned away never starts, none is turned away while there is room, and no what-if gets in without.
// They all come from one dispatcher, who therefore never gets one of the spare places beyond the limit.
func admission(h *history, complain complain) {
	day := h.Setup.Day
	for _, call := range h.Calls {
		if call.Code != record.TurnedAway {
			continue
		}
		open := 0
		for _, r := range h.runs {
			neverEnded := r.known.End.IsZero() && !r.known.Start.After(call.End) // oneOutcome complains of that.
			if r.request.WhatIf && r.ID != "" && r.request.Key != call.Request.Key && (neverEnded || r.known.Overlaps(call.Span)) {
				open++
			}
		}
		if !call.Request.WhatIf || open < day.RunningWhatIfs+day.QueuedWhatIfs {
			complain("%s was turned away with at most %d what-ifs open: %s", describe(call), open, call.Error)
		}
	}
	for _, r := range h.runs {
		if open := h.whatIfsOpenAround(r); r.request.WhatIf && open >= day.RunningWhatIfs+day.QueuedWhatIfs {
			complain("%s was accepted with %d what-ifs open", r, open)
		}
	}
	lists := h.answered(record.ListRuns)
	if len(lists) == 0 {
		complain("the runs were never listed")
	}
	for _, call := range lists {
		for _, id := range slices.Sorted(maps.Keys(call.Keys)) {
			if key, r := call.Keys[id], h.byKey[call.Keys[id]]; key != record.SlotKey(id) && (r == nil || r.ID != id) {
				complain("run %s exists under the key %q, and no client was told of it", id, key)
			}
		}
	}
}

// whatIfsOpenAround counts the what-ifs that were surely open for as long as the run may have been submitted.
func (h *history) whatIfsOpenAround(r *run) (open int) {
	first := slices.IndexFunc(r.calls, func(c record.Call) bool { return c.Run.ID != "" })
	if first < 0 {
		return 0
	}
	before := func(c record.Call) bool { return c.Run.ID != "" && c.End.Before(r.known.Start) }
	after := func(c record.Call) bool {
		return c.Run.ID != "" && c.Run.Outcome == "" && c.Start.After(r.calls[first].End)
	}
	for _, other := range h.runs {
		if other.request.WhatIf && slices.ContainsFunc(other.calls, before) && slices.ContainsFunc(other.calls, after) {
			open++
		}
	}
	return open
}

// turnedAway reports whether every submission of the run was.
func (r *run) turnedAway() bool {
	return !slices.ContainsFunc(r.calls, func(c record.Call) bool { return c.Code != record.TurnedAway })
}

// revoked: a certificate is served until it is revoked, and never after that has been acknowledged.
func revoked(h *history, complain complain) {
	asked, done, served := map[string]time.Time{}, map[string]time.Time{}, map[string]bool{}
	for _, call := range h.Calls {
		if call.Op != record.Revoke {
			continue
		}
		if asked[call.Holder].IsZero() {
			asked[call.Holder] = call.Start
		}
		if call.Code == "" {
			done[call.Holder] = call.End
		} else if call.Code != record.ExitUnknown {
			complain("%s: %s: %s", describe(call), call.Code, call.Error)
		}
	}
	for _, call := range h.Calls {
		if call.Op != record.VisitByCertificate && call.Op != record.VisitByLogin {
			continue
		}
		end, ended := done[call.Holder]
		if call.Op == record.VisitByLogin {
			end = end.Add(loginTime)
		}
		served[call.Holder] = served[call.Holder] || call.Code == ""
		if call.Code == "" && ended && call.Start.After(end) {
			complain("%s was served, after its revocation at %s", describe(call), clock(done[call.Holder]))
		} else if call.Misread() && call.End.Before(asked[call.Holder]) {
			complain("%s was refused before its revocation: %s", describe(call), call.Error)
		}
	}
	for holder := range done {
		if !served[holder] {
			complain("%s was never served, so its refusals prove nothing", holder)
		}
	}
}
