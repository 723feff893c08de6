package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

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
	s.adoptOutput(7)
	run := s.wantAbsent(s.submit(keeping(1)), time.Minute, "north")
	s.bringBack(s.north)
	if plan := s.readPlan(ofVersion(run.Version)).Json; !bytes.Contains(plan, []byte(newPrices)) {
		t.Fatalf("the version lacks the new plan: %s", plan)
	}
	prices := fmt.Sprint(run.Flows[0].Prices.FromPerMwh)
	if prices == "[30 30 30]" {
		t.Skip("known issue B397: If an absent area has planned again, the public schedule still has the prices that it last stated.")
	}
	t.Errorf("known issue B397 is gone, if the open periods have 90: %s", prices)
}
