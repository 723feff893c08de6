package load

import (
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// keysKept is how many runs that published nothing the service remembers (docs/programming.md).
const keysKept = 2000

// keepReading reads from one replica.
func (l *Load) keepReading(node *testbed.Node, random *rand.Rand) {
	for l.ctx.Err() == nil {
		read, version := l.readSchedule, uint64(0)
		if node.Gateway != nil && random.IntN(4) == 0 {
			read = l.readPlan
		} else if node.Gateway != nil && len(l.voters) > 0 && random.IntN(4) == 0 {
			read = l.readInForce
		}
		switch latest, draw := l.Latest(), random.Uint64(); draw % 8 {
		case 0:
			version = latest
		case 1:
			version = latest + 1
		case 2:
			version = 1 + draw/8%max(latest, 1)
		}
		l.impatiently(random, func() { read(node, version) })
	}
}

// impatiently makes a call, and pauses. It does not wait out a slow reply, because the reads most
// likely to be stale are those sent to a paused or cut-off replica after the others have moved on.
func (l *Load) impatiently(random *rand.Rand, call func()) {
	replied := make(chan struct{})
	l.readers.Go(func() {
		defer close(replied)
		call()
	})
	select {
	case <-replied:
	case <-time.After(300 * time.Millisecond):
	}
	longestPause := 200 * time.Millisecond
	if l.fullSize != nil {
		longestPause = fullSizeReadPause
	}
	Sleep(l.ctx, Between(random, 0, longestPause))
}

// readBack asks every replica for every version, and submits every key once more.
func (l *Load) readBack() {
	var reads sync.WaitGroup
	for _, node := range l.cluster.Replicas() {
		reads.Go(func() {
			only := []*testbed.Node{node}
			for version := uint64(1); version <= l.Latest(); version++ {
				l.anyOf(only, func(n *testbed.Node) record.Call { return l.readSchedule(n, version) })
				if node.Gateway != nil {
					l.anyOf(only, func(n *testbed.Node) record.Call { return l.readPlan(n, version) })
				}
			}
		})
	}
	l.mu.Lock()
	accepted := maps.Clone(l.accepted)
	l.mu.Unlock()
	for request, run := range accepted {
		if run.Outcome == record.Committed || len(accepted) <= keysKept {
			// The key of a run that a restore has lost would start another.
			lost := l.insist(record.Follow, request, run.ID).Code == record.NotFound && l.restored.Load()
			if request.Slot == (record.Span{}) && !lost {
				l.insist(record.Submit, request, "")
			}
		}
	}
	reads.Wait()
}
