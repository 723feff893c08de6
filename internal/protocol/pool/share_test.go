package pool

import (
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

func TestWhoGetsAnOwnersPause(t *testing.T) {
	for name, c := range map[string]struct {
		owner, later  *pb.Brief
		calls, waited time.Duration
		paused, want  string
	}{
		"a publishing run":                     {want: "later"},
		"not at the cost of a what-if's call":  {paused: "what-if", want: "what-if"},
		"nor of another publishing run's":      {paused: "last", want: "last"},
		"not if the what-if is owed time":      {waited: 500 * time.Millisecond, want: "what-if"},
		"not if calls are long":                {calls: grace, want: "what-if"},
		"not if the owner has a past":          {owner: &pb.Brief{FromPeriod: 1}, want: "what-if"},
		"not if the owner has a start":         {owner: &pb.Brief{StartUnixMs: 1}, want: "what-if"},
		"not if it may move the horizon":       {later: &pb.Brief{StartUnixMs: 1}, want: "what-if"},
		"not past another run that has a past": {later: &pb.Brief{FromPeriod: 1}, paused: "last", want: "later"},
	} {
		t.Run(name, func(t *testing.T) {
			now := time.Unix(0, 0)
			p := &Pool{Now: func() time.Time { return now }}
			open := func(id string, brief *pb.Brief) *Branch {
				brief = &pb.Brief{Run: id, WhatIf: brief.GetWhatIf(), FromPeriod: brief.GetFromPeriod(), StartUnixMs: brief.GetStartUnixMs()}
				r := p.Open(&pb.Order{Brief: brief, DeadlineUnixMs: int64(len(p.runs))}, nil)
				p.Offer(r, &pb.Job{Id: id})
				return r
			}
			var given string
			take := func(paused string) {
				p.Await("worker", &pb.TakeJobRequest{Seats: 3, PausedJob: paused}, func(r *pb.TakeJobResponse) { given = r.Job.GetId() })
			}
			owner := open("owner", c.owner)
			open("later", c.later)
			open("last", nil)
			take("")
			now = now.Add(c.calls)
			p.Finish(owner, "worker")
			p.Dispatch()
			open("what-if", &pb.Brief{WhatIf: true})
			now = now.Add(shortPause + c.waited)
			p.Dispatch()

			if take(c.paused); given != c.want {
				t.Errorf("the pause went to %q, want %q", given, c.want)
			}
		})
	}
}

// The pause is withheld because the later run's version would make the owner begin again. A fix must let that run
// work without committing first, and then changes what TestWhoGetsAnOwnersPause expects in these cases.
func TestARunBehindAnIntradayOrTimedOneGetsPausesAheadOfWhatIfs(t *testing.T) {
	for name, c := range map[string]struct {
		fromPeriod  uint32
		startUnixMs int64
	}{"intraday": {fromPeriod: 1}, "timed": {startUnixMs: 1}} {
		t.Run(name, func(t *testing.T) {
			now := time.Unix(0, 0)
			p := &Pool{Now: func() time.Time { return now }}
			open := func(id string, whatIf bool) *Branch {
				brief := &pb.Brief{Run: id, WhatIf: whatIf, FromPeriod: c.fromPeriod, StartUnixMs: c.startUnixMs}
				r := p.Open(&pb.Order{Brief: brief, DeadlineUnixMs: int64(len(p.runs))}, nil)
				p.Offer(r, &pb.Job{Id: id})
				return r
			}
			var given string
			take := func() {
				p.Await("worker", &pb.TakeJobRequest{Seats: 3}, func(r *pb.TakeJobResponse) { given = r.Job.GetId() })
			}
			owner := open("owner", false)
			open("later", false)
			take()
			p.Finish(owner, "worker")
			p.Dispatch()
			open("what-if", true)
			now = now.Add(shortPause)
			p.Dispatch()

			switch take(); given {
			case "what-if":
				t.Skip("known issue B54: a what-if gets the pause, although a publishing run waits for it")
			case "later":
				t.Fatal("known issue B54 is gone: make this an ordinary test")
			default:
				t.Fatalf("the pause went to %q", given)
			}
		})
	}
}

// A worker holds one guest's call at a time. To drop a long one, it must replace the solver that the what-ifs need.
func TestALongCallAmongShortOnesIsNotDroppedAgainAndAgain(t *testing.T) {
	const tick = 10 * time.Millisecond
	for name, c := range map[string]struct {
		call  time.Duration
		drops int
	}{"it ends before a time slice is due": {3 * time.Second, 0}, "it does not": {time.Hour, 1}} {
		t.Run(name, func(t *testing.T) {
			now := time.Unix(0, 0)
			p := &Pool{Now: func() time.Time { return now }}
			for i, id := range []string{"owner", "later", "what-if"} {
				p.Open(&pb.Order{Brief: &pb.Brief{Run: id, WhatIf: id == "what-if"}, DeadlineUnixMs: int64(i)}, nil)
			}
			takes := map[string]time.Duration{"owner": 5 * tick, "later": c.call, "what-if": 5 * tick}
			left, solved := map[string]time.Duration{}, map[string]time.Duration{}
			solving, paused, drops := "", "", 0
			begin := func(reply *pb.TakeJobResponse) {
				if solving = reply.Job.Id; solving != paused {
					left[solving] = takes[solving]
				}
				if reply.Background {
					if paused == "later" && solving != paused {
						drops++
					}
					paused = solving
				}
			}
			for range time.Minute / tick {
				now = now.Add(tick)
				for _, r := range p.runs {
					if r.job == nil && now.Sub(r.since) >= roundGap/2 {
						p.Offer(r, &pb.Job{Id: r.id})
					}
				}
				if solving == "" {
					p.Await("worker", &pb.TakeJobRequest{Seats: 3, PausedJob: paused}, begin)
				} else if left[solving] -= tick; left[solving] > 0 {
					p.Renew("worker", solving, func() { solving = "" })
				} else {
					if solved[solving] += takes[solving]; paused == solving {
						paused = ""
					}
					takes[solving] = 5 * tick // Only a first call is long.
					p.Finish(p.find(solving), "worker")
					solving = ""
				}
			}

			if drops > c.drops || c.drops == 0 && solved["later"] == 0 || solved["what-if"] == 0 {
				t.Errorf("the long call was dropped %d times, and these were solved: %v", drops, solved)
			}
		})
	}
}

// A guest's solver has the lowest priority, and is loaded only for its first call. On a busy machine that takes long.
func TestARunThatGetsItsWorkerIsNotLeftInTheBackground(t *testing.T) {
	for name, c := range map[string]struct {
		calls, taken time.Duration
		want         bool
	}{
		"its call is held up":   {taken: grace, want: true},
		"its call may soon end": {taken: grace / 2},
		"all calls are long":    {calls: grace, taken: grace},
	} {
		t.Run(name, func(t *testing.T) {
			now := time.Unix(0, 0)
			p := &Pool{Now: func() time.Time { return now }}
			for i, id := range []string{"owner", "later"} {
				p.Offer(p.Open(&pb.Order{Brief: &pb.Brief{Run: id}, DeadlineUnixMs: int64(i)}, nil), &pb.Job{Id: id})
			}
			var given *pb.TakeJobResponse
			take := func(paused string) {
				p.Await("worker", &pb.TakeJobRequest{Seats: 3, PausedJob: paused}, func(r *pb.TakeJobResponse) { given = r })
			}
			isRecalledAfter := func(taken time.Duration) (recalled bool) {
				now = now.Add(taken)
				p.Renew("worker", "later", func() { recalled = true })
				return recalled
			}
			take("")
			now = now.Add(c.calls)
			p.Finish(p.find("owner"), "worker")
			now = now.Add(roundGap)
			if take(""); given.Job.Id != "later" || !given.Background {
				t.Fatalf("the pause went to %v", given)
			}

			p.Close(p.find("owner"))
			if recalled := isRecalledAfter(c.taken); recalled != c.want {
				t.Fatalf("recalled: %v, want %v", recalled, c.want)
			}
			if c.want {
				if take("later"); given.Job.Id != "later" || given.Background || isRecalledAfter(grace) {
					t.Errorf("it was not left to solve in the foreground: %v", given)
				}
			}
		})
	}
}

// The gateway cannot tell a long call that is held up from one that is nearly done, so it recalls neither.
func TestARunWithLongCallsIsNotLeftInTheBackgroundForAMinute(t *testing.T) {
	now := time.Unix(0, 0)
	p := &Pool{Now: func() time.Time { return now }}
	for i, id := range []string{"owner", "later"} {
		p.Offer(p.Open(&pb.Order{Brief: &pb.Brief{Run: id}, DeadlineUnixMs: int64(i)}, nil), &pb.Job{Id: id})
	}
	var given *pb.TakeJobResponse
	take := func() {
		p.Await("worker", &pb.TakeJobRequest{Seats: 3}, func(r *pb.TakeJobResponse) { given = r })
	}
	take()
	now = now.Add(grace)
	p.Finish(p.find("owner"), "worker")
	now = now.Add(roundGap)
	if take(); given.Job.Id != "later" || !given.Background {
		t.Fatalf("the pause went to %v", given)
	}

	p.Close(p.find("owner"))
	for end := now.Add(time.Minute); now.Before(end); now = now.Add(grace) {
		p.Renew("worker", "later", func() { t.Fatal("known issue B56 is gone: make this an ordinary test") })
	}
	t.Skip("known issue B56: where calls take a second, one that is held up stays in the background although its run has the worker")
}
