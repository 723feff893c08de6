package recovery

import (
	"context"
	"errors"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish/participant"
)

func TestADoubtLastsUntilTheRunsThatWereOpenAtTheStartAreOver(t *testing.T) {
	var d participant.Doubt
	for i, open := range [][]string{{"a", "b"}, {"b", "c"}, {"c"}} {
		if !d.Stands() || !d.MayEnd(open) {
			t.Fatalf("it has ended before inquiry %d", i)
		}
		if d.Note(open); d.MayEnd(open) {
			t.Errorf("it would repeat inquiry %d for nothing", i)
		}
	}
	if d.Stands() {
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

func TestAnEmptyLedgerIsConfirmedByAllTheAreasOrByAFounder(t *testing.T) {
	blank, founder := &pb.Recollection{Leaving: true}, &pb.Recollection{}
	for name, c := range map[string]struct {
		replies Recollections
		want    bool
	}{
		"all, who have seen no run": {Recollections{"a": blank, "b": blank}, true},
		"a founder":                 {Recollections{"a": founder}, true},
		"one that has seen no run":  {Recollections{"a": blank}, false},
		"one of them has a version": {Recollections{"a": blank, "b": {InstalledVersion: 1}}, false},
	} {
		if got := c.replies.Confirm(0, []string{"a", "b"}); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

// asking is an area whose coordinator has one replica, which gives this reply.
func asking(reply *pb.Decisions) participant.Area {
	return participant.Area{
		Store:   storetest.Memory{},
		Inquire: func(context.Context, *pb.Inquiry) (*pb.Decisions, error) { return reply, nil },
		Poll: func(_ context.Context, _ *pb.Inquiry, agrees func(*pb.Decisions) bool) error {
			if !agrees(reply) {
				return errors.New("no majority")
			}
			return nil
		},
	}
}

func TestAnUnconfirmedCoordinatorGivesANewAreaVersionsByNumberOnly(t *testing.T) {
	area := asking(&pb.Decisions{LatestVersion: 1, Versions: []*pb.Version{{Number: 1, Absent: true}}, Unconfirmed: true})
	if _, err := area.Schedule(t.Context(), 1); err != nil {
		t.Error(err)
	}
	for _, number := range []uint64{0, 2} {
		if seen, err := area.Schedule(t.Context(), number); !errors.Is(err, participant.ErrUnconfirmed) {
			t.Errorf("asked for version %d, it gives %v and %v", number, seen, err)
		}
	}
	if err := area.Leave(t.Context()); err != nil {
		t.Error(err)
	}
}

// The run committed, and another area has its version. The coordinator's disk is from before the run.
func TestAnAreaKeepsItsVoteUntilTheCoordinatorsDiskIsConfirmed(t *testing.T) {
	reply, brief := &pb.Decisions{Endings: []*pb.Decisions_Ending{{Run: "first"}}, Unconfirmed: true}, &pb.Brief{Run: "first"}
	area := asking(reply)
	_, joined := area.Store.Write(t.Context(), participant.JoinAs(brief))
	if err := errors.Join(joined, area.Prepare(t.Context(), brief, &pb.Prepare{Key: &pb.PlanKey{Run: "first"}}, []byte("plan"), nil)); err != nil {
		t.Fatal(err)
	}
	for _, reply.Unconfirmed = range []bool{true, false} {
		followed := area.Follow(t.Context(), &pb.Agenda{})
		memory, err := area.Recall(t.Context(), 0)
		if confirms := (Recollections{"a": memory}).Confirm(0, []string{"a", "b"}); errors.Join(followed, err) != nil || confirms == reply.Unconfirmed {
			t.Errorf("after %v it recalls %v (%v, %v)", reply, memory, followed, err)
		}
	}
}

func TestAFounderAnswersAloneThoughANewCoordinatorOfOneHasAskedIt(t *testing.T) {
	area := participant.Area{Store: storetest.Memory{}, Inquire: cutOff}
	_, asked := area.RecallInFirstEpoch(t.Context(), 0)
	_, joined := area.Store.Write(t.Context(), participant.JoinAs(&pb.Brief{Run: "first"}))
	if _, err := area.Latest(t.Context()); errors.Join(asked, joined, err) != nil {
		t.Fatal(asked, joined, err)
	}
	_, asked = area.RecallInFirstEpoch(t.Context(), 0) // It is back on a disk from before its first start.
	if _, err := area.Latest(t.Context()); asked != nil || err == nil {
		t.Errorf("it answers alone, though the coordinator may have forgotten the first run (%v)", asked)
	}
}

func TestAnySignOfAVersionOpposesAnEmptyLedger(t *testing.T) {
	blank := &pb.Recollection{Leaving: true}
	if !(Recollections{"a": blank}).Blank() {
		t.Error("a new store opposes it")
	}
	for _, sign := range []*pb.Recollection{{InstalledVersion: 1}, {Prepared: []*pb.Holding{{}}}, {Restored: true}} {
		if (Recollections{"a": blank, "b": sign}).Blank() {
			t.Errorf("%v does not", sign)
		}
	}
}
