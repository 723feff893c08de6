package method

import (
	"slices"

	"gonum.org/v1/gonum/floats"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// admmStep is the share of the way from its terms to its answer that an area's curve moves in ADMM.
const admmStep = 0.5

// A market is one iterate of ADMM: the flows, and a supply curve and terms for each area.
type market struct {
	coupling *coupling.Coupling
	settings *Settings

	// TypicalPrice sets the money scale. It is zero until the first answers are in.
	TypicalPrice float64
	FlowsMW      table.Table
	// RampRents are those of the latest clearing, with the limits' prices.
	RampRents table.Table
	// BoundLimitPrices are the limits' prices in the areas' BoundMultipliers.
	BoundLimitPrices table.Table
	// Streaks counts, for each period, the slow calls in a row before which power was lacking, or if negative in surplus.
	// LackedMW is what was lacking before the last.
	Streaks  []float64
	LackedMW []float64
	// PeakTradeMW is the most that the areas have offered to trade before any slow call, over all periods.
	PeakTradeMW float64
	// Sliding says that it is being priced along ridges although it has no loops: see slides.go.
	Sliding bool
	Areas   []*area
}

// An area is all that a market knows of one. Its tables are signed as its exports.
type area struct {
	Index int
	// Ends has one for each row of its tables. The first Ties of them are ties, and any others market flows.
	Ends       []coupling.End
	Ties       int
	CapacityMW float64
	// Quotes has the multipliers of its last few answers while pricing, latest first.
	Quotes []table.Table
	// Congested has the periods in which it has quoted different prices on its ties: see loops.go.
	Congested []bool

	Penalty penalty
	// Steering is the weight on its market flows over that on its ties.
	Steering float64
	// Firmness, unless it is nil, multiplies the weight on each row: see marketflows.go.
	Firmness table.Table
	// Straining says that a row is still stuck although it has been made much firmer.
	Straining bool
	Terms     point // its targets and multipliers from the latest clearing
	Curve     point // its damped answers. The penalty is the slope of the curve through this point.

	// The rest is from its latest answer.
	Latest    point
	OffMW     table.Table // from the targets that it was asked for
	Shortfall []bool
	Residual  float64
	// Refinement, added to Residual, makes that comparable with ConfirmedResidual, which is the same sum for the
	// last plan that it confirmed: see gap.go.
	Refinement, ConfirmedResidual float64
	// State names the private state that its next task continues from. That holds a lower bound,
	// proven at BoundMultipliers, against which the residual is measured.
	State            uint64
	BoundMultipliers table.Table
	// Stated has the last end prices that it has stated: see appraisal.go.
	Stated statement

	Steadiness steadiness
	Lines      lineCheck
	// Confirmed says that Latest has a validated plan behind it.
	Confirmed bool
	// WantsFreeLevels is as in its latest answer that had exports: see steps.go.
	WantsFreeLevels bool
	// MarginalCosts are the multipliers of the last plan that it was asked to confirm: see relief.go.
	MarginalCosts table.Table
	// DearestCost is the largest of them that is the area's own. At a step in its costs they only repeat the premium.
	DearestCost float64

	// Known says that its curve comes from an answer of its own, in this run or an earlier one.
	Known bool
	// The rest is for a slow area: see plan.go. StandIn says that it is left out of the rounds, and
	// Pinned that the flows at its ties follow its plan.
	StandIn, Pinned bool
	Plan            *plan
	// IntegerOnly says that it has no relaxation. ByRounds says that its plans are rounds of ADMM, and
	// Unproven that its residual is measured against an earlier plan, for want of a bound.
	IntegerOnly, ByRounds, Unproven bool
	// Estimated says that this plan was its engine's best at the bound's prices alone.
	Estimated bool
	Band      band
	// Alternatives says whether it can take part in a proof: see proof.go.
	Alternatives pb.Answer_Alternatives
	// Descends says whether it can take part in a descent: see descent.go.
	Descends pb.Answer_Descends
}

// A point pairs an area's exports with the multipliers that call for them.
type point struct {
	ExportsMW, Multipliers table.Table
}

// toward returns the point that lies the given share of the way from p to other.
func (p point) toward(other point, share float64) point {
	blend := func(from, to table.Table) table.Table {
		return from.Map(func(i, t int) float64 { return from[i][t] + share*(to[i][t]-from[i][t]) })
	}
	return point{blend(p.ExportsMW, other.ExportsMW), blend(p.Multipliers, other.Multipliers)}
}

// newMarket knows no prices, and has the flows that are nearest to none.
func newMarket(c *coupling.Coupling) *market {
	m := &market{coupling: c, FlowsMW: c.Project(table.Zeros(len(c.Ties), c.Periods))}
	for index, ends := range c.Ends {
		ties := len(ends) - len(c.Meshes[index].Ends)
		m.Areas = append(m.Areas, &area{Index: index, Ends: ends, Ties: ties, CapacityMW: c.CapacityMW(index)})
	}
	return m
}

// with returns the same market, but with copies of the given areas. They share their tables, which
// are replaced and never changed in place.
func (m *market) with(areas []*area) *market {
	other := *m
	other.Areas = table.Each(areas, func(a *area) *area { return new(*a) })
	return &other
}

func (m *market) copy() *market { return m.with(m.Areas) }

// forgetStates lets every area's next task start from nothing.
func (m *market) forgetStates() {
	for _, a := range m.Areas {
		a.State, a.Confirmed, a.Pinned, a.Plan, a.Band = 0, false, false, nil, band{}
	}
}

// clear finds the flows at which the areas' supply curves meet, and sets every area's terms.
func (m *market) clear() { m.clearWithin(m.curve, nil) }

func (m *market) clearWithin(curve func(*area) coupling.Curve, accuracy *coupling.Accuracy) {
	curves := make([]coupling.Curve, len(m.Areas))
	m.coupling.Each(len(curves), func(i int) { curves[i] = curve(m.Areas[i]) })
	m.FlowsMW, m.RampRents = m.coupling.ClearWithin(curves, m.FlowsMW, m.RampRents, accuracy)
	m.setFlows(m.FlowsMW)
	m.coupling.Each(len(curves), func(i int) {
		terms := &m.Areas[i].Terms
		terms.Multipliers = m.capped(curves[i].MultipliersAt(terms.ExportsMW))
	})
	m.removeLoops(func(a *area) bool { return movable(a) && !a.hasPlanToFollow() })
}

// mostPrices, in typical prices, is where multipliers stop while an area is short. An area prices its shortfall above those that it is
// sent, so they would otherwise grow until its honest answer looked like a faulty one. A shortfall that is within the validator's
// tolerance is priced too, but not reported. So they stop at largestMultiplier in any case.
const mostPrices, largestMultiplier = 1e9, largestNumber / 100

func (m *market) capped(multipliers table.Table) table.Table {
	most := float64(largestMultiplier)
	if m.TypicalPrice > 0 && m.short() {
		most = min(most, mostPrices*m.TypicalPrice)
	}
	if multipliers.Largest() <= most {
		return multipliers
	}
	return multipliers.Map(func(i, t int) float64 { return table.Clamp(multipliers[i][t], -most, most) })
}

// curve is the area's supply curve. A pinned area's is vertical at its latest exports, or only at their sum
// if the loop law divides that between its ties.
func (m *market) curve(a *area) coupling.Curve {
	c := coupling.Curve{ExportsMW: a.Curve.ExportsMW, Multipliers: a.Curve.Multipliers, Net: a.Penalty.Net, Own: a.weights(), MarketFlows: len(a.Ends) - a.Ties}
	vertical := slices.Repeat([]float64{m.settings.Penalty.Stiffest * m.openingWeight(a)}, m.coupling.Periods)
	for i := a.Ties; i < len(a.Ends) && !m.steers(a); i++ {
		c.Own[i] = vertical
	}
	if a.meshed() && !m.steers(a) && a.Terms.Multipliers != nil {
		// Any multipliers fit market flows that cannot change. From the zeros that it quotes, each clearing would bend the curve as far as the last did.
		c.Multipliers = slices.Concat(c.Multipliers[:a.Ties], a.Terms.Multipliers[a.Ties:])
	}
	if a.Pinned && a.meshed() {
		c.ExportsMW, c.Net = a.withNetOf(a.Curve.ExportsMW, a.Latest.ExportsMW.Net), vertical
	} else if a.Pinned {
		c.ExportsMW, c.Net = a.Latest.ExportsMW, make([]float64, len(vertical))
		floats.Scale(10, vertical)
		c.Own = slices.Repeat(table.Table{vertical}, a.Ties)
	}
	return c
}

// setFlows makes the flows the areas' targets.
func (m *market) setFlows(flowsMW table.Table) {
	m.FlowsMW = flowsMW
	m.coupling.Each(len(m.Areas), func(i int) { m.Areas[i].Terms.ExportsMW = m.coupling.Exports(m.Areas[i].Index, flowsMW) })
}

// terms puts the area's terms and penalty in the form in which they cross the border.
func (a *area) terms() *pb.Terms {
	return &pb.Terms{
		TargetsMw: a.Terms.ExportsMW.Flatten(), Multipliers: a.Terms.Multipliers.Flatten(),
		TieWeights: a.weights().Flatten(), NetWeights: slices.Clone(a.Penalty.Net),
	}
}

// asked returns the terms that an answer was made for.
func (m *market) asked(a *area, terms *pb.Terms) point {
	return m.readPoint(a, terms.GetTargetsMw(), terms.GetMultipliers())
}

// record makes an answer that has exports the area's latest.
func (m *market) record(a *area, answer *pb.Answer) {
	a.Latest = m.readPoint(a, answer.GetExportsMw(), answer.GetMultipliers())
	a.Shortfall, a.Confirmed = answer.GetShortfall(), false
	m.learnCongestion(a)
}

func (m *market) readPoint(a *area, exportsMW, multipliers []float64) point {
	return point{table.Unflatten(exportsMW, len(a.Ends), m.coupling.Periods), table.Unflatten(multipliers, len(a.Ends), m.coupling.Periods)}
}

// large reports whether the study has so many ties and periods that no single unit or hour decides its cost.
func (m *market) large() bool {
	return len(m.coupling.Ties)*m.coupling.Periods >= coupling.LargeCells
}

func (m *market) isFree(k, t int) bool { return m.coupling.Ties[k].IsFree(m.FlowsMW[k], t) }

func (m *market) some(holds func(*area) bool) bool { return slices.ContainsFunc(m.Areas, holds) }

func (m *market) every(holds func(*area) bool) bool {
	return !m.some(func(a *area) bool { return !holds(a) })
}

// short reports a shortfall in any period, and shortIn in one. A market has those of all its areas.
func (a *area) short() bool          { return slices.Contains(a.Shortfall, true) }
func (a *area) shortIn(t int) bool   { return len(a.Shortfall) > 0 && a.Shortfall[t] }
func (m *market) short() bool        { return m.some((*area).short) }
func (m *market) shortIn(t int) bool { return m.some(func(a *area) bool { return a.shortIn(t) }) }

// ends returns the area whose export a tie's flow is, and then the other.
func (m *market) ends(k int) (from, to *area) {
	sides := m.coupling.Ties[k].Sides
	return m.Areas[sides[0].Area], m.Areas[sides[1].Area]
}

// neighbour returns the area at the other end of one of an area's ties, and which of its ends that is.
func (m *market) neighbour(a *area, end int) (*area, int) {
	sides := m.coupling.Ties[a.Ends[end].Tie].Sides
	if sides[0].Area == a.Index {
		return m.Areas[sides[1].Area], sides[1].End
	}
	return m.Areas[sides[0].Area], sides[0].End
}

// sumByTie adds up a term over the two ends of each tie.
func (m *market) sumByTie(term func(a *area, i, t int) float64) table.Table {
	sum := table.Zeros(len(m.coupling.Ties), m.coupling.Periods)
	for _, a := range m.Areas {
		for i, end := range a.Ends {
			for t := range m.coupling.Periods {
				sum[end.Tie][t] += term(a, i, t)
			}
		}
	}
	return sum
}

// prices gives each tie the mean of its two ends' multipliers, and goes on with the limits' prices.
func (m *market) prices() table.Table {
	means := m.sumByTie(func(a *area, i, t int) float64 { return a.Terms.Multipliers[i][t] * a.share(i) })
	return append(means, m.coupling.LimitPrices(m.RampRents)...)
}

// share is the weight of one of the area's rows in a mean over the ends of its tie. A market flow has only one.
func (a *area) share(i int) float64 {
	if i < a.Ties {
		return 0.5
	}
	return 1
}

// chosen lists the areas for which something holds.
func (m *market) chosen(holds func(*area) bool) []*area {
	return slices.DeleteFunc(slices.Clone(m.Areas), func(a *area) bool { return !holds(a) })
}
