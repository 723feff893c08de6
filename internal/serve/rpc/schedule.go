package rpc

import (
	"context"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/protocol/publish/archive"
)

// Watcher signals as a watch begins, and after each write under its prefix.
type Watcher interface {
	Watch(ctx context.Context, prefix string) <-chan struct{}
}

// GetSchedule serves that call for either kind of group.
func GetSchedule(ctx context.Context, versions archive.Versions, w Watcher, request *pb.GetScheduleRequest) (*pb.GetScheduleResponse, error) {
	switch {
	case request.After != nil && (request.Version != 0 || request.InForce):
		return nil, machine.InputErrorf("after: cannot go with version or in_force")
	case request.After == nil && request.Wait != nil:
		return nil, machine.InputErrorf("wait: needs after, the last version that you have")
	case request.After == nil:
		schedule, err := versions.Schedule(ctx, request.Version)
		return &pb.GetScheduleResponse{Schedule: schedule}, err
	}
	waiting, cancel := context.WithTimeout(ctx, Wait(request))
	defer cancel()
	for changed := w.Watch(waiting, versions.CountKey()); ; {
		last := waiting.Err() != nil
		schedule, err := archive.Next(ctx, versions, *request.After)
		if err != nil || schedule != nil || last {
			return &pb.GetScheduleResponse{Schedule: schedule}, err
		}
		select {
		case <-changed:
		case <-waiting.Done():
		}
	}
}
