package publish

import (
	"errors"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store/storetest"
)

func TestADoubtLastsUntilTheRunsThatWereOpenAtTheStartAreOver(t *testing.T) {
	var d Doubt
	for i, open := range [][]string{{"a", "b"}, {"b", "c"}, {"c"}} {
		if !d.stands() || !d.mayEnd(open) {
			t.Fatalf("it has ended before inquiry %d", i)
		}
		if d.note(open); d.mayEnd(open) {
			t.Errorf("it would repeat inquiry %d for nothing", i)
		}
	}
	if d.stands() {
		t.Error("a run that began later keeps it up")
	}
}

func TestWhichRepliesConfirmTheLatestVersion(t *testing.T) {
	level, voted := &pb.Recollection{InstalledVersion: 5}, &pb.Recollection{InstalledVersion: 5, Prepared: []*pb.Holding{{}}}
	for name, c := range map[string]struct {
		replies Recollections
		want    bool
	}{
		"one that has not voted":   {Recollections{"a": level}, true},
		"one that has voted":       {Recollections{"a": voted}, false},
		"all, who have voted":      {Recollections{"a": voted, "b": voted}, true},
		"one of them is ahead":     {Recollections{"a": voted, "b": {InstalledVersion: 6}}, false},
		"one that is leaving":      {Recollections{"a": {InstalledVersion: 5, Leaving: true}}, false},
		"one that was restored":    {Recollections{"a": {InstalledVersion: 5, Restored: true}}, false},
		"one that is not a member": {Recollections{"c": level}, false},
	} {
		if got := c.replies.Confirm(5, []string{"a", "b"}); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestAnAreaThatHasSeenNoRunConfirmsAnEmptyLedgerUnlessAnotherKnowsBetter(t *testing.T) {
	blank, members := &pb.Recollection{Leaving: true}, []string{"a", "b"}
	if !(Recollections{"a": blank}).Confirm(0, members) {
		t.Error("a new system must wait for all its areas")
	}
	if (Recollections{"a": blank, "b": {InstalledVersion: 1}}).Confirm(0, members) {
		t.Error("an area that has just been admitted outweighs one that has a version")
	}
}

func TestAFounderAnswersAloneThoughANewCoordinatorOfOneHasAskedIt(t *testing.T) {
	area := Area{Store: storetest.Memory{}, Inquire: cutOff}
	_, asked := area.RecallInFirstEpoch(t.Context(), 0)
	_, joined := area.Store.Write(t.Context(), JoinAs(&pb.Brief{Run: "first"}))
	if _, err := area.Latest(t.Context()); errors.Join(asked, joined, err) != nil {
		t.Fatal(asked, joined, err)
	}
	_, asked = area.RecallInFirstEpoch(t.Context(), 0) // It is back on a disk from before its first start.
	if _, err := area.Latest(t.Context()); asked != nil || err == nil {
		t.Errorf("it answers alone, though the coordinator may have forgotten the first run (%v)", asked)
	}
}
