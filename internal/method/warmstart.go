package method

import (
	"cmp"
	"slices"
	"time"

	"tieline/internal/method/table"
)

// A warmStart is the market at the end of a run's pricing, from which the next run begins. It is stored
// with every version, so its fields keep their names and meanings.
type warmStart struct {
	FromPeriod, Periods int
	TypicalPrice        float64
	// AttainedGap was reached over so many of the last periods, or over all if that is 0. See inheritance.
	AttainedGap         float64
	AttainedPeriods     int
	Prices, LimitPrices []warmTie
	Areas               []warmArea
	// Narrowed says that tighter bounds made its gap good enough.
	Narrowed bool
	// ForcedMW is empty in a version of an earlier release. See loopsWereForced.
	ForcedMW []float64
}

type warmTie struct {
	Name        string
	Multipliers []float64
}

type warmArea struct {
	Name    string
	Ties    []string
	Curve   point
	Penalty penalty
	// Call is how long its calls took.
	Call        time.Duration
	IntegerOnly bool
	// Rise is its account in Run.Rises, and 0 in a version of an earlier release.
	Rise float64
}

// An inheritance is what a run still holds of the version that it started from.
type inheritance struct {
	// Warm says that the market came from a warm start, which has not proved misleading.
	Warm bool
	// Prices are the multipliers at which the base proved its bound, if the run is warm.
	Prices table.Table
	// AttainedGap is the base's gap bound over so many periods, or zero if it could not look for a better one.
	AttainedGap     float64
	AttainedPeriods int
	// Narrowed is as in the warm start.
	Narrowed bool
	// FlowsMW are the base's flows, or nil if they break today's limits or have loops that can now go.
	FlowsMW table.Table
	// Fell says that one of its plans no longer stands. Held says that the areas have since tried new plans
	// for those flows, and Repaired that they have gone back to them after an attempt.
	Fell, Held, Repaired bool
}

func (r *Run) warmStart() []byte {
	e := r.Equilibrium
	warm := warmStart{FromPeriod: r.FromPeriod, Periods: r.Coupling.Periods, TypicalPrice: e.Market.TypicalPrice}
	warm.AttainedGap, warm.AttainedPeriods = r.attainedGap()
	warm.ForcedMW, warm.Narrowed = r.lastingForcedMW(), r.Best != nil && r.Best.Unavoidable > 0 && !r.gapIsWide()
	prices := e.Prices
	if slices.ContainsFunc(e.Market.Areas, hasTangent) { // Those suit only that plan.
		prices = e.Market.provingPrices(r.Settings.Price.ZoneSpreads[0], func(*area) bool { return false })
	}
	for k, tie := range r.Coupling.Ties {
		warm.Prices = append(warm.Prices, warmTie{tie.Name, prices[k]})
	}
	for l, prices := range r.Coupling.LimitPrices(prices) {
		warm.LimitPrices = append(warm.LimitPrices, warmTie{r.Coupling.Limits[l].Name, prices})
	}
	for _, a := range e.Market.Areas {
		warm.Areas = append(warm.Areas, warmArea{
			r.Names[a.Index], r.tieNames(a), a.Curve, a.Penalty, r.Budget.Paces[a.Index].usual(), a.IntegerOnly, r.rises()[a.Index],
		})
	}
	return encode(warm)
}

// attainedGap is the gap at which the next run need look no further. A schedule that is merely
// kept hands on the figure that it was held to, or every run could widen it a little.
func (r *Run) attainedGap() (gap float64, periods int) {
	switch {
	case r.Attempts == 0:
		return r.Base.AttainedGap, r.Base.AttainedPeriods
	case r.Equilibrium.LooseBound:
		return 0, r.Coupling.Periods
	case slices.ContainsFunc(r.Equilibrium.Market.Areas, integerOnly): // Their plans may be that far from their best unseen.
		return min(r.LeastGap, r.Equilibrium.SlowGap+r.Settings.Improve.NarrowGap*r.Equilibrium.ValueTraded) + r.toleratedLoss(r.Equilibrium.Market), r.Coupling.Periods
	case r.Budget.late() || !r.Equilibrium.Market.every(called):
		return min(r.LeastGap, r.Settings.Improve.NarrowGap*r.Equilibrium.ValueTraded), r.Coupling.Periods
	default:
		return r.LeastGap, r.Coupling.Periods
	}
}

