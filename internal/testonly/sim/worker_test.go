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
	"tieline/internal/protocol/publish"
)

const (
	firstRenewal = 20 * ms
	renewEvery   = 500 * ms
	seats        = 3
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
	// warm has the runs that it holds in memory, and coldStarts counts those that it has taken up.
	warm       []string
	coldStarts int
	// started has the jobs that it has begun to solve.
	started []*pb.Job
	// sliceEnds has the end of each time slice that it has been told of.
	sliceEnds []time.Duration
	// solving is the id of the job that it is working on, if any.
	solving string
	// tamper, unless nil, may change a result.
	tamper func(*pb.FinishJobRequest)
	inputs map[string]*pb.GetInputsResponse
}

func (w *world) hire(g *group, solveTime time.Duration) *worker {
	name := fmt.Sprintf("%s-worker-%d", g.area, len(w.workers))
	hired := &worker{process: process{name: name}, world: w, group: g, solveTime: solveTime, inputs: map[string]*pb.GetInputsResponse{}}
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
		if job := k.take(); job != nil {
			k.solve(job)
		}
	}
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

func (k *worker) take() (job *pb.Job) {
	w, l := k.world, k.dial()
	if l == nil {
		return nil
	}
	wake := w.alarm(w.running)
	call := l.Await(k.name, &pb.TakeJobRequest{Seats: seats, WarmRuns: k.warm}, func(reply *pb.TakeJobResponse) {
		job, k.warm = reply.Job, slices.DeleteFunc(slices.Clone(k.warm), func(run string) bool {
			return run != reply.Job.GetRun() && !slices.Contains(reply.KeepWarm, run)
		})
		if reply.SliceLeftS > 0 {
			k.sliceEnds = append(k.sliceEnds, (w.now + time.Duration(reply.SliceLeftS*float64(time.Second))).Round(ms))
		}
		wake(w.latency())
	})
	w.sleep(time.Second)
	call.Expire()
	return job
}

// work lets time pass, and reports whether the worker was left alone for all of it.
func (k *worker) work(job *pb.Job, left time.Duration) bool {
	w, recalled := k.world, false
	end := w.now + left
	k.solving = job.Id
	defer func() { k.solving = "" }()
	w.sleep(min(left, firstRenewal))
	for !recalled && w.now < end {
		if l := k.dial(); l != nil && w.now < end {
			wake := w.alarm(w.running)
			call := l.Renew(k.name, job.Id, func() {
				recalled = true
				wake(w.latency())
			})
			w.sleep(min(end-w.now, renewEvery))
			call.Expire()
		}
	}
	return !recalled
}

func (k *worker) solve(job *pb.Job) {
	w, inputs := k.world, k.getInputs(job)
	if inputs == nil {
		return
	}
	k.started = append(k.started, job)
	takes := cmp.Or(k.scenarioTimes[inputs.Brief.Scenario], k.solveTime)
	if !slices.Contains(k.warm, job.Run) {
		k.warm, k.coldStarts = append(k.warm, job.Run), k.coldStarts+1
	}
	if !k.work(job, takes) {
		if k.restartTime > 0 {
			w.sleep(k.restartTime)
		}
		return
	}
	result := k.result(inputs, job)
	w.promises.solved(inputs, result)
	for l := k.dial(); l == nil || l.Finish(k.name, result) != nil; l = k.dial() {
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
