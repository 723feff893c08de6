package method

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// A reach is the net exports that an area may be able to give in one period, for all that its plans have shown. Large units
// leave holes in it. Its spans are in rising order, and one may be a single point, as when all units are off.
type reach []span

type span struct{ LowMW, HighMW float64 }

// offMW is how far a net export is above the span or, if negative, below it.
func (s span) offMW(mw float64) float64 { return mw - min(max(mw, s.LowMW), s.HighMW) }

// without takes out all that lies between two net exports. If nothing else is left, the first is.
func (r reach) without(fromMW, toMW float64) (left reach) {
	for _, s := range r {
		left = append(left, span{s.LowMW, min(s.HighMW, fromMW, toMW)}, span{max(s.LowMW, fromMW, toMW), s.HighMW})
	}
	if left = slices.DeleteFunc(left, func(s span) bool { return s.LowMW > s.HighMW }); len(left) == 0 {
		return reach{{fromMW, fromMW}}
	}
	return left
}

func (r reach) with(mw float64) reach {
	if math.Abs(r[r.nearest(mw)].offMW(mw)) <= exactMW {
		return r
	}
	return slices.SortedFunc(slices.Values(append(slices.Clip(r), span{mw, mw})), func(s, o span) int { return cmp.Compare(s.LowMW, o.LowMW) })
}

func (r reach) endsAt(mw float64) bool {
	return slices.ContainsFunc(r, func(s span) bool { return min(math.Abs(s.LowMW-mw), math.Abs(s.HighMW-mw)) <= firmMW })
}

// nearest returns the index of a span.
func (r reach) nearest(mw float64) (nearest int) {
	for n, s := range r {
		if math.Abs(s.offMW(mw)) < math.Abs(r[nearest].offMW(mw)) {
			nearest = n
		}
	}
	return nearest
}

// suppliedMW is an area's net export with its share of the losses, which is what its units see.
func suppliedMW(c *coupling.Coupling, area int, exportsMW table.Table, t int) float64 {
	return floats.Dot(supplyFactors(c, area, exportsMW, t), exportsMW.Column(t))
}

func supplyFactors(c *coupling.Coupling, area int, exportsMW table.Table, t int) []float64 {
	return table.Row(len(exportsMW), func(i int) float64 {
		return 1 + math.Copysign(c.Ties[c.Ends[area][i].Tie].LossFactor/2, exportsMW[i][t])
	})
}

// A detour is the search, in one period, for flows near the wanted ones that are within every area's reach.
type detour struct {
	coupling  *coupling.Coupling
	wantedMW  table.Table
	mostTries int
	// These are by area. A slope says how unwilling it is to leave the wanted flows.
	reaches []reach
	slopes  []float64
}

// find confines each area that is in a hole to a span beside it. If those spans contradict each other, it takes a random walk: one area
// that has been pressed out of its span goes on to the next. It returns the best flows on the way, and how far they are out of reach.
func (d detour) find(random *rand.Rand, anywhere bool) (bestMW table.Table, leastOffMW float64) {
	flowsMW, spans := d.wantedMW, map[int]int{}
	if i := random.IntN(len(d.reaches)); anywhere {
		spans[i] = random.IntN(len(d.reaches[i]))
	}
	for try := 0; try == 0 || leastOffMW > 0 && try < d.mostTries; try++ {
		flowsMW = d.within(spans, d.within(spans, flowsMW)) // The losses depend on the flows' directions.
		sumMW := 0.0
		for _, i := range random.Perm(len(d.reaches)) {
			own, mw := d.reaches[i], suppliedMW(d.coupling, i, d.coupling.Exports(i, flowsMW), 0)
			next := own.nearest(mw)
			offMW := math.Abs(own[next].offMW(mw))
			if offMW <= firmMW {
				continue
			}
			if n, confined := spans[i]; confined {
				next = min(max(n+int(math.Copysign(1, own[n].offMW(mw))), 0), len(own)-1)
			}
			if sumMW == 0 {
				spans[i] = next
			}
			sumMW += offMW
		}
		if try == 0 || sumMW < leastOffMW-firmMW/2 {
			bestMW, leastOffMW = flowsMW, sumMW
		}
	}
	return bestMW, leastOffMW
}

// within puts walls at the ends of some areas' spans.
func (d detour) within(spans map[int]int, startMW table.Table) table.Table {
	const give, splitShare = 1e-7, 0.1
	var curves []coupling.Curve
	var ends []coupling.Wall
	for i, slope := range d.slopes {
		ties := len(d.coupling.Ends[i])
		curves = append(curves, coupling.Curve{
			ExportsMW: d.coupling.Exports(i, d.wantedMW), Multipliers: table.Zeros(ties, 1), Net: []float64{slope}, Own: slices.Repeat(table.Table{{splitShare * slope}}, ties),
		})
		if n, confined := spans[i]; confined {
			up := supplyFactors(d.coupling, i, d.coupling.Exports(i, startMW), 0)
			down := floats.ScaleTo(make([]float64, ties), -1, up)
			ends = append(ends, coupling.Wall{Area: i, Normal: up, MostMW: d.reaches[i][n].HighMW, Give: give}, coupling.Wall{Area: i, Normal: down, MostMW: -d.reaches[i][n].LowMW, Give: give})
		}
	}
	flowsMW, _ := d.coupling.Within(walls{ends}).Clear(curves, startMW, nil)
	return flowsMW
}
