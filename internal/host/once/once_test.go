package once_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/once"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish/participant"
)

type group struct {
	*testing.T
	storetest.Memory
	// meanwhile happens once, after a request has been checked and before it is applied.
	meanwhile func()
	invalid   bool
}

func newGroup(t *testing.T) *group { return &group{T: t, Memory: storetest.Memory{}} }

// request sets a key, which it has in place of a scenario, to a value.
func (g *group) request(key, value string) *pb.LoadAreaRequest {
	mark, _ := once.Mark(g.Context(), g.Memory)
	return &pb.LoadAreaRequest{Scenario: key, Json: []byte(value), Ticket: &pb.Ticket{Mark: mark, Id: value}}
}

func (g *group) send(request *pb.LoadAreaRequest) (uint64, error) {
	return once.Do(g.Context(), g.Memory, request, []string{request.Scenario}, func(ctx context.Context) error {
		if meanwhile := g.meanwhile; meanwhile != nil {
			g.meanwhile = nil
			meanwhile()
		}
		if g.invalid {
			return machine.InputErrorf("it does not fit")
		}
		once.Answer(ctx, uint64(len(g.Memory)))
		return audit.Put(ctx, g.Memory, store.Entry{Key: request.Scenario, Value: request.Json}, audit.Files("set"))
	})
}

func (g *group) expect(request *pb.LoadAreaRequest, succeeds bool, value string) {
	g.Helper()
	_, err := g.send(request)
	if got := string(g.Memory[request.Scenario].Value); got != value || (err == nil) != succeeds || err != nil && !errors.As(err, &machine.InputError{}) {
		g.Fatalf("the value is %q and the error %v", got, err)
	}
}

func TestARepeatGetsTheFirstAnswer(t *testing.T) {
	g := newGroup(t)
	g.expect(g.request("x", "zero"), true, "zero")
	request := g.request("x", "one")
	first, _ := g.send(request)
	g.expect(g.request("x", "two"), true, "two")
	g.invalid = true
	if again, err := g.send(request); again != first || first == 0 || err != nil {
		t.Fatalf("got %d and then %d: %v", first, again, err)
	}
}

func TestARejectedRequestStaysRejectedAndStopsNoOther(t *testing.T) {
	g := newGroup(t)
	rejected, other := g.request("x", "one"), g.request("x", "two")
	g.invalid = true
	g.expect(rejected, false, "")
	g.invalid = false
	g.expect(rejected, false, "")
	g.expect(other, true, "two")
}

func TestARequestThatIsHeldUpInsideAReplicaIsOvertakenToo(t *testing.T) {
	g := newGroup(t)
	g.meanwhile = func() { g.expect(g.request("x", "two"), true, "two") }
	g.expect(g.request("x", "one"), false, "two")
	g.meanwhile = func() { g.expect(g.request("y", "other"), true, "other") }
	g.expect(g.request("x", "three"), true, "three")
}

func TestARestoreVoidsTheRequestsThatItsBackupDoesNotHave(t *testing.T) {
	g := newGroup(t)
	kept := g.request("x", "one")
	g.expect(kept, true, "one")
	backup, lost := maps.Clone(g.Memory), g.request("x", "two")
	for range 2 { // The same backup may be restored again.
		g.expect(lost, true, "two")
		g.Memory = maps.Clone(backup)
		g.Memory[store.RestoredKey] = store.Entry{Key: store.RestoredKey}
		area := participant.Area{Store: g.Memory, Inquire: func(context.Context, *pb.Inquiry) (*pb.Decisions, error) { return &pb.Decisions{}, nil }}
		if err := area.Follow(t.Context(), &pb.Agenda{}); err != nil {
			t.Fatal(err)
		}
		g.expect(lost, false, "one")
		g.expect(kept, true, "one")
		lost = g.request("x", "two")
	}
}

func TestARequestThatIsOlderThanTheRecordHasAnUnknownOutcome(t *testing.T) {
	g := newGroup(t)
	old := g.request("x", "one")
	g.Memory["answer-count"] = store.Counter("answer-count", once.Kept)
	oldest := fmt.Sprintf("answer/%012d", 1)
	g.Memory[oldest] = store.Entry{Key: oldest}
	g.expect(g.request("x", "two"), true, "two")
	_, err := g.send(old)
	if _, kept := g.Memory[oldest]; kept || err == nil || errors.As(err, &machine.InputError{}) || string(g.Memory["x"].Value) != "two" {
		t.Fatalf("the oldest answer is kept: %v, and the error is %v", kept, err)
	}
}

func TestALateCopyThatFindsNothingToChangeStopsNoLaterRequest(t *testing.T) {
	g := newGroup(t)
	late := g.request("x", "one")
	late.Ticket.Id = "given up"
	g.expect(g.request("x", "one"), true, "one")
	next := g.request("x", "two")
	g.expect(late, true, "one")
	g.expect(next, true, "two")
	g.expect(late, true, "two")
}
