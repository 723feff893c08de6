package method

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// planning is the stage in which slow areas are called. Such an area cannot afford the dozens of rounds
// that pricing, fixing and settling take. So each of its calls is a whole mixed-integer solve, under
// terms that describe all the other areas as one supply curve, and ends in a validated plan. Between its
// calls the others price against a stand-in for it. Once the prices have converged, the flows at its
// ties are pinned to its latest plan, and the others fix their units and close around that.
type planning struct {
	// Blind says that no area has answered yet, so that the money scale is only a guess.
	Blind bool
}

// A plan is what a slow area's latest call gave, besides a point on its supply curve.
type plan struct {
	ExportsMW table.Table
	Shortfall []bool
	Residual  float64
	Confirmed bool
	// State has the plan. Later tasks go on from BoundState, which has the bound that Residual is against.
	State, BoundState uint64
	// Bounded says that the call also proved a bound, at the area's own multipliers.
	Bounded bool
	// Estimates says that the engine proves none, and that the plan's band can estimate it.
	Estimates bool
}

// slowCalls is the history of a run's calls to its slow areas.
type slowCalls struct {
	Count int
	// Setback says that one has left the areas further from their stand-ins than the Distance before it.
	Setback  bool
	Distance float64
	// LastGap is the slow areas' part of the gap when the stopping test last passed.
	LastGap float64
	// ProvenAt is the largest price at which a certificate was last asked for.
	ProvenAt float64
	// Interrupted says that an attempt has been given up for an area that turned slow.
	Interrupted bool
	// Anchored says that pricing has been left for a proof.
	Anchored bool
}

func startPlanning(b *branch) stage {
	calls, distance := &b.run.SlowCalls, b.Market.estimatedGap(standIn)
	calls.Setback, calls.Distance = calls.Count > 1 && distance >= calls.Distance && !plansAreNear(b), distance
	b.Market.noteStreaks()
	b.Market.notePeakTrade()
	calls.Count++
	return &planning{Blind: b.Market.every(func(a *area) bool { return !a.Known || len(a.Ends) == 0 })}
}

func (p *planning) step(b *branch) event {
	m := b.Market
	if b.StageRounds > 0 {
		if p.Blind {
			b.run.rescale(m, m.quotedPrice())
		} else if m.every(standIn) && b.scaleMisleads() { // No round of pricing will show it.
			b.forgetWarmStart()
			b.run.Equilibrium = nil
			b.run.reprice()
			return pending
		}
		m.followLack(p.Blind)
		return finished
	}
	if p.Blind {
		m.stiffen(m.settings.IntegerOnly.BlindStiffness)
	}
	m.removeLoops(movable) // The old plans no longer hold them in place.
	b.askOnly(standIn, m.planTask)
	return pending
}

func (m *market) planTask(a *area) *pb.Task {
	terms, premiums := a.terms(), table.Zeros(len(a.Ends), m.coupling.Periods)
	if !a.ByRounds {
		terms = m.planTerms(a)
	}
	// Two slow neighbours plan at the same moment, and each would count on the other's whole response. Their bands take up what a stiffer
	// tie leaves. Without bands only a premium makes their plans meet, although it may drive one to a price that then swings the flow.
	for i, row := range premiums {
		other, _ := m.neighbour(a, i)
		if other == a || !other.StandIn || !a.Known || !other.Known || a.ByRounds || other.ByRounds {
			continue
		}
		if a.Band.Offered && other.Band.Offered && !a.meshed() {
			floats.Scale(m.settings.SlowAreas.NeighbourStiffness, terms.TieWeights[i*len(row):][:len(row)])
		} else {
			floats.AddConst(m.settings.SlowAreas.Premium*m.TypicalPrice, row)
		}
	}
	if a.IntegerOnly {
		m.foldNetWeights(a, terms)
	}
	return &pb.Task{Kind: &pb.Task_Plan{Plan: &pb.PlanTask{Terms: terms, Exploring: a.ByRounds, Premiums: premiums.Flatten()}}}
}

