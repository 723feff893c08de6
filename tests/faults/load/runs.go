package load

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

const retryPause = 100 * time.Millisecond

// A dispatcher makes one kind of run, again and again. Their runs overlap with each other's.
type dispatcher struct {
	name string
	// rest is the longest wait between two runs.
	rest     time.Duration
	dispatch func(*Load, *rand.Rand, record.Request)
}

var dispatchers = []dispatcher{
	{"steady", time.Millisecond, func(l *Load, _ *rand.Rand, r record.Request) { l.dispatch(r) }},
	{"command", 12 * time.Second, func(l *Load, _ *rand.Rand, r record.Request) {
		if l.cluster.Local {
			l.command(r)
		}
		l.dispatch(r)
	}},
	{"what-if", 8 * time.Second, func(l *Load, _ *rand.Rand, r record.Request) {
		r.WhatIf, r.FromPeriod = true, 0
		l.dispatch(r)
	}},
	// Deadlines from hopeless to about enough, so that some pass during publication.
	{"hurried", 8 * time.Second, func(l *Load, random *rand.Rand, r record.Request) {
		r.Deadline = Pick(random, []time.Duration{time.Millisecond, 2 * time.Second, 4 * time.Second})
		r.Deadline = Between(random, r.Deadline/4, r.Deadline)
		l.dispatch(r)
	}},
	{"fickle", 12 * time.Second, func(l *Load, random *rand.Rand, r record.Request) {
		id := l.insist(record.Submit, r, "").Run.ID
		Sleep(l.ctx, Between(random, 0, 3*time.Second))
		l.insist(record.Cancel, r, id)
		l.follow(r, id)
	}},
	// One key, sent to every replica at the same moment.
	{"twins", 12 * time.Second, func(l *Load, _ *rand.Rand, r record.Request) {
		for _, node := range l.cluster.Members(record.Coordinator) {
			l.dispatches.Go(func() { l.aboutRun(record.Submit, node, r, "") })
		}
		l.dispatch(r)
	}},
}

func (l *Load) keepDispatching(d dispatcher, random *rand.Rand) {
	// Scenarios take turns, so that neighbouring versions differ and a mix of them would show.
	for turn := random.IntN(len(l.scenarios)); l.working(); turn++ {
		r := l.draw(d.name, turn, random)
		l.busy.RLock()
		d.dispatch(l, random, r)
		l.busy.RUnlock()
		l.rest(Between(random, 0, d.rest))
	}
}

func (l *Load) draw(client string, turn int, random *rand.Rand) record.Request {
	r := l.request(client)
	r.Scenario = l.scenarios[turn%len(l.scenarios)]
	if l.Latest() > 0 && random.IntN(3) == 0 {
		// Generated scenarios leave the first quarter alone, so the whole result can be judged.
		r.FromPeriod = uint32(1 + random.IntN(l.periods/4))
	}
	if l.hold {
		l.allowHold(&r, random)
	}
	return r
}

func (l *Load) request(client string) record.Request {
	return record.Request{Key: fmt.Sprintf("%s-%d", client, l.keys.Add(1)), Deadline: record.Patient}
}

// Probe starts one more run, with the given deadline.
func (l *Load) Probe(deadline time.Duration) {
	r := l.request("probe")
	r.Deadline = deadline
	l.dispatches.Go(func() { l.dispatch(r) })
}

// Underway starts one more run, and returns once every area has answered in it, or it has ended.
func (l *Load) Underway() (ended <-chan struct{}) {
	r, done := l.request("underway"), make(chan struct{})
	call := l.insist(record.Submit, r, "")
	id := call.Run.ID
	for call.Code == "" && call.Run.Outcome == "" && call.Run.Reached < len(l.cluster.Groups())-1 {
		call = l.insist(record.Follow, r, id)
	}
	l.dispatches.Go(func() {
		defer close(done)
		l.follow(r, id)
	})
	return done
}

func (l *Load) dispatch(r record.Request) {
	l.follow(r, l.insist(record.Submit, r, "").Run.ID)
}

// follow waits for a run's outcome, and reads the plans of a what-if.
func (l *Load) follow(r record.Request, id string) {
	call := l.insist(record.Follow, r, id)
	for call.Code == "" && call.Run.Outcome == "" {
		call = l.insist(record.Follow, r, id)
	}
	if call.Run.Outcome != record.Evaluated && call.Run.Outcome != record.Committed {
		return
	}
	for _, area := range l.cluster.Groups()[1:] {
		if slices.Contains(strings.Fields(call.Run.Absent), area) {
			if l.day != nil && !r.WhatIf { // It can answer only on its return.
				l.dispatches.Go(func() { l.readInputs(area, r, call.Run) })
			}
			continue
		}
		if l.day != nil || l.pool || l.fullSize != nil {
			l.readInputs(area, r, call.Run)
		}
		if r.WhatIf {
			l.anyOf(l.cluster.Members(area), func(node *testbed.Node) record.Call {
				return l.readWhatIf(node, r, id)
			})
		}
	}
}

func (l *Load) insist(op record.Op, r record.Request, id string) record.Call {
	return l.anyOf(l.cluster.Members(record.Coordinator), func(node *testbed.Node) record.Call {
		return l.aboutRun(op, node, r, id)
	})
}

// anyOf tries one replica after another until one gives a definite answer.
func (l *Load) anyOf(replicas []*testbed.Node, try func(*testbed.Node) record.Call) record.Call {
	for turn := rand.IntN(len(replicas)); ; turn++ {
		call := try(replicas[turn%len(replicas)])
		if call.Definite() || l.ctx.Err() != nil {
			return call
		}
		Sleep(l.ctx, retryPause)
	}
}
