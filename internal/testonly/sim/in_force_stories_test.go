package sim

import (
	"encoding/json"
	"fmt"
	"maps"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish/participant"
)

// Whatever an operator has adopted, the next run continues.

func TestARunContinuesAPrivatePlanFromJustBeforeTheCut(t *testing.T) {
	s := newStory(t, 1)
	s.solver = solveWithAUnit
	s.optIn(s.areas...)
	s.commit(1, 1)
	s.setOutput(7)
	s.lose(s.north)
	s.adopt()
	s.runFor(12 * time.Second)
	s.bringBack(s.north)
	s.wantCommitted(s.submit(keeping(2)), 2)
	s.wantOutputs("[0 0 7] after [7 7]")
}

func TestARunIsGivenATailOnlyIfItWasAdopted(t *testing.T) {
	for _, c := range []struct {
		adopts bool
		output int
		want   string
	}{{true, 0, "[0 0 0]"}, {true, 7, "[7 7 7]"}, {false, 0, "[]"}, {false, 7, "[]"}} {
		s := newStory(t, 1)
		var tail unitPlan
		s.solver = func(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
			_ = json.Unmarshal(inputs.AdoptedTailJson, &tail)
			return solveWithAUnit(inputs, job)
		}
		s.optIn(s.areas...)
		s.changeGrid(func(grid *pb.Grid) { grid.PeriodMinutes = 1; s.acceptTies("", grid) })
		s.wantCommitted(s.submit(from(dawn, dayAhead(time.Minute))), 1)
		s.runFor(time.Second)
		if s.lose(s.north); c.output != 0 {
			s.setOutput(c.output)
		}
		if c.adopts {
			s.adopt()
		}
		s.runTo(200 * time.Second)
		s.bringBack(s.north)
		s.runTo(210 * time.Second)
		s.wantCommitted(s.submit(from(dawn.Add(3*time.Minute), &pb.SubmitRunRequest{Deadline: durationpb.New(time.Minute)})), 2)
		if got := fmt.Sprint(tail.Output); got != c.want {
			t.Errorf("%+v: the workers were given the tail %s", c, got)
		}
	}
}

func TestARunThatUndoesARollContinuesWhatACutOffAreaHadFollowed(t *testing.T) {
	for _, missesTheRoll := range []bool{false, true} {
		s := newWithAUnit(t, evening)
		s.lose(s.north)
		if s.adoptOutput(7); !missesTheRoll {
			s.bringBack(s.north)
		}
		s.wantCommitted(s.rollTo(midnight), 2)
		s.bringBack(s.north)
		s.runFor(time.Second)
		undo := keeping(2)
		undo.BackToVersion = 1
		s.wantCommitted(s.submit(undo), 3)
		if got := s.planOf(3).String(); got != "[0 0 7] after [7 7]" {
			t.Errorf("with missesTheRoll %t, the plan is %s", missesTheRoll, got)
		}
	}
}

func TestARunThatUndoesARollContinuesWhatWasAdoptedBeforeItAndNotSince(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.lose(s.north)
	s.adoptOutput(7)
	s.wantCommitted(s.rollTo(midnight), 2)
	s.bringBack(s.north)
	s.adoptOutput(8)
	for version := range uint64(2) { // The first ends the vote.
		undo := keeping(2)
		undo.BackToVersion = 1
		s.wantCommitted(s.submit(undo), 3+version)
		if got := s.planOf(3 + version).String(); got != "[0 0 8] after [7 7]" {
			t.Errorf("version %d has %s", 3+version, got)
		}
		s.runFor(time.Minute)
	}
}

func TestAVersionThatWasPassedOverBeforeAnUpgradeKeepsItsPlan(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.coordinator.shelf = shelf{}
	s.kill(s.coordinator.leader())
	s.lose(s.north)
	s.wantAbsent(s.goOn(), 2*absentAfter, "north")
	s.wantAbsent(s.rollTo(midnight), time.Second, "north")
	s.wantAbsent(s.goOn(), time.Second, "north")
	s.archiveAllButOne(s.coordinator)
	files := maps.Clone(s.coordinator.shelf)
	clear(s.coordinator.shelf)
	s.bringBack(s.north)
	maps.Copy(s.coordinator.shelf, files)
	s.planOf(4)
	s.must(func() error { // This is what the migration leaves of a store of format 6.
		_, err := s.anyReplica(s.north).Write(ctx, store.Change{
			Put: []store.Entry{store.Counter(participant.LastOfFormat6Key, 4)}, Delete: []store.Span{store.Under("passed-over")},
		})
		return err
	})
	for version, start := range map[uint64]time.Time{2: evening, 3: midnight} {
		if plan := s.planOf(version); plan.StartUnixMS != start.UnixMilli() {
			t.Errorf("version %d has %+v", version, plan.Plan)
		}
	}
}

