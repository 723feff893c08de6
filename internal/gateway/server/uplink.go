package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"tieline/internal/config"
	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/rpc"
)

const (
	redialPause         = 100 * time.Millisecond
	maxInstructionBytes = 64 << 20
)

// coordinatorGroup is the coordinator's replicas as a gateway sees them. This file has the only
// calls that leave the area, and the gateway is their client: no error of its own can cross.
type coordinatorGroup struct {
	replicas []api.BorderServiceClient
	log      *slog.Logger
}

func dialCoordinator(node *config.Node, log *slog.Logger) *coordinatorGroup {
	group := &coordinatorGroup{log: log}
	for _, client := range rpc.CoordinatorClients(node) {
		group.replicas = append(group.replicas,
			api.NewBorderServiceClient(client, rpc.CoordinatorURL, connect.WithReadMaxBytes(maxInstructionBytes)))
	}
	return group
}

// inquire asks every replica at once. Each gives a linearizable answer or none, so the first will
// do, and a paused replica costs no time.
func (g *coordinatorGroup) inquire(ctx context.Context, inquiry *pb.Inquiry) (*pb.Decisions, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, failures := make(chan *pb.Decisions, len(g.replicas)), make(chan error, len(g.replicas))
	for _, replica := range g.replicas {
		go func() {
			if decisions, err := replica.Inquire(ctx, inquiry); err != nil {
				failures <- err
			} else {
				answers <- decisions
			}
		}()
	}
	var errs []error
	for range g.replicas {
		select {
		case decisions := <-answers:
			return decisions, nil
		case err := <-failures:
			errs = append(errs, err)
		}
	}
	return nil, fmt.Errorf("no replica of the coordinator answers: %v", errors.Join(errs...))
}

// uplink is one leader's streams, one to each replica of the coordinator.
type uplink struct {
	*coordinatorGroup
	// outboxes has one for each stream on which an instruction has come, which only a leader's do.
	outboxes []atomic.Pointer[rpc.Outbox[pb.Report]]
}

func (g *coordinatorGroup) newUplink() *uplink {
	return &uplink{g, make([]atomic.Pointer[rpc.Outbox[pb.Report]], len(g.replicas))}
}

// send reaches every replica that believes it leads. Each ignores the reports for other epochs.
func (u *uplink) send(report *pb.Report) {
	for i := range u.outboxes {
		if outbox := u.outboxes[i].Load(); outbox != nil {
			outbox.Post(report)
		}
	}
}

// heard reports whether a replica that believes it leads is connected.
func (u *uplink) heard() bool {
	for i := range u.outboxes {
		if u.outboxes[i].Load() != nil {
			return true
		}
	}
	return false
}

// attend keeps the streams open until the context ends. It returns a function that waits for that.
func (u *uplink) attend(ctx context.Context, receive func(*pb.Instruction)) (wait func()) {
	var streams sync.WaitGroup
	for i := range u.replicas {
		streams.Go(func() {
			for lastCode := connect.Code(0); ctx.Err() == nil; time.Sleep(redialPause) {
				err := u.stream(ctx, i, receive)
				if heard := u.outboxes[i].Swap(nil) != nil; heard || connect.CodeOf(err) != lastCode {
					u.log.Info("no stream to a replica of the coordinator", "replica", i, "error", err)
				}
				lastCode = connect.CodeOf(err)
			}
		})
	}
	return streams.Wait
}

func (u *uplink) stream(ctx context.Context, i int, receive func(*pb.Instruction)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wire, err := u.replicas[i].Attend(ctx)
	if err != nil {
		return err
	}
	outbox := rpc.NewOutbox[pb.Report]()
	go func() {
		_ = outbox.Drain(ctx, wire.Send) // Receive gets the cause.
		_ = wire.CloseRequest()
	}()
	defer wire.CloseResponse()
	defer cancel() // Or CloseResponse would wait for the end of the stream.
	for {
		instruction, err := wire.Receive()
		if err != nil {
			return err
		}
		u.outboxes[i].Store(&outbox)
		receive(instruction)
	}
}
