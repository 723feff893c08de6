package gateway

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish/participant"
)

// deferring is a host that keeps its effects for the test to run.
type deferring struct{ effects []machine.Effect }

func (*deferring) Now() time.Time             { return time.Unix(1e9, 0) }
func (d *deferring) Go(effect machine.Effect) { d.effects = append(d.effects, effect) }

// A later epoch's question may be that of a restored coordinator, which has forgotten its first run.
func TestOnlyAQuestionOfTheFirstEpochLetsAnAreaBecomeAFounder(t *testing.T) {
	cutOff := func(context.Context, *pb.Inquiry) (*pb.Decisions, error) { return nil, errors.New("cut off") }
	for epoch, founds := range map[uint64]bool{1: true, 2: false} {
		ctx, host, area := t.Context(), &deferring{}, participant.Area{Store: storetest.Memory{}, Inquire: cutOff}
		l, err := NewLeader(ctx, Term{Host: host, Area: area, Send: func(*pb.Report) {}, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		l.Receive(&pb.Instruction{Epoch: epoch, Body: &pb.Instruction_Recall{Recall: &pb.Recall{}}})
		for _, effect := range host.effects {
			effect(ctx)()
		}
		if _, err := joinRun(ctx, area, &pb.Order{Brief: &pb.Brief{Run: "first"}}); err != nil {
			t.Fatal(err)
		}
		if _, err := area.Latest(ctx); (err == nil) != founds {
			t.Errorf("asked in epoch %d, and then cut off: %v", epoch, err)
		}
	}
}
