package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/testonly/toy"
)

// scheduled leaves some periods out of a series.
func scheduled(mw []float64, unscheduled []uint32) (rest []float64) {
	for period, each := range mw {
		if !slices.Contains(unscheduled, uint32(period)) {
			rest = append(rest, each)
		}
	}
	return rest
}

// auditLapse checks that a version lists as unscheduled just those of its kept periods that no version has planned.
func (p *promises) auditLapse(run *pb.Run, past uint64, shift int) {
	if run.Request.FromPeriod == 0 && run.Unscheduled == nil {
		return
	}
	before, err := p.world.ledger().Schedule(ctx, past)
	if err != nil || len(run.Flows) == 0 {
		return
	}
	var want []uint32
	for period := range run.Request.FromPeriod {
		if then := period + uint32(shift); int(then) >= len(run.Flows[0].Mw) || slices.Contains(before.Unscheduled, then) {
			want = append(want, period)
		}
	}
	if !slices.Equal(run.Unscheduled, want) {
		p.broken(consistent, "version %d has %v unscheduled, and not %v", run.Version, run.Unscheduled, want)
	}
}

// newLapsed has no standing votes. Its first version ended at 180 s, and its ties have ramps.
func newLapsed(t *testing.T, at time.Duration) *story {
	s := newStory(t, 1)
	s.solver = solveWithAUnit
	s.changeGrid(func(grid *pb.Grid) {
		grid.PeriodMinutes = 1
		for _, tie := range grid.Ties {
			tie.RampMw = slices.Repeat([]float64{5000}, int(grid.Periods))
		}
		s.acceptTies("", grid)
	})
	s.wantCommitted(s.submit(from(dawn, dayAhead(time.Minute))), 1)
	s.runTo(at)
	return s
}

func byTheClockFrom(start time.Duration) *pb.SubmitRunRequest {
	return from(dawn.Add(start), &pb.SubmitRunRequest{Deadline: durationpb.New(time.Minute)})
}

func TestNoRunPlansThePeriodsOfALapse(t *testing.T) {
	for start, want := range map[time.Duration][]uint32{2 * time.Minute: {1}, 3 * time.Minute: {0}, 10 * time.Minute: {0, 1}} {
		s := newLapsed(t, start+time.Duration(want[len(want)-1])*time.Minute+10*time.Second)
		for version := range uint64(2) {
			run := s.wantCommitted(s.submit(byTheClockFrom(start)), 2+version)
			if !slices.Equal(run.Unscheduled, want) || run.Request.FromPeriod != want[len(want)-1]+1 || run.Flows[0].Mw[want[0]] != 0 {
				t.Errorf("from %v, the run is %v", start, run)
			}
		}
		s.backUp(s.coordinator)()
		s.awaitOperators()
		if schedule, err := s.latest(s.north); !slices.Equal(schedule.GetUnscheduled(), want) {
			t.Errorf("north has %v (%v)", schedule, err)
		}
	}
}

func TestNoTieRampsFromAnUnscheduledPeriod(t *testing.T) {
	s := newLapsed(t, 190*time.Second)
	var ramps []float64
	s.solver = func(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
		ramps = inputs.Brief.Ties[0].RampMw
		return toy.Solve(inputs, job)
	}
	limitMW := toy.Grid(s.areaNames()...).Ties[0].LimitMw[0]
	s.changeGrid(func(grid *pb.Grid) {
		grid.PeriodMinutes = 1
		for _, tie := range grid.Ties {
			tie.RampMw = slices.Repeat([]float64{2}, int(grid.Periods))
		}
	})
	for version, c := range []struct {
		start time.Duration
		free  int
	}{{3 * time.Minute, 1}, {3 * time.Minute, 1}, {4 * time.Minute, 0}} {
		if s.wantCommitted(s.submit(byTheClockFrom(c.start)), uint64(2+version)); ramps[c.free] < limitMW || ramps[c.free+1] != 2 {
			t.Errorf("%+v: the ramps are %v", c, ramps)
		}
	}
}

func TestNoRunLeavesAPeriodUnscheduledThatIsStillAhead(t *testing.T) {
	s := newLapsed(t, 190*time.Second)
	early := s.submit(from(dawn.Add(3*time.Minute), keeping(2)))
	if s.await(early); !strings.Contains(early.err.Error(), "does not have all the periods before 2") {
		t.Errorf("the request gives %v", early.err)
	}
	s.wantCommitted(s.submit(from(dawn.Add(3*time.Minute), keeping(1))), 2)
}

func TestNoRunPlansAHorizonThatHasPassedInALapse(t *testing.T) {
	s := newLapsed(t, 10*time.Minute)
	late := s.submit(byTheClockFrom(3 * time.Minute))
	if s.await(late); late.err == nil || !strings.Contains(late.err.Error(), "has begun") {
		t.Errorf("the request gives %v and %v", late.run, late.err)
	}
}

func TestAfterAGapATieRampsOnlyFromAFlowThatIsStatedForThatHorizon(t *testing.T) {
	for gridStart, ramps := range map[time.Duration]bool{0: false, 10 * time.Minute: true} {
		s := newLapsed(t, 10*time.Second)
		var tie *pb.Tie
		s.solver = func(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
			tie = inputs.Brief.Ties[0]
			return toy.Solve(inputs, job)
		}
		s.changeGrid(func(grid *pb.Grid) {
			grid.PeriodMinutes, grid.Start = 1, timestamppb.New(dawn.Add(gridStart))
			for _, tie := range grid.Ties {
				tie.RampMw, tie.FlowT0Mw = slices.Repeat([]float64{1500}, int(grid.Periods)), proto.Float64(27)
			}
		})
		for version := range uint64(2) {
			if s.wantCommitted(s.submit(byTheClockFrom(10*time.Minute)), 2+version); (tie.FlowT0Mw != nil) != ramps || tie.RampMw[0] != 1500 {
				t.Errorf("with a grid from %v, version %d has %v", gridStart, 2+version, tie)
			}
		}
	}
}

func TestARunContinuesATailThatWasAdoptedAfterItsWorkersHadBuiltTheirModels(t *testing.T) {
	s := newByTheClock(t)
	s.runTo(190 * time.Second)
	run := s.submit(byTheClockFrom(3 * time.Minute))
	s.until(ordersPrepare, func(*leader) { s.lose(s.north) })
	s.do(func() { _, _, _ = s.adoptAt(s.north, &pb.AdoptPlanRequest{}) })
	s.bringBack(s.north)
	s.wantCommitted(run, 2)
	if outputs := byMinute(s.readPlan(ofVersion(2)).Json); outputs[3] != 0 {
		t.Errorf("north's unit has %v", outputs)
	}
}
