package method

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// slowAmongSixty plays 30 rounds of calls that take 0.2 to 5 s by the area's size, give or take a third, and now and then twice
// that. The first few areas take 40 s. It returns how often each area was found slow or overdue.
func slowAmongSixty(seed uint64, stragglers int, load float64) []int {
	b, random := &budget{settings: DefaultSettings(), Paces: make([]pace, 60), Span: 6 * time.Minute}, rand.New(rand.NewPCG(seed, 0))
	found := make([]int, len(b.Paces))
	for range 30 {
		for area := range b.Paces {
			seconds := load * 5 * math.Pow(25, -float64(area)/59) * (1 + (2*random.Float64()-1)/3)
			if area < stragglers {
				seconds = 40
			} else if random.IntN(20) == 0 {
				seconds *= 2
			}
			b.record(area, &pb.Task{}, time.Duration(seconds*float64(time.Second)))
		}
		for area, p := range b.Paces {
			if b.wasSlow(area) || b.overdue(area, p.Last) {
				found[area]++
			}
		}
	}
	return found
}

func TestNoAreaIsSlowForBeingLargeOrOnABusyMachine(t *testing.T) {
	for seed := range uint64(20) {
		for area, rounds := range slowAmongSixty(seed, 0, float64(1+seed%8)) {
			if rounds > 0 {
				t.Errorf("seed %d: area %d was slow in %d rounds", seed, area, rounds)
			}
		}
	}
}

func TestThreeStragglersAmongSixtyAreSlowInEveryRound(t *testing.T) {
	for seed := range uint64(20) {
		for area, rounds := range slowAmongSixty(seed, 3, 1) {
			if area < 3 && rounds < 30 || area >= 3 && rounds > 0 {
				t.Errorf("seed %d: area %d was slow in %d rounds", seed, area, rounds)
			}
		}
	}
}

func TestOneLongCallOfAQuickAreaIsWaitedFor(t *testing.T) {
	m := newTrial(t, 1)
	east := m.traders["east"]
	east.takes = func(*pb.Task) time.Duration {
		if len(east.tasks) == 2 {
			return 15 * time.Second
		}
		return 2 * time.Second
	}
	if m.agree(200, 100, nearMW); east.calls("plan") > 0 {
		t.Error("it was asked for a plan")
	}
}
