package coupling

import (
	"cmp"
	"slices"
	"sync"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"

	"tieline/internal/method/table"
)

// A loopLaw is Kirchhoff's voltage law for the ties that are in service in one period: round each loop of
// them, the differences between the angles that the two ends of a tie see must sum to zero. It is linear in
// the flows and the market flows, with a row for each loop.
type loopLaw struct {
	// loops lists the ties on each, with the sign of its direction. The first has the sign 1, and is on no later loop.
	loops [][]End
	// blocks has the rows' entries. first has, for each loop, the earliest that shares a block with it.
	blocks []lawBlock
	first  []int
	// places has each tie's block and its number in that, unless it is controllable.
	places []*[2]int
	// reactance is between the loops: a circulation y round them changes their angles by −reactance·y.
	reactance func() *mat.LU
}

// A lawBlock has the ties between two areas, or the market flows of one, and their weights in the loops through those areas.
type lawBlock struct {
	ties, loops []int
	weights     table.Table // by tie
}

// law returns that of a period. Periods with the same ties and lines in service share one.
func (c *Coupling) law(t int) *loopLaw {
	if c.loops == nil {
		c.loops = make([]*loopLaw, c.Periods)
	}
	if c.loops[t] == nil {
		if t > 0 && !slices.ContainsFunc(c.Ties, func(tie Tie) bool { return tie.conducts(t) != tie.conducts(t-1) }) &&
			!slices.ContainsFunc(c.Meshes, func(mesh Mesh) bool { return len(mesh.Ends) > 0 && mesh.caseIn(t) != mesh.caseIn(t-1) }) {
			c.loops[t] = c.law(t - 1)
		} else {
			c.loops[t] = c.newLaw(t)
		}
	}
	return c.loops[t]
}

// conducts reports whether the tie has a reactance and is in service.
func (tie Tie) conducts(t int) bool {
	return tie.Reactance != 0 && (tie.LowMW[t] != 0 || tie.HighMW[t] != 0)
}

// pair names the tie's two areas, whichever way it runs.
func (tie Tie) pair() [2]int {
	return [2]int{min(tie.Sides[0].Area, tie.Sides[1].Area), max(tie.Sides[0].Area, tie.Sides[1].Area)}
}

func (c *Coupling) newLaw(t int) *loopLaw {
	law := &loopLaw{loops: c.findLoops(t)}
	byTie, through := table.Zeros(len(c.Ties), len(law.loops)), make([][]int, len(c.Ends))
	for l, loop := range law.loops {
		circulation := make([]float64, len(c.Ties))
		for _, leg := range loop {
			circulation[leg.Tie] = leg.Sign
		}
		for _, leg := range loop { // A loop leaves each of its areas once.
			area := c.Ties[leg.Tie].Sides[int(1-leg.Sign)/2].Area
			through[area] = append(through[area], l)
			for i, weight := range c.angleWeights(area, t, circulation) {
				byTie[c.Ends[area][i].Tie][l] += c.Ends[area][i].Sign * weight
			}
		}
		law.first = append(law.first, l)
	}
	law.places = make([]*[2]int, len(c.Ties))
	places := map[[2]int]int{}
	for k, tie := range c.Ties {
		if tie.IsControllable() {
			continue
		}
		pair := tie.pair()
		if _, known := places[pair]; !known {
			loops := slices.Compact(slices.Sorted(slices.Values(slices.Concat(through[pair[0]], through[pair[1]]))))
			places[pair], law.blocks = len(law.blocks), append(law.blocks, lawBlock{loops: loops})
			for _, l := range loops {
				law.first[l] = min(law.first[l], loops[0])
			}
		}
		b := &law.blocks[places[pair]]
		law.places[k] = &[2]int{places[pair], len(b.ties)}
		b.ties, b.weights = append(b.ties, k), append(b.weights, table.Each(b.loops, func(l int) float64 { return byTie[k][l] }))
	}
	law.reactance = sync.OnceValue(func() *mat.LU {
		var factors mat.LU
		factors.Factorize(law.between())
		return &factors
	})
	return law
}

