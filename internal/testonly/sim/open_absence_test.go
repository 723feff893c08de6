package sim

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/testonly/toy"
)

func TestAnAbsentAreaIsNotPublishedWithThePricesOfAnOlderPlan(t *testing.T) {
	s := newVoting(t)
	s.method = coordinator.ADMM
	s.kill(s.coordinator.leader())
	s.await(s.goOn())
	s.runFor(time.Second)
	s.lose(s.north)
	const newPrices = `"x-end_prices":{"north-south":[90,90,90]}`
	s.solver = func(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
		result := toy.Solve(inputs, job)
		if job.Run == "standing" {
			result.PlanJson = append([]byte("{"+newPrices+","), result.PlanJson[1:]...)
		}
		return result
	}
	s.setOutput(7)
	run := s.wantAbsent(s.submit(keeping(1)), time.Minute, "north")
	s.bringBack(s.north)
	if plan := s.readPlan(ofVersion(run.Version)).Json; !bytes.Contains(plan, []byte(newPrices)) {
		t.Fatalf("the version lacks the new plan: %s", plan)
	}
	prices := fmt.Sprint(run.Flows[0].Prices.FromPerMwh)
	if prices == "[30 30 30]" {
		t.Skip("known issue B397: the coordinator cannot tell that an absent area has planned again")
	}
	t.Errorf("known issue B397 is gone, if the open periods have 90: %s", prices)
}

// The day has three periods of a minute, and no slot before 120 s needs a roll.
func TestANewPlanThatDoesNotFitTheEveLeavesTheRestOfTheVote(t *testing.T) {
	refusals := func(fitsTheEve bool) (reasons []string) {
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
		s.runTo(95 * time.Second)
		s.endOtherTimetable()
		s.bringBack(s.north)
		for _, run := range s.promises.slotRuns {
			if run.Version == 0 {
				reasons = append(reasons, run.Reason)
			}
		}
		return reasons
	}
	if reasons := refusals(true); reasons != nil {
		t.Fatalf("slots were refused although the new plan fits: %q", reasons)
	}
	reasons := refusals(false)
	if strings.Contains(fmt.Sprint(reasons), "revoked") {
		t.Skip("known issue H474: an area can revoke only the whole of a vote")
	}
	t.Errorf("known issue H474 is gone, if no slot was refused: %q", reasons)
}
