package hostile

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/machine"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/pool"
	"tieline/internal/protocol/publish/participant"
	"tieline/internal/testonly/toy"
)

// border is a bench whose north is the production gateway, with a toy worker.
type border struct {
	*bench
	area    participant.Area
	north   *gateway.Leader
	reports []*pb.Report
	// forged, if set, is the reply to the north's next inquiry.
	forged *pb.Decisions
	draws  uint64
	// offeredMW is in each of the worker's answers.
	offeredMW []float64
	// inputsNames has the name of each job's inputs, under which a real worker keeps its model.
	inputsNames []string
}

// panicLog fails the test if the gateway has had to survive a panic.
type panicLog struct{ testing.TB }

func (p panicLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "caused a panic") {
		p.Errorf("the gateway logged: %s", line)
	}
	return len(line), nil
}

func newBorder(t testing.TB) *border {
	b, grid := &border{bench: newBench(t)}, toy.Grid("north", "south")
	b.area = participant.Area{Store: storetest.Memory{}, Inquire: b.inquire}
	must(t, b.LoadGrid(t.Context(), grid))
	_, err := areafiles.LoadArea(t.Context(), b.area.Store, "north", &pb.LoadAreaRequest{Json: []byte(`{}`)})
	must(t, err)
	_, err = acceptance.AcceptTies(t.Context(), b.area.Store, "north", &pb.AcceptTiesRequest{Grids: map[string]*pb.Grid{"": grid}})
	must(t, err)
	b.north, err = gateway.NewLeader(t.Context(), gateway.Term{
		TimeOfDay: func() clock.Interval { return clock.Interval{Earliest: b.Now(), Latest: b.Now()} },
		Name:      "north", Host: b, Area: b.area, Log: slog.New(slog.NewTextHandler(panicLog{t}, nil)),
		Send:   func(report *pb.Report) { b.reports = append(b.reports, report) },
		Random: func() uint64 { b.draws += 2; return b.draws },
	})
	must(t, err)
	b.lead()
	b.machine.(*coordinator.Leader).Log = slog.New(slog.DiscardHandler)
	b.machine.Attend("north")
	return b
}

func (b *border) inquire(ctx context.Context, inquiry *pb.Inquiry) (*pb.Decisions, error) {
	if forged := b.forged; forged != nil {
		b.forged = nil
		return forged, nil
	}
	if proto.Size(inquiry) > 64<<10 {
		return nil, errors.New("the inquiry is larger than the coordinator takes")
	}
	return b.Ledger.Decisions(ctx, "north", inquiry)
}

// pass lets time go by. It shows `meddle` each instruction for the north before that arrives.
func (b *border) pass(duration time.Duration, meddle func(*pb.Instruction)) {
	for end := b.now.Add(duration); b.now.Before(end); b.now = b.now.Add(250 * time.Millisecond) {
		b.north.Tick()
		b.work()
		reports := b.reports
		b.reports = nil
		for _, report := range reports {
			b.machine.Receive("north", report)
		}
		b.serve(func(l letter) {
			if l.area != "north" {
				b.obey(l)
				return
			}
			if meddle != nil {
				meddle(l.Instruction)
			}
			b.north.Receive(l.Instruction)
		})
	}
}

func (b *border) finishEffects() {
	for len(b.effects) > 0 {
		effect := b.effects[0]
		b.effects = b.effects[1:]
		effect(b.t.Context())()
	}
}

// work answers a job without looking at it too closely, as a real worker survives any.
func (b *border) work() {
	b.workInLane(false)
	b.workInLane(true)
}

func (b *border) workInLane(whatIf bool) {
	var job *pb.Job
	lane := pool.Lane("worker", whatIf)
	b.north.Await(lane, &pb.TakeJobRequest{WhatIf: whatIf}, func(reply *pb.TakeJobResponse) { job = reply.GetJob() }).Expire()
	if job == nil {
		return
	}
	b.inputsNames = append(b.inputsNames, job.Inputs)
	result := &pb.FinishJobRequest{Job: job.Id, Answer: &pb.Answer{Status: pb.Answer_STATUS_SOLVER_FAILED}}
	if read, err := b.north.Inputs(&pb.GetInputsRequest{Run: job.Run, Inputs: job.Inputs}); err == nil {
		if inputs, err := read(b.t.Context()); err == nil {
			_ = machine.Catch(func() { result = toy.Solve(inputs, job) })
		}
	}
	result.Answer.OfferedMw = b.offeredMW
	_ = b.north.Finish(lane, result)
}

func (b *border) wantCommit(after string) {
	b.t.Helper()
	id := b.submit()
	for range 60 {
		if b.pass(time.Second, nil); b.outcome(id) != pb.Run_OUTCOME_UNSPECIFIED {
			break
		}
	}
	run, err := b.Ledger.Run(b.t.Context(), id)
	must(b.t, err)
	if latest, err := b.area.Latest(b.t.Context()); run.Outcome != pb.Run_OUTCOME_COMMITTED || latest != run.Version {
		b.t.Errorf("after %s a run ended as %v (%s), and the area has version %d (%v)", after, run.Outcome, run.Reason, latest, err)
	}
}
