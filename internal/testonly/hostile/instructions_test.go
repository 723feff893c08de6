package hostile

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/publish"
	"tieline/internal/testonly/toy"
)

func order(order *pb.Order) *pb.Instruction {
	return &pb.Instruction{Body: &pb.Instruction_Order{Order: order}}
}

func agendaOf(epoch, sequence uint64) *pb.Instruction {
	return &pb.Instruction{Epoch: epoch, Sequence: sequence, Body: &pb.Instruction_Agenda{Agenda: &pb.Agenda{}}}
}

func news(versions ...*pb.Version) *pb.Instruction {
	return &pb.Instruction{Body: &pb.Instruction_Decisions{Decisions: &pb.Decisions{LatestVersion: 1, Versions: versions}}}
}

// FuzzInstructions gives a gateway any instruction at any turn of one run, either as it is or laid over the true one,
// which takes it past the first checks. Once that run is over, the next must commit.
func FuzzInstructions(f *testing.F) {
	hold := &pb.Order_Hold{Hold: &pb.HoldQuestion{}}
	for turn := range uint8(6) {
		for _, instruction := range []*pb.Instruction{
			{},
			order(&pb.Order{}),
			order(&pb.Order{Want: &pb.Order_Prepare{Prepare: &pb.Prepare{}}}),
			order(&pb.Order{Brief: &pb.Brief{Run: strings.Repeat("x", 70_000)}, Want: hold}),
			order(&pb.Order{Brief: &pb.Brief{Held: []string{"north"}, BaseVersion: 9, FromPeriod: 2}, Want: hold}),
			order(&pb.Order{Brief: &pb.Brief{Held: []string{"south"}, Periods: math.MaxUint32, Ties: []*pb.Tie{{}}}}),
			agendaOf(math.MaxUint64, 1),
			agendaOf(1<<32, 1),
			agendaOf(0, math.MaxUint64),
			news(&pb.Version{Number: 1, Key: &pb.PlanKey{Run: "forged"}}),
			news(&pb.Version{Number: 1, Void: true}, &pb.Version{Number: 2, Repeats: 1}),
			{Body: &pb.Instruction_Recall{Recall: &pb.Recall{AfterVersion: math.MaxUint64}}},
		} {
			f.Add(encode(f, instruction), turn, false)
			f.Add(encode(f, instruction), turn, true)
		}
	}
	f.Fuzz(func(t *testing.T, wire []byte, turn uint8, overlaid bool) {
		forged, b := decode(t, wire, &pb.Instruction{}), newBorder(t)
		attacked, turns := b.submit(), uint8(0)
		b.pass(8*time.Second, func(genuine *pb.Instruction) {
			if genuine.GetAgenda() != nil {
				return
			}
			if turns++; turns == turn+1 {
				sent := &pb.Instruction{Epoch: genuine.Epoch, Sequence: genuine.Sequence}
				if overlaid {
					sent = proto.CloneOf(genuine)
				}
				proto.Merge(sent, forged)
				b.north.Receive(sent)
			}
		})
		_, err := b.Cancel(t.Context(), attacked)
		must(t, err)
		b.pass(12*time.Second, nil)
		if forged.Epoch > b.epoch && forged.Epoch <= b.epoch+1<<24 {
			must(t, gateway.ForgetEpoch(t.Context(), b.area.Store, forged.Epoch))
			b.pass(2*time.Second, nil)
		}
		b.wantCommit("a forged instruction")
	})
}

// FuzzDecisions gives a gateway any reply to its inquiry. It believes that reply, but must still answer its operator.
func FuzzDecisions(f *testing.F) {
	f.Add(encode(f, &pb.Decisions{LatestVersion: math.MaxUint64, Endings: []*pb.Decisions_Ending{{Evaluated: &pb.PlanKey{}}}}))
	f.Add(encode(f, &pb.Decisions{LatestVersion: 2, Versions: []*pb.Version{{Number: 1}, {Number: 2, Repeats: 9, Flows: []*pb.Flow{{}}}}}))
	f.Fuzz(func(t *testing.T, wire []byte) {
		b := newBorder(t)
		b.forged = decode(t, wire, &pb.Decisions{})
		_, _ = b.area.Latest(t.Context())
		b.submit()
		b.pass(5*time.Second, nil)
		for number := range uint64(3) {
			_, _ = b.area.Schedule(t.Context(), number)
			_, _, _ = b.area.Plan(t.Context(), number)
		}
	})
}

func TestAPrepareWithoutAKeyIsDeclined(t *testing.T) {
	b := newBorder(t)
	id := b.submit()
	b.pass(8*time.Second, func(genuine *pb.Instruction) {
		if prepare := genuine.GetOrder().GetPrepare(); prepare != nil {
			prepare.Key = nil
		}
	})
	if run, err := b.Ledger.Run(t.Context(), id); err != nil || run.Refusal != pb.Run_REFUSAL_DECLINED {
		t.Errorf("got %v (%v)", run, err)
	}
	b.wantCommit("that")
}

func TestTheOperatorCanUndoAFalseEpoch(t *testing.T) {
	b := newBorder(t)
	b.wantCommit("the start")
	b.north.Receive(agendaOf(1000, 1))
	b.pass(8*time.Second, nil)
	if err := b.north.Ahead(); !errors.Is(err, publish.ErrAhead) || !strings.Contains(err.Error(), "forget-epoch 1000") {
		t.Fatalf("the gateway says %v", err)
	}
	if gateway.ForgetEpoch(t.Context(), b.area.Store, 999) == nil {
		t.Error("another epoch was forgotten")
	}
	for range 2 { // The second is a late copy.
		must(t, gateway.ForgetEpoch(t.Context(), b.area.Store, 1000))
		b.pass(2*time.Second, nil)
		b.wantCommit("the epoch was forgotten")
	}
}

func TestAFarEpochIsBelievedOnlyFromTheOnlyLeader(t *testing.T) {
	b := newBorder(t)
	b.pass(2*time.Minute, func(*pb.Instruction) { b.north.Receive(agendaOf(math.MaxUint64, 1)) })
	b.wantCommit("an impostor's agendas")

	b.epoch = 1 << 40 // as a dishonest area can make it during a restore
	b.lead()
	b.machine.Attend("north")
	b.wantCommit("a true jump")
}

func TestOrdersCannotTakeAGatewaysMemoryOrKeepItFromInquiring(t *testing.T) {
	const sent = 350
	for name, c := range map[string]struct {
		ties, mostKept int
	}{"large": {40_000, 7}, "many": {0, sent}} {
		b := newBorder(t)
		ties := slices.Repeat(toy.Grid("a", "b").Ties, c.ties)
		for i := range sent / max(1, c.ties/1000) {
			junk := order(&pb.Order{Brief: &pb.Brief{Run: fmt.Sprintf("%0200d", i), Ties: ties}})
			junk.Epoch, junk.Sequence = b.epoch, math.MaxUint64
			b.north.Receive(junk)
		}
		joined := func() (runs []string) {
			must(t, store.Read(t.Context(), b.area.Store, store.Names("joined/", &runs)))
			return runs
		}
		b.finishEffects()
		if kept := len(joined()); kept == 0 || kept > c.mostKept {
			t.Errorf("%s: the gateway kept %d orders", name, kept)
		}
		b.pass(15*time.Second, nil)
		if b.wantCommit(name + " orders"); len(joined()) > 1 {
			t.Errorf("%s: the gateway still has %d runs", name, len(joined()))
		}
	}
}
