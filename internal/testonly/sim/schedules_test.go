package sim

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/testonly/toy"
)

var (
	schedules = flag.Uint64("schedules", 10_000, "how many seeds to simulate")
	onlySeed  = flag.Uint64("seed", 0, "simulate this seed alone, with a trace")
	// A planted bug may break several promises, and which is broken first depends on the number of processors.
	onlyPromise = flag.String("promise", "", "go on until this promise is broken, whatever happens to the others")
)

// storm is how long the faults go on. An undisturbed run takes about a tenth of it.
const storm = 2 * time.Second

// schedule is one simulation: clients and faults at random for a while, then calm, then an audit.
type schedule struct {
	*world
	isADMM      bool
	submissions []*submission
	// restore, once there is a backup, loses its group and restores it.
	restore func()
	// aftermath is when the last restore is due.
	aftermath time.Duration
	// longer is added to the storm by a twist that needs the time.
	longer time.Duration
	// alsoOnStep, if a twist sets it, is called at each step during a storm.
	alsoOnStep func(step)
}

func newSchedule(seed uint64, trace func(string, ...any)) *schedule {
	areas := []string{"north", "south", "west"}[:2+seed%2]
	// The toy negotiation is cheap, and its flows differ from run to run, so a mix-up shows.
	method, isADMM := toy.Method(int(seed/2%3)+1), seed%5 == 0
	if isADMM {
		method = coordinator.ADMM
	}
	s := &schedule{world: newWorld(seed, method, areas...), restore: func() {}, isADMM: isADMM}
	if seed%7 == 0 {
		s.longSteps = 0.1
	}
	s.trace = trace
	for _, g := range s.areas {
		for range 1 + s.IntN(2) {
			s.hire(g, s.upTo(pick(&s.scheduler, 10*ms, 10*ms, 10*ms, 10*ms, 10*ms, 50*ms, 50*ms, 700*ms)))
		}
	}
	s.load()
	return s
}

// simulate plays one seed. Its twist plans more than the usual faults: a restore, a crowd, a new area.
func simulate(seed uint64, twist func(*schedule), trace func(string, ...any)) *schedule {
	s := newSchedule(seed, trace)
	defer s.close()
	if s.chance(0.7) { // Intraday runs need a version.
		s.submissions = append(s.submissions, s.submit(dayAhead(time.Minute)))
		s.await(s.submissions[0])
	}
	s.planClients()
	s.planFaults(twist)
	s.runFor(storm + s.longer)
	s.weather, s.onStep = weather{}, nil
	if s.aftermath > s.now {
		s.runFor(s.aftermath - s.now)
	}
	s.finish()
	return s
}

// sometime schedules a client's calls during the storm.
func (s *schedule) sometime(within time.Duration, calls func()) {
	s.after(s.upTo(within), nil, func() { s.spawn(&process{}, calls) })
}

func (s *schedule) planClients() {
	for range 1 + s.IntN(4) {
		s.sometime(pick(&s.scheduler, 0, storm/2), func() {
			// Many deadlines fall about when the run would be published.
			deadline := 250*ms + s.upTo(pick(&s.scheduler, 500*ms, storm, time.Minute, time.Minute))
			submitted := s.submit(pick(&s.scheduler, dayAhead, dayAhead, intraday, whatIf)(deadline))
			s.submissions = append(s.submissions, submitted)
			if s.chance(0.1) {
				s.sometime(storm/4, func() { s.cancel(submitted) })
			}
		})
	}
	for range 8 {
		s.sometime(storm, func() { _, _ = s.read(pick(&s.scheduler, s.groups()...)) })
	}
	s.sometime(storm/2, func() { _ = s.loadArea(pick(&s.scheduler, s.areas...)) })
}

// planFaults leaves out some kinds of fault in each schedule, so that the others get deep into a
// run (Groce et al., "Swarm Testing", ISSTA 2012).
func (s *schedule) planFaults(twist func(*schedule)) {
	rate := func() float64 { return pick(&s.scheduler, 0, 0, 0.02, 0.15) }
	s.weather = weather{loss: rate(), duplication: rate(), delay: rate() / 2, storeErrors: rate(), solverErrors: rate()}
	if s.isADMM {
		s.weather.solverErrors = 0 // It rightly gives up on an area that keeps failing.
	}
	for range s.IntN(5) {
		s.after(s.upTo(storm), nil, s.strike)
	}
	twist(s)
	atAnyStep, atPublication := rate()/20, rate()
	s.onStep = func(at step) {
		if s.alsoOnStep != nil {
			s.alsoOnStep(at)
		}
		publishing := at.kind == readClock || at.report.GetVote() != 0 || at.instruction.GetDecisions() != nil || len(at.change.Delete) > 0
		if publishing && s.chance(atPublication) || s.chance(atAnyStep) {
			s.interrupt(at.leader)
		} else if publishing && s.chance(atPublication) {
			s.restore()
		}
	}
}

// seldomRestore loses one group in a tenth of the schedules.
func seldomRestore(s *schedule) {
	if s.chance(0.1) {
		lost := pick(&s.scheduler, s.coordinator, pick(&s.scheduler, s.areas...))
		s.planRestore(func() func() { return s.backUp(lost) })
	}
}

// restoreTwice loses the coordinator, an area or both, and does so again while they are recovering.
func restoreTwice(s *schedule) {
	s.planRestore(func() func() {
		coordinator, area := s.backUp(s.coordinator), s.backUp(pick(&s.scheduler, s.areas...))
		lose := func() { pick(&s.scheduler, coordinator, coordinator, area, func() { coordinator(); area() })() }
		return func() {
			lose()
			again := restoreTakes + s.upTo(storm)
			s.after(again, nil, lose)
			s.aftermath = s.now + again
		}
	})
}

