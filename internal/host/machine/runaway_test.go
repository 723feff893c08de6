package machine

import (
	"fmt"
	"regexp"
	"testing"
)

func TestOnlyAGoroutineThatStaysInTheCodeWhileTheMemoryGrowsHasRunAway(t *testing.T) {
	for name, c := range map[string]struct {
		growth    uint64
		function  string
		newCaller int
		want      bool
	}{
		"it stays":                {heapStep, "cursor.search", 0, true},
		"others come and go":      {heapStep, "cursor.search", 1, false},
		"it is elsewhere":         {heapStep, "plan.decode", 0, false},
		"it waits, and none grow": {0, "cursor.search", 0, false},
	} {
		watch, got := runawayWatch{within: regexp.MustCompile("cursor")}, false
		for i := range 10 {
			trace := fmt.Appendf(nil, "goroutine %d [runnable]:\n%s()", i*c.newCaller, c.function)
			got = got || watch.look(memory{total: uint64(i) * c.growth}, func() [][]byte { return [][]byte{trace} })
		}
		if got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func BenchmarkLookingForARunaway(b *testing.B) {
	watch := runawayWatch{within: regexp.MustCompile("cursor"), peak: memoryInUse()}
	for b.Loop() {
		watch.look(memoryInUse(), traces)
	}
}
