package load

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

const (
	recentSlots = 10
	everything  = 10_000
)

// crowd submits more what-ifs than there is room for, and gives up those that are turned away.
var crowd = dispatcher{"crowd", 20 * time.Second, func(l *Load, _ *rand.Rand, like record.Request) {
	var admitted sync.WaitGroup
	for range l.day.RunningWhatIfs + l.day.QueuedWhatIfs + 2 {
		r := l.request("crowd")
		r.WhatIf, r.Scenario = true, like.Scenario
		members := l.cluster.Members(record.Coordinator)
		if l.aboutRun(record.Submit, members[rand.IntN(len(members))], r, "").Code != record.TurnedAway {
			admitted.Go(func() { l.dispatch(r) })
		}
	}
	admitted.Wait()
}}

// beginDay starts the timetable, and the clients that only a day of operation has.
func (l *Load) beginDay() {
	slot := durationpb.New(l.day.Slot)
	l.setTimetable(&pb.Timetable{
		Day: durationpb.New(l.day.Length), DayAheadCloses: durationpb.New(l.day.Length / 2),
		DayAheadTakes: slot, IntradayEvery: slot, AllowHold: l.hold,
	})
	l.dispatches.Go(l.followTimetable)
	for _, node := range l.cluster.Members(record.Coordinator) {
		l.readers.Go(func() { l.keepWatching(node, Random(l.seed, "page at "+node.Name)) })
		if len(l.voters) > 0 {
			l.readers.Go(func() { l.keepReadingVotes(node) })
		}
	}
	for _, node := range l.cluster.Replicas() {
		if slices.Contains(l.voters, node.Group()) {
			l.readers.Go(func() { l.keepReadingVotes(node) })
		}
	}
	for _, group := range l.cluster.Groups() {
		guests := &guestbook{group: group}
		l.guestbooks[group] = guests
		l.dispatches.Go(func() { l.keepRevoking(guests, Random(l.seed, "host of "+group)) })
		l.readers.Go(func() { l.keepVisiting(guests, Random(l.seed, "guests of "+group)) })
		if group != record.Coordinator {
			l.dispatches.Go(func() { l.keepRevising(group, Random(l.seed, "forecaster of "+group)) })
		}
	}
}

// UntilRoll is the time until a day-ahead slot will next close in so long.
func (l *Load) UntilRoll(in time.Duration) time.Duration {
	return l.day.Length - time.Duration(record.Now().Add(in+l.day.Length/2).UnixNano())%l.day.Length
}

// endDay notes what the archives hold, and lists every slot and run.
func (l *Load) endDay() {
	for _, group := range l.cluster.Groups() {
		l.log.Add(record.Entry{Shelf: &record.Shelf{At: record.Now(), Group: group, Versions: l.cluster.Archived(group)}})
	}
	for _, node := range l.cluster.Members(record.Coordinator) {
		l.anyOf([]*testbed.Node{node}, func(n *testbed.Node) record.Call { return l.readTimetable(n, everything) })
	}
	l.atAny(record.Coordinator, record.Call{Op: record.ListRuns}, func(ctx context.Context, node *testbed.Node, call *record.Call) error {
		reply, err := node.Coordinator.ListRuns(ctx, &pb.ListRunsRequest{Limit: everything})
		call.Keys = map[string]string{}
		for _, run := range reply.GetRuns() {
			if call.Keys[run.Id] = run.Request.GetKey(); run.Slot != nil {
				call.Keys[run.Id] = record.SlotKey(run.Id)
			}
		}
		return err
	})
}

// atAny makes a call at one replica of a group after another, until one gives a definite answer.
func (l *Load) atAny(group string, call record.Call, send func(context.Context, *testbed.Node, *record.Call) error) record.Call {
	return l.anyOf(l.cluster.Members(group), func(node *testbed.Node) record.Call {
		call.Node = node.Name
		return l.perform(call, runTimeout, func(ctx context.Context, call *record.Call) error {
			return send(ctx, node, call)
		})
	})
}

func (l *Load) setTimetable(timetable *pb.Timetable) {
	l.atAny(record.Coordinator, record.Call{Op: record.SetTimetable}, func(ctx context.Context, node *testbed.Node, _ *record.Call) error {
		_, err := node.Coordinator.SetTimetable(ctx, &pb.SetTimetableRequest{Timetable: timetable})
		return err
	})
}

// followTimetable follows the run of every slot, and in the end stops the timetable.
func (l *Load) followTimetable() {
	followed := map[string]bool{"": true}
	follow := func(limit uint32) {
		for _, slot := range l.anyOf(l.cluster.Members(record.Coordinator), func(node *testbed.Node) record.Call {
			return l.readTimetable(node, limit)
		}).Slots {
			if !followed[slot.Run] {
				followed[slot.Run] = true
				l.dispatches.Go(func() {
					l.follow(record.Request{Key: record.SlotKey(slot.Run), Slot: slot.Span, AllowHold: l.hold}, slot.Run)
				})
			}
		}
	}
	for l.working() {
		follow(recentSlots)
		Sleep(l.ctx, followWait)
	}
	l.setTimetable(nil)
	follow(everything)
}

