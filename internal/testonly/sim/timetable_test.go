package sim

import (
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/testonly/toy"
)

const (
	onceASlot = "each slot is started or recorded as missed, exactly once"
	// A day has three periods, and the horizon two days. A slot opens as each period begins.
	period = 2 * storm
	day    = 3 * period
)

var everyPeriod = &pb.Timetable{
	Day: durationpb.New(day), IntradayEvery: durationpb.New(period),
	DayAheadCloses: durationpb.New(2 * period), DayAheadTakes: durationpb.New(period),
}

// shelf is an archive, which outlives its group.
type shelf map[string]archive.File

func (s shelf) Put(key, owner string, value []byte, with ...string) error {
	if _, found := s[key]; found {
		return fs.ErrExist
	}
	s[key] = archive.File{Value: value, Owner: owner, With: with}
	return nil
}

func (s shelf) Get(key string) (archive.File, error) {
	if file, found := s[key]; found {
		return file, nil
	}
	return archive.File{}, fs.ErrNotExist
}

// archived puts the group's shelf behind its store, if it has one.
func (g *group) archived(s store.Store) store.Store {
	if len(g.keepers) > 0 {
		return pick(&g.keepers[0].scheduler, g.keepers...).behind(s)
	} else if g.shelf == nil {
		return s
	}
	return archive.Archive{Store: s, Shelf: g.shelf, Area: g.area}
}

// setTimetable calls any replica until one has answered.
func (w *world) setTimetable(timetable *pb.Timetable) {
	for replica := w.newProcess("client"); w.frontend(&replica).SetTimetable(ctx, timetable) != nil; {
		w.tryNextReplica(&replica)
	}
}

// startTimetable shortens the periods of a world that has had no run yet, and sets the timetable.
func (w *world) startTimetable() {
	w.runFor(period/4 - w.now) // By every clock, the first slot is then that of period 1.
	w.loadPeriods(int(2*day/period), period, w.promises.gates.closure)
	w.do(func() { w.setTimetable(everyPeriod) })
}

// opened notes each run that reaches the coordinator's disk for a slot.
func (p *promises) opened(entry store.Entry) {
	var record records.Run
	if !strings.HasPrefix(entry.Key, "run/") || proto.Unmarshal(entry.Value, &record) != nil || record.Run.GetSlot() == nil {
		return
	}
	opens, now := record.Run.Slot.Opens.AsTime(), dawn.Add(p.world.now)
	if earlier := p.runOfSlot[opens]; earlier != "" && earlier != record.Run.Id {
		p.broken(onceASlot, "the slot at %v started both %s and %s", opens, earlier, record.Run.Id)
	}
	if now.Add(ledger.SkewAllowance).Before(opens) {
		p.broken(onceASlot, "the slot at %v was started at %v", opens, now)
	}
	p.runOfSlot[opens], p.deadlines[record.Run.Id] = record.Run.Id, record.Run.Slot.Closes.AsTime()
	if record.Run.Outcome != pb.Run_OUTCOME_UNSPECIFIED {
		p.slotRuns = append(p.slotRuns, record.Run)
	}
}

// auditSlots stops the timetable, checks its record against the runs, and returns it oldest first.
func (w *world) auditSlots() (slots []*pb.Slot) {
	p, stopped := &w.promises, dawn.Add(w.now)
	w.do(func() { w.setTimetable(nil) })
	w.runFor(2 * period)
	w.do(func() { slots, _ = w.ledger().Slots(ctx, "", 0) })
	slices.Reverse(slots)
	if len(slots) == 0 || slots[len(slots)-1].Closes.AsTime().Add(ledger.SkewAllowance).Before(stopped) {
		p.broken(onceASlot, "by %v the record has only %v", stopped, slots)
	}
	outcomes := map[string]*pb.Run{}
	for _, run := range p.slotRuns {
		outcomes[run.Id] = run
	}
	for i, slot := range slots {
		opens := slot.Opens.AsTime()
		run, forgotten := outcomes[slot.Run], slot.State == pb.Slot_STATE_MISSED && strings.Contains(slot.Reason, "backup")
		switch {
		case !opens.Equal(dawn.Add(time.Duration(i+1) * period)), (slot.Kind == pb.Slot_KIND_DAY_AHEAD) != (i%3 == 0):
			p.broken(onceASlot, "slot %d is %v", i, slot)
		case slot.Run != p.runOfSlot[opens] && !forgotten:
			p.broken(onceASlot, "%v started run %q", slot, p.runOfSlot[opens])
		case slot.State == pb.Slot_STATE_MISSED:
		case run == nil || slot.Version != run.LatestVersion || (slot.State == pb.Slot_STATE_COMMITTED) != (run.Version != 0):
			p.broken(onceASlot, "%v has %v", slot, run)
		}
	}
	for _, run := range p.slotRuns {
		if outcomes[run.Id] == run {
			p.decided(run)
		}
	}
	return slots
}

