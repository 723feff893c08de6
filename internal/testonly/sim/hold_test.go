package sim

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish"
	"tieline/internal/testonly/toy"
)

const heldAsItWas = "a held area keeps a plan and flows that were confirmed on the run's own files and ties"

// auditHeld checks an area that a version names as held against the version before.
func (p *promises) auditHeld(g *group, version uint64, plan *toy.Plan) {
	w := p.world
	read := func(version uint64) (*pb.GetPlanResponse, publish.Base) {
		request := &pb.GetPlanRequest{Of: &pb.GetPlanRequest_Version{Version: version}, WithInputs: true}
		response, _ := gateway.ReadPlan(ctx, w.gateway(g), g.area, request)
		base, _ := w.ledger().Base(ctx, version)
		return response, base
	}
	now, base := read(version)
	if base.Version.Repeats != 0 || now.GetInputs() == nil && amnesia(g) {
		return
	}
	before, earlier := read(version - 1)
	ties := publish.TiesOf(g.area, base.Basis.Grid)
	// Its ties keep their flows, and its own ends their prices. The neighbours state theirs afresh.
	part := func(b publish.Base) *pb.Version {
		kept := &pb.Version{}
		for _, flow := range publish.FlowsOn(ties, b.Version.Flows) {
			own := flow.Prices.GetToPerMwh()
			if slices.ContainsFunc(ties, func(tie *pb.Tie) bool { return tie.Name == flow.Tie && tie.FromArea == g.area }) {
				own = flow.Prices.GetFromPerMwh()
			}
			kept.Flows = append(kept.Flows, &pb.Flow{Tie: flow.Tie, Mw: flow.Mw, Prices: &pb.EndPrices{FromPerMwh: own}})
		}
		return kept
	}
	// A standing vote has a plan for the next roll, and gets a new one for new files.
	rolled := g.givesVotes && base.Version.Key.StartUnixMs > earlier.Version.Key.GetStartUnixMs()
	kept, isNew := part(earlier), !bytes.Equal(now.GetJson(), before.GetJson())
	var stated struct {
		Prices map[string][]*float64 `json:"x-end_prices"`
	}
	_ = json.Unmarshal(now.GetJson(), &stated) // auditPlan has read it.
	// A new plan has only its own prices. So has one whose last ones took as given what is now open.
	areGone := isNew || base.Version.Origin.FromPeriod < earlier.Version.Origin.GetFromPeriod()
	for _, flow := range kept.Flows {
		for t := int(base.Version.Origin.FromPeriod); areGone && t < len(flow.Prices.FromPerMwh); t++ {
			flow.Prices.FromPerMwh[t] = math.NaN()
			if own := stated.Prices[flow.Tie]; own != nil && own[t] != nil {
				flow.Prices.FromPerMwh[t] = *own[t]
			}
		}
	}
	if !g.givesVotes && isNew || !rolled && !proto.Equal(part(base), kept) {
		p.broken(heldAsItWas, "version %d has %s for %s, after %s", version, now.GetJson(), g.area, before.GetJson())
	}
	if files := string(now.GetInputs().GetAreaJson()) + string(now.GetInputs().GetPatchJson()); files != plan.Data {
		p.broken(heldAsItWas, "version %d was run on %s, and holds %s at a plan for %s", version, files, g.area, plan.Data)
	}
	marked := now.GetInputs().GetBrief().GetFromPeriod() == 0 && g.area != "west" && !g.givesVotes // See reviseGrid.
	if marked && gridContent(base.Basis.Grid) != gridContent(earlier.Basis.Grid) {
		p.broken(heldAsItWas, "version %d holds %s although its ties have changed", version, g.area)
	}
}

// auditPermissionToHold: only a run that allows it holds an area, and it never holds them all.
func (p *promises) auditPermissionToHold(version uint64, held []string) {
	if len(held) == len(p.world.areas) {
		p.broken(heldAsItWas, "version %d holds every area", version)
	}
	for _, run := range p.outcomes {
		if run.Version == version && run.GetRequest().GetAllowHold() {
			return
		}
	}
	if !amnesia(p.world.coordinator) {
		p.broken(heldAsItWas, "version %d holds %q, which its run did not allow", version, held)
	}
}

