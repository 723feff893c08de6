package load

import (
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

const (
	liePause = 100 * time.Millisecond
	// unusedSequence is one that no true order has. A liar that took theirs could have a run declined, as it may.
	unusedSequence = 1 << 40
)

// liar has the key of one of the coordinator's replicas, and tells the gateways of versions that were never committed.
type liar struct {
	api.UnimplementedBorderServiceHandler
	load *Load
	// epoch is the true leader's, so that the gateways have no easy reason to ignore it.
	epoch atomic.Uint64
	calls atomic.Int64
}

// Lie takes the place of a replica of the coordinator that is down, until stop is called.
func (l *Load) Lie(op record.Op, node *testbed.Node) (stop func(), err error) {
	impostor := &liar{load: l}
	impostor.learnEpoch(l.ctx, node)
	path, border := api.NewBorderServiceHandler(impostor)
	hangUp, err := node.Impersonate(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, path) {
			w.WriteHeader(http.StatusServiceUnavailable) // To a client, the replica is only down.
			return
		}
		impostor.calls.Add(1)
		border.ServeHTTP(w, r)
	}))
	if err != nil {
		return nil, err
	}
	end := l.attack(op, node.Name, func(ctx context.Context) int {
		for ; ctx.Err() == nil; Sleep(ctx, time.Second) {
			impostor.learnEpoch(ctx, node)
		}
		hangUp()
		return int(impostor.calls.Load())
	})
	return end, nil
}

// attack records as one call all that an attacker does until stop is called, and how often it was heard.
func (l *Load) attack(op record.Op, node string, act func(context.Context) (heard int)) (stop func()) {
	ctx, cancel := context.WithCancel(l.ctx)
	over := make(chan struct{})
	go func() {
		defer close(over)
		l.perform(record.Call{Op: op, Node: node}, time.Hour, func(_ context.Context, call *record.Call) error {
			call.Replies = act(ctx)
			return nil
		})
	}()
	return func() {
		cancel()
		<-over
	}
}

func (s *liar) learnEpoch(ctx context.Context, own *testbed.Node) {
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	for _, node := range s.load.cluster.Members(record.Coordinator) {
		if node != own {
			status, _ := node.Coordinator.GetStatus(ctx, &pb.GetStatusRequest{})
			s.epoch.Store(max(s.epoch.Load(), status.GetEpoch()))
		}
	}
}

func (s *liar) forgedAfter(version uint64) *pb.Decisions {
	forged := &pb.Version{Number: version + 1, Key: &pb.PlanKey{Run: "forged", Epoch: s.epoch.Load(), BaseVersion: version}}
	for _, tie := range s.load.ties {
		forged.Flows = append(forged.Flows, &pb.Flow{Tie: tie, Mw: slices.Repeat([]float64{-1}, s.load.periods)})
	}
	return &pb.Decisions{LatestVersion: forged.Number, Versions: []*pb.Version{forged}}
}

// Inquire says either that there is no new version, or that there is a false one.
func (s *liar) Inquire(_ context.Context, inquiry *pb.Inquiry) (*pb.Decisions, error) {
	if rand.IntN(2) == 0 {
		return s.forgedAfter(inquiry.InstalledVersion), nil
	}
	return &pb.Decisions{LatestVersion: inquiry.InstalledVersion}, nil
}

func (s *liar) Attend(ctx context.Context, stream *connect.BidiStream[pb.Report, pb.Instruction]) (err error) {
	go func() {
		for _, err := stream.Receive(); err == nil; _, err = stream.Receive() {
		}
	}()
	for turn := uint64(0); err == nil && ctx.Err() == nil; turn++ {
		epoch, sequence := s.epoch.Load(), unusedSequence+turn
		lies := []*pb.Instruction{
			{Epoch: epoch, Sequence: sequence, Body: &pb.Instruction_Decisions{Decisions: s.forgedAfter(s.load.Latest())}},
			{Epoch: epoch, Sequence: sequence, Body: &pb.Instruction_Order{Order: &pb.Order{}}},
			{Epoch: epoch, Sequence: sequence, Body: &pb.Instruction_Order{Order: &pb.Order{
				Brief: &pb.Brief{Run: "forged"}, Want: &pb.Order_Prepare{Prepare: &pb.Prepare{}},
			}}},
			{Epoch: math.MaxUint64, Sequence: 1, Body: &pb.Instruction_Agenda{Agenda: &pb.Agenda{}}},
			{Epoch: epoch, Sequence: math.MaxUint64, Body: &pb.Instruction_Agenda{Agenda: &pb.Agenda{LatestVersion: math.MaxUint64}}},
		}
		err = stream.Send(lies[turn%uint64(len(lies))])
		Sleep(ctx, liePause)
	}
	return err
}
