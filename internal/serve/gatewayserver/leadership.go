package gatewayserver

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/machine"
	"tieline/internal/platform/config"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/migration"
	"tieline/internal/platform/probe"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/shelf"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/pool"
	"tieline/internal/protocol/publish/participant"
	"tieline/internal/serve/presence"
	"tieline/internal/serve/questions"
	"tieline/internal/serve/rpc"
)

// longestHold is how long a worker's call waits for news. At a paused leader it is idle that long.
const longestHold = time.Second

var (
	errNotLeader = errors.New("this replica does not lead its group")
	errOvertaken = errors.New("a later call of the same worker has taken this one's place")
)

// leadership runs a Leader during each of this replica's terms, and serves the workers from it.
type leadership struct {
	node        *config.Node
	coordinator *coordinatorGroup
	workerLinks *probe.Links[bool] // A worker answers whether it has a program.
	keeper      *shelf.Keeper
	clock       *clock.Keeper
	hung        func() error
	doubt       *participant.Doubt
	log         *slog.Logger
	mismatches  rpc.Mismatches
	questions   questions.Service
	current     atomic.Pointer[session]
}

// session is one term. The loop guards the leader.
type session struct {
	loop   *machine.Loop
	leader *gateway.Leader
	uplink *uplink
	epoch  uint64
}

// lead serves one term.
func (ls *leadership) lead(ctx context.Context, term *replica.Term) error {
	ctx, resign := context.WithCancel(ctx)
	defer resign()
	if err := migration.Run(ctx, ls.keeper.Behind(term), nil, ls.log); err != nil {
		return err
	}
	ls.clock.Await(ctx)
	loop, uplink := machine.NewLoop(ctx), ls.coordinator.newUplink()
	var leader *gateway.Leader
	leader, err := gateway.NewLeader(ctx, gateway.Term{
		Name: ls.node.Area, Host: loop, TimeOfDay: ls.clock.Now, Hung: ls.hung,
		Area: participant.Area{
			Store: ls.keeper.Behind(term), Doubt: ls.doubt,
			Inquire: ls.coordinator.inquire, Poll: ls.coordinator.poll, Unconfirmed: ls.coordinator.noteUnconfirmed,
		},
		Send: func(report *pb.Report) { uplink.post(ls.explained(report), leader.AnswersAWhatIf(report)) }, Random: rand.Uint64, Log: ls.log,
	})
	if err != nil {
		return err
	}
	ls.current.Store(&session{loop, leader, uplink, term.Epoch})
	defer ls.current.Store(nil)
	go ls.keeper.Keep(ctx, term)
	go reconcileIfFormer(ctx, leader.Area)
	go completeUnread(ctx, leader.Area)
	go uplink.heedRefusals(ctx, leader.Area)
	receive := func(instruction *pb.Instruction) { loop.Do(func() { leader.Receive(instruction) }) }
	wait := uplink.attend(ctx, ls.questioned(ctx, leader.Area, uplink.send, receive))
	present := presence.Register{Host: loop, Store: term, Epoch: term.Epoch}
	err = loop.Run(func() {
		if leader.Tick(); !leader.IsIdle() {
			term.Stir()
		}
		present.Update(leader.Workers())
	})
	if err == nil { // Otherwise the uplink may be waiting for the loop that is stuck.
		resign() // After a panic the loop ends before the term does.
		wait()
	}
	return cmp.Or(err, loop.Err())
}

// completeUnread keeps asking for the versions that the coordinator's archive could not give when the area installed them.
func completeUnread(ctx context.Context, area participant.Area) {
	const interval, patience = 2 * time.Second, time.Minute
	for stuck := uint64(0); machine.Sleep(ctx, interval); {
		round, cancel := context.WithTimeout(ctx, patience)
		stuck, _ = area.CompleteUnread(round, stuck) // The coordinator's status names the file.
		cancel()
	}
}

// do gives the leader an event, if this replica has one.
func (s *session) do(event func(*gateway.Leader) error) error {
	err := errNotLeader
	if s != nil {
		s.loop.Do(func() { err = event(s.leader) })
	}
	return err
}

// hold keeps a worker's call open until `open` has put a reply in the channel, or for so long.
// The reply is nil if there is none by then.
func hold[Reply any](ctx context.Context, s *session, wait time.Duration, open func(*gateway.Leader, chan<- *Reply) pool.Call) (*Reply, error) {
	var call pool.Call
	replies := make(chan *Reply, 1)
	err := s.do(func(l *gateway.Leader) error {
		call = open(l, replies)
		return nil
	})
	if err != nil {
		return nil, err
	}
	select {
	case reply := <-replies:
		return reply, nil
	case <-s.loop.Done():
		return nil, errNotLeader
	case <-ctx.Done():
		s.loop.Do(call.Break)
		return nil, ctx.Err()
	case <-time.After(wait):
	}
	s.loop.Do(call.Expire)
	select {
	case reply := <-replies:
		return reply, nil
	default:
		return nil, nil
	}
}

func (ls *leadership) TakeJob(ctx context.Context, request *pb.TakeJobRequest) (*pb.TakeJobResponse, error) {
	if request.Finished != nil {
		if _, err := ls.FinishJob(ctx, request.Finished); err != nil {
			return nil, err
		}
	}
	reply, err := hold(ctx, ls.current.Load(), longestHold, func(l *gateway.Leader, replies chan<- *pb.TakeJobResponse) pool.Call {
		return l.Await(pool.Lane(identity.FromContext(ctx).Name, request.WhatIf), request, func(reply *pb.TakeJobResponse) { replies <- reply })
	})
	if reply == nil && err == nil {
		err = errOvertaken
	}
	return reply, err
}

func (ls *leadership) GetInputs(ctx context.Context, request *pb.GetInputsRequest) (*pb.GetInputsResponse, error) {
	var inputs func(context.Context) (*pb.GetInputsResponse, error)
	err := ls.current.Load().do(func(l *gateway.Leader) (err error) {
		inputs, err = l.Inputs(request)
		return err
	})
	if err != nil {
		return nil, err
	}
	return inputs(ctx)
}

func (ls *leadership) KeepJob(ctx context.Context, request *pb.KeepJobRequest) (*pb.KeepJobResponse, error) {
	wait := min(rpc.Wait(request), longestHold)
	recalled, err := hold(ctx, ls.current.Load(), wait, func(l *gateway.Leader, recalls chan<- *struct{}) pool.Call {
		return l.Renew(pool.Lane(identity.FromContext(ctx).Name, request.WhatIf), request.Job, func() { recalls <- &struct{}{} })
	})
	return &pb.KeepJobResponse{Wanted: recalled == nil}, err
}

func (ls *leadership) FinishJob(ctx context.Context, request *pb.FinishJobRequest) (*pb.FinishJobResponse, error) {
	return &pb.FinishJobResponse{}, ls.current.Load().do(func(l *gateway.Leader) error {
		return l.Finish(pool.Lane(identity.FromContext(ctx).Name, request.WhatIf), request)
	})
}
