package load

import (
	"context"
	"fmt"
	"sync"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// readLogs asks every replica for its audit log, and every gateway for the runs that it has answered.
func (l *Load) readLogs() {
	var reads sync.WaitGroup
	for _, node := range l.cluster.Replicas() {
		reads.Go(func() {
			if l.readLines(node, record.ReadAudit, auditLines); node.Gateway != nil {
				l.readLines(node, record.ListAnswered, answeredLines)
			}
		})
	}
	reads.Wait()
}

func (l *Load) readLines(node *testbed.Node, op record.Op, fill func(context.Context, *testbed.Node, map[uint64]string) error) {
	l.anyOf([]*testbed.Node{node}, func(node *testbed.Node) record.Call {
		call := record.Call{Op: op, Node: node.Name, Lines: map[uint64]string{}}
		return l.perform(call, readTimeout, func(ctx context.Context, call *record.Call) error { return fill(ctx, node, call.Lines) })
	})
}

func auditLines(ctx context.Context, node *testbed.Node, lines map[uint64]string) (err error) {
	for request := (&pb.ListAuditRequest{Limit: 1000}); ; {
		var page *pb.ListAuditResponse
		if node.Gateway != nil {
			page, err = node.Gateway.ListAudit(ctx, request)
		} else {
			page, err = node.Coordinator.ListAudit(ctx, request)
		}
		for _, entry := range page.GetEntries() {
			lines[entry.Number], request.Before = fmt.Sprint(entry.At.AsTime(), " ", entry.By, ": ", entry.Text), entry.Number
		}
		if len(page.GetEntries()) == 0 {
			return err
		}
	}
}

func answeredLines(ctx context.Context, node *testbed.Node, lines map[uint64]string) error {
	reply, err := node.Gateway.ListAnswered(ctx, &pb.ListAnsweredRequest{Limit: everything})
	for _, run := range reply.GetRuns() {
		lines[run.Number] = run.Run
	}
	return err
}
