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
