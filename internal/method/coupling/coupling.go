// Package coupling has the constraints on tie flows, which are all that joins the areas' problems.
// They are public. The method needs three things from them, and knows nothing else about them:
//
//   - Clear finds the allowed flows at which the areas' supply curves meet.
//   - Project finds the allowed flows that are nearest to some others.
//   - Bound gives the constraints' term in the proof of a schedule's gap.
//
// A new kind of constraint has to be added to those three and to Constraints, and nowhere else.
package coupling

import (
	"math"
	"slices"
	"sync"

	"gonum.org/v1/gonum/floats"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// Coupling describes the ties over the periods that a run may change.
type Coupling struct {
	Periods int
	Ties    []Tie
	// Ends lists each area's ends of ties, in the grid's order of areas and of ties.
	Ends [][]End
	// Meshes has one for each area, which is empty unless the area has market flows.
	Meshes []Mesh
	Limits []Limit
	// BaseMVA is that of the ties' reactances, or 0 if the grid gives none.
	BaseMVA float64

	// These are made when first needed, since a checkpoint leaves them out.
	loops    []*loopLaw // by period
	network  *laplacian
	dense    [][]*denseWeights
	meetings func() *meetings
}

// Tie is one tie-line.
type Tie struct {
	Name string
	// Reactance is zero for a controllable tie.
	Reactance float64
	// LossFactor is the share of the flow that its two ends lose together. The areas supply that, so here the flow is conserved.
	LossFactor float64
	// Market says that this is no tie, but one of an area's market flows. Both of its sides are that area's row.
	Market bool
	// Sides has the end whose export the flow is, and then the other.
	Sides         [2]Side
	LowMW, HighMW []float64
	// RampMW bounds the change into each period from the one before, and is infinite where nothing
	// does. InitialMW is the flow before the first period.
	RampMW    []float64
	InitialMW float64
}

func (tie Tie) areas() [2]int { return [2]int{tie.Sides[0].Area, tie.Sides[1].Area} }

// Side finds one of a tie's two ends: the area, and the end among that area's own.
type Side struct{ Area, End int }

// End is one area's end of a tie. Sign turns the tie's flow into the area's export.
type End struct {
	Tie  int
	Sign float64
}

// New reads the grid from a period on. The base has the flows before that period, in which a tie that
// it lacks carried nothing.
func New(grid *pb.Grid, fromPeriod int, base ...*pb.Flow) *Coupling {
	c := &Coupling{Periods: int(grid.GetPeriods()) - fromPeriod, Ends: make([][]End, len(grid.GetAreas()))}
	for k, public := range grid.GetTies() {
		tie := readTie(public, fromPeriod, base)
		for n, name := range []string{public.GetFromArea(), public.GetToArea()} {
			area := slices.Index(grid.GetAreas(), name)
			tie.Sides[n] = Side{area, len(c.Ends[area])}
			c.Ends[area] = append(c.Ends[area], End{Tie: k, Sign: float64(1 - 2*n)})
		}
		c.Ties, c.BaseMVA = append(c.Ties, tie), max(c.BaseMVA, public.GetBaseMva())
	}
	c.Limits = table.Each(grid.GetLimits(), func(limit *pb.Limit) Limit { return c.readLimit(limit, grid.GetAreas(), fromPeriod) })
	c.addMeshes(grid.GetAreas())
	return c
}

// prepared makes all that is otherwise made when first needed, so that several cores may read it.
func (c *Coupling) prepared() *Coupling {
	if c.network == nil {
		c.network, c.dense = newLaplacian(len(c.Ends), table.Each(c.Ties, Tie.areas)), c.denseLimits()
		c.meetings = sync.OnceValue(c.findMeetings)
	}
	for t := 0; c.Meshed() && t < c.Periods; t++ {
		c.law(t)
	}
	return c
}

func readTie(public *pb.Tie, fromPeriod int, base []*pb.Flow) Tie {
	tie := Tie{Name: public.GetName(), Reactance: public.GetReactance(), LossFactor: public.GetLossFactor()}
	tie.HighMW = slices.Clone(public.GetLimitMw()[fromPeriod:])
	tie.LowMW = table.Each(public.GetReverseLimitMw()[fromPeriod:], func(mw float64) float64 { return -mw })
	tie.RampMW = slices.Repeat([]float64{math.Inf(1)}, len(tie.HighMW))
	if len(public.GetRampMw()) == 0 {
		return tie
	}
	copy(tie.RampMW, public.GetRampMw()[fromPeriod:])
	switch past := tie.FlowIn(base); {
	case fromPeriod == 0 && public.FlowT0Mw == nil:
		tie.RampMW[0] = math.Inf(1)
	case fromPeriod == 0:
		tie.InitialMW = public.GetFlowT0Mw()
	case fromPeriod <= len(past):
		tie.InitialMW = past[fromPeriod-1]
	}
	tie.allowForThePast()
	return tie
}

// FlowIn returns the tie's own among a version's flows, or nil.
func (tie Tie) FlowIn(flows []*pb.Flow) []float64 {
	if k := slices.IndexFunc(flows, func(flow *pb.Flow) bool { return flow.GetTie() == tie.Name }); k >= 0 {
		return flows[k].GetMw()
	}
	return nil
}

// largestTieMW is about what the largest real ties carry. A higher limit is a way to write that there is none.
const largestTieMW = 10_000

// IsControllable reports whether the flow may be scheduled whatever the others are.
func (tie *Tie) IsControllable() bool { return tie.Reactance == 0 && !tie.Market }

// CapacityMW sums, over an area's ties, the most that each ever carries either way. It is a measure of
// the area's trade, so a limit that is only a way to write "no limit" counts as an ordinary large one.
func (c *Coupling) CapacityMW(area int) float64 {
	const mostTimesMedian = 8
	limitsMW := table.Each(c.RealTies(), func(tie Tie) float64 { return min(max(slices.Max(tie.HighMW), -slices.Min(tie.LowMW)), largestTieMW) })
	open := slices.Sorted(slices.Values(slices.DeleteFunc(slices.Clone(limitsMW), func(mw float64) bool { return mw <= 0 })))
	sum := 0.0
	for _, end := range c.Ends[area] {
		if len(open) > 0 && !c.Ties[end.Tie].Market {
			sum += min(limitsMW[end.Tie], mostTimesMedian*open[(len(open)-1)/2])
		}
	}
	return sum
}

// Exports turns the flows of all ties into one area's exports.
func (c *Coupling) Exports(area int, flowsMW table.Table) table.Table {
	ends := c.Ends[area]
	return table.Of(len(ends), c.Periods, func(i, t int) float64 { return ends[i].Sign * flowsMW[ends[i].Tie][t] })
}

// Rows gives one area its multipliers from a table of prices. Whatever the ties' prices are, they add nothing to the sum of the
// areas' multipliers times their exports, at any allowed flows.
func (c *Coupling) Rows(area int, prices table.Table) table.Table {
	ends := c.Ends[area]
	rows := table.Of(len(ends), c.Periods, func(i, t int) float64 { return prices[ends[i].Tie][t] })
	if c.Meshed() {
		rows = c.withLaw(area, rows, prices)
	}
	for i, end := range ends {
		c.addTolls(rows[i], end.Sign/2, end.Tie, c.LimitPrices(prices))
	}
	return rows
}

// Bound is at least the sum over areas of multipliers·exports, at any allowed flows. That holds for any prices of
// the limits that are not negative, or none. It is tightest at those that the multipliers came from.
func (c *Coupling) Bound(multipliers []table.Table, limitPrices table.Table) float64 {
	sum, zeros, tolls := 0.0, make([]float64, c.Periods), c.Tolls(limitPrices)
	if c.Meshed() {
		multipliers, sum = c.withoutLaw(multipliers)
	}
	for l, prices := range limitPrices {
		sum += floats.Dot(prices, c.Limits[l].MostMW)
	}
	rents := make([]float64, len(c.RealTies()))
	c.Each(len(rents), func(k int) {
		from, to, spread := c.Ties[k].Sides[0], c.Ties[k].Sides[1], tolls[k]
		for t, toll := range spread {
			spread[t] = multipliers[from.Area][from.End][t] - multipliers[to.Area][to.End][t] - toll
		}
		rents[k] = floats.Dot(spread, c.Ties[k].minimise(zeros, spread, &tieWork{}))
	})
	return sum + floats.Sum(rents)
}