// findLoops keeps the law sparse. Most ties make a short loop with the first between the same two areas, and those are sorted so that
// neighbours are near each other. The first ties then grow a spanning forest, in which one that joins two areas of a tree closes a long loop.
func (c *Coupling) findLoops(t int) [][]End {
	var short, long [][]End
	// Each area has the root of its tree, and the path that leads to it from there.
	roots, paths, firsts := make([]int, len(c.Ends)), table.Zeros(len(c.Ends), len(c.RealTies())), map[[2]int]int{}
	for area := range roots {
		roots[area] = area
	}
	for k, tie := range c.Ties {
		if !tie.conducts(t) {
			continue
		}
		from, to := tie.Sides[0].Area, tie.Sides[1].Area
		if first, known := firsts[tie.pair()]; known {
			back := End{first, 1}
			if c.Ties[first].Sides[0].Area == from {
				back.Sign = -1
			}
			short = append(short, []End{{k, 1}, back})
			continue
		}
		firsts[tie.pair()] = k
		walk := floats.SubTo(make([]float64, len(paths[from])), paths[from], paths[to])
		if roots[from] == roots[to] {
			loop := []End{{k, 1}}
			for other, sign := range walk {
				if sign != 0 {
					loop = append(loop, End{other, sign})
				}
			}
			long = append(long, loop)
			continue
		}
		walk[k]++
		joined := roots[to]
		for area, root := range roots {
			if root == joined {
				floats.Add(paths[area], walk)
				roots[area] = roots[from]
			}
		}
	}
	ranks := c.ranks(t)
	rank := func(loop []End) int {
		return ranks[c.Ties[loop[0].Tie].Sides[0].Area] + ranks[c.Ties[loop[0].Tie].Sides[1].Area]
	}
	slices.SortStableFunc(short, func(a, b []End) int { return cmp.Compare(rank(b), rank(a)) })
	return append(short, long...)
}

// ranks numbers the areas by their distance from a remote one (Cuthill and McKee 1969).
func (c *Coupling) ranks(t int) []int {
	ranks, last := make([]int, len(c.Ends)), 0
	conducts := func(tie Tie) bool { return tie.conducts(t) }
	for area := range ranks {
		if ranks[area] == 0 {
			near := c.reached(area, conducts)
			for _, other := range c.reached(near[len(near)-1], conducts) {
				last++
				ranks[other] = last
			}
		}
	}
	return ranks
}

// column returns the loops in which a tie has a weight, in order, and those weights.
func (law *loopLaw) column(k int) (loops []int, weights []float64) {
	if place := law.places[k]; place != nil {
		return law.blocks[place[0]].loops, law.blocks[place[0]].weights[place[1]]
	}
	return nil, nil
}

// addAngles adds the sum of the angles round each loop, which is zero at flows that obey the law.
func (law *loopLaw) addAngles(angles, flowsMW []float64) {
	sums := make([]float64, len(law.loops))
	for _, b := range law.blocks {
		sums := sums[:len(b.loops)]
		clear(sums)
		for n, k := range b.ties {
			floats.AddScaled(sums, flowsMW[k], b.weights[n])
		}
		for i, l := range b.loops {
			angles[l] += sums[i]
		}
	}
}

// rows spells the law out.
func (law *loopLaw) rows() table.Table {
	rows := table.Zeros(len(law.loops), len(law.places))
	for k := range law.places {
		loops, weights := law.column(k)
		for i, l := range loops {
			rows[l][k] = weights[i]
		}
	}
	return rows
}

// between returns the reactances between the loops.
func (law *loopLaw) between() *mat.Dense {
	rows := law.rows()
	return dense(table.Of(len(rows), len(rows), func(i, j int) (sum float64) {
		for _, leg := range law.loops[j] {
			sum -= leg.Sign * rows[i][leg.Tie]
		}
		return sum
	}))
}
