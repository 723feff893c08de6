// Package rejoin decides when a replica that has just started may vote again,
// and with whose log. It is pure: the caller asks the other members, and copies.
//
// Raft assumes that a member remembers every entry it acknowledged and every
// vote it cast. A disk that was swapped for an older copy breaks that, and
// cannot tell. So no start trusts its own disk: each recovers those promises
// from the group, much as in Viewstamped Replication (Liskov and Cowling 2012,
// section 4.3). This is safe while the members that have lost state and not yet
// rejoined are a minority. Others can vouch for a disk only after an orderly stop,
// or after a crash that has spared the machine.
// journal/rejoining.md has the argument.
//
// Vouching takes one witness in a group of three, and two in a group of five. A witness remembers only in memory, and
// only for the very next start. So a member waits after all if its witness has restarted, or if it stops again before it
// has rejoined. After a crash it also waits if it died while it logged a large batch, if its witness has since been sent
// a whole database, or if it has a new /dev/shm, as most containers do.
package rejoin

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Position is the place of an entry in a raft log.
type Position struct {
	Term, Index uint64
}

// Compare orders logs by their last entries, as a raft election does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// State is how far a member has come since it started.
type State string

// The states of a member.
const (
	Blank   State = "blank"   // its disk is empty or damaged
	Waiting State = "waiting" // its disk is readable, but may be old
	Voting  State = "voting"  // it has rejoined, and does not lead
	Leading State = "leading" // it leads, and has committed a write since it was asked
)

// Report is what a member says of itself. A leader that cannot commit says
// nothing: it may still be counting the asker's forgotten acknowledgements.
type Report struct {
	Member string
	Life   string // differs at each start of the member
	State  State
	// Identity is that of the group to which its disk belongs: see Unnamed.
	Identity string `json:",omitempty"`
	// Landmarks are those of the state that it has or that it joined with, if that had no identity.
	Landmarks *Landmarks `json:",omitempty"`
	// Generation is the term in which the group was founded or last restored.
	// Terms leap at a restore, so a later generation has the later log.
	Generation uint64
	Term       uint64
	Last       Position
	// Vote names the member that it has voted for in Term.
	Vote string `json:",omitempty"`
	// VouchesFor is the asker's earlier life that stopped in order, if any: see Witness.
	VouchesFor string `json:",omitempty"`
	// Callers counts the asker's lives that have called it, except in the log up to Unread: see Callers.
	Callers uint64   `json:",omitempty"`
	Unread  Position `json:",omitzero"`
}

// Survey holds the reports of the other members that answered, by name.
type Survey map[string]Report

// HasLeader reports whether a leader has answered, after which no other answer is needed.
func (s Survey) HasLeader() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s)), func(r Report) bool { return r.State == Leading })
}

// Evidence is all that a starting member knows.
type Evidence struct {
	Self   Report
	Others []string // the rest of the group
	// Both surveys began after this member started, and Latest after Previous ended.
	Previous, Latest Survey
	// Stop is the disk's record of an orderly stop, if it has one.
	Stop *Stop
	// Mark is what an earlier life left in the machine's memory, if anything, and DiskOf the life that the disk names.
	Mark   *Mark
	DiskOf string
	// Override is an operator's word that the silent members are gone for good,
	// and that no disk among the others is old.
	Override bool
}

// Plan is how to rejoin: take the log of Source, which must reach Last or beyond, and enter Term or a later
// one as if it had already voted in that term.
type Plan struct {
	Source     string
	Generation uint64
	Term       uint64
	Last       Position
}

// ErrAskAgain means that one more survey may settle the matter.
var ErrAskAgain = errors.New("confirming the other members' reports")

// Decide returns a plan, or the reason to wait.
func Decide(e Evidence) (Plan, error) {
	heard, silent := []Report{e.Self}, []string(nil)
	for _, name := range e.Others {
		if report, ok := e.Latest[name]; ok {
			heard = append(heard, report)
		} else {
			silent = append(silent, name)
		}
	}

	if err := blankStrangers(heard, len(e.Others)+1); err != nil {
		return Plan{}, err
	}

	// A write that a majority accepted without this member comes after all that
	// it acknowledged, and outdates every candidate that it may have voted for.
	if i := slices.IndexFunc(heard, func(r Report) bool { return r.State == Leading }); i >= 0 {
		if e.lacksLittleOf(heard[i]) {
			return follow(e.Self, heard), nil
		}
		return follow(heard[i], heard), nil
	}

	// A member whose disk is the latest has forgotten nothing.
	if len(silent) > 0 && e.Vouched(e.Latest) {
		return follow(e.Self, heard), nil
	}

	// Otherwise any one silent member may be the only other to know of a write
	// or a candidacy that this member has forgotten.
	minority := len(e.Others) / 2
	if len(silent) > 0 && (!e.Override || len(silent) > minority) {
		return Plan{}, fmt.Errorf("no leader answers, nor does %s, which may hold writes that this disk has lost",
			strings.Join(silent, " or "))
	}
	best := slices.MaxFunc(heard, func(a, b Report) int { return a.Last.Compare(b.Last) }) // the first: Self on a tie
	if err := checkSurvivors(best, heard, len(silent), minority); err != nil {
		return Plan{}, err
	}
	if err := CheckRestored(best, heard, len(e.Others)+1); err != nil {
		return Plan{}, err
	}

	// One survey is not an instant. A leader could commit with this member's old
	// acknowledgement after the first reply, and lose its disk before the last.
	for _, report := range heard[1:] {
		if e.Previous[report.Member].Life != report.Life {
			return Plan{}, ErrAskAgain
		}
	}
	return follow(best, heard), nil
}

// checkSurvivors reports evidence that more than a minority has lost its state.
func checkSurvivors(best Report, heard []Report, silent, minority int) error {
	if best.State == Blank {
		return errors.New("no member has a readable disk: mend the storage or restore a backup, or found the group if it is new")
	}
	var lost []string
	for _, report := range heard {
		if report.Generation == best.Generation {
			continue
		}
		if report.State == Voting {
			return fmt.Errorf("%s was restored from a backup, but %s still runs the old group: stop it", best.Member, report.Member)
		}
		lost = append(lost, report.Member)
	}
	if len(lost)+silent > minority && !best.Newborn() {
		return fmt.Errorf("with the disk of %s lost, too few remain to hold every write: mend the storage or restore a backup",
			strings.Join(lost, " and "))
	}
	return nil
}

func follow(source Report, heard []Report) Plan {
	plan := Plan{Source: source.Member, Generation: source.Generation, Last: source.Last}
	for _, report := range heard {
		if report.Generation == source.Generation {
			plan.Term = max(plan.Term, report.Term)
		}
	}
	return plan
}
