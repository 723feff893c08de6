package method

import (
	"testing"
	"time"
)

func TestFlowsThatAreAlreadyNearAreSettledOnlyIfCallsAreCheap(t *testing.T) {
	for call, want := range map[time.Duration]bool{brisk: true, dearCall: false} {
		m := newTrial(t, 1)
		for _, area := range m.traders {
			area.takes = each(call)
		}
		if m.agree(200, 100, 5); m.traders["east"].calls("settle") > 0 != want {
			t.Errorf("with calls of %v it settled for %d rounds", call, m.traders["east"].calls("settle"))
		}
	}
}
