package check

import (
	"slices"
	"strings"
	"time"

	"tieline/tests/faults/record"
)

// A restore of the coordinator may lose what docs/guarantees.md lists, and nothing else. This file takes
// those losses out of a record, so that every other check can judge the rest as it always does.

type restore struct {
	backup, down record.Span
	// confirmation spans all the calls that it took to confirm the files. It is zero if none was made.
	confirmation record.Span
}

func restoresIn(r *record.Record) (restores []restore) {
	var backup record.Span
	for _, fault := range r.Faults {
		if fault.Kind == record.Backup {
			backup = fault.Span
		} else if fault.Kind == record.Restore {
			restores = append(restores, restore{backup: backup, down: fault.Span})
		}
	}
	for _, call := range r.Calls {
		for i := len(restores) - 1; i >= 0 && call.Op == record.Confirm; i-- {
			if span := &restores[i].confirmation; restores[i].down.End.Before(call.Start) {
				if span.End = call.End; span.Start.IsZero() {
					span.Start = call.Start
				}
				break
			}
		}
	}
	return restores
}

func withoutLosses(r *record.Record) *record.Record {
	restores := restoresIn(r)
	if len(restores) == 0 {
		return r
	}
	mended := *r
	mended.Calls = slices.SortedStableFunc(slices.Values(r.Calls), func(a, b record.Call) int { return a.End.Compare(b.End) })
	for _, s := range restores {
		byKey := map[string][]*record.Call{}
		for i, call := range mended.Calls {
			if call.Request.Key != "" {
				byKey[call.Request.Key] = append(byKey[call.Request.Key], &mended.Calls[i])
			}
		}
		for _, calls := range byKey {
			s.mendRun(calls)
		}
		mended.Calls = slices.DeleteFunc(mended.Calls, func(c record.Call) bool { return c.Op == "" })
	}
	voids := voidNumbers(mended.Calls)
	for _, void := range slices.Backward(voids[:min(len(voids), len(restores))]) {
		mended.Calls = withoutVoid(mended.Calls, void)
	}
	return &mended
}

// mendRun takes all the calls under one key, and empties those that are to go.
func (s restore) mendRun(calls []*record.Call) {
	var was record.Run
	inBackup, split := false, 0
	for ; split < len(calls) && calls[split].End.Before(s.down.End); split++ {
		call := calls[split]
		if call.Run.Outcome != "" && call.End.Before(s.backup.Start) {
			return
		}
		inBackup = inBackup || call.Run.ID != "" && call.End.Before(s.backup.Start)
		if call.Run.ID != "" && was.Decided.IsZero() {
			was = call.Run
		}
	}
	if was.ID == "" {
		return
	}
	if slices.ContainsFunc(calls[split:], func(c *record.Call) bool { return c.Run.ID == was.ID }) {
		inBackup = true // Whatever else a reply says, it has not been forgotten.
	}
	forgotten, mayBeInBackup := false, slices.ContainsFunc(calls, func(c *record.Call) bool { return c.Start.Before(s.backup.End) })
	for _, call := range calls[split:] {
		now, unknown := &call.Run, call.Code == record.NotFound && strings.Contains(call.Error, was.ID)
		switch mayBeLost := was.Outcome != record.Committed; {
		case mayBeLost && unknown && call.Op == record.ReadWhatIf,
			mayBeLost && mayBeInBackup && was.Outcome != "" && now.ID == was.ID && now.Refusal == "coordinator failed":
			*call = record.Call{}
		case mayBeLost && !inBackup && unknown:
			*call, forgotten = record.Call{}, true
		case mayBeLost && !inBackup && now.ID != "" && now.ID != was.ID:
			forgotten = true
		case now.ID == was.ID && now.Outcome != "" && call.Op != record.Command && !was.Submitted.IsZero():
			recollect(now, was)
		}
	}
	if forgotten {
		setAside(calls, split, was)
	}
}

// setAside frees the key of a forgotten run for another. The run is still judged if it had an outcome, and each
// call in any case.
func setAside(calls []*record.Call, split int, was record.Run) {
	next := slices.IndexFunc(calls[split:], func(c *record.Call) bool { return c.Run.ID != "" && c.Run.ID != was.ID })
	for i, call := range calls {
		mayHaveSubmitted := call.Op == record.Submit || call.Op == record.Command
		if next >= 0 && (i >= split+next || i >= split && mayHaveSubmitted) {
			continue
		} else if was.Outcome == "" {
			call.Request.Key = ""
		} else {
			call.Request.Key += "-forgotten"
		}
	}
}

