package method

import (
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func TestAQuickDescentAddsAnAreasOwnWeightsToTheLowerTriangleOfItsResponse(t *testing.T) {
	_, a := twoNetworks(t)
	a.Penalty, a.Steering = penalty{Net: []float64{10}, Split: []float64{2}}, 3
	response := slices.Repeat([]float32{100}, 10)
	want := []float32{106, 105, 106, 100, 100, 103, 100, 100, 100, 103}
	if got := a.withOwnWeights(response, 0.5); !slices.Equal(got, want) || slices.Max(response) != 100 {
		t.Errorf("the sum is %v, and the response now %v", got, response)
	}
}

func TestALargeMeshDescendsAlthoughItsAreasAreShownNoResponse(t *testing.T) {
	b, _ := twoNetworks(t)
	b.run.Settings.Descent.MostTies, b.run.KeepsEquivalent = 1, []int{0, 1}
	for _, a := range b.run.Equilibrium.Market.Areas {
		a.Descends = pb.Answer_DESCENDS_BY_CHOICE
	}
	if responses := b.responses(); !b.descends() || len(slices.Concat(responses...)) > 0 {
		t.Errorf("it descends: %t, with the responses %v", b.descends(), responses)
	}
}

func TestThePumpOfALargeMeshEndsAtTheMismatchThatFirmingAccepts(t *testing.T) {
	b, a := twoNetworks(t)
	b.StageRounds, b.run.Budget.ManyTies = 1, true
	for mismatchMW, want := range map[float64]bool{0.04: true, 0.06: false} {
		if a.Latest.ExportsMW = rows(mismatchMW, 0, 0, 0); closeEnough(b) != want {
			t.Errorf("a mismatch of %g MW is close enough: %t", mismatchMW, !want)
		}
	}
}
