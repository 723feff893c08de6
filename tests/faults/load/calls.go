package load

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

const (
	// readTimeout is longer than the 4 s within which a replica must say that it does not know.
	readTimeout = 15 * time.Second
	// runTimeout is when a dispatcher gives up on one replica and tries another.
	runTimeout = 3 * time.Second
	followWait = 200 * time.Millisecond
)

// perform makes one call and records it. Nothing else in this package talks to the cluster.
func (l *Load) perform(
	call record.Call, timeout time.Duration, send func(context.Context, *record.Call) error,
) record.Call {
	ctx, cancel := context.WithTimeout(l.ctx, timeout)
	defer cancel()
	call.Start = record.Now()
	err := send(ctx, &call)
	call.End = record.Now()
	var exit *exec.ExitError
	switch {
	case err == nil:
	case ctx.Err() != nil:
		call.Code = record.NoReply
	case errors.As(err, &exit):
		call.Code, call.Error = exit.String(), string(exit.Stderr)
	default:
		call.Code, call.Error = connect.CodeOf(err).String(), err.Error()
	}
	l.log.Add(record.Entry{Call: &call})
	l.notice(call)
	return call
}

// aboutRun submits, follows or cancels a run at one replica.
func (l *Load) aboutRun(op record.Op, node *testbed.Node, r record.Request, id string) record.Call {
	call := record.Call{Op: op, Node: node.Name, Request: r}
	return l.perform(call, l.runTimeout(), func(ctx context.Context, call *record.Call) (err error) {
		var reply interface{ GetRun() *pb.Run }
		switch op {
		case record.Submit:
			reply, err = node.Coordinator.SubmitRun(ctx, &pb.SubmitRunRequest{
				Key: r.Key, Deadline: durationpb.New(r.Deadline),
				Scenario: r.Scenario, FromPeriod: r.FromPeriod, RewritePast: !r.Plain, WhatIf: r.WhatIf,
				AllowHold: r.AllowHold,
			})
		case record.Follow:
			reply, err = node.Coordinator.GetRun(ctx,
				&pb.GetRunRequest{Run: id, Wait: durationpb.New(followWait)})
		case record.Cancel:
			reply, err = node.Coordinator.CancelRun(ctx, &pb.CancelRunRequest{Run: id})
		}
		if err == nil {
			call.Run = l.describe(reply.GetRun())
		}
		return err
	})
}

func (l *Load) readSchedule(node *testbed.Node, version uint64) record.Call {
	call := record.Call{Op: record.ReadSchedule, Node: node.Name, Asked: version}
	return l.perform(call, readTimeout, func(ctx context.Context, call *record.Call) error {
		return l.getSchedule(ctx, node, &pb.GetScheduleRequest{Version: version}, call)
	})
}

func (l *Load) getSchedule(ctx context.Context, node *testbed.Node, request *pb.GetScheduleRequest, call *record.Call) (err error) {
	var reply *pb.GetScheduleResponse
	if node.Gateway != nil {
		reply, err = node.Gateway.GetSchedule(ctx, request)
	} else {
		reply, err = node.Coordinator.GetSchedule(ctx, request)
	}
	if err == nil {
		schedule := reply.GetSchedule()
		call.Version, call.Body = schedule.GetVersion(), l.keepFlows(schedule.GetFlows())
		call.Held, call.Absent = strings.Join(schedule.GetHeld(), " "), strings.Join(schedule.GetAbsentAreas(), " ")
	}
	return err
}

func (l *Load) readPlan(node *testbed.Node, version uint64) record.Call {
	return l.plan(node, record.Call{Op: record.ReadPlan, Node: node.Name, Asked: version},
		&pb.GetPlanRequest{Of: &pb.GetPlanRequest_Version{Version: version}})
}

func (l *Load) readWhatIf(node *testbed.Node, r record.Request, id string) record.Call {
	return l.plan(node, record.Call{Op: record.ReadWhatIf, Node: node.Name, Request: r},
		&pb.GetPlanRequest{Of: &pb.GetPlanRequest_WhatIfRun{WhatIfRun: id}})
}

