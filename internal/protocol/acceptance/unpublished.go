package acceptance

import (
	"context"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish/participant"
)

// CapUnpublished sets the cap on publishing runs that have no version, or with nil lifts it.
func CapUnpublished(ctx context.Context, s store.Store, limit *pb.WhatIfCap) (*pb.Acceptance, error) {
	if limit != nil && limit.Most == 0 {
		return nil, machine.InputErrorf("most: must be at least 1, since a run counts until it has a version")
	}
	return setCap(ctx, s, "runs without a version", limit, func(accepted *pb.Acceptance) { accepted.UnpublishedCap = limit })
}

// countUnpublished counts a publishing run as it begins, if the cap has room. Installing its version takes that back.
func (a *admission) countUnpublished(ctx context.Context) (*Objection, error) {
	limit := a.accepted.GetUnpublishedCap()
	if limit == nil || a.entry.Limits != nil {
		return nil, nil
	}
	var counted []*pb.AnsweredRun
	if err := store.Read(ctx, a.area.Store, store.All(store.Under(participant.UnpublishedPrefix), &counted)); err != nil {
		return nil, err
	}
	var expired []store.Span
	for _, run := range counted {
		if !stillCounts(limit, run.Received.AsTime(), a.now) {
			expired = append(expired, store.Key(participant.UnpublishedPrefix+run.Run))
		}
	}
	open, err := a.openRuns(ctx, counted)
	if err != nil {
		return nil, err
	}
	if len(counted)-len(expired)-open >= int(limit.Most) {
		return object(pb.Decline_CAUSE_UNPUBLISHED_CAP, 0, "the cap of %d runs without a version in %v has been reached", limit.Most, limit.Per.AsDuration()), nil
	}
	a.change.Delete = expired[:min(len(expired), mostExpiredAtOnce)]
	a.change.Put = append(a.change.Put, store.Record(participant.UnpublishedPrefix+a.entry.Run, &pb.AnsweredRun{Run: a.entry.Run, Received: timestamppb.New(a.now)}))
	return nil, nil
}

// openRuns counts those that a foreseen run would wait for. They may yet give a version.
func (a *admission) openRuns(ctx context.Context, counted []*pb.AnsweredRun) (open int, err error) {
	for _, run := range counted {
		var joined bool
		if a.isForeseen && err == nil && stillCounts(a.accepted.UnpublishedCap, run.Received.AsTime(), a.now) {
			err = store.Read(ctx, a.area.Store, store.Has(numberKey(run.Run), &joined))
		}
		if joined {
			open++
		}
	}
	return open, err
}

// mostExpiredAtOnce keeps a write within the store's limit on operations.
const mostExpiredAtOnce = 16
