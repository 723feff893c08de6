package sim

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/protocol/publish/ledger"
)

const (
	groupSize = 3
	// noticedWithin is how long a replica takes to find that its clock is wrong, and to hand over.
	noticedWithin = time.Second
	trueTimes     = "no wrong clock stamps, decides or starts a slot"
)

// wrongClock is the one replica of the coordinator whose clock may be wrong.
type wrongClock struct {
	machine int
	ahead   time.Duration
	// down is a replica that does not answer, counted from 1.
	down int
}

// wallClock is a replica's clock as a process finds it. Right clocks all have that process's skew,
// which is the worst case: the clocks that stamp a run can all be ahead, and those that decide it behind.
func (w *world) wallClock(p *process, machine int) time.Time {
	if machine == w.wrongClock.machine {
		return w.clock(p).Add(w.wrongClock.ahead)
	}
	return w.clock(p)
}

// clocks returns the coordinator's clocks, as a process reaches them. For a leader each reading is
// a step like any other, so it may be old when it is used.
func (w *world) clocks(p *process, l *leader) clock.Group {
	read := func(machine int) time.Time {
		now := w.wallClock(p, machine)
		w.step(step{leader: l, kind: readClock})
		w.sleep(0)
		return now
	}
	ask := func(context.Context) iter.Seq[clock.Reply] {
		return func(yield func(clock.Reply) bool) {
			asked, first := w.now, w.IntN(groupSize-1)
			for n := range groupSize - 1 {
				other := (p.machine + 1 + (first+n)%(groupSize-1)) % groupSize
				reply := clock.Reply{Replica: fmt.Sprint(other)}
				if w.sleep(w.latency()); other+1 != w.wrongClock.down && !w.chance(w.weather.loss) {
					reply.Time = read(other)
				}
				if reply.Took = w.now - asked; !yield(reply) {
					return
				}
			}
		}
	}
	return clock.Group{Own: func() time.Time { return read(p.machine) }, Ask: ask, Size: groupSize}
}

// tryNextReplica is what a client does after an error.
func (w *world) tryNextReplica(client *process) {
	client.machine = (client.machine + 1) % groupSize
	w.sleep(pollEvery)
}

// setClock makes the wrong clock jump.
func (w *world) setClock(ahead time.Duration) {
	w.logf("the clock of replica %d is now %v ahead", w.wrongClock.machine, ahead)
	w.wrongClock.ahead = ahead
}

// handOverWrongLeaders does what a replica's own check of its clock does.
func (w *world) handOverWrongLeaders() {
	l := w.coordinator.leader()
	if l.machine == w.wrongClock.machine && w.wrongClock.ahead.Abs() > clock.Tolerance && w.wrongClock.down == 0 {
		w.kill(l)
	}
	w.after(w.upTo(noticedWithin), nil, w.handOverWrongLeaders)
}

// stamped checks that no time in a run's record lies ahead, and that no run is refused as late before it is.
func (p *promises) stamped(run *pb.Run) {
	now := dawn.Add(p.world.now)
	// Stamps may be off by what the tolerance and a slow answer let pass. Only promise 4 is exact.
	slack := ledger.SkewAllowance + clock.Tolerance + clock.Patience
	switch submitted, decided := run.Submitted.AsTime(), run.Decided.AsTime(); {
	case submitted.After(now.Add(ledger.SkewAllowance)), submitted.Before(dawn.Add(-slack)):
		p.broken(trueTimes, "%s was submitted at %v, and it is %v", run.Id, submitted, now)
	case run.Decided != nil && (decided.After(now.Add(slack)) || decided.Before(submitted.Add(-ledger.SkewAllowance))):
		p.broken(trueTimes, "%s was decided at %v, and it is %v", run.Id, decided, now)
	case run.Refusal == pb.Run_REFUSAL_DEADLINE && now.Add(slack).Before(run.Deadline.AsTime()):
		p.broken(trueTimes, "%s was refused as late at %v, before %v", run.Id, now, run.Deadline.AsTime())
	}
}

// withAWrongClock plays a seed with one clock that jumps at random times and between a leader's
// steps. It may stay wrong for good, and the runs must commit all the same.
func withAWrongClock(s *schedule) {
	s.wrongClock.machine = pick(&s.scheduler, s.coordinator.leader().machine, s.IntN(groupSize))
	jump := func() {
		size := pick(&s.scheduler, 0, s.upTo(clock.Tolerance), s.upTo(5*time.Second), 20*time.Minute, 24*time.Hour)
		s.setClock(pick(&s.scheduler, size, -size))
	}
	for range 1 + s.IntN(6) {
		s.after(s.upTo(pick(&s.scheduler, 0, storm, 3*storm)), nil, jump)
	}
	if s.chance(0.2) {
		s.after(s.upTo(storm), nil, func() { s.coordinator.leader().leaps += time.Hour })
	}
	if s.chance(0.2) {
		s.wrongClock.down = 1 + s.IntN(groupSize)
		s.after(s.upTo(storm), nil, func() { s.wrongClock.down = 0 })
	}
	atAReading := pick(&s.scheduler, 0, 0.05, 0.5)
	s.alsoOnStep = func(at step) {
		if (at.kind == readClock || at.kind == endWrite) && s.chance(atAReading) {
			jump()
		}
	}
	s.handOverWrongLeaders()
}

func TestSchedulesWithAWrongClock(t *testing.T) {
	simulateAll(t, *schedules/5, simulate, withAWrongClock)
}

func TestSchedulesWithAWrongClockAndATimetable(t *testing.T) {
	simulateAll(t, *schedules/100, simulateDays, withAWrongClock)
}

// The smaller jump passes for agreement, and must not pass a late run either.
func TestALeadersClockJumpsBackAsItDecidesALateRun(t *testing.T) {
	for _, jump := range []time.Duration{clock.Tolerance - 10*ms, 5 * time.Second} {
		t.Run(jump.String(), func(t *testing.T) {
			s := newStory(t, 1)
			late := s.submit(dayAhead(2 * time.Second))
			s.until(beforeProposal, func(l *leader) {
				s.stall, s.wrongClock.machine = late.run.Deadline.AsTime().Sub(s.clock(&l.process)), l.machine
				s.setClock(-jump)
			})
			s.runFor(4 * time.Second)
			s.handOverWrongLeaders()
			s.wantRefused(late, pb.Run_REFUSAL_DEADLINE, 0)
		})
	}
}

func TestALeaderThatIsADayAheadStartsNoSlot(t *testing.T) {
	s := newStory(t, 1)
	s.startTimetable()
	s.runTo(period + storm)
	s.wrongClock.machine = s.coordinator.leader().machine
	s.setClock(24 * time.Hour)
	s.runFor(storm / 2)
	s.handOverWrongLeaders()
	s.runTo(3*period + storm)
	s.wantSlots("CCC")
}

// Of two clocks that disagree, nobody can tell which is wrong.
func TestWithAWrongClockAndAReplicaDownNothingIsDecided(t *testing.T) {
	s := newStory(t, 3)
	waiting := s.submit(dayAhead(time.Minute))
	s.until(ordersRound(1), func(l *leader) {
		s.wrongClock = wrongClock{machine: (l.machine + 1) % groupSize, ahead: time.Hour, down: (l.machine+2)%groupSize + 1}
	})
	if s.runFor(10 * time.Second); waiting.done {
		t.Fatalf("the run ended as %v", waiting.run)
	}
	s.wrongClock.down = 0
	s.wantCommitted(waiting, 1)
}