// newByTheClock has a day of three minutes that has just begun, and north's output at 0.
func newByTheClock(t *testing.T) *story { return byTheClock(newStory(t, 1)) }

func byTheClock(s *story) *story {
	s.solver = solveWithAUnit
	s.optIn(s.areas...)
	s.changeGrid(func(grid *pb.Grid) { grid.PeriodMinutes = 1; s.acceptTies("", grid) })
	s.wantCommitted(s.submit(from(dawn, dayAhead(time.Minute))), 1)
	s.runFor(time.Second)
	return s
}

// wantInForce compares north's outputs over the horizon and its tail.
func (s *story) wantInForce(want string) {
	s.t.Helper()
	var plan, tail unitPlan
	served := s.readPlan(&pb.GetPlanRequest{InForce: true})
	_, _ = json.Unmarshal(served.Json, &plan), json.Unmarshal(served.RolledJson, &tail)
	if got := fmt.Sprint(plan.Output, tail.Output); got != want {
		s.t.Errorf("%s is in force, and not %s", got, want)
	}
}

func TestAPlanThatHasDepartedFromTheRecordCannotBeAdopted(t *testing.T) {
	s := newByTheClock(t)
	s.setOutput(7)
	s.dismiss(s.north)
	s.runTo(70 * time.Second)
	s.wantNoAdoption(nil, "takes a worker")
	s.hire(s.north, 10*ms)
	s.adopt()
	s.wantInForce("[0 0 7] [7 7 7]")
}

func TestAPlanThatIsMadeLateLeavesThePassedPeriodsAlone(t *testing.T) {
	for _, c := range []struct{ hiredAt, takes time.Duration }{{65 * time.Second, ms}, {50 * time.Second, 8 * time.Second}} {
		s := newByTheClock(t)
		s.lose(s.north)
		s.dismiss(s.north)
		s.setOutput(7)
		s.runTo(c.hiredAt)
		s.hire(s.north, c.takes)
		s.runTo(100 * time.Second)
		s.adopt()
		s.wantInForce("[0 0 7] [7 7 7]")
		s.workers[len(s.workers)-1].solveTime = ms
		s.bringBack(s.north)
	}
}

func TestARunThatSpansACutContinuesWhatWasFollowedMeanwhile(t *testing.T) {
	s := newByTheClock(t)
	request := keeping(2)
	request.AllowHold = false
	run := s.submit(request)
	s.until(ordersPrepare, func(*leader) { s.lose(s.north) })
	s.adoptOutput(7)
	s.runTo(70 * time.Second)
	s.bringBack(s.north)
	s.wantCommitted(run, 2)
	s.wantOutputs("[0 0 0] after [0 7]")
}

func TestANewPlanForTheTailAloneIsFollowed(t *testing.T) {
	s := newByTheClock(t)
	s.runTo(130 * time.Second)
	s.adoptOutput(7)
	s.lose(s.north)
	s.runTo(190 * time.Second)
	s.adoptOutput(9)
	s.wantInForce("[0 0 0] [7 9 9]")
	s.bringBack(s.north)
}

func TestARestoreKeepsTheFollowedPlanThatItsBackupHas(t *testing.T) {
	s := newByTheClock(t)
	s.lose(s.north)
	s.adoptOutput(7)
	s.runTo(70 * time.Second)
	s.bringBack(s.north)
	s.backUp(s.north)()
	s.awaitOperators()
	s.wantCommitted(s.submit(keeping(2)), 2)
	s.wantOutputs("[0 0 7] after [0 7]")
}

func TestARunAfterAGapIsGivenWhatWasAdopted(t *testing.T) {
	s := newByTheClock(t)
	s.lose(s.north)
	s.adoptOutput(7)
	s.runTo(200 * time.Second)
	s.bringBack(s.north)
	var base, tail unitPlan
	s.solver = func(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
		if inputs.Area == "north" {
			_, _ = json.Unmarshal(inputs.BasePlanJson, &base), json.Unmarshal(inputs.AdoptedTailJson, &tail)
		}
		return solveWithAUnit(inputs, job)
	}
	s.wantCommitted(s.rollTo(dawn.Add(4*time.Minute)), 2)
	if got := fmt.Sprint(base.Output, tail.Output); got != "[0 7 7] [7 7 7]" {
		t.Errorf("the run continues %s", got)
	}
}
