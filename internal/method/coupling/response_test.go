package coupling

import (
	"math"
	"math/rand/v2"
	"testing"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/table"
)

func TestAResponseIsWhatTwoClearingsShow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	c := continent(random, 2, 2, 3, 1, 1e6)
	curves := scatteredCurves(random, c, 1)
	for area := range curves {
		curves[area].Ridges, curves[area].Valleys = nil, nil
	}
	responses := c.Responses(curves, 1e8)[0]
	for area := range curves {
		cleared := func() (exportsMW, multipliers table.Table) {
			flowsMW, _ := c.Clear(curves, table.Zeros(len(c.Ties), 1), nil)
			exportsMW = c.Exports(area, flowsMW)
			return exportsMW, curves[area].MultipliersAt(exportsMW)
		}
		wasMW, was := cleared()
		curves[area].ExportsMW = wasMW.Map(func(int, int) float64 { return 80 * random.NormFloat64() })
		nowMW, now := cleared()
		for i, rise := range now.Minus(was).Column(0) {
			if foreseen := floats.Dot(responses[area].RawRowView(i), nowMW.Minus(wasMW).Column(0)); math.Abs(foreseen-rise) > 1e-3 {
				t.Errorf("area %d, row %d: the multiplier rose by %g, and not by %g", area, i, rise, foreseen)
			}
		}
	}
}
