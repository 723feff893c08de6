package placement

import (
	"testing"
	"time"
)

const ms = time.Millisecond

var start = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func steady(d time.Duration) Distance { return Distance{d, d} }

// probed returns a link with these round trips, one after another, and the time of the last answer.
func probed(trips ...time.Duration) (link *Link, now time.Time) {
	link, now = &Link{}, start
	for _, took := range trips {
		link.Sent(now)
		now = now.Add(took)
		link.Answered(now)
	}
	return link, now
}

func TestALeaderIsNotJudgedByAFewLongRoundTrips(t *testing.T) {
	link, now := probed(ms, 900*ms, ms, 400*ms, ms, ms)
	if got, want := link.Distance(now), (Distance{Usual: ms, Worst: 900 * ms}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestALinkIsCutUntilItHasAnsweredAndOnceItHasStopped(t *testing.T) {
	if !new(Link).Distance(start).IsCut() {
		t.Error("a link that has never answered is not cut")
	}
	link, now := probed(ms, ms, ms)
	link.Sent(now)
	link.Sent(now.Add(CutAfter - ms)) // The first has failed.
	if link.Distance(now.Add(CutAfter-ms)).IsCut() || !link.Distance(now.Add(CutAfter)).IsCut() {
		t.Errorf("it is not cut after exactly %v", CutAfter)
	}
}

func TestDistancesOfAGroup(t *testing.T) {
	near, far := steady(ms), steady(200*ms)
	for name, c := range map[string][2]Distance{
		"alone":                   {ToMajority(nil), {}},
		"one of two peers":        {ToMajority([]Distance{Cut, near}), near},
		"two of four peers":       {ToMajority([]Distance{Cut, far, Cut, near}), far},
		"no worker":               {ToWorkers(nil), Cut},
		"dead workers":            {ToWorkers([]Distance{Cut, near, Cut}), near},
		"most workers are far":    {ToWorkers([]Distance{far, near, far}), far},
		"a relay is the shortest": {ToCoordinator([]Route{{true, Cut}, {false, far}}), far},
	} {
		if c[0] != c[1] {
			t.Errorf("%s: got %v, want %v", name, c[0], c[1])
		}
	}
}

// handover returns who takes over within a minute of unchanging positions, and when.
func handover(own Position, others map[string]Position) (string, time.Duration) {
	var s Succession
	for waited := time.Duration(0); waited < time.Minute; waited += 100 * ms {
		if successor := s.Successor(start.Add(waited), own, others); successor != "" {
			return successor, waited
		}
	}
	return "", 0
}

func TestSuccessor(t *testing.T) {
	sound, slow := Position{}, Position{Majority: steady(200 * ms)}
	for name, c := range map[string]struct {
		own, b, c Position
		want      string
		after     time.Duration
	}{
		"all are sound":            {sound, sound, sound, "", 0},
		"all are slow":             {slow, slow, slow, "", 0},
		"the leader is slow":       {slow, slow, sound, "c", time.Second},
		"the better one is unfit":  {slow, slow, Position{Unfit: "its clock"}, "", 0},
		"the leader is unfit":      {Position{Unfit: "its clock"}, Position{Workers: Cut}, slow, "c", 0},
		"a slow one is not cut":    {Position{Coordinator: Cut}, slow, Position{Workers: Cut}, "b", 3 * time.Second},
		"nobody has a worker":      {Position{Workers: Cut, Coordinator: Cut}, Position{Workers: Cut}, Position{Workers: Cut, Coordinator: Cut}, "b", time.Second},
		"the others led as slowly": {slow, Position{Handicap: 200 * ms}, Position{Handicap: 200 * ms}, "", 0},
	} {
		if got, after := handover(c.own, map[string]Position{"b": c.b, "c": c.c}); got != c.want || after != c.after {
			t.Errorf("%s: got %q after %v, want %q after %v", name, got, after, c.want, c.after)
		}
	}
}

func TestOnlyAReplicaThatWasSlowBecauseItLedKeepsAHandicap(t *testing.T) {
	slow := Position{Majority: steady(200 * ms)}
	for name, c := range map[string]struct {
		afterwards Position
		later      time.Duration
		want       time.Duration
	}{
		"it recovered at once": {Position{}, 10 * time.Second, 200 * ms},
		"that was long ago":    {Position{}, handicapLasts + ms, 0},
		"it stayed slow":       {slow, 10 * time.Second, 0},
	} {
		var s Succession
		s.HandedOver(start, slow)
		if s.Successor(start.Add(c.later), c.afterwards, nil); s.Handicap() != c.want {
			t.Errorf("%s: got %v, want %v", name, s.Handicap(), c.want)
		}
	}
}

func TestARelayIsUsedWhileTheDirectRouteIsCut(t *testing.T) {
	var routing Routing
	now := start
	expect := func(want int, distances ...Distance) {
		t.Helper()
		routes := []Route{{true, distances[0]}, {false, distances[1]}, {false, distances[2]}}
		got := -1
		for range 50 {
			now, got = now.Add(100*ms), -1
			if relay, wanted := routing.Relay(now, routes); wanted {
				got = relay
			}
		}
		if got != want {
			t.Errorf("with %v the relay is %d, want %d", distances, got, want)
		}
	}
	expect(-1, steady(50*ms), steady(ms), steady(ms))
	expect(2, Cut, steady(2*ms), steady(ms))
	expect(2, Cut, steady(ms), steady(2*ms))
	expect(1, Cut, steady(ms), Cut)
	expect(-1, steady(ms), steady(ms), Cut)
	expect(-1, Cut, Cut, Cut)
}