func mayHold(request *pb.SubmitRunRequest) *pb.SubmitRunRequest {
	request.AllowHold = true
	return request
}

// dismiss ends every worker of some areas.
func (w *world) dismiss(groups ...*group) {
	for _, k := range w.workers {
		k.dead = k.dead || slices.Contains(groups, k.group)
	}
}

// solversDown has areas lose their workers before or during the storm, under runs that may hold them.
func solversDown(s *schedule) {
	for _, g := range s.areas {
		if s.chance(0.45) {
			s.after(pick(&s.scheduler, 0, 0, 0, 5*time.Second+s.upTo(storm)), nil, func() { s.dismiss(g) })
			s.after(7*time.Second+s.upTo(4*storm), nil, func() { s.hire(g, 10*ms) })
		}
	}
	s.after(4*time.Second+s.upTo(time.Second), nil, func() { // By then the first have been missed.
		for range 2 + s.IntN(4) {
			s.sometime(storm, func() {
				request := mayHold(pick(&s.scheduler, dayAhead, dayAhead, intraday, whatIf)(time.Minute))
				s.submissions = append(s.submissions, s.submit(request))
			})
		}
		for range s.IntN(3) {
			s.after(s.upTo(storm), nil, s.strike)
			s.sometime(storm, func() {
				_ = pick(&s.scheduler, s.reviseGrid, func() error { return s.loadArea(pick(&s.scheduler, s.areas...)) })()
			})
		}
		seldomRestore(s)
	})
	s.longer = 5 * time.Second
}

func TestSchedulesWithSolversDown(t *testing.T) { simulateAll(t, *schedules/20, simulate, solversDown) }

// newHolding is a story with the real method, in which version 1 has been committed.
func newHolding(t *testing.T) *story {
	s := newStory(t, 0)
	s.method = coordinator.ADMM
	s.kill(s.coordinator.leader())
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	return s
}

func (s *story) wantHeld(submitted *submission, within time.Duration, areas ...string) {
	s.t.Helper()
	run := s.await(submitted)
	took := run.GetDecided().AsTime().Sub(run.GetSubmitted().AsTime())
	if run.GetOutcome() == pb.Run_OUTCOME_REFUSED || !slices.Equal(run.GetHeld(), areas) || took > within || (run.NoGapBound == "") != (areas == nil) {
		s.t.Fatalf("want %q held within %v, got this after %v: %v (%v)", areas, within, took, run, submitted.err)
	}
	for _, g := range s.groups() {
		if schedule, _ := s.latest(g); run.Version != 0 && !slices.Equal(schedule.GetHeld(), areas) {
			s.t.Errorf("at %q the version is %v", g.area, schedule)
		}
	}
}

func (s *story) wantNotHeld(submitted *submission, why string) {
	s.t.Helper()
	if run := s.await(submitted); run.GetOutcome() != pb.Run_OUTCOME_REFUSED || !strings.Contains(run.Reason, why) {
		s.t.Fatalf("want a refusal because %q, got %v (%v)", why, run, submitted.err)
	}
}

func TestAreasWithoutWorkersAreHeldUntilTheyReturn(t *testing.T) {
	s := newHolding(t)
	s.dismiss(s.north)
	s.wantRefused(s.submit(dayAhead(10*time.Second)), pb.Run_REFUSAL_DEADLINE, 1)
	s.must(func() error { return s.loadArea(s.west) })
	s.wantHeld(s.submit(mayHold(intraday(15*time.Minute))), 2*time.Second, "north")
	s.wantHeld(s.submit(mayHold(whatIf(15*time.Minute))), 5*time.Second, "north")
	s.dismiss(s.south) // Its last plan was made with its tie to north fixed, and for fewer periods.
	s.wantHeld(s.submit(mayHold(dayAhead(15*time.Minute))), 8*time.Second, "north", "south")
	s.dismiss(s.west)
	s.runFor(10 * time.Second)
	s.wantNotHeld(s.submit(mayHold(dayAhead(15*time.Minute))), "no other area is left")
	for _, g := range s.areas {
		s.hire(g, 10*ms)
	}
	s.runFor(time.Second)
	s.wantHeld(s.submit(mayHold(dayAhead(time.Minute))), time.Second)
}

