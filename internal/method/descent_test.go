package method

import (
	"slices"
	"testing"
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