// recollect gives a run back its rounds, its bound, and the part of its times that is below a millisecond.
func recollect(now *record.Run, was record.Run) {
	now.Progress = record.Progress{Stage: now.Stage, Round: max(now.Round, was.Round), Solves: max(now.Solves, was.Solves), Warm: was.Warm}
	if was.PastPricing() {
		now.Stage = was.Stage
	}
	if now.Deadline.Equal(was.Deadline.Truncate(time.Millisecond)) {
		now.Deadline = was.Deadline
	}
	if was.Outcome == record.Committed && strings.Contains(now.NoGapBound, "restored") {
		now.GapBound = was.GapBound
	}
}

// voidNumbers lists in order the versions that are said to have been given up, and that no client was ever shown.
func voidNumbers(calls []record.Call) (voids []uint64) {
	shown := map[uint64]bool{}
	for _, call := range calls {
		shown[call.Version], shown[call.Run.Version] = true, true
		if call.Code == record.NotFound && strings.Contains(call.Error, "given up") {
			voids = append(voids, call.Asked)
		}
	}
	slices.Sort(voids)
	return slices.DeleteFunc(slices.Compact(voids), func(version uint64) bool { return shown[version] })
}

// withoutVoid counts the version after a void one as the one before it, which it must repeat.
func withoutVoid(calls []record.Call, void uint64) []record.Call {
	calls = slices.DeleteFunc(calls, func(c record.Call) bool { return c.Asked == void })
	for i := range calls {
		call := &calls[i]
		for _, version := range []*uint64{&call.Asked, &call.Version, &call.Base, &call.Run.Version, &call.Run.Latest} {
			if *version >= void {
				*version = max(*version-1, void) - 1
			}
		}
	}
	return calls
}

// refusedForARestore reports whether the run can have been open in a backup, or came before the files were confirmed.
func (h *history) refusedForARestore(r *run) bool {
	return slices.ContainsFunc(h.restores, func(s restore) bool {
		if r.Refusal == "coordinator failed" {
			return r.known.Start.Before(s.backup.End) && r.known.End.After(s.down.End)
		}
		waiting := s.confirmation.End.IsZero() || r.known.Start.Before(s.confirmation.End)
		return r.Refusal == "files unconfirmed" && !r.request.WhatIf && r.known.End.After(s.down.End) && waiting
	})
}

// boundOf returns the bound to audit, or else that a restore lost it before any client was told. A command's run is
// described only by a later reply. If a restore came in between, the bound is the one that the command printed.
func (h *history) boundOf(r *run) (bound float64, lost bool) {
	lostBy := func(told time.Time) bool {
		return strings.Contains(r.NoGapBound, "restored") && slices.ContainsFunc(h.restores, func(s restore) bool {
			return record.Span{Start: r.known.Start, End: told}.Overlaps(s.down) && r.known.End.After(s.backup.Start)
		})
	}
	described := r.known.End
	if i := slices.IndexFunc(r.calls, func(c record.Call) bool { return c.Run.Outcome != "" && c.Op != record.Command }); i >= 0 {
		described = r.calls[i].End
	}
	i := slices.IndexFunc(r.calls, func(c record.Call) bool { return c.PrintedBound != nil && c.Run.ID == r.ID })
	if i < 0 || !lostBy(described) {
		return r.GapBound, lostBy(described)
	}
	// The restore has also lost the reason for which the run may never have had one.
	command, mayHaveHadNone := r.calls[i], r.request.AllowHold && r.Held != "" || h.Setup.IntegerOnly != ""
	return *command.PrintedBound, *command.PrintedBound < 0 && (lostBy(command.End) || mayHaveHadNone)
}

// unconfirmed: a restored coordinator commits nothing until its files have been confirmed.
func unconfirmed(h *history, complain complain) {
	for _, s := range h.restores {
		for _, r := range h.byVersion {
			if r.known.Start.After(s.down.Start) && (s.confirmation.Start.IsZero() || r.known.End.Before(s.confirmation.Start)) {
				complain("%s committed after the restore of %s, and before the files were confirmed", r, clock(s.down.End))
			}
		}
	}
}