func TestAnAreaIsHeldOnlyIfItsPlanStands(t *testing.T) {
	for why, change := range map[string]func(*story, *pb.SubmitRunRequest){
		"other files (a": func(s *story, _ *pb.SubmitRunRequest) { s.must(func() error { return s.loadArea(s.south) }) },
		"or a scenario": func(s *story, request *pb.SubmitRunRequest) {
			s.must(func() error { return s.frontend(&process{}).LoadScenario(ctx, gale, nil) })
			s.must(func() error { return s.revisePatch(s.south) })
			request.Scenario = gale
		},
		"other tie limits": func(s *story, _ *pb.SubmitRunRequest) {
			outage := &pb.ChangeTieOutagesRequest{Add: []*pb.TieOutage{{Tie: "south-west", FromPeriod: 2}}}
			s.must(func() error { return s.frontend(&process{}).ChangeTieOutages(ctx, outage) })
		},
		"does not cover this run's periods": func(_ *story, request *pb.SubmitRunRequest) { request.Start = timestamppb.New(dawn) },
		"version 2 was confirmed on other files": func(s *story, _ *pb.SubmitRunRequest) { // In the periods that it kept.
			s.must(func() error { return s.loadArea(s.south) })
			s.wantCommitted(s.submit(intraday(time.Minute)), 2)
		},
	} {
		t.Run(why, func(t *testing.T) {
			s, request := newHolding(t), mayHold(dayAhead(15*time.Minute))
			change(s, request)
			s.dismiss(s.south)
			s.wantNotHeld(s.submit(request), why)
		})
	}
}

func TestWithoutAVersionNoAreaIsHeld(t *testing.T) {
	s := newStory(t, 2)
	s.dismiss(s.north)
	s.wantNotHeld(s.submit(mayHold(dayAhead(10*time.Second))), "north has no worker, and cannot be held: no version")
}

func TestARunThatCannotHoldAnAreaGoesOnWhenItsWorkerReturns(t *testing.T) {
	s := newHolding(t)
	s.must(func() error { return s.loadArea(s.north) })
	s.dismiss(s.north)
	s.after(20*time.Second, nil, func() { s.hire(s.north, 10*ms) })
	s.wantHeld(s.submit(mayHold(dayAhead(15*time.Minute))), 25*time.Second)
}

func TestAnAreaThatIsCutOffIsNotHeld(t *testing.T) {
	s := newHolding(t)
	s.dismiss(s.north)
	s.runFor(10 * time.Second)
	s.cutOff(s.north, 21*time.Second, 21*time.Second)
	s.wantRefused(s.submit(mayHold(dayAhead(20*time.Second))), pb.Run_REFUSAL_DEADLINE, 1)
}

func TestAnAreaWhoseSolverKeepsFailingIsHeld(t *testing.T) {
	s := newHolding(t)
	s.workers[0].tamper = func(result *pb.FinishJobRequest) { result.Answer.Status = pb.Answer_STATUS_SOLVER_FAILED }
	s.wantHeld(s.submit(mayHold(dayAhead(15*time.Minute))), time.Second, "north")
	s.must(func() error { return s.loadArea(s.north) })
	s.wantNotHeld(s.submit(mayHold(dayAhead(15*time.Minute))), "north keeps failing, and cannot be held")
}

func TestASlowAreaIsHeldOnlyIfItIsHopelesslyLate(t *testing.T) {
	s := newHolding(t)
	s.must(func() error { return s.loadArea(s.west) })
	s.workers[0].solveTime = 40 * time.Second
	s.wantHeld(s.submit(mayHold(dayAhead(15*time.Minute))), 5*time.Minute)
	s.workers[0].solveTime = time.Hour
	s.wantHeld(s.submit(mayHold(dayAhead(time.Minute))), 35*time.Second, "north")
}

func TestAWorkerThatAnswersProbesWhileItRestartsItsSolverIsNotHeld(t *testing.T) {
	s := newHolding(t)
	s.must(func() error { return s.loadArea(s.west) })
	s.dismiss(s.north, s.south)
	for at := range 10 {
		s.after(time.Duration(2*at)*time.Second, nil, func() { s.south.leader().gateway.Probed("restarting", true) })
	}
	s.after(20*time.Second, nil, func() { s.hire(s.south, 10*ms) })
	s.wantHeld(s.submit(mayHold(dayAhead(15*time.Minute))), 25*time.Second, "north")
}

