package pool

import (
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// displace has a more urgent run take the worker from a job that it has solved for so long, and then end.
func (r *rig) displace(t *testing.T, job string, after time.Duration) {
	t.Helper()
	r.now = r.now.Add(after)
	recalled := false
	r.Renew("worker", job, func() { recalled = true })
	urgent := r.Open(&pb.Order{Brief: &pb.Brief{Run: "urgent"}, DeadlineUnixMs: -1}, nil)
	r.Offer(urgent, &pb.Job{Id: "urgent"})
	r.Dispatch()
	if given := r.take(&pb.TakeJobRequest{}); !recalled || given.GetJob().GetId() != "urgent" || given.Background {
		t.Fatalf("the urgent run must have the worker at once, which got %v", given)
	}
	r.Close(urgent)
}

// A worker can pause only a background job. Any other begins again, and would never end between frequent urgent runs.
func TestALongCallIsLostToUrgentRunsOnlyOnce(t *testing.T) {
	r := newRig()
	r.open(&pb.Brief{Run: "slow"})
	if given := r.take(&pb.TakeJobRequest{}); given.Background {
		t.Fatalf("at first the worker got %v", given)
	}
	for range 2 {
		r.displace(t, "slow", 3*time.Second)
		if given := r.take(&pb.TakeJobRequest{}); given.GetJob().GetId() != "slow" || !given.Background {
			t.Fatalf("the call must now be one that can be paused, but the worker got %v", given)
		}
	}

	// The worker has one solver for all such calls, which the waiting runs need.
	r.Finish(r.find("slow"), "worker")
	r.Offer(r.find("slow"), &pb.Job{Id: "next"})
	if given := r.take(&pb.TakeJobRequest{}); given.GetJob().GetId() != "next" || given.Background {
		t.Errorf("for the next call the worker got %v", given)
	}
}

func TestACallThatHasLostLittleStaysWithItsWarmSolver(t *testing.T) {
	r := newRig()
	r.open(&pb.Brief{Run: "quick"})
	r.take(&pb.TakeJobRequest{})
	r.displace(t, "quick", grace/2)
	if given := r.take(&pb.TakeJobRequest{}); given.GetJob().GetId() != "quick" || given.Background {
		t.Errorf("the worker got %v", given)
	}
}
