package method

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// fittedSlope fits a curve of three ties and their market flows to some secants, and returns how its multipliers fall along a move.
func fittedSlope(exportsMW, multipliers table.Table) func(moveMW []float64) []float64 {
	zeros := table.Zeros(6, 1)
	c := coupling.Curve{
		ExportsMW: zeros, Multipliers: zeros, Own: table.Table{{1}, {2}, {0.5}, {1}, {3}, {0.2}}, Net: []float64{1}, MarketFlows: 3,
		Ridges: []table.Table{{{1, -2, 1}}}, Valleys: []table.Table{nil},
	}
	secants{exportsMW: table.Each(exportsMW, slices.Clone), multipliers: table.Each(multipliers, slices.Clone)}.bend(&c, 0, 1e-3)
	return func(moveMW []float64) []float64 {
		return floats.ScaleTo(make([]float64, 6), -1, c.MultipliersAt(table.Unflatten(moveMW, 6, 1)).Flatten())
	}
}

func TestACurveThatIsFittedToSecantsHasTheirSlopes(t *testing.T) {
	random, slopes := rand.New(rand.NewPCG(1, 0)), []float64{1e3, 1e-2, 1e2, 1e-2, 1e3, 1e-1}
	exportsMW := table.Of(8, 6, func(int, int) float64 { return random.NormFloat64() })
	slope := fittedSlope(exportsMW, exportsMW.Map(func(n, i int) float64 { return -slopes[i] * exportsMW[n][i] }))
	for i, want := range slopes {
		moveMW := make([]float64, 6)
		moveMW[i] = 1
		if got := slope(moveMW)[i]; !(got >= want/leastBend && got <= want*leastBend) {
			t.Errorf("row %d has the slope %g, want %g", i, got, want)
		}
	}
}

func TestACurveStaysConvexWhateverItIsFittedTo(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	draw := func(rows int) table.Table {
		size := math.Pow(10, 3*random.Float64()-3)
		return table.Of(rows, 6, func(int, int) float64 { return size * random.NormFloat64() })
	}
	for trial := range 200 {
		count := 1 + trial%mostSecants
		exportsMW := draw(count)
		slope := fittedSlope(exportsMW, draw(count))
		for _, moveMW := range append(draw(5), exportsMW...) {
			if rise := floats.Dot(slope(moveMW), moveMW); !(rise > 0) {
				t.Fatalf("trial %d: the cost changes by %g along %v", trial, rise, moveMW)
			}
		}
	}
}
