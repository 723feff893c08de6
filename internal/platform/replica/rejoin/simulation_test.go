package rejoin_test

import (
	"flag"
	"slices"
	"testing"
)

var schedules = flag.Int("schedules", 2000, "how many schedules to simulate")

func TestRejoiningKeepsRaftSafeAndLive(t *testing.T) {
	t.Parallel()
	var total tally
	for seed := range *schedules {
		w := newWorld(uint64(seed), noShortcut)
		if err := w.run(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		total.add(w.tally)
	}
	t.Logf("%+v", total)
}

func TestTheSimulationCatchesEachShortcut(t *testing.T) {
	for _, cut := range []shortcut{trustOwnDisk, askMajority, skipCommit, forgetVote, keepOwnTerm} {
		t.Run(string(cut), func(t *testing.T) {
			t.Parallel()
			for seed := range *schedules {
				if err := newWorld(uint64(seed), cut).run(); err != nil {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Error("not caught")
		})
	}
}

// Random schedules do not find this one, which needs two bad disks among five.
func TestAWriteCommitsInTheMiddleOfASurvey(t *testing.T) {
	story := func(cut shortcut) (err error) {
		defer catch(&err)
		w := newWorld(1, cut)
		must(w.heal())
		leader, asker, witness, rest := w.members[0], w.members[1], w.members[2], w.members[3:]
		w.campaign(leader)
		w.exchange(w.members...)
		leaderBefore, askerBefore := leader.disk, asker.disk

		w.propose(leader)
		w.exchange(leader, asker) // two of five have the write
		w.putBack(asker, askerBefore)
		for _, other := range w.members[2:] {
			w.ask(asker, other) // none of these has it yet
		}
		w.exchange(leader, witness) // committed, on the asker's forgotten word
		w.putBack(leader, leaderBefore)
		w.inFlight = nil
		w.ask(asker, leader)
		w.decide(asker)
		must(w.heal())

		w.campaign(asker)
		w.exchange(asker, rest[0], rest[1])
		return nil
	}
	if err := story(noShortcut); err != nil {
		t.Error(err)
	}
	if story(askOnce) == nil {
		t.Errorf("%s was not caught", askOnce)
	}
}

// exchange delivers messages among the members until there are none.
func (w *world) exchange(members ...*member) {
	among := func(id uint64) bool { return slices.Contains(members, w.members[id-1]) }
	for i := 0; i < len(w.inFlight); i++ {
		if message := w.inFlight[i]; among(message.GetFrom()) && among(message.GetTo()) {
			w.inFlight = slices.Delete(w.inFlight, i, i+1)
			w.step(w.members[message.GetTo()-1], message)
			i--
		}
	}
}
