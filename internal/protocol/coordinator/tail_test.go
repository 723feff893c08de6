package coordinator

import (
	"slices"
	"testing"
)

func TestATailEasesFromTheLastFlowIntoThoseOfTheDayBefore(t *testing.T) {
	mw := []float64{0, 10, 20, 30, 40, 50, 60, 70, 400}
	if got, want := likeTheDayBefore(mw, 1), []float64{410, 220, 30, 40, 50, 60, 70, 400}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
