package gateway

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/acceptance"
)

// A what-if can be recomputed, so most of a young one's results stay in the leader's memory. A successor calls those
// states lost, and the negotiation starts over from its prices. The operator's list must never show fewer calls than
// were answered, so a write counts some in advance, and the next one gives back those that were not used.
const (
	callsInAdvance = 32
	// After unstoredFor, new results are stored. The earlier ones stay in memory alone.
	unstoredFor = 20 * time.Second
	// mostUnstoredBytes bounds the memory of a run's states.
	mostUnstoredBytes = 8 << 20
)

// unstored is what only this leader knows of a run.
type unstored struct {
	// until is zero for a run all of whose results are stored.
	until time.Time
	// Of those that were counted in advance, calls have yet to be answered.
	calls, used uint32
	states      map[uint64][]byte
	bytes       int
}

func (u *unstored) mayHold(finished *outcome, now time.Time) bool {
	return now.Before(u.until) && !finished.result.HasPlan && finished.failure == "" && u.bytes+len(finished.state) <= mostUnstoredBytes
}

func (u *unstored) hold(finished *outcome) {
	u.calls--
	u.used++
	u.states[finished.result.Answer.State] = finished.state
	u.bytes += len(finished.state)
}

// giveBackCalls makes this leader's part of the count exact in the run's entry, which must then be stored.
func (r *run) giveBackCalls() *pb.AnsweredRun {
	r.answered = proto.CloneOf(r.answered)
	r.answered.Calls -= r.unstored.calls
	r.answered.CallsInAdvance -= r.unstored.calls + r.unstored.used
	r.unstored.calls, r.unstored.used = 0, 0
	return r.answered
}

// finalCount is the entry of a what-if that is over, as it would be with no calls in advance.
type finalCount struct {
	entry *pb.AnsweredRun
	// writing is set while the run's last write is under way, which may count more in advance.
	writing *bool
}

func (r *run) finalCount() finalCount { return finalCount{r.giveBackCalls(), &r.writing} }

// isSettling keeps a run that is opened again from counting in advance what would then be given back.
func (l *Leader) isSettling(id string) bool {
	return slices.ContainsFunc(l.unsettled, func(c finalCount) bool { return c.entry.Run == id })
}

// settleCalls stores the final counts, one at a time.
func (l *Leader) settleCalls() {
	if len(l.unsettled) == 0 || *l.unsettled[0].writing {
		return
	}
	final := l.unsettled[0].entry
	l.settling.Start(l.Host, 0, func(ctx context.Context) func() {
		if err := acceptance.Settle(ctx, l.Area.Store, final); err != nil {
			return func() { l.warn("cannot correct the count of a what-if's calls", err) }
		}
		return func() {
			l.unsettled = slices.Delete(l.unsettled, 0, 1)
			l.settleCalls()
		}
	})
}
