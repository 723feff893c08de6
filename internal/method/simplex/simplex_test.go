package simplex

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"gonum.org/v1/gonum/floats"
)

// drawn has a solution, and is degenerate and badly scaled, as a master programme is.
func drawn(random *rand.Rand) *Programme {
	p := &Programme{Rows: make([]float64, 1+random.IntN(60))}
	for range 1 + random.IntN(200) {
		low := float64(random.IntN(5) - 3)
		high := low + float64(random.IntN(4))*math.Pow(10, float64(random.IntN(4)))
		j, value := p.AddVariable(math.Round(3*random.NormFloat64())*math.Pow(10, float64(random.IntN(5))), low, high), []float64{low, high}[random.IntN(2)]
		for range random.IntN(6) {
			row, entry := random.IntN(len(p.Rows)), float64(random.IntN(7)-3)*math.Pow(10, float64(random.IntN(3)))
			p.Add(row, j, entry)
			p.Rows[row] += entry * value
		}
	}
	return p
}

// By weak duality, a point that keeps the rows and costs what some duals prove is an optimum.
func TestItsDualsProveItsOptimum(t *testing.T) {
	for seed := range uint64(500) {
		p := drawn(rand.New(rand.NewPCG(seed, 0)))
		s, err := p.Solve()
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		sums, bound := make([]float64, len(p.Rows)), 0.0
		for j, v := range p.Variables {
			reduced := v.Cost
			for _, e := range v.Entries {
				sums[e.Row], reduced = sums[e.Row]+e.Value*s.Values[j], reduced-s.Duals[e.Row]*e.Value
			}
			if bound += min(reduced*v.Low, reduced*v.High); s.Values[j] < v.Low-1e-6 || s.Values[j] > v.High+1e-6 {
				t.Fatalf("seed %d: variable %d is %g, outside %g to %g", seed, j, s.Values[j], v.Low, v.High)
			}
		}
		for i, sum := range sums {
			if bound += s.Duals[i] * p.Rows[i]; math.Abs(sum-p.Rows[i]) > 1e-5 {
				t.Fatalf("seed %d: row %d is %g, not %g", seed, i, sum, p.Rows[i])
			}
		}
		if math.Abs(s.Cost-bound) > 1e-7*(1e3+math.Abs(bound)) {
			t.Fatalf("seed %d: it costs %g, and its duals prove %g", seed, s.Cost, bound)
		}
	}
}

func TestItTellsAProgrammeWithoutAnOptimum(t *testing.T) {
	short := &Programme{Rows: []float64{3}, Variables: []Variable{{1, 0, 1, []Entry{{0, 1}}}, {1, 0, 1.99, []Entry{{0, 1}}}}}
	if _, err := short.Solve(); !errors.Is(err, ErrInfeasible) {
		t.Errorf("a row that cannot be met gives %v", err)
	}
	endless := &Programme{Variables: []Variable{{Cost: -1, High: math.Inf(1)}}}
	if _, err := endless.Solve(); !errors.Is(err, ErrUnsolved) {
		t.Errorf("a cost without a floor gives %v", err)
	}
}

// crowded mixes plans of 48 rows that vary in only some directions, as an area's exports and market flows do. Every right-hand side but one is zero.
func crowded(random *rand.Rand) *Programme {
	const links, directions = 48, 20
	p, flows := &Programme{}, make([]int, links)
	for i := range flows {
		flows[i] = p.AddVariable(0, -100, 100)
	}
	for range links / 2 {
		law := p.AddRow(0)
		for range 6 {
			p.Add(law, flows[random.IntN(links)], random.NormFloat64()/10)
		}
	}
	for range 2 {
		first, basis := len(p.Rows), make([]float64, links*directions)
		for i := range basis {
			basis[i] = 10 * random.NormFloat64() * float64(random.IntN(2))
		}
		for _, flow := range flows {
			row := p.AddRow(0)
			p.Add(row, flow, 1)
			p.AddVariable(150, 0, math.Inf(1), Entry{row, 1})
			p.AddVariable(150, 0, math.Inf(1), Entry{row, -1})
		}
		one := p.AddRow(1)
		for range 40 {
			plan, mw := p.AddVariable(1000*random.Float64(), 0, math.Inf(1), Entry{one, 1}), make([]float64, links)
			for d := range directions {
				floats.AddScaled(mw, float64(random.IntN(3)-1), basis[d*links:][:links])
			}
			for i := range mw {
				p.Add(first+i, plan, math.Round(1e6*mw[i])/1e6)
			}
		}
	}
	return p
}

func TestItSolvesAProgrammeWhoseFirstStepsHaveNoLength(t *testing.T) {
	for seed := range uint64(22) {
		if _, err := crowded(rand.New(rand.NewPCG(seed, 1))).Solve(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
