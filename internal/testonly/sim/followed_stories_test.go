package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/publish"
	"tieline/internal/testonly/toy"
)

// In these stories north has one unit, whose output its file states. They follow that through versions and absences.

type unitPlan struct {
	toy.Plan
	Output   []int `json:"output"`
	Followed struct{ Output []int }
}

func (p unitPlan) String() string { return fmt.Sprint(p.Output, " after ", p.Followed.Output) }

// solveWithAUnit keeps the past of the plan that it is given, as a real worker does.
func solveWithAUnit(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
	result, brief, baseJSON := toy.Solve(inputs, job), inputs.Brief, inputs.BasePlanJson
	if job.Frozen != nil {
		brief, baseJSON = job.Frozen.Brief, job.Frozen.BasePlanJson
	}
	var plan map[string]any
	var file struct {
		Output, TripsAt int
		Unfit           []uint32
	}
	var base unitPlan
	if json.Unmarshal(result.PlanJson, &plan) == nil && json.Unmarshal(inputs.AreaJson, &file) == nil {
		output := slices.Repeat([]int{file.Output}, int(brief.Periods))
		if brief.FromPeriod > 0 && json.Unmarshal(baseJSON, &base) == nil {
			var tail unitPlan
			_ = json.Unmarshal(inputs.AdoptedTailJson, &tail)
			for period := range output[:brief.FromPeriod] {
				output[period] = outputAt(brief.StartUnixMs+int64(period)*brief.PeriodMs, brief.PeriodMs, base, tail)
			}
		}
		if job.Frozen != nil && brief.FromPeriod == 0 {
			clear(output[:file.TripsAt])
			result.ConfirmedFromPeriod = uint32(file.TripsAt)
		}
		if plan["output"] = output; file.Unfit != nil {
			plan["x-unfit_openings"] = slices.DeleteFunc(file.Unfit, func(period uint32) bool { return period <= brief.FromPeriod })
		}
		result.PlanJson, _ = json.Marshal(plan)
		if json.Unmarshal(result.EvePlanJson, &plan) == nil && json.Unmarshal(job.Frozen.EveOfPlanJson, &base) == nil {
			plan["output"] = slices.Concat(base.Output, output)[len(output)-1:][:len(output)]
			result.EvePlanJson, _ = json.Marshal(plan)
		}
	}
	return result
}

// unscheduled is the output in a period for which the area has no plan.
const unscheduled = -1

func outputAt(unixMS, periodMS int64, plans ...unitPlan) int {
	for _, plan := range plans {
		if period := int((unixMS - plan.StartUnixMS) / periodMS); 0 <= period && period < len(plan.Output) {
			return plan.Output[period]
		}
	}
	return unscheduled
}

// newWithAUnit has its output at 0 in version 1.
func newWithAUnit(t *testing.T, start time.Time) *story {
	s := newStory(t, 1)
	s.solver = solveWithAUnit
	s.optIn(s.areas...)
	s.wantCommitted(s.submit(from(start, dayAhead(time.Minute))), 1)
	s.runFor(time.Second)
	t.Cleanup(func() { s.bringBack(s.areas...) })
	return s
}

func (s *story) setOutput(mw int) {
	s.must(func() error { return s.loadAreaWith(s.north, fmt.Sprint(`, "Output": `, mw)) })
	s.runFor(10 * time.Second)
}

func (s *story) readPlan(request *pb.GetPlanRequest) (response *pb.GetPlanResponse) {
	s.t.Helper()
	s.must(func() (err error) {
		response, err = gateway.ReadPlan(ctx, s.gateway(s.north), "north", request)
		return err
	})
	return response
}

func ofVersion(number uint64) *pb.GetPlanRequest {
	return &pb.GetPlanRequest{Of: &pb.GetPlanRequest_Version{Version: number}}
}

func (s *story) planOf(version uint64) (plan unitPlan) {
	s.t.Helper()
	if err := json.Unmarshal(s.readPlan(ofVersion(version)).Json, &plan); err != nil {
		s.t.Fatal(err)
	}
	return plan
}

// wantOutputs compares those of the versions from 2 on.
func (s *story) wantOutputs(want ...string) {
	s.t.Helper()
	for i, want := range want {
		if got := s.planOf(uint64(i + 2)).String(); got != want {
			s.t.Errorf("version %d has %s, and not %s", i+2, got, want)
		}
	}
}

