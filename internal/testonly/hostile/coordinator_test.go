package hostile

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/machine"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/testonly/toy"
)

// bench is the production coordinator on one thread, with the toy method. It is its machine.Host.
type bench struct {
	frontend.Frontend
	t       testing.TB
	store   storetest.Memory
	now     time.Time
	epoch   uint64
	effects []machine.Effect

	machine coordinator.Machine
	// sent has the instructions that have yet to be looked at, oldest first.
	sent []letter
}

type letter struct {
	area string
	*pb.Instruction
}

func newBench(t testing.TB) *bench {
	b := &bench{t: t, store: storetest.Memory{}, now: time.Unix(1e9, 0)}
	b.Frontend = frontend.Frontend{Ledger: ledger.Ledger{Store: b.store}, Clock: clock.Alone(b.Now), Random: func() uint64 { return 0 }}
	return b
}

func (b *bench) Now() time.Time { return b.now }

func (b *bench) Go(effect machine.Effect) { b.effects = append(b.effects, effect) }

// Write takes the log. The leader survives a run's panic, but must not have cause to.
func (b *bench) Write(line []byte) (int, error) {
	b.t.Errorf("the coordinator logged: %s", line)
	return len(line), nil
}

// lead begins a term.
func (b *bench) lead() {
	b.epoch++
	var err error
	b.machine, err = coordinator.Start(b.t.Context(), coordinator.Term{
		Epoch: b.epoch, Host: b, Clock: b.Clock, Ledger: b.Ledger, Method: toy.Method(2), TrustedAreas: func() []string { return nil },
		Send: func(area string, instruction *pb.Instruction) { b.sent = append(b.sent, letter{area, instruction}) },
		Log:  slog.New(slog.NewTextHandler(b, &slog.HandlerOptions{Level: slog.LevelError})),

		RaiseEpoch: func(_ context.Context, above uint64) error { b.epoch = above; return nil },
		Resign:     func() {},
	})
	must(b.t, err)
}

func (b *bench) submit() string {
	b.now = b.now.Add(time.Millisecond) // which gives the run an id of its own
	run, err := b.Submit(b.t.Context(), &pb.SubmitRunRequest{Deadline: durationpb.New(time.Minute)})
	must(b.t, err)
	b.machine.Refresh()
	return run.Id
}

// serve hands out the instructions until there are no more.
func (b *bench) serve(areas func(letter)) {
	b.machine.Tick()
	for events := 0; len(b.effects)+len(b.sent) > 0; events++ {
		if events > 1000 {
			b.t.Fatal("the coordinator does not come to rest")
		}
		if len(b.effects) > 0 {
			effect := b.effects[0]
			b.effects = b.effects[1:]
			effect(b.t.Context())()
		} else {
			next := b.sent[0]
			b.sent = b.sent[1:]
			areas(next)
		}
	}
}

func (b *bench) reply(to letter, report *pb.Report) {
	b.machine.Receive(to.area, altered(report, func(r *pb.Report) { r.Epoch, r.Sequence = to.Epoch, to.Sequence }))
}

// obey is what an honest area does.
func (b *bench) obey(l letter) {
	switch order := l.GetOrder(); {
	case order.GetTask() != nil:
		answer := obliging(order.GetTask())
		answer.Residual = float64(b.now.UnixMilli() % 100) // which gives each run other flows
		b.reply(l, &pb.Report{Body: &pb.Report_Answer{Answer: answer}})
	case order.GetPrepare() != nil:
		b.reply(l, &pb.Report{Body: &pb.Report_Vote{Vote: pb.Vote_VOTE_PREPARED}})
	}
}

func (b *bench) outcome(id string) pb.Run_Outcome {
	run, err := b.Ledger.Run(b.t.Context(), id)
	must(b.t, err)
	return run.Outcome
}
