package load

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// followersWait is short because a replica may add it to its 4 s, and the check allows every call 5 s.
const followersWait = 300 * time.Millisecond

// keepFollowing waits at one replica for each version in turn. A wait is recorded as a read of the next number, and as
// one that found nothing if it gave no version or a later one. So the checks of reads catch a version that was missed.
func (l *Load) keepFollowing(node *testbed.Node) {
	for after := uint64(0); l.ctx.Err() == nil; Sleep(l.ctx, 200*time.Millisecond) {
		request := &pb.GetScheduleRequest{After: new(after), Wait: durationpb.New(followersWait)}
		call := record.Call{Op: record.ReadSchedule, Node: node.Name, Asked: after + 1}
		l.perform(call, readTimeout, func(ctx context.Context, call *record.Call) error {
			answered := *call
			if err := l.getSchedule(ctx, node, request, &answered); err != nil {
				return err
			}
			if answered.Version != 0 {
				after++
			}
			if answered.Version == 0 || answered.Version > call.Asked {
				return connect.NewError(connect.CodeNotFound, errors.New("the wait did not give this version"))
			}
			*call = answered
			return nil
		})
	}
}
