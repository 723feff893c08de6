package placement

import (
	"slices"
	"testing"
	"time"
)

func TestALinkIsProbedOftenOnlyWhileADecisionMayDependOnIt(t *testing.T) {
	sound := []time.Duration{ms, ms, ms}
	heldUp := []time.Duration{ms, 300 * ms}
	for name, c := range map[string]struct {
		trips    []time.Duration
		standing Standing
		want     time.Duration
	}{
		"a leader's":                      {sound, Standing{Leads: true}, WatchfulPause},
		"a leader's spare":                {sound, Standing{Leads: true, Spare: true}, RestfulPause},
		"a follower's":                    {sound, Standing{}, RestfulPause},
		"an idle leader's":                {sound, Standing{Leads: true, Idle: true}, RestfulPause},
		"to an idle leader":               {sound, Standing{ToLeader: true, Idle: true}, RestfulPause},
		"idle and spare":                  {sound, Standing{Spare: true, Idle: true}, 2 * RestfulPause},
		"idle, and just held up":          {heldUp, Standing{Leads: true, Idle: true}, hurriedPause},
		"just held up":                    {heldUp, Standing{Leads: true}, hurriedPause},
		"held up once, and sound since":   {slices.Concat(heldUp, slices.Repeat([]time.Duration{20 * ms}, 25)), Standing{Leads: true}, WatchfulPause},
		"always slow":                     {[]time.Duration{200 * ms, 210 * ms}, Standing{Leads: true}, WatchfulPause},
		"its leader was held up once":     {sound, Standing{Leaders: Distance{ms, 300 * ms}}, WatchfulPause},
		"its leader may soon be replaced": {sound, Standing{Leaders: steady(200 * ms)}, hurriedPause},
	} {
		link, now := probed(c.trips...)
		if got := (Links{"other": link}).Pause(now, c.standing); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestALinkThatFallsSilentHurriesTheOthersUntilItIsKnownToBeCut(t *testing.T) {
	spare, _ := probed(ms)
	direct, now := probed(ms)
	direct.Sent(now)
	for wait, want := range map[time.Duration]time.Duration{ms: RestfulPause, 200 * ms: hurriedPause, CutAfter: RestfulPause} {
		if got := (Links{"spare": spare, "direct": direct}).Pause(now.Add(wait), Standing{Leads: true, Spare: true}); got != want {
			t.Errorf("after %v: got %v, want %v", wait, got, want)
		}
	}
}

func TestALeaderHurriesItsProbesWhileAnAnswerToItsHeartbeatsIsLate(t *testing.T) {
	link, began := probed(ms)
	for name, c := range map[string]struct {
		answers []time.Duration
		at      time.Duration
		want    time.Duration
	}{
		"none yet":       {nil, 0, RestfulPause},
		"on time":        {[]time.Duration{0, 200 * ms, 410 * ms}, 600 * ms, RestfulPause},
		"overdue":        {[]time.Duration{0}, 400 * ms, hurriedPause},
		"was sent again": {[]time.Duration{0, 400 * ms}, 600 * ms, hurriedPause},
		"on time since":  {[]time.Duration{0, 400 * ms, 600 * ms, 800 * ms}, 900 * ms, RestfulPause},
		"long silent":    {[]time.Duration{0}, CutAfter, RestfulPause},
	} {
		var pulse Pulse
		for _, at := range c.answers {
			pulse = pulse.Heard(began.Add(at))
		}
		now := began.Add(c.at)
		if got := (Links{"other": link}).Pause(now, Standing{Leads: true, Spare: true, Falters: pulse.Falters(now)}); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