func TestAHoldKeepsTheCallOfAnAreaThatIsNoNeighbour(t *testing.T) {
	s := newHolding(t)
	s.dismiss(s.north)
	west := s.workers[2]
	west.solveTime, west.started = 20*time.Second, nil
	run := s.submit(mayHold(intraday(15 * time.Minute)))
	s.runFor(19 * time.Second)
	if len(west.started) != 1 || west.solving == "" {
		t.Errorf("west has begun %d calls, and is at %q: %v", len(west.started), west.solving, west.started)
	}
	s.wantHeld(run, 5*time.Minute, "north")
}

func TestAWarmRunThatHoldsAnAreaHandsOnItsOwnPrices(t *testing.T) {
	s := newHolding(t)
	s.dismiss(s.north)
	s.must(func() error { return s.loadArea(s.west) })
	s.wantHeld(s.goOn(), 8*time.Second, "north")
	s.do(func() {
		before, _ := s.ledger().Base(ctx, 1)
		if after, _ := s.ledger().Base(ctx, 2); bytes.Equal(before.Basis.WarmStart, after.Basis.WarmStart) {
			t.Error("version 2 hands on the prices of version 1")
		}
	})
}

func TestAHeldRunGoesOnAfterAFailover(t *testing.T) {
	s := newHolding(t)
	s.must(func() error { return s.loadArea(s.west) })
	s.dismiss(s.north)
	s.workers[2].solveTime = time.Second
	run := s.submit(mayHold(dayAhead(time.Minute)))
	s.until(func(at step) bool { return len(at.instruction.GetOrder().GetBrief().GetHeld()) > 0 }, carryOn)
	s.runFor(700 * ms)
	s.hire(s.north, 10*ms) // Only the checkpoint can say that it is held.
	s.kill(s.coordinator.leader())
	s.wantHeld(run, 20*time.Second, "north")
}

// The horizon begins a period after midnight. Once a day has only one period, a file without a start begins with the horizon.
func TestAShorterDayEndsOnlyTheHoldOfAFileWithoutAStart(t *testing.T) {
	const dated = `, "start": "2030-01-01T00:00:00Z"`
	for name, c := range map[string]struct {
		file, revised, patch string
		votes, held          bool
	}{
		"no start":                  {},
		"no start, with a vote":     {votes: true},
		"a start that is null":      {file: `, "start": null`},
		"a patch removes the start": {file: dated, patch: `{"start": null}`},
		"a start":                   {file: dated, held: true},
		"a start, and a patch":      {file: dated, patch: `{"x-note": 1}`, held: true},
		"a start, with a vote":      {file: dated, votes: true, held: true},
		"a start, and a newer file": {file: dated, revised: dated + `, "Output": 7`, votes: true, held: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, first, next := newStory(t, 1), from(dawn.Add(time.Hour), dayAhead(time.Minute)), mayHold(dayAhead(15*time.Minute))
			if c.votes {
				s.optIn(s.north)
			}
			s.must(func() error { return s.loadAreaWith(s.north, c.file) })
			if c.patch != "" {
				first.Scenario, next.Scenario = gale, gale
				s.must(func() error { return s.frontend(&process{}).LoadScenario(ctx, gale, nil) })
				s.must(func() error {
					_, err := areafiles.LoadArea(s.dated(), s.anyReplica(s.north), "north", &pb.LoadAreaRequest{Scenario: gale, Json: []byte(c.patch)})
					return err
				})
			}
			s.wantCommitted(s.submit(first), 1)
			if c.revised != "" {
				s.must(func() error { return s.loadAreaWith(s.north, c.revised) })
				s.runFor(10 * time.Second)
			}
			s.do(func() {
				s.setTimetable(&pb.Timetable{Day: durationpb.New(time.Hour), IntradayEvery: durationpb.New(time.Hour)})
				s.setTimetable(nil)
			})
			if s.dismiss(s.north); c.held {
				s.wantHeld(s.submit(next), 10*time.Second, "north")
			} else {
				s.wantNotHeld(s.submit(next), "does not cover this run's periods")
			}
		})
	}
}
