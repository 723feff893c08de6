package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/testonly/toy"
)

const closedPeriods = "no version changes a period whose gate has closed"

// gates is what that promise is judged by: the clients' own requests, and true times.
type gates struct {
	// closure is how long before each period its gate closes.
	closure time.Duration
	// exempt has the keys of the requests that said which periods to keep.
	exempt map[string]bool
	// proposed has when each proposal first reached the coordinator's disk.
	proposed map[string]time.Time
	versions map[uint64]*pb.Run
}

func newGates() gates {
	return gates{exempt: map[string]bool{}, proposed: map[string]time.Time{}, versions: map[uint64]*pb.Run{}}
}

func (g *gates) asked(request *pb.SubmitRunRequest) {
	g.exempt[request.Key] = request.RewritePast || request.FromPeriod > 0
}

// watchGates checks each version as it reaches the coordinator's disk. No decision is earlier than its stored proposal.
func (p *promises) watchGates(entry store.Entry) {
	if strings.HasSuffix(entry.Key, "/proposal") {
		if key := decode[records.Proposal](entry.Value).Key.String(); p.gates.proposed[key].IsZero() {
			p.gates.proposed[key] = dawn.Add(p.world.now)
		}
	} else if strings.HasPrefix(entry.Key, "run/") {
		record := decode[records.Run](entry.Value)
		run, proposed := record.Run, p.gates.proposed[record.Key.String()]
		if run.Version == 0 || run.Submitted == nil || p.gates.versions[run.Version].GetId() == run.Id { // A restore writes it again.
			return
		}
		p.gates.versions[run.Version] = run
		if before := p.gates.versions[run.Version-1]; before.GetStart() != nil && !p.gates.exempt[run.Request.Key] {
			p.keepsUntil(proposed.Add(p.gates.closure), run, before)
		}
	}
}

// keepsUntil checks the periods that begin before a time.
func (p *promises) keepsUntil(closed time.Time, run, before *pb.Run) {
	length, shift := periodOf(run), periodsAfter(before.Start, run)
	if opens := run.Start.AsTime().Add(time.Duration(run.Request.FromPeriod) * length); opens.Before(closed) {
		p.broken(closedPeriods, "version %d plans from %v, but the periods before %v had closed", run.Version, opens, closed)
	}
	for _, flow := range run.Flows {
		i := slices.IndexFunc(before.Flows, func(old *pb.Flow) bool { return old.Tie == flow.Tie })
		for t := max(-shift, 0); i >= 0 && max(t, shift+t) < len(flow.Mw); t++ {
			begins := run.Start.AsTime().Add(time.Duration(t) * length)
			if begins.Before(closed) && (t >= int(run.Request.FromPeriod) || flow.Mw[t] != before.Flows[i].Mw[shift+t]) {
				p.broken(closedPeriods, "version %d plans the period of %v, but those before %v had closed", run.Version, begins, closed)
				return
			}
		}
	}
}

func periodOf(run *pb.Run) time.Duration {
	return time.Duration(run.PeriodMinutes * float64(time.Minute)).Round(ms)
}

// periodsAfter counts those by which a run has rolled a horizon.
func periodsAfter(start *timestamppb.Timestamp, run *pb.Run) int {
	if start == nil {
		return 0
	}
	return int(run.Start.AsTime().Sub(start.AsTime()) / periodOf(run))
}

// loadPeriods gives a world that has had no run yet other periods, and a gate closure.
func (w *world) loadPeriods(periods int, length, closure time.Duration) {
	grid := toy.Grid(w.areaNames()...)
	grid.Periods, grid.PeriodMinutes, grid.GateClosureMinutes = uint32(periods), length.Minutes(), closure.Minutes()
	for _, tie := range grid.Ties {
		tie.LimitMw = slices.Repeat(tie.LimitMw[:1], periods)
		tie.ReverseLimitMw = tie.LimitMw
	}
	w.acceptTies("", grid)
	w.promises.gates.closure = closure
	w.do(func() {
		if err := w.frontend(&process{}).LoadGrid(ctx, grid); err != nil {
			panic(err)
		}
	})
}

