package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/pool"
	"tieline/internal/protocol/publish"
)

const (
	firstRenewal = 20 * ms
	renewEvery   = 500 * ms
	seats        = 3
	// After a publishing call, a what-if's keeps the worker for at least this part of that call's time.
	restDivisor = 16
	longestRest = 400 * ms
)

// worker does what the Python worker does, with a toy for a solver.
type worker struct {
	process
	world     *world
	group     *group
	solveTime time.Duration
	// scenarioTimes takes its place for some scenarios.
	scenarioTimes map[string]time.Duration
	// restartTime is how long it is gone after it has been recalled from a job.
	restartTime time.Duration
	// coldStarts counts the runs that it has taken up.
	coldStarts int
	// started has the jobs that it has begun to solve.
	started             []*pb.Job
	publishing, whatIfs lane
	// whatIfsOpen is what the gateway last said, and servesWhatIfs whether their lane is running.
	whatIfsOpen, servesWhatIfs bool
	// publishedFor sums the publishing calls that have ended. The latest began at publishingSince.
	publishedFor, publishingSince, restsUntil time.Duration
	// solving is the id of the job that it is working on, if any.
	solving string
	// tamper, unless nil, may change a result.
	tamper func(*pb.FinishJobRequest)
	inputs map[string]*pb.GetInputsResponse
}

// lane takes a worker's jobs of one kind.
type lane struct {
	whatIf, busy bool
	// warm has the runs that it holds in memory.
	warm []string
}

func (w *world) hire(g *group, solveTime time.Duration) *worker {
	name := fmt.Sprintf("%s-worker-%d", g.area, len(w.workers))
	hired := &worker{process: process{name: name}, world: w, group: g, solveTime: solveTime, inputs: map[string]*pb.GetInputsResponse{}}
	hired.whatIfs.whatIf = true
	w.workers = append(w.workers, hired)
	w.spawn(&hired.process, hired.serve)
	return hired
}

func (w *world) replace(old *worker, after time.Duration) {
	if !old.dead {
		w.logf("%s dies", old.name)
		old.dead = true
		w.after(after, nil, func() { w.hire(old.group, old.solveTime) })
	}
}

func (k *worker) serve() {
	for {
		job := k.take(&k.publishing)
		if k.whatIfsOpen && !k.servesWhatIfs {
			k.servesWhatIfs = true
			k.world.spawn(&k.process, k.serveWhatIfs)
		}
		if job != nil {
			k.solve(&k.publishing, job)
		}
	}
}

func (k *worker) serveWhatIfs() {
	for k.whatIfsOpen {
		if job := k.take(&k.whatIfs); job != nil {
			k.solve(&k.whatIfs, job)
		}
	}
	k.servesWhatIfs = false
}

// clock stands still for the what-ifs during a publishing call.
func (k *worker) clock(in *lane) time.Duration {
	switch {
	case !in.whatIf:
		return k.world.now
	case k.publishing.busy:
		return k.publishingSince - k.publishedFor
	}
	return k.world.now - k.publishedFor
}

// dial reaches one of the processes that believe they lead, rightly or not, or returns nil.
func (k *worker) dial() *gateway.Leader {
	w := k.world
	w.sleep(w.latency())
	if len(k.group.leaders) > 0 {
		if l := pick(&w.scheduler, k.group.leaders...); !l.dead && !w.paused(&l.process) && l.gateway != nil && w.mesh.call(k, l) && !l.dead {
			return l.gateway
		}
	}
	w.sleep(100 * ms)
	return nil
}

func (k *worker) take(in *lane) (job *pb.Job) {
	w, l := k.world, k.dial()
	if l == nil {
		return nil
	}
	wake := w.alarm(w.running)
	request := &pb.TakeJobRequest{Seats: seats, WarmRuns: in.warm, KnowsOfWhatIfs: k.whatIfsOpen}
	call := l.Await(pool.Lane(k.name, in.whatIf), request, func(reply *pb.TakeJobResponse) {
		job, in.warm = reply.Job, slices.DeleteFunc(slices.Clone(in.warm), func(run string) bool {
			return run != reply.Job.GetRun() && !slices.Contains(reply.KeepWarm, run)
		})
		if !in.whatIf {
			k.whatIfsOpen = reply.WhatIfsOpen
		}
		wake(w.latency())
	})
	w.sleep(time.Second)
	call.Expire()
	return job
}

// work lets time pass, and reports whether the worker was left alone for all of it.
func (k *worker) work(in *lane, job *pb.Job, left time.Duration) bool {
	w, recalled := k.world, false
	if !in.whatIf {
		if k.whatIfs.busy && w.now < k.restsUntil {
			w.sleep(min(k.restsUntil-w.now, longestRest))
		}
		k.publishingSince = w.now
		defer func() {
			took := w.now - k.publishingSince
			k.publishedFor, k.restsUntil = k.publishedFor+took, w.now+took/restDivisor
		}()
	}
	end := k.clock(in) + left
	k.solving, in.busy = job.Id, true
	defer func() { k.solving, in.busy = "", false }()
	w.sleep(min(left, firstRenewal))
	for !recalled && k.clock(in) < end {
		if l := k.dial(); l != nil && k.clock(in) < end {
			wake := w.alarm(w.running)
			call := l.Renew(pool.Lane(k.name, in.whatIf), job.Id, func() {
				recalled = true
				wake(w.latency())
			})
			w.sleep(min(end-k.clock(in), renewEvery))
			call.Expire()
		}
	}
	return !recalled
}

func (k *worker) solve(in *lane, job *pb.Job) {
	w, inputs := k.world, k.getInputs(job)
	if inputs == nil {
		return
	}
	k.started = append(k.started, job)
	takes := cmp.Or(k.scenarioTimes[inputs.Brief.Scenario], k.solveTime)
	if !slices.Contains(in.warm, job.Run) {
		in.warm, k.coldStarts = append(in.warm, job.Run), k.coldStarts+1
	}
	if !k.work(in, job, takes) {
		if k.restartTime > 0 {
			w.sleep(k.restartTime)
		}
		return
	}
	result := k.result(inputs, job)
	w.promises.solved(inputs, job, result)
	for l := k.dial(); l == nil || l.Finish(pool.Lane(k.name, in.whatIf), result) != nil; l = k.dial() {
		w.sleep(100 * ms)
	}
}

func (k *worker) getInputs(job *pb.Job) *pb.GetInputsResponse {
	for k.inputs[job.Inputs] == nil {
		l := k.dial()
		if l == nil {
			continue
		}
		read, err := l.Inputs(&pb.GetInputsRequest{Run: job.Run, Inputs: job.Inputs})
		if err == nil {
			k.inputs[job.Inputs], err = read(ctx)
		}
		if errors.Is(err, publish.ErrNotFound) {
			return nil
		} else if err != nil {
			k.world.sleep(100 * ms)
		}
	}
	return k.inputs[job.Inputs]
}

// result is as indiscreet as a worker can be: it puts the area's file wherever there is room.
func (k *worker) result(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
	result := k.world.solver(inputs, job)
	if k.world.chance(k.world.weather.solverErrors) {
		failed := &pb.Answer{Status: pb.Answer_STATUS_SOLVER_FAILED}
		result = &pb.FinishJobRequest{Job: job.Id, Answer: failed, Failure: string(inputs.AreaJson)}
	}
	const unknownField = 999
	smuggled := protowire.AppendBytes(protowire.AppendTag(nil, unknownField, protowire.BytesType), inputs.AreaJson)
	result.Answer.ProtoReflect().SetUnknown(smuggled)
	if k.tamper != nil {
		k.tamper(result)
	}
	return result
}
