package sim

import (
	"strings"
	"testing"
	"time"
)

// A leader sees slow syncs as effects that are all given up, while no single one lasts long enough to be reported as hung.
func TestAnAreaWhoseStorageIsTooSlowForAnyOrderIsAbsent(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.north.downUntil = s.now + 2*time.Minute
	run := s.await(s.submit(mayHold(dayAhead(90 * time.Second))))
	s.runFor(time.Minute)
	if !strings.Contains(run.GetReason(), "waiting for north") {
		t.Fatalf("known issue H649 is gone, if north is absent from this run: %v", run)
	}
	t.Skip("known issue H649: A gateway whose every sync takes over 5 s can carry out no order but is not found absent, so runs are refused " +
		"despite `--allow-hold`. Stop that gateway.")
}