// byHand says nothing of its horizon or its past.
func byHand(deadline time.Duration) *pb.SubmitRunRequest {
	return &pb.SubmitRunRequest{Deadline: durationpb.New(deadline)}
}

// simulateClosures has periods so short that the gates close all through a storm, on runs that roll and overtake each other.
func simulateClosures(seed uint64, twist func(*schedule), trace func(string, ...any)) *schedule {
	s := newSchedule(seed, trace)
	defer s.close()
	length := pick(&s.scheduler, 500*ms, time.Second, 2*time.Second)
	s.loadPeriods(120, length, pick(&s.scheduler, 0, 0, 300*ms, 2*length))
	if s.chance(0.3) {
		s.optIn(s.areas[0])
	}
	s.await(s.track(from(dawn, byHand(time.Minute))))
	for range 1 + s.IntN(4) {
		s.sometime(storm, func() {
			request := byHand(pick(&s.scheduler, 250*ms+s.upTo(storm), 30*time.Second, 30*time.Second))
			if request.AllowHold = s.chance(0.5); s.chance(0.3) {
				request.Start = timestamppb.New(dawn.Add(s.now + s.upTo(2*length)).Truncate(length))
			}
			s.track(request)
		})
	}
	s.alsoOnStep = func(at step) { // Only the ledger can tell that such a proposal is late.
		if beforeProposal(at) && s.chance(0.2) {
			s.pause(at.leader, s.upTo(2*length))
		}
	}
	s.planFaults(twist)
	s.runFor(storm + s.longer)
	s.weather, s.onStep = weather{}, nil
	s.runFor(max(s.aftermath-s.now, 0))
	s.finish()
	return s
}

func TestSchedulesWithClosingGates(t *testing.T) {
	simulateAll(t, *schedules/20, simulateClosures, seldomRestore)
}

func TestSchedulesWithClosingGatesAndAWrongClock(t *testing.T) {
	simulateAll(t, *schedules/50, simulateClosures, withAWrongClock)
}

func TestSchedulesWithClosingGatesAndASolverDown(t *testing.T) {
	simulateAll(t, *schedules/50, simulateClosures, func(s *schedule) {
		down := pick(&s.scheduler, s.areas...)
		s.dismiss(down)
		s.after(2*storm+s.upTo(4*storm), nil, func() { s.hire(down, 10*ms) })
		s.longer = 2 * storm
	})
}

// newQuarterHours has a first version of twelve quarter-hours from dawn.
func newQuarterHours(t *testing.T, closure time.Duration) *story {
	s := newPools(t, 5, 2, 10*ms)
	s.loadPeriods(12, 15*time.Minute, closure)
	s.wantKept(s.submit(from(dawn, byHand(time.Minute))), 1, 0)
	return s
}

func (s *story) wantKept(submitted *submission, version uint64, periods uint32) *pb.Run {
	s.t.Helper()
	run := s.wantCommitted(submitted, version)
	if asked := submitted.request.Deadline.AsDuration(); run.Request.FromPeriod != periods || run.Deadline.AsTime().Sub(run.Submitted.AsTime()) != asked {
		s.t.Errorf("want %d periods kept and a deadline of %v, got %v", periods, asked, run)
	}
	return run
}

func TestARunKeepsThePeriodsWithinTheGateClosure(t *testing.T) {
	s := newQuarterHours(t, 20*time.Minute)
	s.runTo(9 * time.Minute)
	s.wantWarning(s.wantKept(s.submit(byHand(3*time.Hour)), 2, 2), "")
	s.runTo(11 * time.Minute)
	s.wantKept(s.submit(byHand(time.Minute)), 3, 3)
	if run := s.await(s.submit(whatIf(time.Minute))); run.Request.FromPeriod != 3 {
		t.Errorf("a what-if plans what no version could: %v", run)
	}
	s.wantKept(s.submit(intraday(time.Minute)), 4, 1)
}

