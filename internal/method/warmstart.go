package method

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/gob"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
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
	// Searched says that AttainedGap is from a full search. An earlier release did not record that.
	Searched bool
	// ForcedMW is empty in a version of an earlier release. See forcedMW.
	ForcedMW []float64
	Settled  settled
}

// settled describes the problem for which a version needs no more search, if its gap is too wide to show that.
type settled struct {
	// Grid is a digest. Each area knows whether its own files are the same.
	Grid [sha256.Size]byte
	// Periods counts the last ones of the horizon that were open, and is 0 if there is no such problem.
	Periods int
	// Gap is the one that was published, which is only an estimate unless it is Proven.
	Gap    float64
	Proven bool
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
	// AttainedGap is the base's gap bound over so many periods, or zero if that says nothing of its flows.
	AttainedGap     float64
	AttainedPeriods int
	// Searched, Narrowed and ForcedMW are as in the warm start, the last over the open periods.
	Searched, Narrowed bool
	ForcedMW           []float64
	// Unchanged says that Settled has today's grid and all the open periods, and that no area has yet denied having the same files.
	Settled   settled
	Unchanged bool
	// FlowsMW are the base's flows, or nil if they break today's limits or have loops that can now go.
	FlowsMW table.Table
	// Loss is the estimate of what they lose by the inherited supply curves.
	Loss float64
	// Tried says that its plans have been checked, and Fell that one no longer stands. Held says that the areas have since tried new plans
	// for those flows, and Repaired that they have gone back to them after an attempt.
	Tried, Fell, Held, Repaired bool
}

func (r *Run) warmStart() []byte {
	e := r.Equilibrium
	warm := warmStart{FromPeriod: r.FromPeriod, Periods: r.Coupling.Periods, TypicalPrice: e.Market.TypicalPrice}
	warm.AttainedGap, warm.AttainedPeriods = r.attainedGap()
	warm.Searched = r.Attempts == 0 && r.Base.Searched || r.Attempts > 0 && r.searchedFully()
	warm.Settled = r.settled()
	// Ramps from a past that this run has only kept force nothing on a run that opens those periods again.
	warm.ForcedMW, warm.Narrowed = r.forcedMW(r.FromPeriod == 0), r.Best != nil && r.Best.Unavoidable > 0 && !r.gapIsWide()
	if len(r.HeldAreas) > 0 { // Frozen flows are not forced ones, which the area's return would give up.
		warm.ForcedMW = table.Row(len(r.Base.ForcedMW), func(t int) float64 { return min(r.Base.ForcedMW[t], warm.ForcedMW[t]) })
	}
	prices := e.Prices
	// The same prices prove a narrow gap again. A wide one may be the tangents' fault, and the next run has none.
	if e.Market.some(hasTangent) && e.SlowGap > r.Settings.Improve.NarrowGap*e.ValueTraded {
		prices = e.Market.provingPrices(r.Settings.Price.ZoneSpreads[0], func(*area) bool { return false })
	}
	for k, tie := range r.Coupling.Ties {
		warm.Prices = append(warm.Prices, warmTie{tie.Name, prices[k]})
	}
	for l, prices := range r.Coupling.LimitPrices(prices) {
		warm.LimitPrices = append(warm.LimitPrices, warmTie{r.Coupling.Limits[l].Name, prices})
	}
	for _, a := range e.Market.Areas {
		call := cmp.Or(r.Budget.Paces[a.Index].Held, r.Budget.Paces[a.Index].usual())
		warm.Areas = append(warm.Areas, warmArea{r.Names[a.Index], r.tieNames(a), a.Curve, a.Penalty, call, a.IntegerOnly, r.Rises[a.Index]})
	}
	return encode(warm)
}

func (r *Run) settled() settled {
	switch {
	case r.Best == nil:
	case r.Base.Unchanged && r.Best.Held && r.Attempts == 0 && r.Equilibrium.Proof == nil:
		return r.Base.Settled
	case r.Equilibrium.Proof == nil && r.hasBound() && r.Best.GapBound <= r.Settings.Improve.NarrowGap*r.Equilibrium.ValueTraded:
	case r.searchedFully():
		return settled{r.GridDigest, r.Coupling.Periods, r.Best.provenGap(), r.hasBound()}
	}
	return settled{}
}