func (s *story) wantNoPlan(version uint64, why error) {
	s.t.Helper()
	s.do(func() {
		if got, err := gateway.ReadPlan(ctx, s.gateway(s.north), "north", ofVersion(version)); !errors.Is(err, why) {
			s.t.Errorf("version %d has the plan %s: %v", version, got.GetJson(), err)
		}
	})
}

func TestAMissedVersionKeepsThePublishedPastAndStatesTheTrueOne(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.lose(s.north)
	s.adoptOutput(7)
	s.wantAbsent(s.submit(keeping(1)), absentAfter, "north")
	s.bringBack(s.north)
	s.setOutput(9)
	s.wantCommitted(s.submit(keeping(2)), 3)
	s.dismiss(s.north)
	s.wantHeld(s.submit(keeping(2)), 8*time.Second, "north")
	s.wantOutputs("[0 7 7] after [7]", "[0 7 9] after [7 7]", "[0 7 9] after [7 7]")
}

func TestAHeldAreaDoesNotRewriteThePast(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.setOutput(7)
	s.dismiss(s.north)
	s.wantNotHeld(s.submit(keeping(1)), "confirmed on other files")
	s.wantNotHeld(s.rollTo(midnight), "confirmed on other files")
	s.wantHeld(s.goOn(), time.Second, "north")
	s.wantOutputs("[7 7 7] after []")
}

func TestAPrivatePlanThatNobodyHasFollowedIsConfirmedAgainAsTimePasses(t *testing.T) {
	s := newStory(t, 1)
	s.solver = solveWithAUnit
	s.optIn(s.areas...)
	grid := toy.Grid(s.areaNames()...)
	grid.PeriodMinutes = 1
	s.acceptTies("", grid)
	s.must(func() error { return s.frontend(&process{}).LoadGrid(ctx, grid) })
	s.wantCommitted(s.submit(from(dawn, dayAhead(time.Minute))), 1)
	s.north.leader().skew = 8 * time.Hour
	s.setOutput(7)
	s.runTo(time.Minute + 10*time.Second)
	s.dismiss(s.north)
	s.wantHeld(s.submit(keeping(2)), 8*time.Second, "north")
	s.wantOutputs("[0 0 7] after []")
}

func TestAnAreaThatIsCutOffAfterItsVotePlansAgainForThatVote(t *testing.T) {
	s := newWithAUnit(t, evening)
	run := s.goOn()
	s.until(votes(s.north), func(*leader) { s.lose(s.north) })
	s.wantCommitted(run, 2)
	s.setOutput(7)
	s.wantAbsent(s.goOn(), absentAfter, "north")
	s.dismiss(s.north)
	s.bringBack(s.north)
	s.wantHeld(s.goOn(), 8*time.Second, "north")
	s.wantOutputs("[0 0 0] after []", "[0 0 0] after []", "[7 7 7] after []")
}

func TestARestoredGatewayGivesAMissedVersionItsOwnPlanOrNone(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.north.shelf = shelf{}
	s.kill(s.north.leader())
	restore := s.backUp(s.north)
	s.lose(s.north)
	s.adoptOutput(7)
	s.wantAbsent(s.goOn(), absentAfter, "north")
	s.wantAbsent(s.goOn(), time.Second, "north")
	s.bringBack(s.north)
	s.archiveAllButOne(s.north)
	restore()
	s.awaitOperators()
	s.wantOutputs("[7 7 7] after []")
	s.wantNoPlan(3, publish.ErrNotFound)
}

func TestAVersionThatWasPassedOverGetsThePlanOfItsVote(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.coordinator.shelf = shelf{}
	s.kill(s.coordinator.leader())
	s.lose(s.north)
	s.adoptOutput(7)
	s.wantAbsent(s.rollTo(midnight), 2*absentAfter, "north")
	s.wantAbsent(s.goOn(), time.Second, "north")
	s.archiveAllButOne(s.coordinator)
	files := maps.Clone(s.coordinator.shelf)
	clear(s.coordinator.shelf)
	s.bringBack(s.north)
	maps.Copy(s.coordinator.shelf, files)
	s.wantCommitted(s.submit(keeping(1)), 4)
	s.wantOutputs("[0 0 0] after []", "[7 7 7] after []", "[7 7 7] after []")
	for _, inputs := range s.workers[0].inputs {
		if inputs.RolledFromPlanJson != nil {
			t.Error("north's worker would take its starting state from a plan that it did not follow")
		}
	}
}