func (r *Run) tieNames(a *area) []string {
	var names []string
	for _, end := range a.Ends {
		names = append(names, r.Coupling.Ties[end.Tie].Name)
	}
	return names
}

// inherit sets the market from the warm start, if that covers every area, tie and period. Without ties
// there are no prices to inherit, and nothing to show that its money is today's.
func (r *Run) inherit(problem Problem, m *market) {
	r.Base.FlowsMW = r.standingFlows(problem.Base)
	warm := readWarmStart(problem.WarmStart)
	if warm == nil {
		return
	}
	for _, was := range warm.Areas {
		if i := slices.Index(r.Names, was.Name); i >= 0 {
			r.Budget.Paces[i] = pace{Last: was.Call, Counted: [2]time.Duration{was.Call, was.Call}}
			m.Areas[i].IntegerOnly = was.IntegerOnly
		}
	}
	skipped := r.FromPeriod - warm.FromPeriod
	if m.every(func(a *area) bool { return a.CapacityMW == 0 }) || skipped < 0 || warm.Periods-skipped != r.Coupling.Periods {
		return
	}
	if len(warm.ForcedMW) > 0 && r.loopsWereForced(warm.ForcedMW[skipped:]) {
		r.Base.FlowsMW = nil
	}
	prices, areas := r.inheritedPrices(warm, skipped), r.inheritedAreas(warm, m, skipped)
	if prices == nil || areas == nil {
		return
	}
	r.Base.Warm, r.Base.Prices, m.TypicalPrice = true, prices, warm.TypicalPrice
	r.Base.AttainedGap, r.Base.AttainedPeriods = warm.AttainedGap, cmp.Or(warm.AttainedPeriods, warm.Periods)
	r.Base.Narrowed = warm.Narrowed
	r.inheritRises(areas, warm.TypicalPrice)
	for i, a := range m.Areas {
		was, opening := areas[i], m.openingWeight(a)
		low, high := opening/r.Settings.Warm.WeightRange, opening*r.Settings.Warm.WeightRange
		a.Curve, a.Latest, a.Known = was.Curve, was.Curve, true
		m.setPenalty(a, func(t int) (net, split float64) {
			return table.Clamp(was.Penalty.Net[skipped+t], low, high), min(was.Penalty.Split[skipped+t], high)
		})
	}
	m.clear()
}

// inheritedPrices returns the multipliers at which the base proved its bound, or nil if a tie is new.
func (r *Run) inheritedPrices(warm *warmStart, skipped int) table.Table {
	var prices table.Table
	for _, tie := range r.Coupling.Ties {
		k := slices.IndexFunc(warm.Prices, func(was warmTie) bool { return was.Name == tie.Name })
		if k < 0 {
			return nil
		}
		prices = append(prices, warm.Prices[k].Multipliers[skipped:])
	}
	for _, limit := range r.Coupling.Limits {
		prices = append(prices, make([]float64, r.Coupling.Periods))
		if l := slices.IndexFunc(warm.LimitPrices, func(was warmTie) bool { return was.Name == limit.Name }); l >= 0 {
			copy(prices[len(prices)-1], warm.LimitPrices[l].Multipliers[skipped:])
		}
	}
	return prices
}

// inheritedAreas returns each area with a curve for today's ties and periods, or nil if an area or one
// of its ends is new.
func (r *Run) inheritedAreas(warm *warmStart, m *market, skipped int) []warmArea {
	var areas []warmArea
	for _, a := range m.Areas {
		n := slices.IndexFunc(warm.Areas, func(was warmArea) bool { return was.Name == r.Names[a.Index] })
		if n < 0 {
			return nil
		}
		was, curve := warm.Areas[n], point{}
		for _, name := range r.tieNames(a) {
			i := slices.Index(was.Ties, name)
			if i < 0 {
				return nil
			}
			curve.ExportsMW = append(curve.ExportsMW, was.Curve.ExportsMW[i][skipped:])
			curve.Multipliers = append(curve.Multipliers, was.Curve.Multipliers[i][skipped:])
		}
		was.Curve = curve
		areas = append(areas, was)
	}
	return areas
}
