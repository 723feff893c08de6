package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
)

// The day has three periods of a minute, and no slot before 120 s needs a roll.
func TestANewPlanThatDoesNotFitTheEveLeavesTheRestOfTheVote(t *testing.T) {
	refusals := func(fitsTheEve bool, until time.Duration) (reasons []string) {
		s := newStory(t, 1)
		s.solver = func(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
			result := solveWithAUnit(inputs, job)
			if job.Run == "standing" && !fitsTheEve {
				result.EvePlanJson = nil
			}
			return result
		}
		s.optIn(s.areas...)
		s.changeGrid(func(grid *pb.Grid) { grid.PeriodMinutes = 1; s.acceptTies("", grid) })
		s.do(func() {
			s.setTimetable(&pb.Timetable{Day: durationpb.New(3 * time.Minute), IntradayEvery: durationpb.New(20 * time.Second), AllowHold: true})
		})
		s.runTo(45 * time.Second)
		s.setOutput(7)
		s.lose(s.north)
		s.runTo(until)
		s.endOtherTimetable()
		s.bringBack(s.north)
		for _, run := range s.promises.slotRuns {
			if run.Version == 0 {
				reasons = append(reasons, run.Reason)
			}
		}
		return reasons
	}
	if reasons := refusals(true, 230*time.Second); reasons != nil {
		t.Fatalf("slots were refused although the new plan fits: %q", reasons)
	}
	if reasons := refusals(false, 95*time.Second); reasons != nil {
		t.Errorf("slots that need no roll were refused: %q", reasons)
	}
	reasons := refusals(false, 230*time.Second)
	if reasons == nil || slices.ContainsFunc(reasons, func(reason string) bool { return !strings.Contains(reason, "covers only a roll to") }) {
		t.Errorf("the rolls to the eve, and only those, should be refused: %q", reasons)
	}
}
