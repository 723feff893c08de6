package server

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"tieline/internal/config"
	"tieline/internal/gateway"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/identity"
	"tieline/internal/machine"
	"tieline/internal/publish"
	"tieline/internal/replica"
	"tieline/internal/rpc"
)

// takeWait is how long TakeJob waits. A worker that waits at a paused leader is idle that long.
const takeWait = time.Second

var errNotLeader = errors.New("this replica does not lead its group")

// office runs a Leader during each of this replica's terms, and serves the workers from it.
type office struct {
	node        *config.Node
	coordinator *coordinatorGroup
	log         *slog.Logger
	current     atomic.Pointer[session]
}

// session is one term. The loop guards the leader.
type session struct {
	loop   *machine.Loop
	leader *gateway.Leader
	uplink *uplink
}

// lead serves one term.
func (o *office) lead(ctx context.Context, term *replica.Term) error {
	loop, uplink := machine.NewLoop(ctx), o.coordinator.newUplink()
	leader, err := gateway.NewLeader(ctx, gateway.Term{
		Name: o.node.Area, Host: loop, Area: publish.Area{Store: term, Inquire: o.coordinator.inquire},
		Send: uplink.send, Random: rand.Uint64, Log: o.log,
	})
	if err != nil {
		return err
	}
	o.current.Store(&session{loop, leader, uplink})
	defer o.current.Store(nil)
	wait := uplink.attend(ctx, func(instruction *pb.Instruction) { loop.Do(func() { leader.Receive(instruction) }) })
	defer wait()
	presence := rpc.Presence{Host: loop, Store: term, Epoch: term.Epoch}
	loop.Run(func() {
		leader.Tick()
		presence.Update(leader.Workers())
	})
	return nil
}

// do gives the leader an event, if this replica has one.
func (s *session) do(event func(*gateway.Leader) error) error {
	err := errNotLeader
	if s != nil {
		s.loop.Do(func() { err = event(s.leader) })
	}
	return err
}

func (o *office) TakeJob(ctx context.Context, _ *pb.TakeJobRequest) (*pb.TakeJobResponse, error) {
	s, delivered := o.current.Load(), make(chan *pb.Job, 1)
	var giveUp func()
	err := s.do(func(l *gateway.Leader) error {
		giveUp = l.Await(identity.FromContext(ctx).Name, func(job *pb.Job) { delivered <- job })
		return nil
	})
	if err != nil {
		return nil, err
	}
	select {
	case job := <-delivered:
		return &pb.TakeJobResponse{Job: job}, nil
	case <-s.loop.Done():
		return nil, errNotLeader
	case <-ctx.Done():
	case <-time.After(takeWait):
	}
	s.loop.Do(giveUp)
	select {
	case job := <-delivered: // It came at the last moment.
		return &pb.TakeJobResponse{Job: job}, nil
	default:
		return &pb.TakeJobResponse{}, nil
	}
}

func (o *office) GetInputs(ctx context.Context, request *pb.GetInputsRequest) (*pb.GetInputsResponse, error) {
	var inputs func(context.Context) (*pb.GetInputsResponse, error)
	err := o.current.Load().do(func(l *gateway.Leader) (err error) {
		inputs, err = l.Inputs(request)
		return err
	})
	if err != nil {
		return nil, err
	}
	return inputs(ctx)
}

func (o *office) KeepJob(ctx context.Context, request *pb.KeepJobRequest) (*pb.KeepJobResponse, error) {
	response := &pb.KeepJobResponse{}
	return response, o.current.Load().do(func(l *gateway.Leader) error {
		response.Wanted = l.Renew(identity.FromContext(ctx).Name, request.Job)
		return nil
	})
}

func (o *office) FinishJob(ctx context.Context, request *pb.FinishJobRequest) (*pb.FinishJobResponse, error) {
	return &pb.FinishJobResponse{}, o.current.Load().do(func(l *gateway.Leader) error {
		return l.Finish(identity.FromContext(ctx).Name, request)
	})
}
