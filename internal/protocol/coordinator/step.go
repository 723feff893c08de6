package coordinator

import (
	"context"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
)

const (
	// longStep is when a what-if's step stops keeping the others waiting, for the leader and for its seats at the workers.
	longStep = 2 * time.Second
	// mostLongSteps leaves processors to the publishing runs, should every step of a large grid be long.
	mostLongSteps = 3
)

// arrival is an answer that the negotiation has yet to see.
type arrival struct {
	call   method.CallName
	answer *pb.Answer
	left   time.Duration
}

// step gives a run's negotiation the answers that have arrived, or else the time, and then advances.
// For a what-if that is an effect, one for all what-ifs at a time unless it is long, so that no event of a publishing run
// waits for a what-if's mathematics. A publishing run's step becomes an effect if it is long. But while a run is
// suspected, only one calculates at a time, so that the watchdog can tell whose memory runs away.
func (l *Leader) step(r *run) {
	if r.phase != negotiating || r.busy || isWhatIf(r) && !l.steps.Enter(r) {
		return
	}
	arrivals, left := r.inbox, l.leftToNegotiate(r)
	r.inbox = nil
	var failed bool
	calculate := func() { failed = l.panics(r, func() { l.feed(r, arrivals, left) }) }
	goOn := func() {
		if r.busy = false; failed {
			r.refuseForPanic()
		}
		l.guard(r, func() { l.advance(r) })
	}
	var finish func()
	switch {
	case slices.ContainsFunc(l.runs, func(other *run) bool { return other.suspected }):
		calculate()
	case isWhatIf(r):
		finish = calculate
	case l.Briefly != nil:
		finish = l.Briefly(calculate)
	default:
		calculate()
	}
	if isWhatIf(r) {
		r.nextStep = l.Host.Now().Add(whatIfTickInterval)
		l.stepping, l.steppingSince = r, l.Host.Now()
	} else if finish == nil {
		goOn()
		return
	}
	r.busy = true
	l.Host.Go(func(context.Context) func() {
		if finish != nil {
			finish()
		}
		return func() {
			if goOn(); isWhatIf(r) {
				l.endStep(r)
			}
			if len(r.inbox) > 0 {
				l.step(r)
			}
		}
	})
}

// passLongStep lets the next what-if calculate beside one whose step is long, and may never end.
func (l *Leader) passLongStep() {
	if l.stepping != nil && l.longSteps < mostLongSteps && l.Host.Now().Sub(l.steppingSince) >= longStep {
		l.stepping.lingers = true
		l.stepping, l.longSteps = nil, l.longSteps+1
		l.steps.Leave(l.step)
	}
}

func (l *Leader) endStep(r *run) {
	if r.lingers {
		r.lingers, l.longSteps = false, l.longSteps-1
		return
	}
	l.stepping = nil
	l.steps.Leave(l.step)
}

// unsettled reports whether an effect has the run, or its negotiation has answers to see first.
func (r *run) unsettled() bool { return r.busy || r.phase == negotiating && len(r.inbox) > 0 }

// feed counts an answer that is rejected as a failure of the area's solver. There is no point in waiting for
// a better one, since a gateway always gives the same answer to an order.
func (l *Leader) feed(r *run, arrivals []arrival, left time.Duration) {
	if len(arrivals) == 0 {
		r.negotiation.Tick(left)
	}
	for _, a := range arrivals {
		err := r.negotiation.Receive(a.call, a.answer, a.left)
		// The failure is rejected too if the call has been withdrawn meanwhile, which is nobody's fault.
		if err != nil && r.negotiation.Receive(a.call, &pb.Answer{Status: pb.Answer_STATUS_SOLVER_FAILED}, a.left) == nil {
			l.Log.Warn("rejected an answer", "run", r.Id, "area", a.call.Area, "branch", a.call.Branch,
				"round", r.earlier.GetRound()+a.call.Round, "error", err)
		}
	}
}
