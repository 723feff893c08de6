package coupling

import (
	"slices"

	"gonum.org/v1/gonum/floats"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// A version keeps each limit to within LimitToleranceMW. Of that, easedMW is for flows that are forced, as a held area's
// are, and keptMW for the mean of two ends. Project leaves projectedMW.
const (
	LimitToleranceMW = 0.5
	easedMW          = 0.3
	keptMW           = 0.1
	projectedMW      = 0.01
)

// A Limit bounds a weighted sum of ties' flows and areas' net exports from above.
//
// A table of prices has a row for each tie, and may go on with one for each limit. Without them the limits' prices are zero.
type Limit struct {
	Name        string
	Ties, Areas []Weight
	MostMW      []float64
	// gives is only for a wall: how readily it yields in each period, as a share of how readily the flows do.
	gives []float64
}

// A Weight is that of one tie or area. It has a number for each period, or one for all.
type Weight struct {
	Index  int
	Series []float64
}

func at(series []float64, t int) float64 { return series[min(t, len(series)-1)] }

// readLimit leaves out the ties and areas that have yet to join the grid, which carry nothing.
func (c *Coupling) readLimit(public *pb.Limit, areas []string, fromPeriod int) Limit {
	read := func(weights []*pb.Limit_Weight, names []string) (known []Weight) {
		for _, weight := range weights {
			if index, series := slices.Index(names, weight.GetName()), weight.GetSeries(); index >= 0 {
				known = append(known, Weight{index, series[min(fromPeriod, len(series)-1):]})
			}
		}
		return known
	}
	return Limit{
		Name: public.GetName(), Ties: read(public.GetTies(), table.Each(c.Ties, func(tie Tie) string { return tie.Name })),
		Areas:  read(public.GetNetExports(), areas),
		MostMW: table.Row(c.Periods, func(t int) float64 { return at(public.GetLimitMw(), fromPeriod+t) }),
	}
}

// denseWeights are those of a limit in one period, on every tie. Their size is the sum of their squares.
type denseWeights struct {
	weights, squares []float64
	size             float64
}

// denseLimits are by period and limit. They are shared for as long as a limit's weights stay the same.
func (c *Coupling) denseLimits() [][]*denseWeights {
	dense := make([][]*denseWeights, c.Periods)
	for t := range dense {
		dense[t] = make([]*denseWeights, len(c.Limits))
	}
	c.Each(len(c.Limits), func(l int) {
		limit := c.Limits[l]
		for t := range dense {
			changes := func(w Weight) bool { return at(w.Series, t) != at(w.Series, t-1) }
			if t > 0 && !slices.ContainsFunc(limit.Ties, changes) && !slices.ContainsFunc(limit.Areas, changes) {
				dense[t][l] = dense[t-1][l]
				continue
			}
			weights := make([]float64, len(c.Ties))
			for _, tie := range limit.Ties {
				weights[tie.Index] += at(tie.Series, t)
			}
			for _, area := range limit.Areas {
				for _, end := range c.Ends[area.Index][:c.marketFlow(area.Index, 0)] {
					weights[end.Tie] += end.Sign * at(area.Series, t)
				}
			}
			squares := floats.MulTo(make([]float64, len(weights)), weights, weights)
			dense[t][l] = &denseWeights{weights, squares, floats.Sum(squares)}
		}
	})
	return dense
}

// Weights returns those of a limit on every tie's flow. They must not be changed.
func (c *Coupling) Weights(limit, t int) []float64 {
	if c.dense == nil {
		c.prepared()
	}
	return c.dense[t][limit].weights
}

// setLimits fills in a period's first rows. They give way very slightly, which shares a price among limits that say
// the same, and leaves a solution where they contradict each other.
func (c *Coupling) setLimits(p *period, startPrices table.Table, t int) {
	const relativeGive = 1e-11
	steepest := 0.0
	for k := range p.z {
		steepest = max(steepest, p.slope(k))
	}
	for l, dense := range c.dense[t] {
		p.rows[l] = row{
			weights: dense.weights, mostMW: c.Limits[l].MostMW[t], binds: startPrices != nil && startPrices[l][t] > 0,
			leastGive: relativeGive * max(dense.size, 1e-12) / steepest,
		}
		if gives := c.Limits[l].gives; gives != nil {
			p.rows[l].leastGive += gives[t] / steepest
		}
	}
}

// LimitPrices returns the limits' rows of a table of prices, or nil.
func (c *Coupling) LimitPrices(prices table.Table) table.Table {
	if len(prices) <= len(c.Ties) {
		return nil
	}
	return prices[len(c.Ties):]
}

// Tolls returns, by tie and period, the difference that the limits' prices make between the multipliers at its two ends.
func (c *Coupling) Tolls(limitPrices table.Table) table.Table {
	tolls := table.Zeros(len(c.Ties), c.Periods)
	if limitPrices != nil {
		c.prepared().Each(len(tolls), func(k int) { c.addTolls(tolls[k], 1, k, limitPrices) })
	}
	return tolls
}

func (c *Coupling) addTolls(to []float64, share float64, k int, limitPrices table.Table) {
	for l, prices := range limitPrices {
		for t, price := range prices {
			if price != 0 {
				to[t] += share * price * c.Weights(l, t)[k]
			}
		}
	}
}

// ExcessesMW says, by limit and period, how far some flows are above it. They need not include the market flows.
func (c *Coupling) ExcessesMW(flowsMW table.Table) table.Table {
	excessesMW := table.Zeros(len(c.Limits), c.Periods)
	if len(c.Limits) > 0 {
		c.prepared().Each(c.Periods, func(t int) {
			z := flowsMW.Column(t)
			for l, dense := range c.dense[t] {
				excessesMW[l][t] = floats.Dot(dense.weights[:len(z)], z) - c.Limits[l].MostMW[t]
			}
		})
	}
	return excessesMW
}

// KeepsLimits reports whether flows are close enough to within every limit to be published.
func (c *Coupling) KeepsLimits(flowsMW table.Table) bool { return !c.passesLimits(flowsMW, keptMW) }

func (c *Coupling) passesLimits(flowsMW table.Table, byMW float64) bool {
	return slices.ContainsFunc(c.ExcessesMW(flowsMW), func(row []float64) bool { return !(floats.Max(row) <= byMW) })
}

// Reconcile eases the limits that no allowed flows quite keep. If they contradict each other or the ties' own limits
// and ramps, it returns a table that is positive for those at fault. Otherwise it returns nil.
func (c *Coupling) Reconcile() (atFault table.Table) {
	flowsMW, h := c.project(table.Zeros(len(c.Ties), c.Periods), nil, negligibleMW/100)
	if h == nil {
		return nil
	}
	excessesMW := c.ExcessesMW(flowsMW)
	if !c.passesLimits(flowsMW, easedMW) {
		for l, limit := range c.Limits {
			floats.Add(limit.MostMW, table.Each(excessesMW[l], func(mw float64) float64 { return max(mw, 0) }))
		}
		return nil
	}
	if len(h.ramped) == 0 { // Single periods are solved exactly.
		return excessesMW.Map(func(l, t int) float64 { return excessesMW[l][t] - projectedMW })
	}
	// With ramps it takes a proof: a bound below zero on a sum that is zero. The limits' prices run away toward one.
	h.draw()
	before := c.LimitPrices(h.rents())
	h.followRamps()
	after := c.LimitPrices(h.rents())
	none := table.Each(c.Ends, func(ends []End) table.Table { return table.Zeros(len(ends), c.Periods) })
	for _, ray := range []table.Table{after, after.Map(func(l, t int) float64 { return max(after[l][t]-before[l][t], 0) })} {
		if size := ray.Largest(); c.Bound(none, ray) < -projectedMW*size {
			return ray.Map(func(l, t int) float64 { return ray[l][t] - size/1000 })
		}
	}
	return nil
}

// A Wall is a limit that an area has shown in one period: Normal·exports ≤ MostMW. It yields, by a share of what
// the flows would, since walls may contradict each other.
type Wall struct {
	Area         int
	Normal       []float64
	MostMW, Give float64
	// Firm says that the area has met it although it could choose its unit commitment freely.
	Firm bool
}

// Within returns a coupling that also keeps each period's walls. The nth walls of all periods make one more limit.
func (c *Coupling) Within(walls [][]Wall) *Coupling {
	walled := &Coupling{Periods: c.Periods, Ties: c.Ties, Ends: c.Ends, Meshes: c.Meshes, Limits: slices.Clone(c.Limits), loops: c.prepared().loops}
	for t, own := range walls {
		for n, cut := range own {
			if len(c.Limits)+n == len(walled.Limits) {
				walled.Limits = append(walled.Limits, c.emptyLimit())
			}
			limit := walled.Limits[len(c.Limits)+n]
			limit.MostMW[t], limit.gives[t] = cut.MostMW, cut.Give
			for i, end := range c.Ends[cut.Area] {
				limit.Ties[end.Tie].Series[t] = end.Sign * cut.Normal[i]
			}
		}
	}
	return walled
}

func (c *Coupling) emptyLimit() Limit {
	limit := Limit{MostMW: slices.Repeat([]float64{1}, c.Periods), gives: make([]float64, c.Periods)}
	for k, series := range table.Zeros(len(c.Ties), c.Periods) {
		limit.Ties = append(limit.Ties, Weight{k, series})
	}
	return limit
}