// auditRolls checks that each slot's version continues the one before, wherever that began.
func (w *world) auditRolls() {
	for _, run := range w.promises.slotRuns {
		if run.Version == 0 || run.Request.FromPeriod == 0 || amnesia(w.coordinator) {
			continue
		}
		var before *pb.Schedule
		w.do(func() { before, _ = w.ledger().Schedule(ctx, run.Version-1) })
		shift, from := run.Start.AsTime().Sub(before.GetStart().AsTime())/time.Duration(run.PeriodMinutes*float64(time.Minute)).Round(ms), run.Request.FromPeriod
		for k, flow := range run.Flows {
			planned := before.Flows[k].Mw[min(max(int(shift), 0), len(flow.Mw)):]
			if shift < 0 || !slices.Equal(scheduled(planned[:min(int(from), len(planned))], run.Unscheduled), scheduled(flow.Mw[:from], run.Unscheduled)) {
				w.promises.broken(consistent, "%v does not continue %v", run, before)
			}
		}
	}
}

// simulateDays is simulate with a timetable and archives, through a storm as each of seven slots opens.
func simulateDays(seed uint64, twist func(*schedule), trace func(string, ...any)) *schedule {
	s := newSchedule(seed, trace)
	defer s.close()
	for _, g := range s.groups() {
		g.shelf = shelf{}
		s.elect(g, 0)
	}
	if seed%4 == 3 {
		s.promises.gates.closure = period / 2
	}
	s.startTimetable()
	for n := range 7 {
		s.runFor(time.Duration(n+1)*period - s.upTo(storm/4) - s.now)
		s.planClients()
		if n == 4 {
			s.planFaults(twist)
		} else {
			s.planFaults(func(*schedule) {})
		}
		s.weather.solverErrors = 0
		for _, g := range s.groups() {
			s.sometime(storm, func() {
				_, _ = archive.Archive{Store: replica{s.world, g, g.life, nil}, Shelf: g.shelf, Area: g.area}.MoveOne(ctx, 1, archive.Alone, ledger.KeptCarried)
			})
		}
		s.runFor(storm)
		s.weather, s.onStep, s.restore = weather{}, nil, func() {}
	}
	s.runFor(max(s.coordinator.downUntil-s.now, 0) + day)
	for _, submitted := range s.submissions {
		s.await(submitted)
	}
	s.auditSlots()
	s.auditRolls()
	s.finish()
	return s
}

func TestSchedulesWithATimetable(t *testing.T) {
	simulateAll(t, *schedules/25, simulateDays, seldomRestore)
}

func states(slots []*pb.Slot) string {
	var letters []byte
	for _, slot := range slots {
		letters = append(letters, slot.State.String()[len("STATE_")])
	}
	return string(letters)
}

func (s *story) wantSlots(want string) []*pb.Slot {
	s.t.Helper()
	slots := s.auditSlots()
	if s.auditRolls(); states(slots) != want {
		s.t.Errorf("want slots committed, refused and missed as %s, got %s: %v", want, states(slots), slots)
	}
	return slots
}

func (s *story) runTo(now time.Duration) { s.runFor(now - s.now) }

func TestALeaderIsReplacedAsItStartsASlot(t *testing.T) {
	for name, at := range map[string]func(step) bool{"before": writes(startWrite, "slot/"), "after": writes(endWrite, "slot/")} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 1)
			s.startTimetable()
			s.until(at, s.usurpFor(200*ms))
			s.runTo(3*period + storm)
			s.wantSlots("CCC")
		})
	}
}

