package sim

import (
	"encoding/json"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
)

// The day has three periods of a minute. Each day's output is that of the file when its periods began.
func TestATimetableOfOneDayPlansTheNextBeforeItBeginsWithoutAnArea(t *testing.T) {
	for name, c := range map[string]struct {
		fail      func(*story, ...*group)
		changesAt time.Duration
		want      string
	}{
		"held":                     {(*story).dismiss, 0, "[0 0 0] after []"},
		"absent":                   {(*story).lose, 0, "[0 0 0] after []"},
		"new files before the eve": {(*story).lose, 85 * time.Second, "[7 7 7] after []"},
		"new files during the eve": {(*story).lose, 125 * time.Second, "[7 7 7] after []"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 1)
			s.solver = solveWithAUnit
			s.optIn(s.areas...)
			s.changeGrid(func(grid *pb.Grid) { grid.PeriodMinutes = 1; s.acceptTies("", grid) })
			s.do(func() {
				s.setTimetable(&pb.Timetable{Day: durationpb.New(3 * time.Minute), IntradayEvery: durationpb.New(20 * time.Second), AllowHold: true})
			})
			s.runTo(time.Minute)
			if c.fail(s, s.north); c.changesAt > 0 {
				s.runTo(c.changesAt)
				s.adoptOutput(7)
			}
			s.runTo(3*time.Minute + 30*time.Second)
			s.endOtherTimetable()
			s.bringBack(s.north)
			latest := &pb.Run{}
			for _, run := range s.promises.slotRuns {
				if run.Version == 0 {
					t.Errorf("a slot was refused: %v", run.Reason)
				} else if run.Version > latest.Version {
					latest = run
				}
			}
			if plan := s.planOf(latest.Version); plan.String() != c.want || plan.StartUnixMS != dawn.Add(3*time.Minute).UnixMilli() {
				t.Errorf("the new day has %v from %d", plan, plan.StartUnixMS)
			}
		})
	}
}

// solveWithPreparation finds a tail only if the horizon's last period may change, and gives that an output of 5.
func solveWithPreparation(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
	var base map[string]any
	if inputs.Area != "north" || job.Frozen.GetPeriodsToPrepare() == 0 || json.Unmarshal(job.Frozen.BasePlanJson, &base) != nil {
		return solveWithAUnit(inputs, job)
	}
	base["output"].([]any)[2] = 5
	job = proto.CloneOf(job)
	job.Frozen.BasePlanJson, _ = json.Marshal(base)
	result := solveWithAUnit(inputs, job)
	result.PreparedPlanJson = job.Frozen.BasePlanJson
	return result
}

func TestACutOffAreaFollowsTheNewPlanThatPreparesForItsTail(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.solver = solveWithPreparation
	s.lose(s.north)
	s.adoptOutput(0)
	s.wantCommitted(s.submit(keeping(1)), 2)
	s.wantCommitted(s.rollTo(midnight), 3)
	s.bringBack(s.north)
	s.wantOutputs("[0 0 5] after []", "[5 0 0] after []")
}

func TestAVoteHasATailThatOnlyOtherLastPeriodsCanLeadInto(t *testing.T) {
	s := newStory(t, 1)
	s.solver = func(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
		if inputs.Area == "north" && job.Frozen != nil && job.Frozen.PeriodsToPrepare == 0 {
			return &pb.FinishJobRequest{Job: job.Id, Answer: &pb.Answer{Status: pb.Answer_STATUS_NOT_CONFIRMED}}
		}
		return solveWithPreparation(inputs, job)
	}
	s.optIn(s.areas...)
	s.wantCommitted(s.submit(from(evening, dayAhead(time.Minute))), 1)
	s.runFor(time.Second)
	s.lose(s.north)
	run := s.await(s.rollTo(midnight))
	if s.bringBack(s.north); run.Version == 0 {
		t.Skip("known issue H203: With maintenance from the first period after the horizon, a standing vote may not cover the roll.")
	}
	t.Error("known issue H203 is gone")
}
