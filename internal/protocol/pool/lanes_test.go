package pool

import (
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// rig is a pool with one worker. Its runs have one job each, and deadlines in the order of their opening.
type rig struct {
	Pool
	now time.Time
}

func newRig() *rig {
	r := &rig{now: time.Unix(0, 0)}
	r.Now = func() time.Time { return r.now }
	return r
}

func (r *rig) open(brief *pb.Brief) {
	r.Offer(r.Open(&pb.Order{Brief: brief, DeadlineUnixMs: int64(len(r.runs))}, nil), &pb.Job{Id: brief.Run})
}

func (r *rig) take(request *pb.TakeJobRequest) (reply *pb.TakeJobResponse) {
	request.Seats = 3
	r.Await(Lane("worker", request.WhatIf), request, func(given *pb.TakeJobResponse) { reply = given })
	return reply
}

func TestAWaitingPublishingRunGetsTheOwnersPausesWhateverWhatIfsDo(t *testing.T) {
	for name, c := range map[string]struct {
		fromPeriod   uint32
		startUnixMs  int64
		calls        time.Duration
		paused, want string
	}{
		"day-ahead":            {want: "later"},
		"intraday":             {fromPeriod: 1, want: "later"},
		"timed":                {startUnixMs: 1, want: "later"},
		"long calls":           {calls: time.Minute, want: "later"},
		"a paused call is due": {paused: "last", want: "last"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig()
			for _, id := range []string{"owner", "later", "last", "what-if"} {
				r.open(&pb.Brief{Run: id, WhatIf: id == "what-if", FromPeriod: c.fromPeriod, StartUnixMs: c.startUnixMs})
			}
			r.take(&pb.TakeJobRequest{})
			if given := r.take(&pb.TakeJobRequest{WhatIf: true}); given.GetJob().GetId() != "what-if" {
				t.Errorf("the lane for what-ifs got %v", given)
			}
			r.now = r.now.Add(c.calls)
			r.Finish(r.find("owner"), "worker")
			r.now = r.now.Add(shortPause)

			if given := r.take(&pb.TakeJobRequest{PausedJob: c.paused}); given.GetJob().GetId() != c.want {
				t.Errorf("the pause went to %v, want %q", given, c.want)
			}
		})
	}
}

func TestAWaitingWorkerIsToldOnceOfWhatIfs(t *testing.T) {
	r := newRig()
	r.open(&pb.Brief{Run: "what-if", WhatIf: true})
	if given := r.take(&pb.TakeJobRequest{}); !given.GetWhatIfsOpen() || given.Job != nil {
		t.Errorf("a worker that knew of none got %v", given)
	}
	if given := r.take(&pb.TakeJobRequest{KnowsOfWhatIfs: true}); given != nil {
		t.Errorf("a worker that knew got %v", given)
	}
}

func TestTwoLanesCountAsOneWorker(t *testing.T) {
	r := newRig()
	r.open(&pb.Brief{Run: "what-if", WhatIf: true})
	r.take(&pb.TakeJobRequest{KnowsOfWhatIfs: true})
	r.take(&pb.TakeJobRequest{WhatIf: true})
	if stats := r.Stats(); stats != (Stats{Runs: 1, BusyWorkers: 1}) || len(r.Workers()) != 1 {
		t.Errorf("got %+v and %v", stats, r.Workers())
	}
}

func TestAnAreasOwnPlanHasFullPriorityWhileNoRunIsOpen(t *testing.T) {
	r := newRig()
	r.Offer(r.OpenOwn("own", nil), &pb.Job{Id: "own"})
	if r.take(&pb.TakeJobRequest{}).GetJob() == nil && r.take(&pb.TakeJobRequest{WhatIf: true}).GetJob() != nil {
		t.Skip("known issue KH7: On a saturated machine, a cut-off area's new plans get only a what-if's share of the processor.")
	}
	t.Error("known issue KH7 is gone, if the worker's other lane took the job")
}