func TestSlotsAreMissedWithoutAMajorityAndRefusedWithoutAnArea(t *testing.T) {
	s := newStory(t, 1)
	s.startTimetable()
	s.runTo(period + storm)
	s.loseMajority(s.coordinator, 2*period+storm+500*ms)
	s.runTo(5*period - 100*ms)
	// West stays away until the slot is decided. Were it back sooner, the run could be waiting for another area.
	s.cutOff(s.west, 2*period, 2*period)
	s.until(writes(endWrite, "refused/"), func(*leader) { s.cutOff(s.west, 0, 0) })
	s.runTo(6*period + storm)
	if refused := s.wantSlots("CMMCRC")[4]; refused.Version != 2 || !strings.Contains(refused.Reason, "west") {
		t.Errorf("the slot should name the version kept and the area at fault: %v", refused)
	}
}

// The area is back before the slot closes, but within the allowance for skew.
func TestASlotIsRefusedWhenAnAreaReturnsTooLate(t *testing.T) {
	s := newStory(t, 1)
	s.startTimetable()
	s.runTo(2*period - 100*ms)
	s.cutOff(s.west, period, period)
	s.runTo(3*period + storm)
	if refused := s.wantSlots("CRC")[1]; refused.Version != 1 || !strings.Contains(refused.Reason, "deadline") {
		t.Errorf("the slot should name the version kept and the deadline: %v", refused)
	}
}

func TestARestoredCoordinatorDoesNotStartASlotAgain(t *testing.T) {
	s := newStory(t, 1)
	s.startTimetable()
	long := &pb.Timetable{Day: durationpb.New(day), IntradayEvery: durationpb.New(day)}
	s.do(func() { s.setTimetable(long) })
	restore := s.backUp(s.coordinator)
	s.runTo(day + 500*ms)
	restore()
	s.coordinator.downUntil = s.now // as if that took no time
	s.elect(s.coordinator, 0)
	s.runTo(2*day - 500*ms)
	s.do(func() {
		s.setTimetable(nil)
		if slots, _ := s.ledger().Slots(ctx, "", 0); states(slots) != "C" || slots[0].Version != 1 || slots[0].Run != s.promises.slotRuns[0].Id {
			t.Errorf("the slots are %v", slots)
		}
	})
	s.runFor(restoreTakes)
	s.promises.decided(s.promises.slotRuns[0])
}

func TestARunIsRefusedWhenTheHorizonRollsPastIt(t *testing.T) {
	s := newStory(t, 3)
	at := func(hours time.Duration) *pb.SubmitRunRequest {
		request := dayAhead(time.Minute)
		request.Start = timestamppb.New(dawn.Add(hours * time.Hour))
		return request
	}
	s.wantCommitted(s.submit(at(0)), 1)
	rolling := s.submit(at(1))
	s.until(ordersRound(3), carryOn)
	overtaken := s.submit(intraday(2 * time.Minute)) // The roll would wait for a more urgent run.
	s.wantCommitted(rolling, 2)
	s.wantRefused(overtaken, pb.Run_REFUSAL_HORIZON_MOVED, 2)
	if run := s.wantCommitted(s.submit(dayAhead(time.Minute)), 3); !proto.Equal(run.Start, rolling.run.Start) {
		t.Errorf("a run that names no start begins at %v", run.Start)
	}
}

// The slot opens with no past to keep. It must not plan anew what version 1 has begun.
func TestAFirstSlotKeepsThePastThatAnotherRunGivesIt(t *testing.T) {
	s := newStory(t, 3)
	s.startTimetable()
	// The run by hand is accepted well before the slot opens, and is too slow to be done by then.
	s.slowDown()
	s.runTo(period - 500*ms)
	byHand := dayAhead(period / 2)
	byHand.Start = timestamppb.New(dawn)
	s.wantCommitted(s.submit(byHand), 1)
	s.runTo(2*period + storm)
	s.wantFirstSlotToKeep(2)
}

// wantFirstSlotToKeep checks that two slots have committed. The audit compares the periods that a run keeps.
func (s *story) wantFirstSlotToKeep(periods uint32) {
	s.t.Helper()
	slot := s.wantSlots("CC")[0]
	s.do(func() {
		if run, err := s.ledger().Run(ctx, slot.Run); err != nil || run.Request.FromPeriod != periods {
			s.t.Errorf("want %d periods kept, got %v, %v", periods, run, err)
		}
	})
}

