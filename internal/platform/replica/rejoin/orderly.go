package rejoin

import "slices"

// A member that stops in order tells some others, its witnesses, and then records that on its disk. At
// its next start they can confirm that this disk is the latest: that the member has not run since. It
// has then forgotten nothing, and need not wait for a member that is dead.
//
// For that, every way of rejoining must void the record. A witness vouches only to the first life of
// the member that asks it, which covers every way in which a witness is asked. The one other way is
// through a leader that commits a new entry without the member. The witnesses are so many that one of
// them has that entry, and shows it in its report.

// Stop is a member's record of its orderly stop.
type Stop struct {
	Life       string // that ended
	Generation uint64
	Term       uint64
	Last       Position
	// Leader led that term, as far as the member knew.
	Leader string
	// Vote names the member that it voted for in that term, which may have won only as the member stopped.
	Vote string `json:",omitempty"`
	// Witnesses had all noted the stop before this record was written.
	Witnesses []string
}

// ChooseWitnesses picks, from those that have noted a stop, as many as make a majority together with
// the member. It prefers the leader, who alone can account for later entries. It returns nil if too few have.
func ChooseWitnesses(noted []string, leader string, groupSize int) []string {
	if len(noted) < groupSize/2 {
		return nil
	}
	chosen := slices.Sorted(slices.Values(noted))
	if i := slices.Index(chosen, leader); i > 0 {
		chosen[0], chosen[i] = chosen[i], chosen[0]
	}
	return chosen[:groupSize/2]
}

// Witness is what a member remembers of the others' orderly stops, by name. It must be kept in memory
// alone, where an older copy cannot bring it back.
type Witness map[string]succession

type succession struct{ stopped, next string }

// Note remembers that a life of a member has stopped in order.
func (w Witness) Note(member, life string) { w[member] = succession{stopped: life} }

// Vouch is called whenever a life of a member asks for a report, before anything else is done. It
// returns the life that stopped in order, if no other life has asked since.
func (w Witness) Vouch(member, life string) string {
	s, noted := w[member]
	if !noted || s.next != "" && s.next != life {
		return ""
	}
	w[member] = succession{stopped: s.stopped, next: life}
	return s.stopped
}

// Vouched reports whether a survey shows the member's disk to be as its last life left it.
func (e Evidence) Vouched(survey Survey) bool { return e.stoppedLast(survey) || e.crashedLast(survey) }

// EntriesKept is how far behind a member may be for its leader to send it entries, and not a whole database.
const EntriesKept = 256

// lacksLittleOf reports whether the member has forgotten nothing since its orderly stop, so that raft can send it the rest.
// After a crash it copies the leader's state all the same, since it may have crashed on damage that no inspection sees.
func (e Evidence) lacksLittleOf(leader Report) bool {
	return e.stoppedLast(e.Latest) && leader.Generation == e.Self.Generation && leader.Last.Index <= e.Self.Last.Index+EntriesKept
}

// AwaitsWitness reports whether a survey lacks the report of one that could spare the member a copy.
func (e Evidence) AwaitsWitness(survey Survey) bool {
	return e.Stop != nil && slices.ContainsFunc(e.Stop.Witnesses, func(name string) bool { return survey[name].Member == "" })
}

func (e Evidence) stoppedLast(survey Survey) bool {
	stop := e.Stop
	if stop == nil || len(stop.Witnesses) < (len(e.Others)+1)/2 ||
		e.Self.Generation != stop.Generation || e.Self.Term < stop.Term || e.Self.Last.Compare(stop.Last) < 0 {
		return false
	}
	for _, name := range stop.Witnesses {
		report := survey[name]
		// A leader goes on appending entries for a while after it has lost its majority. If it is a
		// witness, it would know had one of them let the member rejoin.
		accounted := report.Last.Term == stop.Term && slices.Contains(stop.Witnesses, stop.leader(survey))
		if report.VouchesFor != stop.Life || report.Last.Compare(stop.Last) > 0 && !accounted {
			return false
		}
	}
	return true
}

// leader names the only member that can have led the stop's term, if that is known. The member and its witnesses
// are a majority, so nobody else has won if they all voted for one. A candidate has always voted for itself.
func (s Stop) leader(survey Survey) string {
	if slices.Contains(s.Witnesses, s.Leader) {
		return s.Leader
	}
	for _, name := range s.Witnesses {
		if report := survey[name]; name != s.Vote && (report.Term != s.Term || report.Vote != s.Vote) {
			return ""
		}
	}
	return s.Vote
}
