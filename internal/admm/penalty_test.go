package admm

import (
	"math"
	"testing"
)

func TestSecantFactors(t *testing.T) {
	// Two ties and one period, with both weights at 0.1 and the first answer at the origin.
	for _, c := range []struct {
		name              string
		exportsMW, prices table
		net, split        float64
	}{
		{"net export answers a common price", table{{500}, {500}}, table{{-200}, {-200}}, 2, 1},
		{"the split answers a difference", table{{1000}, {-1000}}, table{{-50}, {50}}, 1, 0.5},
		{"a vertical curve counts for no more than the cap", table{{0}, {0}}, table{{-900}, {-900}}, largestSecantFactor, 1},
		{"a move within the noise teaches nothing", table{{0}, {0}}, table{{-0.001}, {-0.001}}, 1, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			weights := penalty{Net: []float64{0.1}, Split: []float64{0.1}}
			before := point{newTable(2, 1), newTable(2, 1)}
			net, split := weights.secantFactors(before, point{c.exportsMW, c.prices}, noiseMW(1000), 1)(0)
			if math.Abs(net-c.net) > 0.01 || math.Abs(split-c.split) > 0.01 {
				t.Errorf("the factors are %.3f and %.3f, want %g and %g", net, split, c.net, c.split)
			}
		})
	}
}
