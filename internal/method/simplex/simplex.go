// Package simplex solves small linear programmes by the revised simplex method with bounded variables.
//
// It keeps the basis's whole inverse, so it suits a few hundred rows and any number of sparse columns. Gonum's solver
// has neither bounds nor duals, and the coordinator links no C library: see journal/branch-and-price.md.
package simplex

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
)

var (
	ErrInfeasible = errors.New("the programme has no solution")
	ErrUnsolved   = errors.New("the programme is unbounded, or too ill-conditioned to solve")
)

const (
	// A variable may pass a bound by feasible, and all rows together may be missed by infeasible.
	feasible, infeasible = 1e-9, 1e-6
	// A solver that stalls widens some bounds by this, or up to twice as much.
	widening = 1e-7
	// A reduced cost counts if it is this share of the terms that it is the sum of.
	optimal = 1e-10
	// No smaller number is a pivot.
	leastPivot = 1e-8
	// The inverse is worked out afresh after so many steps.
	freshSteps = 100
)

// A Programme minimises the cost of its variables, such that the entries in each row sum to its right-hand side.
type Programme struct {
	Rows      []float64
	Variables []Variable
}

// A Variable lies between its bounds, which may be infinite.
type Variable struct {
	Cost, Low, High float64
	Entries         []Entry
}

// An Entry is a variable's coefficient in one row.
type Entry struct {
	Row   int
	Value float64
}

// A Solution is an optimum. Each dual is what one more on a right-hand side would cost.
type Solution struct {
	Cost          float64
	Values, Duals []float64
}

// AddRow returns the row's index.
func (p *Programme) AddRow(rightHandSide float64) int {
	p.Rows = append(p.Rows, rightHandSide)
	return len(p.Rows) - 1
}

// AddVariable returns the variable's index.
func (p *Programme) AddVariable(cost, low, high float64, entries ...Entry) int {
	p.Variables = append(p.Variables, Variable{cost, low, high, entries})
	return len(p.Variables) - 1
}

// Add gives a variable an entry, unless that is zero.
func (p *Programme) Add(row, variable int, value float64) {
	if v := &p.Variables[variable]; value != 0 {
		v.Entries = append(v.Entries, Entry{row, value})
	}
}

// Solve first minimises the sum of one artificial variable in each row, and then the cost.
func (p *Programme) Solve() (*Solution, error) {
	if slices.ContainsFunc(p.Variables, func(v Variable) bool { return v.Low > v.High }) {
		return nil, ErrInfeasible
	}
	s, own := start(p), len(p.Variables)
	if err := s.minimise(); err != nil {
		return nil, err
	}
	if floats.Sum(s.values[own:]) > infeasible {
		return nil, ErrInfeasible
	}
	copy(s.variables, p.Variables)
	for j := own; j < len(s.variables); j++ {
		s.variables[j].Cost, s.variables[j].High = 0, max(s.values[j], 0)
	}
	if err := s.minimise(); err != nil {
		return nil, err
	}
	solution := &Solution{Values: s.values[:own], Duals: s.duals()}
	for j, v := range p.Variables {
		solution.Cost += v.Cost * s.values[j]
	}
	return solution, nil
}

// A solver's variables that are not basic are at a bound, or at zero where they began.
type solver struct {
	rows      []float64
	variables []Variable
	values    []float64
	lengths   []float64 // of the variables' columns
	basis     []int
	isBasic   []bool
	inverse   [][]float64
}

func start(p *Programme) *solver {
	s, lacking := &solver{rows: p.Rows}, slices.Clone(p.Rows)
	add := func(v Variable, value float64, isBasic bool) {
		squares := 1.0
		for _, e := range v.Entries {
			lacking[e.Row], squares = lacking[e.Row]-e.Value*value, squares+e.Value*e.Value
		}
		s.variables, s.values = append(s.variables, v), append(s.values, value)
		s.lengths, s.isBasic = append(s.lengths, math.Sqrt(squares)), append(s.isBasic, isBasic)
	}
	for _, v := range p.Variables {
		add(Variable{0, v.Low, v.High, v.Entries}, min(max(0, v.Low), v.High), false)
	}
	for i, value := range slices.Clone(lacking) {
		row := make([]float64, len(p.Rows))
		row[i] = math.Copysign(1, value)
		s.basis, s.inverse = append(s.basis, len(s.variables)), append(s.inverse, row)
		add(Variable{1, 0, math.Inf(1), []Entry{{i, row[i]}}}, math.Abs(value), true)
	}
	return s
}