func (l *Load) plan(node *testbed.Node, call record.Call, request *pb.GetPlanRequest) record.Call {
	return l.perform(call, readTimeout, func(ctx context.Context, call *record.Call) error {
		reply, err := node.Gateway.GetPlan(ctx, request)
		if err == nil {
			call.Version, call.Body = reply.Version, l.log.Keep(reply.Json)
		}
		return err
	})
}

// command makes a run through the command line, which does its own failover.
func (l *Load) command(r record.Request) {
	call := record.Call{Op: record.Command, Request: r}
	l.perform(call, r.Deadline+time.Minute, func(ctx context.Context, call *record.Call) error {
		args := []string{
			"run", "--dir", l.cluster.Dir, "--json", "--key", r.Key,
			fmt.Sprintf("--deadline=%gs", r.Deadline.Seconds()),
			fmt.Sprintf("--from-period=%d", r.FromPeriod),
		}
		if r.Scenario != "" {
			args = append(args, "--scenario", r.Scenario)
		}
		if r.AllowHold {
			args = append(args, "--allow-hold")
		}
		output, err := exec.CommandContext(ctx, "tieline", args...).Output()
		var printed struct {
			Run, Outcome, Refusal string
			Version               uint64
			Latest                uint64 `json:"latest_version"`
			Held, Absent          []string
			GapBound              *float64 `json:"gap_bound"`
		}
		if json.Unmarshal(output, &printed) == nil {
			call.Run = record.Run{ID: printed.Run, Decision: record.Decision{
				Outcome: printed.Outcome, Refusal: word(printed.Refusal, ""),
				Version: printed.Version, Latest: printed.Latest, Held: strings.Join(printed.Held, " "),
				Absent: strings.Join(printed.Absent, " "),
			}}
			if printed.Outcome != "" {
				call.PrintedBound = cmp.Or(printed.GapBound, new(-1.0))
			}
		}
		return err
	})
}

func (l *Load) describe(run *pb.Run) record.Run {
	described := record.Run{
		ID: run.GetId(), Submitted: run.GetSubmitted().AsTime(), Deadline: run.GetDeadline().AsTime(),
		FromPeriod: run.GetRequest().GetFromPeriod(), Progress: progress(run.GetProgress()),
	}
	if run.GetStart() != nil {
		described.Start = run.Start.AsTime()
	}
	if run.GetOutcome() != pb.Run_OUTCOME_UNSPECIFIED {
		described.Decided, described.Reason = run.Decided.AsTime(), run.Reason
		described.Flows, described.GapBound = l.keepFlows(run.Flows), run.GapBound
		if math.IsNaN(run.GapBound) || math.IsInf(run.GapBound, 0) {
			described.GapBound, described.NoGapBound = -1, run.NoGapBound // JSON has no such numbers.
		}
		described.Decision = record.Decision{
			Outcome: word(run.Outcome.String(), "OUTCOME_"),
			Refusal: word(run.Refusal.String(), "REFUSAL_"),
			Version: run.Version, Latest: run.LatestVersion, Held: strings.Join(run.Held, " "),
			Absent: strings.Join(run.Absent, " "),
		}
	}
	return described
}

func progress(p *pb.Progress) record.Progress {
	described := record.Progress{Stage: word(p.GetStage().String(), "STAGE_"), Round: p.GetRound(), Warm: p.GetWarm()}
	for _, solves := range p.GetSolves() {
		described.Solves += solves
		described.Reached += int(min(solves, 1))
	}
	return described
}

// word turns an enumeration's name into plain words.
func word(name, prefix string) string {
	name = strings.TrimSuffix(strings.TrimPrefix(name, prefix), "UNSPECIFIED")
	return strings.ToLower(strings.NewReplacer("_", " ", "-", " ").Replace(name))
}

func (l *Load) keepFlows(flows []*pb.Flow) string {
	byTie := record.Flows{}
	for _, flow := range flows {
		byTie[flow.Tie] = flow.Mw
	}
	text, err := json.Marshal(byTie)
	if err != nil {
		text = fmt.Append(nil, byTie) // Not finite, which the checker will find unreadable.
	}
	return l.log.Keep(text)
}
