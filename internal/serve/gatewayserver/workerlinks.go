package gatewayserver

import (
	"context"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/identity"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/placement"
)

// Probe times the round trip from one reply to the worker's next call, since a gateway never dials a
// worker. It holds each call until the next probe is due.
func (ls *leadership) Probe(ctx context.Context, request *pb.ProbeRequest) (*pb.ProbeResponse, error) {
	worker := identity.FromContext(ctx).Name
	ls.noteProbe(worker, true) // Also after a call that timed out, as all may on an overloaded machine.
	if request.FollowsReply {
		ls.workerLinks.Answered(worker, request.HasProgram)
		resting, stop := ls.questions.UntilAsked(ctx)
		defer stop()
		if ls.workerLinks.Rest(resting, worker, placement.Links.WorkerPause); ctx.Err() != nil {
			ls.noteProbe(worker, false)
		}
	}
	ls.workerLinks.Sent(worker)
	return &pb.ProbeResponse{HasQuestion: ls.questions.NeedsWorker()}, nil
}

// plansByProgram says whether any worker that is in touch with this replica has a program.
func (ls *leadership) plansByProgram() bool {
	return slices.Contains(ls.workerLinks.Answers(), true)
}

// noteProbe tells the leader, if this replica has one.
func (ls *leadership) noteProbe(worker string, connected bool) {
	_ = ls.current.Load().do(func(l *gateway.Leader) error {
		l.Probed(worker, connected)
		return nil
	})
}
