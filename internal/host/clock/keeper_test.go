package clock_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tieline/internal/host/clock"
)

func TestAKeeperTellsTheTimeWhateverAMinorityReads(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Hour, time.Hour} {
		for _, comparisons := range [][][]time.Duration{
			{{0}},
			{{wrong, 0, 0}},
			{{0, wrong, 0}},
			{{wrong, 0, 0}, {wrong, 0, silent}},
			{{0, wrong, 0}, {0, wrong, silent}, {0, wrong, silent}},
			{{0, 0, silent}, {wrong, 0, silent}},
			{{0, 0, 0}, {wrong, silent, silent}},
			{{wrong, 0, silent}, {wrong, 0, 0}},
			{{wrong, wrong, wrong}, {wrong, 0, 0}},
			{{0, 0, 0, 0, 0}, {wrong, wrong, 0, silent, silent}},
		} {
			synctest.Test(t, func(t *testing.T) {
				ahead := make([]time.Duration, len(comparisons[0]))
				clocks := group(ahead)
				keeper := clock.NewKeeper(clocks)
				for _, now := range comparisons {
					copy(ahead, now)
					keeper.Compare(t.Context())
				}
				time.Sleep(time.Minute)
				if got := keeper.Now(); !got.Earliest.Equal(noon.Add(time.Minute)) || got.Width() != 0 {
					t.Errorf("a minute after clocks that were %v ahead, it is %v", comparisons, got)
				}
			})
		}
	}
}

func TestAKeeperThatHasOnlySeenClocksDisagreeGivesBoth(t *testing.T) {
	for _, ahead := range [][]time.Duration{{time.Hour, 0, silent}, {0, silent, time.Hour}} {
		synctest.Test(t, func(t *testing.T) {
			if got := clock.NewKeeper(group(ahead)).Await(t.Context()); !got.Earliest.Equal(noon) || got.Width() != time.Hour {
				t.Errorf("clocks that are %v ahead give %v", ahead, got)
			}
		})
	}
}
