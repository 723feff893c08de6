package method

import (
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// commitsTo makes an area slow, and leaves it less room than it offered once it has committed.
func (a *trader) commitsTo(mostMW float64) {
	a.takes = func(task *pb.Task) time.Duration {
		if KindOf(task) == "confirm" && !a.recommitted {
			a.committedMW = mostMW
		}
		return slowCall
	}
}

func TestOthersMakeUpForAnAnchoredAreasMiss(t *testing.T) {
	m := newTrial(t, 1)
	east := m.traders["east"]
	east.commitsTo(180)
	m.agree(180, 100, 5)
	if commits, confirms := east.calls("fix"), east.calls("confirm"); commits != 1 || confirms != 1 {
		t.Errorf("east committed %d times and confirmed %d times", commits, confirms)
	}
}

func TestAnchoredAreaRecommitsWhenItsNeighbourCannotGiveWay(t *testing.T) {
	for name, hubTakes := range map[string]time.Duration{"a fast neighbour": 2 * time.Second, "a slow one": slowCall} {
		t.Run(name, func(t *testing.T) {
			m := newTrial(t, 1)
			hub, east := m.traders["hub"], m.traders["east"]
			hub.relaxedMW, hub.committedMW, hub.takes = -190, -190, each(hubTakes)
			east.commitsTo(180)
			m.agree(195, 190, 6)
			if !east.recommitted {
				t.Error("east never recommitted")
			}
		})
	}
}

func TestAnAreaThatRecoversIsFreed(t *testing.T) {
	m := newTrial(t, 1)
	east := m.traders["east"]
	east.takes = func(task *pb.Task) time.Duration {
		if KindOf(task) == "confirm" {
			east.committedMW = 180
		}
		if east.calls("fix") == 0 {
			return slowCall
		}
		return 2 * time.Second
	}
	stillAnchored := false
	m.watch = func() { stillAnchored = m.area("east").Anchored }
	m.agree(180, 100, 5)
	if stillAnchored || east.calls("settle") == 0 {
		t.Error("east stayed anchored")
	}
}
