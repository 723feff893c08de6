package replica

import (
	"strings"
	"testing"
	"time"
)

func TestOnlyAPageFaultThatLastsClosesTheConnections(t *testing.T) {
	// Each letter is a beat in which no goroutine has run, and F is one in which a thread seems to be in a fault.
	for beats, want := range map[string]time.Duration{
		strings.Repeat("F", 20):                     frozenAfter,
		"....FFFFFFFFFFFFFFFF":                      frozenAfter,
		strings.Repeat(".", 40) + "FFFFFFFF":        40*frozenBeat + frozenAfter - frozenDoubt,
		strings.Repeat(".", 40) + "F...F.FF...FFF.": 0,
	} {
		var missed, closedAfter time.Duration
		for i, beat := range beats {
			if missed = putDownToAFault(missed+frozenBeat, beat == 'F'); missed >= frozenAfter {
				closedAfter = time.Duration(i+1) * frozenBeat
				break
			}
		}
		if closedAfter != want {
			t.Errorf("%s: closed after %v, not %v", beats, closedAfter, want)
		}
	}
}
