package method

import (
	"strings"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func TestAReasonListsAFewNamesAndCountsMany(t *testing.T) {
	names := []string{"a", "b", "c", "d"}
	for i, want := range []string{"tie a", "ties a and b", "ties a, b and c", "4 ties"} {
		if got := describeNames(names[:i+1], "tie %s", "ties %s", "%d ties"); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAReasonListsOnlyTheFirstFewRangesOfPeriods(t *testing.T) {
	got := describePeriods(0, 48, func(t int) bool { return t%4 < 2 })
	if want := "24 periods, beginning with 0-1, 4-5, 8-9"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAReasonClaimsNoProofThatRestsOnAPrice(t *testing.T) {
	for _, unproven := range []bool{false, true} {
		m, c := newTrial(t, 1), &certificate{Priced: map[int]bool{}}
		c.learn(&area{Index: 1}, &pb.Answer{ExcessMw: 1, Unproven: unproven})
		if reason := c.claim(m.run); strings.Contains(reason, "not ruled out, since the solver of "+m.run.Names[1]) != unproven {
			t.Errorf("with unproven %v, the reason is %q", unproven, reason)
		}
	}
}
