package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/gateway"
	"tieline/internal/testonly/toy"
)

// Period 1 lasts from 60 to 120 s, and north learns of version 3 only after it.
func TestAMissedVersionIsNotFollowedBeforeTheAreaReturns(t *testing.T) {
	s := newByTheClock(t)
	run := s.goOn()
	s.until(votes(s.north), func(*leader) { s.lose(s.north) })
	s.wantCommitted(run, 2)
	s.setOutput(7)
	s.wantAbsent(s.submit(keeping(1)), absentAfter, "north")
	s.runTo(130 * time.Second)
	s.do(func() {
		if served, err := gateway.ReadPlan(ctx, s.gateway(s.north), "north", &pb.GetPlanRequest{InForce: true}); err == nil {
			t.Errorf("north can read a plan while its vote is undecided: %s", served.Json)
		}
	})
	s.bringBack(s.north)
	s.wantCommitted(s.submit(keeping(2)), 4)
	plan := s.planOf(4)
	followed := plan.Followed.Output
	if followed == nil {
		followed = plan.Output
	}
	if followed[1] == 7 {
		t.Skip("known issue W465: a plan counts as followed in periods before anybody could read it")
	}
	t.Errorf("known issue W465 is gone, if north has followed 0 in period 1: %v", plan)
}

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