func TestARunThatIsTooLateForItsFirstPeriodKeepsIt(t *testing.T) {
	for name, moment := range map[string]func(step) bool{"negotiating": ordersRound(2), "preparing": ordersPrepare, "proposing": beforeProposal} {
		for fault, delay := range map[string]func(*story, time.Duration) func(*leader){"a pause": (*story).pauseFor, "a failover": (*story).outageOf} {
			t.Run(name+", "+fault, func(t *testing.T) {
				s := newQuarterHours(t, 5*time.Minute)
				s.runTo(10*time.Minute - 10*time.Second)
				submitted := s.submit(byHand(time.Hour))
				s.until(moment, delay(s, 20*time.Second))
				s.wantWarning(s.wantKept(submitted, 2, 2), "too late for period 1")
			})
		}
	}
}

func (s *story) outageOf(d time.Duration) func(*leader) {
	return func(l *leader) { s.loseMajority(l.group, d) }
}

func TestARollThatIsTooLateForItsStartKeepsThatPeriod(t *testing.T) {
	s := newQuarterHours(t, 0)
	s.runTo(14 * time.Minute)
	s.wantKept(s.submit(from(dawn.Add(15*time.Minute), s.slowPlain(30*time.Second, time.Hour))), 2, 1)
}

func TestARollThatIsTooLateForAJoiningAreaSaysSo(t *testing.T) {
	s := newPools(t, 20, 2, 10*ms)
	s.wantCommitted(s.submit(startingAt(dawn)), 1)
	s.admit("yonder")
	s.grow()
	s.runTo(time.Hour - 10*time.Second)
	s.wantWarning(s.wantKept(s.submit(from(dawn.Add(time.Hour), s.slowPlain(5*time.Second, time.Hour))), 2, 1), "cannot join")
}

func TestANewLeaderResumesARunThatWasTooLate(t *testing.T) {
	s := newQuarterHours(t, 0)
	s.runTo(15*time.Minute - 10*time.Second)
	submitted := s.submit(s.slowPlain(20*time.Second, 150*time.Second)) // too little to begin a third time
	s.runTo(16*time.Minute + 10*time.Second)
	s.usurp(s.coordinator.leader(), time.Second)
	s.wantWarning(s.wantKept(submitted, 2, 2), "too late for period 1")
}

func TestARunThatTakesLongerThanAPeriodCommits(t *testing.T) {
	s := newQuarterHours(t, 0)
	s.runTo(14 * time.Minute)
	s.wantKept(s.submit(s.slowPlain(4*time.Minute, 2*time.Hour)), 2, 4)
}

func TestARunThatHasWaitedForAnAreaKeepsNoMoreThanItMust(t *testing.T) {
	s := newQuarterHours(t, 0)
	s.runTo(14 * time.Minute)
	s.cutOff(s.west, 40*time.Minute, 40*time.Minute)
	s.wantKept(s.submit(byHand(2*time.Hour)), 2, 4)
}

func TestARunThatIsTooLateForTheLastPeriodIsRefused(t *testing.T) {
	s := newQuarterHours(t, 0)
	s.runTo(164 * time.Minute)
	if run := s.wantRefused(s.submit(s.slowPlain(time.Minute, time.Hour)), pb.Run_REFUSAL_HORIZON_MOVED, 1); !strings.Contains(run.Reason, "every period") {
		t.Error(run.Reason)
	}
}

func TestARunThatGoesBackChangesNoClosedPeriodUnlessItSaysSo(t *testing.T) {
	back := func(request *pb.SubmitRunRequest) *pb.SubmitRunRequest {
		request.BackToVersion = 1
		return request
	}
	s := newQuarterHours(t, 0)
	s.runTo(5 * time.Minute)
	s.wantKept(s.submit(byHand(time.Minute)), 2, 1)
	s.wantKept(s.submit(back(byHand(time.Minute))), 3, 1) // Version 2 has kept the only closed period.
	s.wantKept(s.submit(from(dawn.Add(time.Hour), byHand(time.Minute))), 4, 0)
	s.runTo(20 * time.Minute)
	if run := s.await(s.submit(back(byHand(time.Minute)))); !strings.Contains(run.Reason, "version 3 may differ from version 1 in period 1,") {
		t.Errorf("version 4 has no closed period, but version 3 has planned one, and a run that goes back gave %v", run)
	}
	told := back(byHand(time.Minute))
	told.FromPeriod = 2
	s.wantKept(s.submit(told), 5, 2)

	s.runTo(30*time.Minute - 10*time.Second)
	late := s.submit(back(s.slowPlain(20*time.Second, time.Hour)))
	for _, run := range []*pb.Run{s.await(late), s.await(s.submit(back(byHand(time.Minute))))} {
		if run.Refusal != pb.Run_REFUSAL_BAD_INPUT || !strings.Contains(run.Reason, "in period 2,") || !strings.Contains(run.Reason, "from_period 3") {
			t.Errorf("version 5 has planned period 2, but a run that goes back gave %v", run)
		}
	}
	stated := back(byHand(time.Minute))
	stated.FromPeriod = 3
	s.wantKept(s.submit(stated), 6, 3)
}

