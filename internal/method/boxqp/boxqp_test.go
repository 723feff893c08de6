package boxqp

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/table"
)

// The conditions of Karush, Kuhn and Tucker prove an optimum, whatever found it.
func TestTheGradientPointsOutOfTheBox(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		rows, columns, density := 1+random.IntN(150), 1+random.IntN(100), math.Pow(0.01, random.Float64())
		// With more rows than columns, the matrix is singular.
		normals := table.Of(rows, columns, func(int, int) float64 {
			if random.Float64() < density {
				return random.NormFloat64()
			}
			return 0
		})
		m := make(Matrix, rows)
		for i := range rows {
			for j := range rows {
				if product := floats.Dot(normals[i], normals[j]); product != 0 {
					m[i] = append(m[i], Entry{j, product})
				}
			}
		}
		v := table.Row(rows, func(int) float64 { return 10 * random.NormFloat64() })
		y := Minimise(m, v, slices.Repeat([]float64{1000}, rows), 1e-4)
		for i, row := range m {
			descent := v[i]
			for _, entry := range row {
				descent -= entry.Value * y[entry.Column]
			}
			if moved := table.Clamp(y[i]+descent, 0, 1000) - y[i]; !(math.Abs(moved) < 1e-2) {
				t.Fatalf("seed %d: y[%d] is %g, and would gain by moving %g", seed, i, y[i], moved)
			}
		}
	}
}
