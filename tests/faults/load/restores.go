package load

import (
	"context"
	"fmt"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// AwaitReply returns the moment that a client has a reply of some kind.
func (l *Load) AwaitReply(wanted func(record.Call) bool) error {
	heard := make(chan struct{}, 1)
	listen := func(call record.Call) {
		if wanted(call) && len(heard) == 0 { // One call is noticed at a time.
			heard <- struct{}{}
		}
	}
	l.listener.Store(&listen)
	defer l.listener.Store(nil)
	select {
	case <-heard:
		return nil
	case <-time.After(l.patience):
		return fmt.Errorf("no run came as far as a story needs within %s", l.patience)
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
}

// Confirm lets a restored coordinator publish again. From now on, the clients know that it may have forgotten runs.
func (l *Load) Confirm() {
	l.restored.Store(true)
	l.atAny(record.Coordinator, record.Call{Op: record.Confirm}, func(ctx context.Context, node *testbed.Node, _ *record.Call) error {
		_, err := node.Coordinator.ConfirmFiles(ctx, &pb.ConfirmFilesRequest{})
		return err
	})
}