func TestASlotKeepsThePeriodsThatCloseByItsDeadline(t *testing.T) {
	s := newStory(t, 1)
	s.promises.gates.closure = period / 2
	s.startTimetable()
	s.runTo(7*period + storm)
	for _, slot := range s.wantSlots("CCCCCCC")[1:] {
		run := s.promises.gates.versions[slot.Version]
		if opens := run.Start.AsTime().Add(time.Duration(run.Request.FromPeriod) * period); !opens.Equal(slot.Closes.AsTime().Add(period)) {
			t.Errorf("%v plans from %v", slot, opens)
		}
	}
}

// A horizon of two days ends at midnight, an hour after this deadline.
func TestALoneDayAheadRunMustBeDueBeforeTheNextDaysGateCloses(t *testing.T) {
	for closure, fits := range map[time.Duration]bool{time.Hour: true, 61 * time.Minute: false} {
		s := newStory(t, 1)
		s.loadPeriods(48, time.Hour, closure)
		lone := &pb.Timetable{DayAheadCloses: durationpb.New(23 * time.Hour), DayAheadTakes: durationpb.New(time.Hour)}
		var err error
		s.do(func() { err = s.frontend(&process{}).SetTimetable(ctx, lone) })
		if fits != (err == nil) || !fits && !strings.Contains(err.Error(), "gate closure") {
			t.Errorf("a gate closure of %v gave %v", closure, err)
		}
		s.do(func() { s.setTimetable(nil) })
	}
}

// The negotiation takes 54 minutes, as the run that names its first period shows.
func TestARunThatTakesSeveralPeriodsLosesAtMostTwoOfThem(t *testing.T) {
	s := newPools(t, 5, 2, 10*ms)
	s.loadPeriods(24, 15*time.Minute, 0)
	stated := from(dawn, s.slowPlain(9*time.Minute, time.Hour))
	stated.RewritePast = true
	s.wantCommitted(s.submit(stated), 1)
	if run := s.await(s.submit(s.slowPlain(9*time.Minute, 90*time.Minute))); run.Refusal != pb.Run_REFUSAL_DEADLINE {
		t.Fatalf("known issue H1008 is gone, if this is version 2: %v", run)
	}
	t.Skip("known issue H1008: A run by hand that takes several periods begins again at each gate that it misses, " +
		"and so can need twice as long or more. Give it a longer deadline, or a `--from-period` that will still be open.")
}

func TestARunGoesBackOverVersionsThatHaveNoClosedPeriod(t *testing.T) {
	s := newQuarterHours(t, 0)
	s.wantKept(s.submit(from(dawn.Add(time.Hour), byHand(time.Minute))), 2, 0)
	s.wantKept(s.submit(byHand(time.Minute)), 3, 0)
	s.runTo(20 * time.Minute)
	back := byHand(time.Minute)
	back.BackToVersion = 1
	s.wantKept(s.submit(back), 4, 2)
}

func TestARunThatWasToldItsFirstPeriodWarnsIfThatClosesMeanwhile(t *testing.T) {
	s := newQuarterHours(t, 0)
	s.runTo(15*time.Minute - 10*time.Second)
	told := s.slowPlain(20*time.Second, time.Hour)
	told.FromPeriod = 1
	s.wantWarning(s.wantKept(s.submit(told), 2, 1), "periods 1 to 1 anew")
}
