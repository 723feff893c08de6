package clock_test

import (
	"testing"
	"time"
)

func TestTheMedianOutvotesAReplicasOwnClock(t *testing.T) {
	for _, ahead := range [][]time.Duration{{0}, {time.Hour, 0, 0}, {-time.Hour, 0, 0}, {0, time.Hour, 0}, {time.Hour, 0, silent}} {
		if got := group(ahead).Median(t.Context()); !got.Equal(noon) {
			t.Errorf("clocks that are %v ahead give %v", ahead, got)
		}
	}
}
