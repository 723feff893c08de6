package machine

import "testing"

func TestOnlyASmallHeapMayDouble(t *testing.T) {
	for liveMiB, want := range map[uint64]int{0: 100, 256: 100, 512: 50, 900: 25, 8000: 25} {
		if got := garbagePercent(liveMiB << 20); got != want {
			t.Errorf("%d MiB may grow by %d%%, want %d%%", liveMiB, got, want)
		}
	}
}