// Either may win. The slot keeps a past only if it loses.
func TestAFirstSlotRacesARunByHand(t *testing.T) {
	for lead := -100 * ms; lead <= 100*ms; lead += 20 * ms {
		t.Run(lead.String(), func(t *testing.T) {
			s := newStory(t, 3)
			s.startTimetable()
			s.runTo(period - lead)
			byHand := dayAhead(period / 2)
			byHand.Start = timestamppb.New(dawn)
			version := s.await(s.submit(byHand)).GetVersion()
			if version != 1 && version != 2 {
				t.Errorf("the run by hand gave version %d", version)
			}
			s.runTo(2*period + storm)
			s.wantFirstSlotToKeep(map[uint64]uint32{1: 2, 2: 0}[version])
		})
	}
}

func TestARunThatNeverConvergesDoesNotMakeASlotMiss(t *testing.T) {
	for name, due := range map[string]time.Duration{"due early in the slot": period * 2 / 5, "due late": period - 400*ms} {
		t.Run(name, func(t *testing.T) {
			s := newPools(t, 0, 1, period/20)
			rounds := 1_000_000
			s.method.New = func(problem method.Problem) coordinator.Negotiation { return toy.Method(rounds).New(problem) }
			s.elect(s.coordinator, 0)
			s.startTimetable()
			s.submit(dayAhead(period + due - s.now))
			s.runFor(period / 4)

			rounds = 6
			s.runTo(2*period - period/4)
			s.wantSlots("C")
		})
	}
}

func TestADayAheadRunAcrossMidnightKeepsItsHorizonAndWaitsForIt(t *testing.T) {
	s := newStory(t, 1)
	s.startTimetable()
	alone := &pb.Timetable{Day: everyPeriod.Day, DayAheadCloses: durationpb.New(period / 2), DayAheadTakes: durationpb.New(period)}
	s.do(func() { s.setTimetable(alone) })
	defer s.endOtherTimetable()
	for version := range uint64(2) {
		midnight := time.Duration(version+1) * day
		s.runTo(midnight - period/8)
		if early := s.latestSchedule(); early.GetVersion() != version {
			t.Fatalf("version %d was committed before its horizon began", early.GetVersion())
		}
		s.runTo(midnight + period/2)
		if got := s.latestSchedule(); got.GetVersion() != version+1 || !got.Start.AsTime().Equal(dawn.Add(midnight)) {
			t.Fatalf("want version %d from midnight, got %v", version+1, got)
		}
	}
}

// endOtherTimetable stops a timetable whose slots auditSlots does not know, and has their runs audited.
func (s *story) endOtherTimetable() {
	s.do(func() { s.setTimetable(nil) })
	s.runFor(2 * period)
	for _, run := range s.promises.slotRuns {
		s.promises.decided(run)
	}
}

func (s *story) latestSchedule() (latest *pb.Schedule) {
	s.do(func() { latest, _ = s.ledger().Schedule(ctx, 0) })
	return latest
}

func TestSeriesWithoutAStartStayAlignedToTheDayWhenTheHorizonLeavesMidnight(t *testing.T) {
	s := newStory(t, 1)
	s.startTimetable()
	limits := []float64{1001, 1002, 1003, 1004, 1005, 1006}
	grid := toy.Grid(s.areaNames()...)
	grid.Periods, grid.PeriodMinutes = uint32(len(limits)), period.Minutes()
	for _, tie := range grid.Ties {
		tie.LimitMw, tie.ReverseLimitMw = limits, limits
	}
	s.acceptTies("", grid)
	s.do(func() {
		if err := s.frontend(&process{}).LoadGrid(ctx, grid); err != nil {
			t.Error(err)
		}
		s.setTimetable(&pb.Timetable{Day: durationpb.New(6 * period), IntradayEvery: durationpb.New(period)})
	})
	defer s.endOtherTimetable()
	wantLimits := func(when string, want []float64) {
		t.Helper()
		var latest publish.Base
		s.do(func() { latest, _ = s.ledger().LatestBase(ctx) })
		if got := latest.Basis.GetGrid().GetTies()[0].LimitMw; !slices.Equal(got, want) {
			t.Errorf("%s the limits are %v", when, got)
		}
	}
	lastFirst := slices.Concat(limits[5:], limits[:5])

	s.runTo(5*period + period/4)
	wantLimits("after the day's last slot", lastFirst)
	s.wantCommitted(s.submit(dayAhead(period/2)), 6)
	wantLimits("after a run by hand", lastFirst)
	s.runTo(6*period + period/2)
	wantLimits("after midnight", limits)
}

