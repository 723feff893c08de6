package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tieline/tests/faults/record"
)

// lists returns each group's list of one kind, and complains unless all its replicas gave it without gaps.
// They are read once the clients have stopped.
func (h *history) lists(op record.Op, complain complain) map[string]map[uint64]string {
	lists := map[string]map[uint64]string{}
	for _, call := range h.answered(op) {
		for number := range call.Lines {
			if number < 1 || number > uint64(len(call.Lines)) {
				complain("%s has %d entries, and one is number %d", describe(call), len(call.Lines), number)
				break
			}
		}
		if first, found := lists[h.group(call)]; !found {
			lists[h.group(call)] = call.Lines
		} else if !maps.Equal(first, call.Lines) {
			complain("%s differs from that of another replica", describe(call))
		}
	}
	return lists
}

// auditLog: a group has one log, without gaps, in which each revision that was acknowledged appears once.
func auditLog(h *history, complain complain) {
	logs := h.lists(record.ReadAudit, complain)
	for _, call := range h.answered(record.Revise) {
		log, read := logs[h.group(call)]
		entries := 0
		for _, line := range log {
			if strings.Contains(line, fmt.Sprintf("revision %d of", call.Revision)) {
				entries++
			}
		}
		if read && entries != 1 {
			complain("%s made revision %d, which has %d entries", describe(call), call.Revision, entries)
		}
	}
}

// answersListed: an area's list has no gaps, and has each run to whose schedule the area contributed.
func answersListed(h *history, complain complain) {
	for area, list := range h.lists(record.ListAnswered, complain) {
		ids := slices.Collect(maps.Values(list))
		for _, r := range h.scheduled() {
			if !slices.Contains(ids, r.ID) && !slices.Contains(strings.Fields(r.Held), area) && !r.lacks(area) {
				complain("%s does not list %s", area, r)
			}
		}
	}
}

// stranger: an area that is in no grid is given no order, and is shown no tie. That its forgeries change
// nothing is a part of the other promises.
func stranger(h *history, complain complain) {
	attacks, replies := h.answered(record.Intrude), 0
	for _, call := range attacks {
		if replies += call.Replies; len(call.Shown) > 0 {
			complain("%s was shown %v", describe(call), call.Shown)
		}
	}
	if len(attacks) > 0 && replies == 0 {
		complain("the stranger never had a reply, so its attacks prove nothing")
	}
}