func (*planning) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	m, earlier := b.Market, a.Latest
	m.record(a, answer)
	b.run.noteSteadiness(a, task, answer.GetExportsMw())
	p := &plan{
		ExportsMW: a.Latest.ExportsMW, Shortfall: a.Shortfall, Residual: a.Residual, State: a.State, BoundState: a.State,
		Confirmed: answer.GetStatus() == pb.Answer_STATUS_SOLVED, Bounded: answer.GetBounded() && !a.meshed() && !a.IntegerOnly,
		Estimates: answer.GetEstimated() && !a.ByRounds,
	}
	a.Latest = m.readPoint(a, answer.GetRelaxedExportsMw(), answer.GetMultipliers())
	asked := m.asked(a, task.GetPlan().GetTerms())
	if a.IntegerOnly {
		m.temper(a, asked)
	}
	if a.ByRounds && a.Known {
		m.learnByRounds(a, earlier, asked, b.run.ownRounds(a))
	} else {
		a.Curve, a.OffMW = a.Latest, nil
	}
	if a.Plan, a.Known = p, true; !a.IntegerOnly { // An integer-only area keeps any bound that it has.
		a.BoundMultipliers = a.Latest.Multipliers
	}
}

// planTerms describes the rest of the market to one area: its neighbours' own multipliers, and how they
// would respond to its exports.
func (m *market) planTerms(a *area) *pb.Terms {
	s := m.settings.SlowAreas
	multipliers, stiffness := a.Terms.Multipliers, 1.0
	if !a.Known {
		stiffness = s.FirstSoftening
	}
	weight := func(slope float64, t int) float64 {
		return stiffness * table.Clamp(slope, m.settings.Penalty.Softest*m.openingWeight(a), m.steepest(a, multipliers, t))
	}
	if a.meshed() {
		return m.meshedPlanTerms(a, weight)
	}
	multipliers = m.around(a, a.Terms.ExportsMW).beyond(a, m.RampRents)
	own, cross := m.neighbourSlopes(a, multipliers)
	terms := &pb.Terms{TargetsMw: a.Terms.ExportsMW.Flatten(), Multipliers: multipliers.Flatten()}
	terms.TieWeights = own.Map(func(i, t int) float64 { return weight(max(own[i][t]-cross[t], s.SplitShare*own[i][t]), t) }).Flatten()
	terms.NetWeights = table.Row(len(cross), func(t int) float64 { return weight(cross[t], t) })
	return terms
}

// neighbourSlopes moves the flow on each of an area's ties in turn, toward the middle of its range. It
// returns the slope of the neighbour's multiplier on each tie against the export on that same tie, and
// for each period the mean slope against the export on another.
func (m *market) neighbourSlopes(a *area, multipliers table.Table) (own table.Table, cross []float64) {
	ties, targetsMW := len(a.Ends), a.Terms.ExportsMW
	own, cross = table.Zeros(ties, m.coupling.Periods), make([]float64, m.coupling.Periods)
	for moved, end := range a.Ends {
		tie, stepsMW := m.coupling.Ties[end.Tie], table.Zeros(ties, m.coupling.Periods)
		for t := range cross {
			halfMW := (tie.HighMW[t] - tie.LowMW[t]) / 2
			stepMW := min(m.settings.SlowAreas.SteepestShare*a.CapacityMW, halfMW)
			stepsMW[moved][t] = end.Sign * math.Copysign(stepMW, tie.LowMW[t]+halfMW-m.FlowsMW[end.Tie][t])
		}
		trial := m.around(a, targetsMW.Map(func(i, t int) float64 { return targetsMW[i][t] + stepsMW[i][t] }))
		changed := trial.beyond(a, trial.RampRents)
		for i := range ties {
			for t, mw := range stepsMW[moved] {
				if slope := (changed[i][t] - multipliers[i][t]) / mw; mw != 0 && i == moved {
					own[i][t] = slope
				} else if mw != 0 {
					cross[t] += max(slope, 0) / float64(ties*(ties-1))
				}
			}
		}
	}
	return own, cross
}

