package method

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// erratic is a trial on busy machines: any call may take far longer than usual, so that areas turn slow
// and quick again at any point of a run.
func erratic(t *testing.T, random *rand.Rand) *trial {
	m := newTrial(t, 1)
	for _, name := range m.run.Names {
		area, odds := m.traders[name], random.Float64()/3
		area.stands, area.provesNoTangent = random.IntN(2) == 0, random.IntN(4) == 0
		area.takes = func(*pb.Task) time.Duration {
			if random.Float64() < odds {
				return time.Duration(2+random.IntN(12)) * time.Second
			}
			return time.Duration(random.IntN(1000)) * time.Millisecond
		}
	}
	return m
}

func TestAreasThatChangeTheirPaceAreOnlyAskedWhatTheyCanAnswer(t *testing.T) {
	for seed := range uint64(1000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			var base *Agreement
			for range 4 {
				m := erratic(t, random)
				if base != nil {
					m.follow(base).traders["east"].price += float64(random.IntN(3))
				}
				base = m.version()
				for name, state := range base.States {
					if !m.traders[name].memories[state].plan {
						t.Fatalf("%s has no plan in the agreed state", name)
					}
				}
			}
		})
	}
}