func (s *solver) minimise() error {
	stalls := 0
	for steps := 1; steps < 100*(len(s.rows)+10); steps++ {
		if steps%freshSteps == 0 && !s.refresh() {
			break
		}
		entering, direction := s.entering()
		if entering < 0 {
			return nil
		}
		length := s.move(entering, direction)
		if math.IsInf(length, 1) {
			break
		}
		if stalls++; length > feasible {
			stalls = 0
		} else if stalls > len(s.rows)+10 {
			s.widenBounds(steps)
			stalls = 0
		}
	}
	return ErrUnsolved
}

// widenBounds ends a series of steps without length, by giving each basic variable a little room of its own. Bland's rule
// would take any pivot however small, and so spoil the inverse.
func (s *solver) widenBounds(seed int) {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	for _, j := range s.basis {
		v, room := &s.variables[j], widening*(1+random.Float64())
		v.Low, v.High = min(v.Low, s.values[j]-room), max(v.High, s.values[j]+room)
	}
}

func (s *solver) duals() []float64 {
	duals := make([]float64, len(s.rows))
	for i, j := range s.basis {
		if cost := s.variables[j].Cost; cost != 0 {
			floats.AddScaled(duals, cost, s.inverse[i])
		}
	}
	return duals
}

// entering returns the variable whose move gains the most, or -1.
func (s *solver) entering() (best int, direction float64) {
	duals, best, steepest := s.duals(), -1, 0.0
	for j := range s.variables {
		v := &s.variables[j]
		if s.isBasic[j] {
			continue
		}
		reduced, size := v.Cost, 1+math.Abs(v.Cost)
		for _, e := range v.Entries {
			reduced, size = reduced-duals[e.Row]*e.Value, size+math.Abs(duals[e.Row]*e.Value)
		}
		gains := reduced < -optimal*size && s.values[j] < v.High || reduced > optimal*size && s.values[j] > v.Low
		if slope := math.Abs(reduced) / s.lengths[j]; gains && slope > steepest {
			best, steepest, direction = j, slope, -math.Copysign(1, reduced)
		}
	}
	return best, direction
}

// move takes a variable as far as the bounds allow, and returns how far that is. Of the basic variables
// that stop it at about the same point, the one with the largest pivot leaves (Harris 1973).
func (s *solver) move(entering int, direction float64) float64 {
	column := make([]float64, len(s.rows))
	for i, row := range s.inverse {
		for _, e := range s.variables[entering].Entries {
			column[i] += row[e.Row] * e.Value
		}
	}
	limit := func(j int, rate float64) float64 {
		if rate > 0 {
			return s.variables[j].High
		}
		return s.variables[j].Low
	}
	room := func(j int, rate float64) float64 { return max((limit(j, rate)-s.values[j])/rate, 0) }
	length, leaving := room(entering, direction), -1
	longest := length
	for i, j := range s.basis {
		if pivot := math.Abs(column[i]); pivot > leastPivot {
			longest = min(longest, room(j, -direction*column[i])+feasible/pivot)
		}
	}
	for i, j := range s.basis {
		if pivot := math.Abs(column[i]); longest < room(entering, direction) && pivot > leastPivot && room(j, -direction*column[i]) <= longest &&
			(leaving < 0 || pivot > math.Abs(column[leaving])) {
			length, leaving = room(j, -direction*column[i]), i
		}
	}
	if math.IsInf(length, 1) {
		return length
	}
	for i, j := range s.basis {
		s.values[j] -= direction * length * column[i]
	}
	if leaving < 0 {
		s.values[entering] = limit(entering, direction)
		return length
	}
	s.values[entering] += direction * length
	s.values[s.basis[leaving]] = limit(s.basis[leaving], -direction*column[leaving])
	s.pivot(leaving, entering, column)
	return length
}

func (s *solver) pivot(leaving, entering int, column []float64) {
	s.isBasic[s.basis[leaving]], s.isBasic[entering], s.basis[leaving] = false, true, entering
	floats.Scale(1/column[leaving], s.inverse[leaving])
	for i, row := range s.inverse {
		if i != leaving && column[i] != 0 {
			floats.AddScaled(row, -column[i], s.inverse[leaving])
		}
	}
}

// refresh drops the errors that the pivots have left in the inverse and in the basic values. It reports false if the basis is singular.
func (s *solver) refresh() bool {
	size := len(s.rows)
	if size == 0 {
		return true
	}
	basis, lacking := mat.NewDense(size, size, nil), slices.Clone(s.rows)
	for i, j := range s.basis {
		for _, e := range s.variables[j].Entries {
			basis.Set(e.Row, i, basis.At(e.Row, i)+e.Value)
		}
	}
	if basis.Inverse(basis) != nil {
		return false
	}
	for j, value := range s.values {
		for _, e := range s.variables[j].Entries {
			lacking[e.Row] -= e.Value * value
		}
	}
	for i, j := range s.basis {
		s.inverse[i] = basis.RawRowView(i)
		s.values[j] += floats.Dot(s.inverse[i], lacking)
	}
	return true
}
