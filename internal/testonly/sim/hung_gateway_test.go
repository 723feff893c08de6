package sim

import (
	"testing"
	"time"
)

func TestAnAreaWhoseStorageHangsIsAbsentAndThenCatchesUp(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.north.hungUntil = s.now + time.Hour
	s.wantAbsent(s.goOn(), absentAfter+time.Second, "north")
	s.north.hungUntil = 0
	s.runFor(3 * time.Second)
	s.wantAbsent(s.goOn(), time.Second)
	s.wantOutputs("[0 0 0] after []", "[0 0 0] after []")
}