func (l *Load) readTimetable(node *testbed.Node, limit uint32) record.Call {
	call := record.Call{Op: record.ReadTimetable, Node: node.Name}
	return l.perform(call, runTimeout, func(ctx context.Context, call *record.Call) error {
		reply, err := node.Coordinator.GetTimetable(ctx, &pb.GetTimetableRequest{Limit: limit})
		for _, slot := range reply.GetSlots() {
			call.Slots = append(call.Slots, record.Slot{
				Span:     record.Span{Start: slot.Opens.AsTime(), End: slot.Closes.AsTime()},
				DayAhead: slot.Kind == pb.Slot_KIND_DAY_AHEAD, State: word(slot.State.String(), "STATE_"),
				Run: slot.Run, Version: slot.Version, Reason: slot.Reason,
			})
		}
		return err
	})
}

// keepWatching reads from one replica as the control room's page does.
func (l *Load) keepWatching(node *testbed.Node, random *rand.Rand) {
	for l.ctx.Err() == nil {
		call := record.Call{Op: Pick(random, []record.Op{record.ReadOverview, record.ReadDetail}), Node: node.Name}
		if latest := l.Latest(); call.Op == record.ReadDetail && latest > 0 && random.IntN(2) == 0 {
			call.Asked = 1 + random.Uint64N(latest)
		}
		l.impatiently(random, func() { l.watch(node, call) })
	}
}

func (l *Load) watch(node *testbed.Node, call record.Call) {
	l.perform(call, readTimeout, func(ctx context.Context, call *record.Call) error {
		if call.Op == record.ReadOverview {
			reply, err := node.ControlRoom.GetOverview(ctx, &pb.GetOverviewRequest{})
			call.Version = reply.GetLatestVersion()
			return err
		}
		request := &pb.GetDetailRequest{}
		if call.Asked != 0 {
			request.Of = &pb.GetDetailRequest_Version{Version: call.Asked}
		}
		reply, err := node.ControlRoom.GetDetail(ctx, request)
		if err != nil {
			return err
		}
		whole, err := proto.MarshalOptions{Deterministic: true}.Marshal(reply)
		call.Version, call.Body, call.Detail = reply.Run.GetVersion(), l.keepFlows(reply.Flows), record.Digest(whole)
		return err
	})
}

// keepRevising loads one forecast after another. No two are alike, and neighbours differ by enough
// for the validator to tell which one a plan was made for. Meanwhile the area's operator measures, adopts or does neither.
func (l *Load) keepRevising(area string, random *rand.Rand) {
	longestPause := 3 * time.Second
	if slices.Contains(l.voters, area) { // It must often have the time to plan again before the next file comes.
		longestPause = 10 * time.Second
	}
	var file map[string]any
	operator := Random(l.seed, "operator of "+area)
	read := func() record.Call { return l.readArea(area, &file) }
	for turn, revision := 0, read().Revision; l.working(); turn, revision = turn+1, read().Revision {
		if l.day.Events && turn%5 == 4 {
			l.overlapOutages(random, record.Outage{Name: smallestRunningUnit(file), Area: area}, func(op record.Op, outage record.Outage) {
				l.changeUnit(op, outage)
				revision = read().Revision
			})
		}
		changeMW := []float64{1, 1, 1, -2.999}[turn%4]
		for period, mw := range file["demand"].([]any) {
			file["demand"].([]any)[period] = mw.(float64) + changeMW
		}
		var measured record.Measurement
		if l.day.Events {
			measured = l.measure(operator, file)
		}
		l.revise(area, file, revision, measured)
		next := record.Now().Add(Between(random, 0, longestPause))
		if slices.Contains(l.voters, area) && operator.IntN(2) == 0 {
			l.adopt(area, next)
		}
		Sleep(l.ctx, next.Sub(record.Now()))
	}
}

func (l *Load) readArea(area string, file *map[string]any) record.Call {
	return l.atAny(area, record.Call{Op: record.ReadArea}, func(ctx context.Context, node *testbed.Node, call *record.Call) error {
		reply, err := node.Gateway.GetArea(ctx, &pb.GetAreaRequest{})
		if err != nil {
			return err
		}
		call.Revision, call.Body = reply.Revision, l.log.Keep(reply.Json)
		return json.Unmarshal(reply.Json, file)
	})
}

func (l *Load) revise(area string, file map[string]any, replaces uint64, measured record.Measurement) {
	text, _ := json.Marshal(file)
	l.atAny(area, record.Call{Op: record.Revise, Body: l.log.Keep(text), Measured: measured}, func(ctx context.Context, node *testbed.Node, call *record.Call) error {
		reply, err := node.Gateway.LoadArea(ctx, &pb.LoadAreaRequest{Json: text, Replaces: replaces})
		call.Revision = reply.GetRevision()
		return err
	})
}

// readInputs asks an area which file and which version its plan for a run was made from.
func (l *Load) readInputs(area string, r record.Request, run record.Run) {
	request := &pb.GetPlanRequest{WithInputs: true, Of: &pb.GetPlanRequest_Version{Version: run.Version}}
	if r.WhatIf {
		request.Of = &pb.GetPlanRequest_WhatIfRun{WhatIfRun: run.ID}
	}
	l.atAny(area, record.Call{Op: record.ReadInputs, Request: r}, func(ctx context.Context, node *testbed.Node, call *record.Call) error {
		reply, err := node.Gateway.GetPlan(ctx, request)
		if err == nil {
			call.Body, call.Base = l.log.Keep(reply.Inputs.GetAreaJson()), reply.Inputs.GetBrief().GetBaseVersion()
		}
		return err
	})
}
