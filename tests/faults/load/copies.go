package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// lateCopies records a tie's outage, ends it, and records it again. Then the request that ended it arrives
// once more, as a first attempt does that the network has held up. The outage must stay in force.
// It is the only dispatcher who changes ties, since a request that another has overtaken is rightly rejected.
var lateCopies = dispatcher{"late copies", 8 * time.Second, func(l *Load, random *rand.Rand, _ record.Request) {
	period := 2 * l.day.Length / time.Duration(l.periods)
	begins := record.Now().Add(Between(random, 2*period, 4*period)).Truncate(time.Millisecond)
	outage := record.Outage{Name: Pick(random, l.ties), Span: record.Span{Start: begins, End: begins.Add(period)}}
	outages := []*pb.TieOutage{{Tie: outage.Name, From: timestamppb.New(outage.Start), Until: timestamppb.New(outage.End)}}
	send := func(op record.Op, request *pb.ChangeTieOutagesRequest) {
		l.atAny(record.Coordinator, record.Call{Op: op, Outage: outage}, func(ctx context.Context, node *testbed.Node, _ *record.Call) error {
			_, err := node.Coordinator.ChangeTieOutages(ctx, request)
			return err
		})
	}
	send(record.BeginOutage, &pb.ChangeTieOutagesRequest{Add: outages, Ticket: l.ticket()})
	ending := &pb.ChangeTieOutagesRequest{Remove: outages, Ticket: l.ticket()}
	send(record.EndOutage, ending)
	send(record.BeginOutage, &pb.ChangeTieOutagesRequest{Add: outages, Ticket: l.ticket()})
	Sleep(l.ctx, Between(random, 0, 4*time.Second))
	send(record.LateCopy, ending)
}}

// ticket is for one change at the coordinator, as docs/programming.md describes.
func (l *Load) ticket() *pb.Ticket {
	ticket := &pb.Ticket{Id: fmt.Sprintf("%032x", rand.Uint64())}
	l.atAny(record.Coordinator, record.Call{Op: record.ReadMark}, func(ctx context.Context, node *testbed.Node, _ *record.Call) error {
		reply, err := node.Coordinator.ListTieOutages(ctx, &pb.ListTieOutagesRequest{})
		ticket.Mark = reply.GetMark()
		return err
	})
	return ticket
}
