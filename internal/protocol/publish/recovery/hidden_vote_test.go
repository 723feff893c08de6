package recovery

import (
	"testing"

	"tieline/internal/protocol/publish"
)

// Version 2 was committed. The honest area still awaits that decision, and the other denies having voted.
func TestAnAreaThatHidesItsVoteDoesNotHaveANumberUsedTwice(t *testing.T) {
	p := past{}.then(founding, two, two)
	if got := p[:1].backup(t).wantRecovered(t, Recollections{"a": p.voted("a"), "b": p[:1].memory("b")}, p[:1], 2); len(got) != 3 {
		t.Errorf("the latest is %v", got.last())
	}
}

func TestTwoAreasThatHaveNotVotedRuleANumberOut(t *testing.T) {
	p := past{}.then(founding, four, four)
	areas := p[:1].memories("c", "d")
	areas["a"], areas["b"] = p.voted("a"), p.voted("b")
	p[:1].backup(t).wantRecovered(t, areas, p[:1])
}

// Version 2 was committed on the honest area's standing vote.
func TestTheOnlyAreaThatWasPresentCannotHaveANumberUsedTwice(t *testing.T) {
	p := past{}.then(founding, two)
	areas := p.memories("a", "b")
	areas["a"].StandingThrough = 2
	p.backup(t).wantRecovered(t, areas, p, 2)
}

// If a tells the truth, nothing followed version 1. But the replies are the same if it went on with c, and hides that.
func TestOneAreaWithoutAStandingVoteRulesNoNumberOut(t *testing.T) {
	p := past{}.then(founding, chain("a", "b", "c"))
	areas := p.memories("a", "b", "c")
	areas["b"].StandingThrough, areas["c"].Restored = 97, true
	if got, err := p.backup(t).recover(t, areas); err != nil || len(got) != 98 || got.last().Repeats != 1 {
		t.Errorf("the latest is %d: %v", len(got), err)
	}
}

// lostWithTheirGrid has version 2 without the area that left and was switched off, and the replies once all the others have lost it.
func lostWithTheirGrid() (past, Recollections) {
	p := past{}.then(founding, chain("a", "b", "c"), two)
	areas := p[:1].memories("a", "b", "c")
	areas["a"].Restored, areas["b"].Restored, areas["c"].Leaving, areas["c"].KnowsVotes = true, true, true, true
	return p, areas
}

func TestARestoreThatCannotKnowTheLastNumberWaitsForAPerson(t *testing.T) {
	p, areas := lostWithTheirGrid()
	p[:1].backup(t).wantWait(t, areas, publish.ErrNeedsPerson, "no area of the grid has kept its disks", "--give-up 1")
	p[:1].backup(t).ordering(lastPublished(1)).wantRecovered(t, areas, p[:1])

	blank := Recollections{"a": {Restored: true}, "b": {Restored: true}}
	p[:0].backup(t).wantWait(t, blank, publish.ErrNeedsPerson, "--give-up 0")
	p[:0].backup(t).ordering(lastPublished(0)).wantRecovered(t, blank, p[:0])
}

func TestAPersonCanGiveUpNumbersThatNoDiskKnows(t *testing.T) {
	p, areas := lostWithTheirGrid()
	givingUp := func(number uint64) backup {
		return p[:1].backup(t).ordering(lastPublished(number))
	}
	got, err := givingUp(250).recover(t, areas)
	if err != nil || len(got) <= 250 || got[0].Version.Void || !got[1].Version.Void || !got[249].Version.Void || got.last().Repeats != 1 {
		t.Errorf("the latest is %v: %v", got.last(), err)
	}
	givingUp(1e9).wantWait(t, areas, publish.ErrNeedsPerson, "--give-up 1000000000")
}
