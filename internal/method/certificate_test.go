package method

import "testing"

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
