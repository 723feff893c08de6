package gateway

import (
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func TestAJobKeepsItsNameWhenOnlyItsTimeHasShrunk(t *testing.T) {
	name := func(share, seconds float64) string {
		task := &pb.Task{Kind: &pb.Task_Fix{Fix: &pb.FixTask{Share: share}}, SearchSeconds: seconds}
		id := jobID(&pb.Order{Brief: &pb.Brief{Run: "r"}, Want: &pb.Order_Task{Task: task}}, nil)
		if task.SearchSeconds != seconds {
			t.Error("naming the job changed it")
		}
		return id
	}
	if name(1, 2) != name(1, 1) || name(1, 2) == name(0.5, 2) {
		t.Error("want one name for each task, whatever time it is allowed")
	}
}