// around returns the market, cleared with one area at the given exports.
func (m *market) around(a *area, exportsMW table.Table) *market {
	m = m.copy()
	m.Areas[a.Index].Pinned, m.Areas[a.Index].Latest.ExportsMW = true, exportsMW
	m.clear()
	return m
}

// beyond returns the multipliers of an area's neighbours, with the tolls that the limits take on the way there.
func (m *market) beyond(a *area, rents table.Table) table.Table {
	tolls := m.coupling.Tolls(m.coupling.LimitPrices(rents))
	return a.Terms.ExportsMW.Map(func(i, t int) float64 {
		other, end := m.neighbour(a, i)
		return other.Terms.Multipliers[end][t] + a.Ends[i].Sign*tolls[a.Ends[i].Tie][t]
	})
}

// meshedPlanTerms describes the rest of the market to a slow area. It cannot move one tie's flow alone, so it
// is told how its own price would respond to its net export.
func (m *market) meshedPlanTerms(a *area, weight func(slope float64, t int) float64) *pb.Terms {
	stepMW := max(m.settings.SlowAreas.SteepestShare*a.CapacityMW, m.noiseMW(a))
	pricesAt := func(sign float64) table.Table {
		exportsMW := a.withNetOf(a.Terms.ExportsMW, func(t int) float64 { return a.Terms.ExportsMW.Net(t) + sign*stepMW })
		return m.around(a, exportsMW).Areas[a.Index].Terms.Multipliers
	}
	s, above, below, own := m.settings.Kirchhoff, pricesAt(1), pricesAt(-1), m.copy().Areas[a.Index]
	own.Penalty, own.Firmness, own.Steering = penalty{}, nil, s.PlanSteering
	for t := range m.coupling.Periods {
		now := a.Terms.Multipliers.Net(t)
		slope := weight(min(above.Net(t)-now, now-below.Net(t))/(stepMW*float64(a.Ties)), t)
		// The weights on the ties bear on the net export too.
		net := slope / (1 + s.PlanSplit/float64(a.Ties))
		own.Penalty.Net, own.Penalty.Split = append(own.Penalty.Net, net), append(own.Penalty.Split, s.PlanSplit*net)
	}
	return own.terms()
}

// An integer-only area has an engine that takes a staircase of bids on each tie and returns a whole plan.
// It has no relaxation to price with, so however quick it is, it takes part as a slow area does: through
// the plan stage, with a stand-in between its calls. The rest of this file has what differs. journal/integer-only.md
// has the measurements.

func integerOnly(a *area) bool { return a.IntegerOnly }

// noteKind takes in what an answer says of the area's solver. It reports whether the run must start over,
// because the area cannot do a task that the run has counted on.
func (b *branch) noteKind(a *area, task *pb.Task, answer *pb.Answer) (startOver bool) {
	declined := answer.GetStatus() == pb.Answer_STATUS_PLANS_ONLY
	a.IntegerOnly = declined || answer.GetPlansOnly()
	b.run.Budget.Paces[a.Index].Engine = a.IntegerOnly
	if declined && task.GetQuote() != nil {
		zeros := table.Zeros(len(a.Ends), b.run.Coupling.Periods)
		a.Latest = point{zeros, zeros.Map(func(int, int) float64 { return -answer.GetTypicalPrice() })}
		return false
	}
	return declined
}

// foldNetWeights moves the weight on net export onto the ties, since a bid is for one tie alone. The
// terms then charge as much as before for exports that miss all their targets alike.
func (m *market) foldNetWeights(a *area, terms *pb.Terms) {
	periods := m.coupling.Periods
	for n := range terms.TieWeights {
		terms.TieWeights[n] += m.settings.IntegerOnly.NetShare * float64(a.Ties) * terms.NetWeights[n%periods]
	}
	clear(terms.NetWeights)
}

// temper limits the prices of a whole plan. They are those of one unit commitment, under which the last
// MW can cost anything, although another commitment would have it at an ordinary price.
func (m *market) temper(a *area, asked point) {
	multipliers := a.Latest.Multipliers
	a.Latest.Multipliers = multipliers.Map(func(i, t int) float64 {
		limit := m.settings.Fix.TemperedPrices * (m.TypicalPrice + math.Abs(asked.Multipliers[i][t]))
		return table.Clamp(multipliers[i][t], asked.Multipliers[i][t]-limit, asked.Multipliers[i][t]+limit)
	})
}