// withDailyLimits has a timetable whose fifth slot begins a horizon with the day's last period. The function
// that it returns tells whether the latest version's limits are aligned to the day on that horizon.
func withDailyLimits(t *testing.T) (_ *story, aligned func() bool) {
	s := newStory(t, 1)
	s.operatorsTake = ms
	s.startTimetable()
	limits := []float64{1001, 1002, 1003, 1004, 1005, 1006}
	grid := toy.Grid(s.areaNames()...)
	grid.Periods, grid.PeriodMinutes = uint32(len(limits)), period.Minutes()
	for _, tie := range grid.Ties {
		tie.LimitMw, tie.ReverseLimitMw = limits, limits
	}
	s.acceptTies("", grid)
	s.must(func() error { return s.frontend(&process{}).LoadGrid(ctx, grid) })
	s.do(func() {
		s.setTimetable(&pb.Timetable{Day: durationpb.New(6 * period), IntradayEvery: durationpb.New(period)})
	})
	return s, func() bool {
		var latest publish.Base
		s.must(func() (err error) { latest, err = s.ledger().LatestBase(ctx); return err })
		return slices.Equal(latest.Basis.Grid.Ties[0].LimitMw, slices.Concat(limits[5:], limits[:5]))
	}
}

func TestARestoredCoordinatorKeepsSeriesAlignedToTheDay(t *testing.T) {
	for name, byHand := range map[string][]*pb.SubmitRunRequest{
		"a slot's version is the latest": nil,
		"a run by hand has followed it":  {dayAhead(period / 2)},
		"a run has gone back to it":      {startingAt(dawn.Add(6 * period)), backTo(5)},
	} {
		t.Run(name, func(t *testing.T) {
			s, aligned := withDailyLimits(t)
			defer s.endOtherTimetable()
			s.runTo(4*period + period/2)
			restore, latest := s.backUp(s.coordinator), uint64(5)
			s.runTo(5*period + period/8)
			for _, request := range byHand {
				latest++
				request.Deadline = durationpb.New(period / 2)
				s.wantCommitted(s.submit(request), latest)
			}
			s.wantLatest(latest, s.groups()...)

			restore()
			s.runFor(restoreTakes + 3*time.Second)
			byHand := s.submit(dayAhead(period / 4))
			if s.await(byHand); s.promises.gates.versions[latest+1].GetSlot() != nil { // A slot opens at the same moment.
				latest++
			}
			if s.wantCommitted(byHand, latest+1); !aligned() {
				t.Error("the limits have been shifted")
			}
		})
	}
}

func TestARunThatWentBackToAHorizonOffMidnightIsRecoveredWithoutTheArchive(t *testing.T) {
	s, aligned := withDailyLimits(t)
	s.coordinator.shelf = shelf{}
	defer s.endOtherTimetable()
	submit := func(request *pb.SubmitRunRequest, version uint64) {
		request.Deadline = durationpb.New(period / 4)
		s.wantCommitted(s.submit(request), version)
		s.wantLatest(version, s.groups()...)
	}
	s.runTo(5*period + period/8)
	s.do(func() { // No slot follows the one that returns to midnight for a day.
		s.setTimetable(&pb.Timetable{Day: durationpb.New(6 * period), IntradayEvery: durationpb.New(6 * period)})
	})
	s.runTo(6*period + period/2)
	s.wantLatest(6, s.groups()...)
	for moved := true; moved; {
		s.do(func() {
			moved, _ = s.anyReplica(s.coordinator).(archive.Archive).MoveOne(ctx, 1, archive.Alone, ledger.KeptCarried)
		})
	}
	restore := s.backUp(s.coordinator)
	if submit(backTo(5), 7); !aligned() {
		t.Fatal("the limits have been shifted before the restore")
	}

	unmounted := maps.Clone(s.coordinator.shelf)
	clear(s.coordinator.shelf)
	restore()
	s.runFor(restoreTakes + 3*time.Second)
	waits := s.coordinator.has(store.RestoredKey)
	maps.Copy(s.coordinator.shelf, unmounted)
	s.runFor(3 * time.Second)
	if submit(dayAhead(period), 8); !aligned() {
		t.Fatal("the limits have been shifted")
	}
	if waits {
		t.Error("the restore has waited for the archive")
	}
}
