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

func TestALeaderWatchesEveryPeerOnceItsMajorityIsInDoubt(t *testing.T) {
	sound := steady(ms)
	if IsSparePeer([]Distance{sound, sound}, 0) || !IsSparePeer([]Distance{sound, sound}, 1) {
		t.Error("of two sound links, only the second is spare")
	}
	if IsSparePeer([]Distance{{ms, 300 * ms}, sound}, 1) || IsSparePeer([]Distance{sound, Cut, sound, sound}, 3) {
		t.Error("a link is spare although an earlier one has a fault")
	}
}
