package gateway

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/acceptance"
)

// A what-if can be recomputed, so most of a young one's results stay in the leader's memory. A successor calls those
// states lost, and the negotiation starts over from its prices. The operator's list must never show fewer calls than
// were answered, so a write counts some in advance, and the next one gives back those that were not used.
const (
	callsInAdvance = 32
	// unstoredFor bounds the work that a failover can cost a what-if.
	unstoredFor = 20 * time.Second
	// mostUnstoredBytes bounds the memory of a run's states.
	mostUnstoredBytes = 8 << 20
)

// unstored is what only this leader knows of a run.
type unstored struct {
	// until is zero for a run all of whose results are stored.
	until time.Time
	// calls have been counted, and not yet answered.
	calls  uint32
	states map[uint64][]byte
	bytes  int
}

func (u *unstored) mayHold(finished *outcome, now time.Time) bool {
	return now.Before(u.until) && !finished.result.HasPlan && finished.failure == "" && u.bytes+len(finished.state) <= mostUnstoredBytes
}

func (u *unstored) hold(finished *outcome) {
	u.calls--
	u.states[finished.result.Answer.State] = finished.state
	u.bytes += len(finished.state)
}

// giveBackCalls takes the calls that were counted in advance out of the run's entry, which must then be stored.
func (r *run) giveBackCalls() *pb.AnsweredRun {
	if r.unstored.calls > 0 {
		r.answered = proto.CloneOf(r.answered)
		r.answered.Calls -= r.unstored.calls
		r.unstored.calls = 0
	}
	return r.answered
}

// settleCalls makes the count of a run that is over exact. If that fails, it stays too high.
func (l *Leader) settleCalls(r *run) {
	if r.unstored.calls == 0 {
		return
	}
	stored := acceptance.Entry(r.answered)
	change := store.Change{
		If:  []store.Condition{{Key: stored.Key, Exists: true, Value: stored.Value}},
		Put: []store.Entry{acceptance.Entry(r.giveBackCalls())},
	}
	l.errand(func(ctx context.Context) func() {
		_, err := l.Area.Store.Write(ctx, change)
		return func() { l.warn("cannot correct the count of a what-if's calls", err) }
	})
}