// learnByRounds takes in a plan as pricing takes in a relaxed answer. The weights also grow a little with
// each call, as in target cascading, because whole plans have no prices at which they agree exactly.
func (m *market) learnByRounds(a *area, earlier, asked point, calls int) {
	s, step := m.settings.IntegerOnly, m.settings.Price.Step
	if float64(calls) > s.StrictCalls+1 { // Over-relaxation goes round in circles where a supply curve has a step.
		step = admmStep
	}
	a.Curve = asked.toward(a.Latest, step)
	m.followSecants(a, earlier, uint32(calls))
	m.stiffenWhereStuck(a, earlier, asked, 1)
	m.setPenalty(a, func(t int) (net, split float64) {
		net, split = (1+s.Growth)*a.Penalty.Net[t], (1+s.Growth)*a.Penalty.Split[t]
		// Its bids hold the split between its ties stiffly. If that has a price, a softer curve would overshoot.
		if prices := a.Latest.Multipliers[:a.Ties]; slices.ContainsFunc(prices, func(row []float64) bool { return !m.alike(row[t], prices[0][t], m.settings.Price.ZoneSpreads[0]) }) {
			split = max(split, net)
		}
		if !a.IntegerOnly {
			return net, split
		}
		if len(m.chosen(standIn)) == 1 && m.creeps(a, earlier, asked, t) { // Several would swing again.
			net, split = net/m.settings.Penalty.StuckGrowth, split/m.settings.Penalty.StuckGrowth
		}
		// Under any steeper weights the stopping test could pass at prices that are far apart.
		steepest := m.steepest(a, a.Curve.Multipliers, t)
		return min(net, steepest), min(split, steepest)
	})
}

// creeps reports whether only an engine's weights keep it near its target: it has moved a little along one unit's cost, which is far from the price
// that it was sent. Such a move is too small for a secant.
func (m *market) creeps(a *area, earlier, asked point, t int) bool {
	net := func(x, y table.Table) float64 { return x[:a.Ties].Net(t) - y[:a.Ties].Net(t) }
	movedMW, offMW := net(a.Latest.ExportsMW, earlier.ExportsMW), net(a.Latest.ExportsMW, asked.ExportsMW)
	tolerance, littleMW := m.settings.IntegerOnly.DualTolerance*m.usualPrice(a, asked.Multipliers, t)*float64(a.Ties), m.settings.IntegerOnly.CreepingNoises*m.noiseMW(a)
	return movedMW*offMW > 0 && math.Abs(movedMW) > toleratedMW && math.Abs(offMW) < littleMW &&
		math.Abs(net(a.Latest.Multipliers, earlier.Multipliers)) < tolerance && math.Abs(net(a.Latest.Multipliers, asked.Multipliers)) > tolerance
}

// replans reports whether an engine plans in each round of an attempt's fix stage, because the same targets would only lead it
// to the same plan. Dear calls are spent on that only if no area is quick.
func (b *branch) replans(a *area) bool {
	return b.Attempt.Number > 0 && a.IntegerOnly && !banded(a) && (!b.run.Budget.dearToCall(a.Index) || b.run.Budget.lastRound() == 0)
}

// noGapBound says why the best agreement's gap is only an estimate, or returns "" if it is proven.
func (r *Run) noGapBound() string {
	if math.IsInf(r.Best.Score, 1) { // See priceWithoutTwins.
		return "the twins that found its flows are only approximate"
	}
	names := r.namesOf(func(i int) bool { return r.Equilibrium.Market.Areas[i].Unproven })
	if len(names) == 0 {
		return ""
	}
	return describeNames(names, "the engine of %s proves no bound", "the engines of %s prove no bounds", "the engines of %d areas prove no bounds")
}

// awaitsPrices reports whether some area can say what its old plan is worth only once it has made a new one.
func awaitsPrices(b *branch) bool {
	return !pricesHaveConverged(b) && b.Market.some(integerOnly)
}
