package load

import (
	"context"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

const (
	// intruders is how many of each kind attack each replica at once.
	intruders = 8
	// forgeryPause keeps a flood from starving the clients on the same machine.
	forgeryPause = 2 * time.Millisecond
)

// Intrude attacks every replica of the cluster's coordinator, with the keys of an area that is admitted but in
// no grid. It forges the replies of the real areas, and asks for all that they may see.
func (l *Load) Intrude(length time.Duration) {
	ctx, cancel := context.WithTimeout(l.ctx, length)
	defer cancel()
	fault := record.Fault{Span: record.Span{Start: record.Now()}, Kind: "hostile gateway"}
	var attacks sync.WaitGroup
	for _, node := range l.cluster.Members(record.Coordinator) {
		attacks.Go(func() {
			l.perform(record.Call{Op: record.Intrude, Node: node.Name}, 2*length, func(_ context.Context, call *record.Call) error {
				l.intrudeAt(ctx, node, call)
				return nil
			})
		})
	}
	attacks.Wait()
	fault.End = record.Now()
	l.log.Add(record.Entry{Fault: &fault})
}

// loot is what the intruders at one replica have been told.
type loot struct {
	mu   sync.Mutex
	call *record.Call
}

func (s *loot) add(order *pb.Order, decisions *pb.Decisions) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.call.Replies++
	if order != nil {
		s.call.Shown = append(s.call.Shown, "an order of "+order.GetBrief().GetRun())
	}
	for _, version := range decisions.GetVersions() {
		for _, flow := range version.Flows {
			s.call.Shown = append(s.call.Shown, flow.Tie)
		}
	}
	s.call.Shown = slices.Compact(slices.Sorted(slices.Values(s.call.Shown)))
}

func (l *Load) intrudeAt(ctx context.Context, node *testbed.Node, call *record.Call) {
	var attackers sync.WaitGroup
	found := &loot{call: call}
	for i := range intruders {
		keys := l.cluster.Holder(record.Coordinator, filepath.Join(l.cluster.Dir, testbed.Stranger), "node")
		border := api.NewBorderServiceClient(keys, node.URL)
		attackers.Go(func() {
			for ; ctx.Err() == nil; Sleep(ctx, retryPause) {
				forge(ctx, border, i%2 == 0, found)
			}
		})
		attackers.Go(func() {
			for ; ctx.Err() == nil; Sleep(ctx, forgeryPause) {
				if decisions, err := border.Inquire(ctx, &pb.Inquiry{Leaving: i%2 == 0}); err == nil {
					found.add(nil, decisions)
				}
			}
		})
	}
	attackers.Wait()
}

// forge replies to the orders whose numbers are near the last that it has seen, which are other areas'.
func forge(ctx context.Context, border api.BorderServiceClient, relayed bool, found *loot) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	open := border.Attend
	if relayed {
		open = border.Relay
	}
	stream, err := open(ctx)
	if err != nil {
		return
	}
	var mu sync.Mutex
	var listener sync.WaitGroup
	last := &pb.Instruction{}
	listener.Go(func() {
		defer cancel()
		for instruction, err := stream.Receive(); err == nil; instruction, err = stream.Receive() {
			found.add(instruction.GetOrder(), instruction.GetDecisions())
			mu.Lock()
			last = instruction
			mu.Unlock()
		}
	})
	for ; err == nil && ctx.Err() == nil; Sleep(ctx, forgeryPause) {
		report := forgery()
		mu.Lock()
		report.Epoch, report.Sequence = last.Epoch+uint64(rand.IntN(20)/19), last.Sequence+uint64(rand.IntN(200)-50)
		mu.Unlock()
		err = stream.Send(report)
	}
	cancel()
	_, _ = stream.CloseRequest(), stream.CloseResponse()
	listener.Wait()
}

func forgery() *pb.Report {
	table := slices.Repeat([]float64{[]float64{0, 1e300, math.NaN()}[rand.IntN(3)]}, 48*rand.IntN(7))
	reports := []*pb.Report{
		{Body: &pb.Report_Answer{Answer: &pb.Answer{Status: pb.Answer_Status(rand.IntN(8)), ExportsMw: table, Multipliers: table}}},
		{Body: &pb.Report_Vote{Vote: pb.Vote(rand.IntN(23))}},
		{Body: &pb.Report_Decline{Decline: &pb.Decline{Cause: pb.Decline_Cause(rand.IntN(11)), Tie: rand.Uint32()}}},
		{Body: &pb.Report_Receipt{Receipt: &pb.Receipt{Ahead: true, NoWorker: true, FilesUnconfirmed: true, Upgrade: pb.Receipt_UPGRADE_GATEWAY}}},
		{Body: &pb.Report_Recollection{Recollection: &pb.Recollection{HighestEpoch: math.MaxUint64, InstalledVersion: math.MaxUint64}}},
	}
	return reports[rand.IntN(len(reports))]
}
