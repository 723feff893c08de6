package check

import (
	"fmt"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"

	"tieline/tests/faults/record"
)

// A sighting is the first reply to show that a version exists.
type sighting struct {
	version uint64
	call    record.Call
}

func (s sighting) String() string {
	return fmt.Sprintf("%s had shown version %d", describe(s.call), s.version)
}

// sightings rise in both time and version.
type sightings []sighting

func (h *history) sightings() sightings {
	seen := sightings{{}}
	for _, call := range h.Calls {
		if version := max(call.Version, call.Run.Latest); version > seen[len(seen)-1].version {
			seen = append(seen, sighting{version, call})
		}
	}
	return seen
}

// before is the highest version that any client had seen when the call was sent.
func (s sightings) before(call record.Call) sighting {
	return s[sort.Search(len(s), func(i int) bool { return !s[i].call.End.Before(call.Start) })-1]
}

// monotonic: no read of the latest version returns less than any client has already seen.
func monotonic(h *history, complain complain) {
	seen := h.sightings()
	for _, call := range h.reads {
		if earlier := seen.before(call); call.Asked == 0 && call.Version < earlier.version {
			complain("%s returned version %d, after %s", describe(call), call.Version, earlier)
		}
	}
}

// A claim is what one operation says about the number of the latest version.
type claim struct {
	relation string
	version  uint64
}

const (
	becomes = "becomes"
	equals  = "equals"
	atLeast = "is at least"
	below   = "is below"
)

// counter models the whole service, all groups together, as one number.
var counter = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) {
		latest, c := state.(uint64), input.(claim)
		switch c.relation {
		case becomes:
			return c.version == latest+1, c.version
		case equals:
			return latest == c.version, latest
		case atLeast:
			return latest >= c.version, latest
		default:
			return latest < c.version, latest
		}
	},
}

// linearizable: all decisions and reads, at all replicas, fit one order that respects real time.
func linearizable(h *history, complain complain) {
	switch porcupine.CheckOperationsTimeout(counter, h.operations(), time.Minute) {
	case porcupine.Illegal:
		complain("Porcupine finds no order of the decisions and reads that explains them")
	case porcupine.Unknown:
		complain("Porcupine came to no verdict in time")
	}
}

// operations keeps, of all the calls that make the same claim, the first to end and the last to
// start. That loses nothing: the number only rises, so a claim is true for one unbroken interval,
// and if those two calls touch it, so do all the others.
func (h *history) operations() []porcupine.Operation {
	firstToEnd, lastToStart := map[claim]record.Span{}, map[claim]record.Span{}
	observe := func(c claim, span record.Span) {
		if first, ok := firstToEnd[c]; !ok || span.End.Before(first.End) {
			firstToEnd[c] = span
		}
		if span.Start.After(lastToStart[c].Start) {
			lastToStart[c] = span
		}
	}
	var operations []porcupine.Operation
	add := func(c claim, span record.Span) {
		operations = append(operations,
			porcupine.Operation{Input: c, Call: span.Start.UnixNano(), Return: span.End.UnixNano()})
	}
	for _, r := range h.runs {
		if r.Outcome == record.Committed {
			add(claim{becomes, r.Version}, r.known)
		} else if r.Outcome != "" {
			observe(claim{equals, r.Latest}, r.known)
		}
	}
	for _, call := range h.Calls {
		switch {
		case !call.Op.ReadsVersion():
		case call.Code == record.NotFound:
			observe(claim{below, max(call.Asked, 1)}, call.Span)
		case call.Code == "" && call.Asked == 0:
			observe(claim{equals, call.Version}, call.Span)
		case call.Code == "":
			observe(claim{atLeast, call.Version}, call.Span)
		}
	}
	for c := range firstToEnd {
		add(c, firstToEnd[c])
		if lastToStart[c] != firstToEnd[c] {
			add(c, lastToStart[c])
		}
	}
	return operations
}
