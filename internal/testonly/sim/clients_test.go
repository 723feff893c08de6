package sim

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish"
	"tieline/internal/testonly/toy"
)

const pollEvery = 100 * ms

// submission is a client's view of one run. It ends with an outcome or an error.
type submission struct {
	request *pb.SubmitRunRequest
	run     *pb.Run
	err     error
	done    bool
}

// dayAhead plans the whole horizon, whatever the time.
func dayAhead(deadline time.Duration) *pb.SubmitRunRequest {
	return &pb.SubmitRunRequest{Deadline: durationpb.New(deadline), RewritePast: true}
}

func intraday(deadline time.Duration) *pb.SubmitRunRequest {
	return &pb.SubmitRunRequest{Deadline: durationpb.New(deadline), FromPeriod: 1}
}

func whatIf(deadline time.Duration) *pb.SubmitRunRequest {
	return &pb.SubmitRunRequest{Deadline: durationpb.New(deadline), WhatIf: true}
}

// do runs the world until a client's calls have returned.
func (w *world) do(calls func()) {
	done := false
	w.spawn(&process{}, func() {
		calls()
		done = true
	})
	if !w.runUntil(10*time.Minute, func() bool { return done }) {
		w.promises.broken("liveness", "a client is still waiting")
	}
}

// frontend is one replica's, with that replica's clock.
func (w *world) frontend(replica *process) frontend.Frontend {
	return frontend.Frontend{Ledger: w.ledger(), Limits: w.limits, Clock: w.clocks(replica, nil).Now, Random: w.Uint64}
}

// load gives the coordinator its grid, and each area its file and its ties.
func (w *world) load() {
	w.acceptTies("", toy.Grid(w.areaNames()...))
	w.do(func() {
		errs := []error{w.frontend(&process{}).LoadGrid(ctx, toy.Grid(w.areaNames()...))}
		for _, g := range w.areas {
			errs = append(errs, w.loadArea(g))
		}
		if err := errors.Join(errs...); err != nil {
			panic(err)
		}
	})
}

// loadArea loads a new revision of an area's file.
func (w *world) loadArea(g *group) error { return w.loadAreaWith(g, "") }

func (w *world) loadAreaWith(g *group, keys string) error {
	if g.sharesOffers {
		keys += `, "share_offers": true`
	}
	if g.givesVotes {
		keys += `, "standing_vote": true`
	}
	file := fmt.Appendf(nil, `{"%s": %d%s}`, secret, w.now, keys)
	_, err := areafiles.LoadArea(w.dated(), w.anyReplica(g), g.area, &pb.LoadAreaRequest{Json: file})
	return err
}

// dated is the context of a client's change.
func (w *world) dated() context.Context {
	return audit.WithCaller(ctx, audit.Caller{Name: "operator", At: w.clock(&process{})})
}

// submit starts a client that submits a run and follows it to its outcome, through any fault.
func (w *world) submit(request *pb.SubmitRunRequest) *submission {
	s, replica := &submission{request: request}, w.newProcess("client")
	request.Key = fmt.Sprint("key-", w.Uint64())
	w.promises.gates.asked(request)
	w.spawn(&replica, func() {
		for s.err = w.follow(s, &replica); s.err != nil && !errors.As(s.err, &machine.InputError{}); s.err = w.follow(s, &replica) {
			w.tryNextReplica(&replica)
		}
		s.done = true
	})
	return s
}

func (w *world) follow(s *submission, replica *process) error {
	run, err := w.frontend(replica).Submit(ctx, s.request)
	w.refresh()
	for err == nil {
		s.run = run
		if w.promises.reported(run, replica.skew); run.Outcome != pb.Run_OUTCOME_UNSPECIFIED {
			break
		}
		w.sleep(w.upTo(2 * pollEvery))
		run, err = w.ledger().Run(ctx, run.Id)
	}
	if err == nil {
		w.read(pick(&w.scheduler, w.areas...))
	}
	return err
}

// refresh stands for the leader's watch on the ledger.
func (w *world) refresh() { w.toCoordinator(w.latency(), coordinator.Machine.Refresh) }

func (w *world) cancel(s *submission) {
	if s.run != nil {
		if run, err := w.frontend(&process{}).Cancel(ctx, s.run.Id); err == nil {
			w.promises.decided(run)
		}
		w.refresh()
	}
}

// await runs the world until the submission has ended, and returns its run.
func (w *world) await(s *submission) *pb.Run {
	if !w.runUntil(s.request.Deadline.AsDuration()+time.Minute, func() bool { return s.done }) {
		w.promises.broken("liveness", "run %v has no outcome (%v)", s.run, s.err)
	}
	return s.run
}

func (g *group) voidThrough(last uint64) bool {
	for number := uint64(1); number <= last; number++ {
		var version pb.Version
		found := g.read(store.Key(fmt.Sprintf("version/%012d", number)))
		if len(found) == 0 || proto.Unmarshal(found[0].Value, &version) != nil || !version.Void {
			return false
		}
	}
	return true
}

// read asks one of a group's replicas for the latest version.
func (w *world) read(g *group) (*pb.Schedule, error) {
	atLeast := w.promises.newestSeen
	schedule, err := w.schedule(g, 0)
	if err == nil {
		w.logf("a reader of %q sees version %d", g.area, schedule.Version)
		if schedule.Version == 0 && amnesia(w.coordinator) && g.voidThrough(atLeast) { // No schedule is left to give.
			atLeast = 0
		}
		w.promises.read(g.area, atLeast, schedule)
	} else if errors.Is(err, publish.ErrNotFound) {
		w.promises.broken(wholeVersions, "%q has lost its latest version: %v", g.area, err)
	}
	return schedule, err
}

func (w *world) schedule(g *group, version uint64) (*pb.Schedule, error) {
	if g == w.coordinator {
		return w.ledger().Schedule(ctx, version)
	}
	return w.gateway(g).Schedule(ctx, version)
}