func digestOf(grid *pb.Grid) [sha256.Size]byte {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(grid) // It has come through a call.
	return sha256.Sum256(encoded)
}

// attainedGap is the gap at which the next run need look no further. A schedule that is merely
// kept hands on the figure that it was held to, or every run could widen it a little.
func (r *Run) attainedGap() (gap float64, periods int) {
	switch {
	case r.Equilibrium.Proof != nil: // The relaxation's gap then says nothing, and would hide a whole unit that new limits let run.
		return 0, r.Coupling.Periods
	case r.Attempts == 0:
		return r.Base.AttainedGap, r.Base.AttainedPeriods
	case r.Equilibrium.LooseBound:
		return 0, r.Coupling.Periods
	case r.Equilibrium.Market.some(integerOnly): // Their plans may be that far from their best unseen.
		return min(r.LeastGap, r.Equilibrium.SlowGap+r.Settings.Improve.NarrowGap*r.Equilibrium.ValueTraded) + r.toleratedLoss(r.Equilibrium.Market), r.Coupling.Periods
	case r.Equilibrium.Market.some(standIn) && r.awaitsProof(): // The next run allows the good-enough gap, and a first run would search beyond that.
		return 0, r.Coupling.Periods
	case r.Equilibrium.Market.some(standIn): // The next run proves their bounds at the market's prices, which is tighter than a tangent.
		return min(r.LeastGap, max(r.LeastGap-r.Equilibrium.SlowGap, r.Settings.Improve.NarrowGap*r.Equilibrium.ValueTraded)), r.Coupling.Periods
	default:
		return r.LeastGap, r.Coupling.Periods
	}
}

func (r *Run) tieNames(a *area) []string {
	return table.Each(a.Ends, func(end coupling.End) string { return r.Coupling.Ties[end.Tie].Name })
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
			r.Budget.Paces[i] = pace{Last: was.Call, Counted: [2]time.Duration{was.Call, was.Call}, Engine: was.IntegerOnly}
			m.Areas[i].IntegerOnly = was.IntegerOnly
		}
	}
	skipped := r.FromPeriod - warm.FromPeriod
	if m.every(func(a *area) bool { return a.CapacityMW == 0 }) || skipped < 0 || warm.Periods-skipped != r.Coupling.Periods {
		return
	}
	if len(warm.ForcedMW) > 0 {
		if r.Base.ForcedMW = warm.ForcedMW[skipped:]; slices.Max(table.Table{r.Base.ForcedMW}.Minus(table.Table{r.forcedMW(true)})[0]) > toleratedMW {
			r.Base.FlowsMW = nil
		}
	}
	all, complete := warm.series(), true
	series := func(quantity, area, tie string) []float64 {
		if was := all[seriesName{quantity, area, tie}]; was != nil {
			return (*was)[skipped:]
		}
		complete = complete && quantity == "limit price"
		return make([]float64, r.Coupling.Periods)
	}
	curves, penalties := make([]point, len(m.Areas)), make([]penalty, len(m.Areas))
	prices := table.Each(r.Coupling.Ties, func(tie coupling.Tie) []float64 { return series("price", "", tie.Name) })
	prices = append(prices, table.Each(r.Coupling.Limits, func(limit coupling.Limit) []float64 { return series("limit price", "", limit.Name) })...)
	for i, name := range r.Names {
		penalties[i] = penalty{series("net weight", name, ""), series("split weight", name, "")}
		for _, tie := range r.tieNames(m.Areas[i]) {
			curves[i] = point{append(curves[i].ExportsMW, series("exports", name, tie)), append(curves[i].Multipliers, series("multipliers", name, tie))}
		}
	}
	if !complete {
		return
	}
	r.Base.Warm, r.Base.Prices, r.Base.Narrowed, m.TypicalPrice = true, prices, warm.Narrowed, warm.TypicalPrice
	r.Base.AttainedGap, r.Base.AttainedPeriods, r.Base.Searched = warm.AttainedGap, cmp.Or(warm.AttainedPeriods, warm.Periods), warm.Searched
	r.Base.Settled, r.Base.Unchanged = warm.Settled, warm.Settled.Grid == r.GridDigest && warm.Settled.Periods >= r.Coupling.Periods
	const calmPrices, spikePower = 3, 1.5 // A spike keeps its steep curves, or it would have to learn them again.
	for i, a := range m.Areas {
		low, high := m.openingWeight(a)/r.Settings.Warm.WeightRange, m.openingWeight(a)*r.Settings.Warm.WeightRange
		a.Curve, a.Latest, a.Known = curves[i], curves[i], true
		m.setPenalty(a, func(t int) (net, split float64) {
			high := high * math.Pow(max(m.usualPrice(a, curves[i].Multipliers, t)/(calmPrices*m.TypicalPrice), 1), spikePower)
			return table.Clamp(penalties[i].Net[t], low, high), min(penalties[i].Split[t], high*float64(max(len(a.Ends)-a.Ties, 1)))
		})
	}
	if m.clear(); r.Base.FlowsMW != nil {
		r.Base.Loss = r.lossOfBaseFlows(m)
	}
	r.inheritRises(warm, max(m.largestPrice(), m.TypicalPrice))
}

