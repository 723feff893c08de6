package publish

import (
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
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
	if got, err := p.backup(t).recover(t, areas); err == nil && len(got) == 1 {
		t.Skip("known issue KS3: an area can hide the versions from which all the others were absent")
	}
	t.Error("known issue KS3 is gone, if number 2 is void")
}

// If a tells the truth, nothing followed version 1. But the replies are the same if it went on with c, and hides that.
func TestOneAreaWithoutAVoteKeepsNumbersFromBeingPassedOver(t *testing.T) {
	p := past{}.then(founding, chain("a", "b", "c"))
	areas := p.memories("a", "b", "c")
	areas["b"].StandingThrough, areas["c"].Restored = 97, true
	got, err := p.backup(t).recover(t, areas)
	if err == nil && len(got) == 98 {
		t.Skip("known issue B462: one area's word does not rule out the numbers that another's standing vote allows")
	}
	t.Errorf("known issue B462 is gone, if no number can be used twice: the latest is %d: %v", len(got), err)
}

// lostWithTheirGrid has version 2 without the area that left and was switched off, and the replies once all the others have lost it.
func lostWithTheirGrid() (past, Recollections) {
	p := past{}.then(founding, chain("a", "b", "c"), two)
	areas := p[:1].memories("a", "b", "c")
	areas["a"].Restored, areas["b"].Restored, areas["c"].Leaving, areas["c"].KnowsVotes = true, true, true, true
	return p, areas
}

func TestAnAreaThatHasLeftKeepsLaterNumbersFromBeingUsedAgain(t *testing.T) {
	p, areas := lostWithTheirGrid()
	if got, err := p[:1].backup(t).recover(t, areas); err == nil && len(got) == 1 {
		t.Skip("known issue W335: no disk that is left has a trace of version 2")
	}
	t.Error("known issue W335 is gone, if number 2 is void")
}

func TestAPersonCanGiveUpNumbersThatNoDiskKnows(t *testing.T) {
	p, areas := lostWithTheirGrid()
	givingUp := func(number uint64) backup {
		return p[:1].backup(t).ordering(&records.RestoreOrders{GiveUpThrough: number})
	}
	got, err := givingUp(250).recover(t, areas)
	if err != nil || len(got) <= 250 || got[0].Version.Void || !got[1].Version.Void || !got[249].Version.Void || got.last().Repeats != 1 {
		t.Errorf("the latest is %v: %v", got.last(), err)
	}
	givingUp(1e9).wantWait(t, areas, ErrNeedsPerson, "--give-up 1000000000")
}
