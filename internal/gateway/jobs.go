package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/publish"
	"tieline/internal/store"
)

// ErrNotBriefed means that a new leader cannot tell yet whether a worker's job is still wanted.
var ErrNotBriefed = errors.New("the gateway has yet to hear the coordinator's orders")

// Await says that a worker has no job and waits for one. The function that it returns is the event
// of the worker giving up.
func (l *Leader) Await(worker string, deliver func(*pb.Job)) (giveUp func()) {
	w := l.pool.hear(worker, "")
	w.deliver = deliver
	w.waits++
	wait := w.waits
	l.pool.dispatch()
	return func() {
		if w.waits == wait && w.deliver != nil {
			l.pool.hear(worker, "")
		}
	}
}

// Renew says that a worker is still solving a job, and reports whether it should go on.
func (l *Leader) Renew(worker, job string) bool {
	r, err := l.owner(job)
	if err == nil && (r == nil || r.claim.whatIf && l.pool.short()) {
		l.pool.release(worker, job)
		return false
	}
	l.pool.hear(worker, job)
	return true
}

// Finish takes a worker's result, if its job is still wanted. It does not matter whose lease it is.
func (l *Leader) Finish(worker string, request *pb.FinishJobRequest) error {
	r, err := l.owner(request.Job)
	if err != nil {
		l.pool.hear(worker, request.Job)
		return err
	}
	if w := l.pool.release(worker, request.Job); r != nil {
		r.claim.warm = w
		l.finish(r, storable(request))
	}
	return nil
}

// storable replaces a result that the store could never take, which would be retried for ever.
func storable(request *pb.FinishJobRequest) *pb.FinishJobRequest {
	const planShrinks = 2 // JSON numbers compress at least this many times.
	if len(request.State)+len(request.PlanJson)/planShrinks <= store.MaxChangeBytes/2 {
		return request
	}
	return &pb.FinishJobRequest{
		Answer:  &pb.Answer{Status: pb.Answer_STATUS_SOLVER_FAILED},
		Failure: fmt.Sprintf("a state of %d bytes and a plan of %d are too large to store", len(request.State), len(request.PlanJson)),
	}
}

// owner returns the run that wants a job solved, or nil if none does.
func (l *Leader) owner(job string) (*run, error) {
	id, _, _ := strings.Cut(job, "/")
	r := l.find(id)
	switch {
	case r != nil && r.solving != nil && r.solving.Job == job:
		return r, nil
	case l.agenda == nil, r != nil && r.reply == nil && r.solving == nil && r.finished == nil:
		// An earlier leader gave the job out, and this one is still reading the run.
		return nil, ErrNotBriefed
	}
	return nil, nil
}

// Inputs returns the read, too slow to be part of an event, that gives a job's inputs.
func (l *Leader) Inputs(request *pb.GetInputsRequest) (func(context.Context) (*pb.GetInputsResponse, error), error) {
	r := l.find(request.Run)
	switch {
	case r != nil && inputsName(r.order.GetOrder().Brief) == request.Inputs:
		brief := r.order.GetOrder().Brief
		return func(ctx context.Context) (*pb.GetInputsResponse, error) {
			return readInputs(ctx, l.Area, l.Name, brief)
		}, nil
	case l.agenda == nil:
		return nil, ErrNotBriefed
	}
	return nil, fmt.Errorf("inputs %q: %w", request.Inputs, publish.ErrNotFound)
}

// Workers returns the names of the workers that have been heard from lately.
func (l *Leader) Workers() (names []string) {
	for _, w := range l.pool.live() {
		names = append(names, w.name)
	}
	return names
}