// Backfill extends an intraday run's warm start over the periods that it kept, from an earlier one
// for the same horizon. The morning's prices are past, but they are the best guess at tomorrow's.
func Backfill(encoded, earlierEncoded []byte) []byte {
	warm, earlier := readWarmStart(encoded), readWarmStart(earlierEncoded)
	if warm == nil || earlier == nil || earlier.FromPeriod >= warm.FromPeriod || earlier.end() != warm.end() {
		return encoded
	}
	added, sources := warm.FromPeriod-earlier.FromPeriod, earlier.series()
	for name, series := range warm.series() {
		if source := sources[name]; source != nil {
			*series = slices.Concat((*source)[:added], *series)
		} else { // A new tie.
			*series = slices.Concat(slices.Repeat((*series)[:1], added), *series)
		}
	}
	warm.FromPeriod, warm.Periods = earlier.FromPeriod, earlier.Periods
	return encode(warm)
}

// Roll returns a warm start for a horizon that begins `shift` periods later. The periods that are new
// take after those one shift earlier: in a daily roll, the same hours of the day before.
func Roll(encoded []byte, shift int) []byte {
	if shift <= 0 {
		return encoded
	}
	warm := readWarmStart(encoded)
	if warm == nil {
		return nil
	}
	for _, series := range warm.series() {
		*series = table.Row(warm.end(), func(source int) float64 {
			if source+shift < warm.end() {
				source += shift
			}
			return (*series)[max(source-warm.FromPeriod, 0)]
		})
	}
	warm.FromPeriod, warm.Periods, warm.Settled = 0, warm.end(), settled{}
	return encode(warm)
}

// readWarmStart returns nil for anything that is not a warm start.
func readWarmStart(encoded []byte) *warmStart {
	var warm warmStart
	if gob.NewDecoder(bytes.NewReader(encoded)).Decode(&warm) != nil {
		return nil
	}
	return &warm
}

func (w *warmStart) end() int { return w.FromPeriod + w.Periods }

type seriesName struct{ quantity, area, tie string }

// series lists everything in a warm start that has one number a period.
func (w *warmStart) series() map[seriesName]*[]float64 {
	all := map[seriesName]*[]float64{}
	if len(w.ForcedMW) > 0 {
		all[seriesName{"forced flow", "", ""}] = &w.ForcedMW
	}
	for k, tie := range w.Prices {
		all[seriesName{"price", "", tie.Name}] = &w.Prices[k].Multipliers
	}
	for l, limit := range w.LimitPrices {
		all[seriesName{"limit price", "", limit.Name}] = &w.LimitPrices[l].Multipliers
	}
	for n := range w.Areas {
		a := &w.Areas[n]
		all[seriesName{"net weight", a.Name, ""}] = &a.Penalty.Net
		all[seriesName{"split weight", a.Name, ""}] = &a.Penalty.Split
		for i, tie := range a.Ties {
			all[seriesName{"exports", a.Name, tie}] = &a.Curve.ExportsMW[i]
			all[seriesName{"multipliers", a.Name, tie}] = &a.Curve.Multipliers[i]
		}
	}
	return all
}
