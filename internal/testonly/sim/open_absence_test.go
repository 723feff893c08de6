package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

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

// The unit gives 7 MW by the new file, and nothing by that of the vote.
func TestNoMissedVersionGoesBackToOlderFiles(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.lose(s.north)
	if s.setOutput(7); s.adoptFrom(proto.Uint32(2)) != nil {
		t.Fatal("the plan was not adopted")
	}
	first := s.wantAbsent(s.submit(keeping(2)), absentAfter, "north")
	second := s.wantAbsent(s.submit(keeping(1)), absentAfter, "north")
	s.bringBack(s.north)
	hasNewFile := func(run *pb.Run) bool {
		return byMinute(s.readPlan(ofVersion(run.Version)).Json)[minuteOf(evening.UnixMilli())+2] == 7
	}
	if hasNewFile(first) && !hasNewFile(second) {
		t.Skip("known issue B1740: A version that an absent area has missed can rest on older files than the one before, if the plan that it has adopted is not valid from that version's first open period. Follow `schedule --in-force`, which keeps the adopted plan.")
	}
	t.Error("known issue B1740 is gone")
}
