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

func TestAReceiptClaimsNoVersionOnAnAgendasWord(t *testing.T) {
	b := newBorder(t)
	b.wantCommit("the start")
	forged := agendaOf(b.epoch, math.MaxUint64)
	forged.GetAgenda().LatestVersion = 1000
	for range 2 {
		b.north.Receive(forged)
		b.finishEffects()
		b.now = b.now.Add(time.Minute)
	}
	if last := b.reports[len(b.reports)-1].GetReceipt(); last.GetInstalledVersion() != 1 {
		t.Errorf("the receipt is %v", last)
	}
}

// Each of the what-ifs fits at first, and none has room for its second order unless another gives way.
func TestRunsThatOutgrowAGatewaysMemoryTakeTurns(t *testing.T) {
	const runs, mebibyte = 16, 1 << 20 / 8
	b, ballast := newBorder(t), make([]uint64, 6*mebibyte)
	sizes, done := []int{4*mebibyte - 100, 6 * mebibyte}, make([]int, runs)
	for sweep := 0; sweep < 2*runs && slices.Min(done) < len(sizes); sweep++ {
		agenda := agendaOf(b.epoch, uint64(1000*(sweep+1)))
		for i := range runs {
			if done[i] == len(sizes) {
				continue
			}
			brief := &pb.Brief{Run: fmt.Sprintf("%02d", i), WhatIf: true, Periods: 3, PeriodMs: 3_600_000}
			sent := order(&pb.Order{Brief: brief, KeepStates: ballast[:sizes[done[i]]], Want: &pb.Order_Hold{Hold: &pb.HoldQuestion{}}})
			sent.Epoch, sent.Sequence, b.reports = b.epoch, uint64(1000*sweep+i+1), nil
			b.north.Receive(sent)
			if b.finishEffects(); len(b.reports) > 0 {
				done[i]++
			}
			if done[i] < len(sizes) {
				agenda.GetAgenda().OpenRuns = append(agenda.GetAgenda().OpenRuns, brief.Run)
			}
		}
		b.forged = &pb.Decisions{} // The true ledger would call all these runs over.
		b.north.Receive(agenda)
	}
	if slices.Min(done) < len(sizes) {
		t.Errorf("the runs have had so many answers: %v", done)
	}
}
