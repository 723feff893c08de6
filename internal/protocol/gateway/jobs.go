package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/pool"
	"tieline/internal/protocol/publish"
)

// ErrNotBriefed means that a new leader cannot tell yet whether a worker's job is still wanted.
var ErrNotBriefed = errors.New("the gateway has yet to hear the coordinator's orders")

// Await says that a worker has no job and waits for one.
func (l *Leader) Await(worker string, request *pb.TakeJobRequest, deliver func(*pb.TakeJobResponse)) pool.Call {
	return l.pool.Await(worker, request, deliver)
}

// Renew says that a worker is still solving a job. If it is to stop, now or before the call ends,
// recall is called.
func (l *Leader) Renew(worker, job string, recall func()) pool.Call {
	if _, b, err := l.owner(job); err != nil || b != nil || l.isReplan(job) {
		return l.pool.Renew(worker, job, recall)
	}
	l.pool.Release(worker, job)
	recall()
	return pool.Call{}
}

// Finish takes a worker's result, if its job is still wanted. It does not matter whose lease it is.
func (l *Leader) Finish(worker string, request *pb.FinishJobRequest) error {
	if l.isReplan(request.Job) {
		l.pool.Finish(l.standing.replan.pooled, worker)
		l.finishReplan(request)
	}
	r, b, err := l.owner(request.Job)
	if err != nil {
		l.pool.Renew(worker, request.Job, nil)
		return err
	}
	if b != nil && b.tail.isOpen() {
		l.pool.Finish(b.pooled, worker)
		b.tail.finish(request)
		l.advance(r)
	} else if b != nil {
		l.pool.Finish(b.pooled, worker)
		l.finish(r, b, storable(request))
	}
	l.pool.Release(worker, request.Job)
	return nil
}

// storable replaces a result that the store could never take, which would be retried for ever.
func storable(request *pb.FinishJobRequest) *pb.FinishJobRequest {
	const planShrinks = 2 // JSON numbers compress at least this many times.
	// The state and the plan are stored with the answer, and later the plan with its sources.
	if plan := len(request.PlanJson) / planShrinks; plan <= store.MaxChangeBytes/2 && len(request.State)+plan <= store.MaxChangeBytes*3/4 {
		return request
	}
	return &pb.FinishJobRequest{
		Answer:  &pb.Answer{Status: pb.Answer_STATUS_SOLVER_FAILED},
		Failure: fmt.Sprintf("a state of %d bytes and a plan of %d are too large to store", len(request.State), len(request.PlanJson)),
	}
}

func (l *Leader) isReplan(job string) bool { return job != "" && job == l.replanJob().GetId() }

// owner returns the run and the branch that want a job solved, or nil if none does.
func (l *Leader) owner(job string) (*run, *branch, error) {
	id, _, _ := strings.Cut(job, "/")
	number, _ := strconv.ParseUint(job[strings.LastIndex(job, "/")+1:], 10, 32)
	var b *branch
	r := l.find(id)
	if r != nil {
		b = r.branch(uint32(number))
	}
	switch {
	case b != nil && (b.solving != nil && jobOf(b.solving) == job || b.tail.isOpen() && b.tail.Id == job):
		return r, b, nil
	case id == replanRun, b != nil && b.tail.isOpen():
	case l.agenda == nil, b == nil && lists(l.agenda.GetAgenda(), id, uint32(number)),
		b != nil && b.unanswered() && b.solving == nil && b.finished == nil:
		// An earlier leader gave the job out, and this one has yet to get its order, or is still reading the run.
		return nil, nil, ErrNotBriefed
	}
	return nil, nil, nil
}

// Inputs returns the read, too slow to be part of an event, that gives a job's inputs.
func (l *Leader) Inputs(request *pb.GetInputsRequest) (func(context.Context) (*pb.GetInputsResponse, error), error) {
	r := l.find(request.Run)
	switch {
	case l.replanJob() != nil && l.replanJob().Inputs == request.Inputs:
		return l.replanInputs(), nil
	case request.Run == replanRun:
	case r != nil && r.admitted != nil && InputsName(r.admitted, r.files) == request.Inputs:
		brief := r.admitted // The latest order's brief may have yet to be checked.
		return func(ctx context.Context) (*pb.GetInputsResponse, error) {
			return readInputs(ctx, l.Area, l.Name, brief)
		}, nil
	case l.agenda == nil, r != nil && r.admitted == nil && slices.ContainsFunc(r.branches, (*branch).unanswered):
		return nil, ErrNotBriefed
	}
	return nil, fmt.Errorf("inputs %q: %w", request.Inputs, publish.ErrNotFound)
}

// AnswersAWhatIf reports whether a report that is being sent is the reply to a what-if's order.
func (l *Leader) AnswersAWhatIf(report *pb.Report) bool {
	return slices.ContainsFunc(l.runs, func(r *run) bool {
		return r.brief().GetWhatIf() && slices.ContainsFunc(r.branches, func(b *branch) bool { return b.reply == report })
	})
}

// Workers returns the names of the workers that have been heard from lately.
func (l *Leader) Workers() []string { return l.pool.Workers() }

// Probed says that a worker has answered a probe, or that its connection has broken.
func (l *Leader) Probed(worker string, connected bool) { l.pool.Probed(worker, connected) }

// lacksWorkers reports that no worker is in touch, once they have had the time to find a new leader.
func (l *Leader) lacksWorkers() bool {
	const timeToFind = 1500 * time.Millisecond
	return !l.began.IsZero() && l.Host.Now().Sub(l.began) > timeToFind && !l.pool.AnyPresent()
}

// LatestVersion returns the latest version that the coordinator has announced, or 0.
func (l *Leader) LatestVersion() uint64 { return l.agenda.GetAgenda().GetLatestVersion() }

// Stats counts the runs, workers and jobs, for monitoring.
func (l *Leader) Stats() pool.Stats { return l.pool.Stats() }