func (s *schedule) planRestore(backUp func() (restore func())) {
	s.operatorsTake = pick(&s.scheduler, 0, storm)
	s.after(s.upTo(storm/4), nil, func() { s.restore = sync.OnceFunc(backUp()) })
	s.after(storm/4+s.upTo(storm/2), nil, func() { s.restore() })
}

// finish checks that the service recovers, and then that it has kept every promise.
func (s *schedule) finish() {
	for _, submitted := range s.submissions {
		s.await(submitted)
	}
	s.awaitOperators()
	last := s.submit(dayAhead(time.Minute))
	if run := s.await(last); run.GetOutcome() != pb.Run_OUTCOME_COMMITTED {
		s.promises.broken("liveness", "a run after the last fault ended as %v", run)
	}
	s.audit(append(s.submissions, last)...)
	s.do(s.promises.auditCertificates)
	for _, run := range s.promises.outcomes {
		if run.Refusal == pb.Run_REFUSAL_DEADLINE && run.Request.Deadline.AsDuration() == time.Hour {
			s.promises.broken("liveness", "a run with an hour to spare was starved: %v", run)
		}
		if run.Refusal == pb.Run_REFUSAL_FILES_UNCONFIRMED && !slices.ContainsFunc(s.groups(), amnesia) {
			s.promises.broken("liveness", "no group was restored, but %v", run)
		}
		uncovered := strings.Contains(run.Reason, "is out of reach, and cannot be held") && len(run.AreasAtFault) == 1 && s.area(run.AreasAtFault[0]).givesVotes
		if run.Refusal == pb.Run_REFUSAL_COORDINATOR_FAILED && !amnesia(s.coordinator) || run.Refusal == pb.Run_REFUSAL_AREA_FAILED && !uncovered {
			s.promises.broken("liveness", "faults should only cost time, but %v", run)
		}
	}
}

// audit waits for the groups to tidy up, and checks what they hold against what clients were told.
func (w *world) audit(submissions ...*submission) {
	for end := w.now + 10*time.Second; w.leftOver() != "" && w.now < end; {
		w.runFor(50 * ms)
	}
	if key := w.leftOver(); key != "" {
		w.promises.broken(bounded, "%s", key)
	}
	w.do(func() { w.promises.audit(submissions) })
}

func TestSchedules(t *testing.T) { simulateAll(t, *schedules, simulate, seldomRestore) }

func TestSchedulesWithTwoRestores(t *testing.T) {
	simulateAll(t, *schedules/10, simulate, restoreTwice)
}

func TestSchedulesWithACrowdOfWhatIfs(t *testing.T) { simulateAll(t, *schedules/20, simulate, crowd) }

// crowd has more what-ifs than the limits and the seats allow, and workers that come and go.
func crowd(s *schedule) {
	s.limits = frontend.Limits{RunningWhatIfs: 1 + s.IntN(2*seats), QueuedWhatIfs: 1 + s.IntN(3)}
	s.kill(s.coordinator.leader())
	for range 3 * seats {
		s.sometime(storm, func() {
			submitted := s.submit(whatIf(pick(&s.scheduler, time.Second, time.Hour)))
			s.submissions = append(s.submissions, submitted)
		})
	}
	for range 3 {
		s.after(s.upTo(storm), nil, func() { s.hire(pick(&s.scheduler, s.areas...), s.upTo(50*ms)) })
		s.after(s.upTo(storm), nil, func() { s.replace(pick(&s.scheduler, s.workers...), s.upTo(storm)) })
	}
}

func simulateAll(t *testing.T, seeds uint64, simulate func(uint64, func(*schedule), func(string, ...any)) *schedule, twist func(*schedule)) {
	if *onlySeed != 0 {
		if violations := simulate(*onlySeed, twist, t.Logf).promises.violations; len(violations) > 0 {
			t.Fatal(strings.Join(violations, "\n"))
		}
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(2000)) // The live heap is tiny.
	var next atomic.Uint64
	var mu sync.Mutex
	var simulators sync.WaitGroup
	outcomes := map[string]int{}
	for range runtime.GOMAXPROCS(0) {
		simulators.Go(func() {
			for seed := next.Add(1); seed <= seeds && !t.Failed(); seed = next.Add(1) {
				s := simulate(seed, twist, nil)
				if violations := s.promises.violations; len(violations) > 0 && strings.Contains(violations[0], *onlyPromise) {
					t.Errorf("seed %d: %s", seed, violations[0])
				}
				mu.Lock()
				for _, submitted := range s.submissions {
					outcomes[fmt.Sprint(submitted.run.GetOutcome(), " ", submitted.run.GetRefusal())]++
				}
				if s.promises.absences > 0 {
					outcomes["(standing votes used)"] += s.promises.absences
				}
				mu.Unlock()
			}
		})
	}
	simulators.Wait()
	for _, outcome := range slices.Sorted(maps.Keys(outcomes)) {
		t.Logf("%8d runs: %s", outcomes[outcome], outcome)
	}
}

func TestASeedAlwaysGivesTheSameSchedule(t *testing.T) {
	for seed := uint64(1); seed <= 30; seed++ {
		var traces [2]strings.Builder
		for i := range traces {
			simulate(seed, seldomRestore, func(format string, args ...any) { fmt.Fprintf(&traces[i], format, args...) })
		}
		if traces[0].String() != traces[1].String() {
			t.Errorf("seed %d gave two different traces", seed)
		}
	}
}
