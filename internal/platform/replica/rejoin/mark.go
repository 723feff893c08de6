package rejoin

// A process that crashes can tell nobody, but its machine's memory outlives it, and an older copy of a disk does
// not bring that back. So a running member keeps a mark there, which says where its log ends. A disk that ends at
// the mark has all that the marked life promised.
//
// That life may not have been the last: the member may have run since on another machine.
// Witnesses rule that out, much as after an orderly stop. Such a life has either called them, or rejoined
// through a leader's new entry. One of them has logged that entry, which names the life, and so counts as a call.
// It cannot have rejoined by the mark itself, since a life takes the mark away before it uses it. Nor can it have used
// a record of an orderly stop, which is written only once the mark is gone. So any members will do as witnesses, if they
// make a majority together with this one.

// Mark is what a life of a member has promised, as its machine remembers it.
type Mark struct {
	Life string
	Term uint64
	// Last is where its log ends, or Saving if the write that is under way reaches the disk.
	Last, Saving Position
	// Seen is what the other members have said to this life.
	Seen map[string]Sighting
}

// Sighting is a life of another member, and its count of this member's lives: see Callers.
type Sighting struct {
	Life  string `json:"life"`
	Count uint64 `json:"count"`
}

// See notes another member's answer. Answers may overtake each other.
func (m *Mark) See(member string, s Sighting) {
	if m.Seen == nil {
		m.Seen = map[string]Sighting{}
	}
	if known := m.Seen[member]; known.Life != s.Life || known.Count < s.Count {
		m.Seen[member] = s
	}
}

// Callers is what a member remembers of the others' calls. It must be kept in memory alone.
type Callers struct {
	last map[string]Sighting
	// Unread is the latest place in its log up to which it cannot tell who has called.
	Unread Position
}

// Count is called whenever a life of a member calls, before anything else is done. It returns how often a call
// has come from another life than the call before. A late call from an earlier life can only add to that.
func (c *Callers) Count(member, life string) uint64 {
	if c.last == nil {
		c.last = map[string]Sighting{}
	}
	if last := c.last[member]; last.Life != life {
		c.last[member] = Sighting{life, last.Count + 1}
	}
	return c.last[member].Count
}

// Skip is for a log that is taken over whole, or from a snapshot.
func (c *Callers) Skip(end Position) {
	if end.Compare(c.Unread) > 0 {
		c.Unread = end
	}
}

// crashedLast reports whether a survey shows that the marked life was the member's last, and that its disk is as that left it.
func (e Evidence) crashedLast(survey Survey) bool {
	mark, own := e.Mark, e.Self
	if mark == nil || own.State == Blank || e.DiskOf != mark.Life || own.Term < mark.Term || own.Last != mark.Last && own.Last != mark.Saving {
		return false
	}
	witnesses := 0
	for _, name := range e.Others {
		// It has run since before the crash, and no life but the present one has called it since. An entry
		// that was committed after the crash comes after all of this member's.
		seen, report := mark.Seen[name], survey[name]
		if report.State == Voting && report.Life == seen.Life && report.Callers == seen.Count+1 && report.Unread.Compare(own.Last) <= 0 {
			witnesses++
		}
	}
	return witnesses >= (len(e.Others)+1)/2
}
