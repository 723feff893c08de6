package method

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// The stoppingTest has two halves: the primal residual, which the coordinator can see, and the areas'
// optimality residuals, which take a call. Both are compared with the value traded.
type stoppingTest struct {
	// Prices are those at which the areas are proving their bounds.
	Prices table.Table
	// Earlier is the equilibrium that a test against the slow areas' tangents would have given, if that
	// has just failed. A tangent at a kink fits no prices well, so this test is at the market's own.
	Earlier *equilibrium
}

// equilibrium takes the tighter of the bounds, after a test that has passed.
func (t *stoppingTest) equilibrium(m *market) *equilibrium {
	m.forgetQuotes()
	e := newEquilibrium(m, t.Prices)
	if t.Earlier != nil && t.Earlier.SlowGap < e.SlowGap {
		m.Areas = t.Earlier.Market.Areas
		e = newEquilibrium(m, t.Earlier.Prices)
	}
	e.Converged = true
	return e
}

// flowsMeet is the first half. It is also taken without the spikes, since one of those could outweigh any mismatch in the other periods.
func (p *pricing) flowsMeet(b *branch) bool {
	m, leniency := b.Market, p.leniency(b)
	if m.Sliding { // Its calls are dear, and it trades some of the mismatch for better prices.
		leniency = max(leniency, math.Sqrt(m.settings.Price.MostLeniency))
	}
	tolerance := m.settings.Price.MismatchTolerance * leniency
	return m.primalResidual() <= tolerance*m.pricingScale() && m.calmResidual() <= tolerance*m.scaleWithoutSpikes()
}

// converged is the second half, once the areas have proven their bounds. A slow area's residual is that
// of its integral plan, which says nothing of the prices. It has passed its own test: see plansAreNear.
func (p *pricing) converged(b *branch) bool {
	m, leniency := b.Market, p.leniency(b)
	residual := m.limitsResidual()
	for _, a := range m.chosen(called) {
		residual += max(a.Residual-a.forgoneRent(), 0)
	}
	if m.some(standIn) { // To fail may cost a slow call.
		leniency = m.settings.Price.MostLeniency
	}
	return residual <= m.settings.Price.ResidualTolerance*leniency*m.pricingScale()
}

// onlyTheBoundIsLoose is the classical test on both residuals (Boyd et al. 2011, section 3.3), for a run whose areas
// keep failing to prove what they show. The flows have met, and each area's own prices are those that it was
// sent, which are the conditions for the optimum. The run goes on with the wide but true bound that it has.
func (p *pricing) onlyTheBoundIsLoose(b *branch) bool {
	m, s, leniency := b.Market, b.run.Settings.Price, p.leniency(b)
	offPrices := m.sumOverEnds(func(a *area, i, t int) float64 {
		// A stand-in has passed its own test, and market flows that are always zero have no price.
		if a.StandIn || i >= a.Ties && !m.steers(a) {
			return 0
		}
		return math.Abs(a.offPrice(i, t)) * max(math.Abs(a.Terms.ExportsMW[i][t]), m.leastTradeMW(a)/float64(a.Ties))
	})
	tolerance := s.ResidualTolerance * leniency * m.pricingScale()
	hasTried := p.FailedTests >= s.TestsForABound || p.FailedTests > 0 && b.run.Budget.hurried()
	return hasTried && offPrices+m.distance()/2+m.limitsResidual() <= tolerance
}

// limitsResidual is the shared limits' part of the gap: the value of the room that the flows leave under those that have a price, and
// of any excess. Where ramps bind, a clearing takes only a step toward those prices, and no area's residual shows what is left.
func (m *market) limitsResidual() float64 {
	return m.coupling.LimitsResidual(m.FlowsMW, m.coupling.LimitPrices(m.RampRents), m.valuation)
}

// accuracy is what pricing asks of its clearings, once it keeps failing its test or moving apart. Their own error may be the
// cause, and the softer weights that follow would only make it last longer.
func (p *pricing) accuracy(b *branch) *coupling.Accuracy {
	const roughTries, toleranceShare = 2, 0.25
	if max(p.FailedTests, p.Setbacks) < roughTries {
		return nil
	}
	m := b.Market
	return &coupling.Accuracy{Value: toleranceShare * m.settings.Price.ResidualTolerance * p.leniency(b) * m.pricingScale(), Valuation: m.valuation}
}

// forgoneRent is the part of an area's residual that says nothing of the prices. Its bound is proven at
// multipliers that include half the congestion rent of each full tie, but the terms that it answered leave that
// out. So it has no reason to fill the tie to the last MW, and where prices differ a thousandfold, a fraction
// of a MW would fail the test for ever.
func (a *area) forgoneRent() float64 {
	offMW := a.Terms.ExportsMW.Map(a.offTargetMW)
	return max(a.BoundMultipliers.Dot(offMW)-a.Terms.Multipliers.Dot(offMW), 0)
}

// worthTesting reports whether the first half holds, and an estimate suggests that the second will.
// In the end the test is taken whatever the estimate says.
func (p *pricing) worthTesting(b *branch) bool {
	s := b.run.Settings.Price
	overdue := p.Rounds >= s.PatientRounds && (p.leniency(b) == s.MostLeniency || b.Market.some(standIn))
	return plansAreNear(b) && p.flowsMeet(b) && !p.straining(b) && (overdue || p.looksConverged(b))
}

func (p *pricing) looksConverged(b *branch) bool {
	m, s := b.Market, b.run.Settings
	tolerance := s.Price.EstimateTolerance * math.Pow(p.leniency(b), 2)
	if m.Sliding {
		tolerance = max(tolerance, s.Slide.EstimateGrowth*float64(min(p.Rounds, 2*s.Price.PatientRounds)))
	}
	return m.estimatedGap(called) <= tolerance*m.pricingScale()
}

// leniency widens the tolerances when calls are dear or many, and more when time is short, ties are many or the flows stall round a stand-in. It also grows with the
// rounds, since each gains less than the last. Beyond its largest value the prices have not converged, and the run
// goes on. The gap bound holds whatever is accepted here.
func (p *pricing) leniency(b *branch) float64 {
	s := b.run.Settings.Price
	if b.run.Budget.hurried() || b.run.Budget.ManyTies || p.Stalls > 1 && b.Market.some(b.run.mayFollow) {
		return s.MostLeniency
	}
	least := 1.0
	if b.run.attemptsAreDear() {
		least = math.Sqrt(s.MostLeniency)
	}
	return min(max(least, float64(2*p.Rounds)/float64(s.PatientRounds)), s.MostLeniency)
}

// askForBounds opens a test. A slow area whose last call proved a bound is not called.
func askForBounds(b *branch, failedTests int, earlier *stoppingTest) *stoppingTest {
	m, test := b.Market, &stoppingTest{}
	spread := m.settings.Price.ZoneSpreads[failedTests%len(m.settings.Price.ZoneSpreads)]
	if best := b.run.Best; best != nil && best.ByTwins && m.every(integerOnly) { // Against the same bounds, two gaps can be compared.
		test.Prices = b.run.Equilibrium.Prices
	} else if earlier == nil {
		test.Prices = m.provingPrices(spread, hasTangent)
	} else {
		test.Prices, test.Earlier = m.provingPrices(spread, func(*area) bool { return false }), newEquilibrium(m, earlier.Prices)
	}
	b.askOnly(func(a *area) bool { return !hasTangent(a) }, func(a *area) *pb.Task {
		a.BoundMultipliers = m.coupling.Rows(a.Index, test.Prices)
		return &pb.Task{Kind: &pb.Task_Bound{Bound: &pb.BoundTask{Multipliers: a.BoundMultipliers.Flatten()}}}
	})
	return test
}

// An equilibrium is the market at the end of pricing, from which every attempt at a schedule starts.
type equilibrium struct {
	Market *market
	// Prices has a row for each tie and each limit, at which the areas proved their bounds.
	Prices                    table.Table
	ValueTraded, ValueCarried float64
	// SlowGap is the part of any gap that the slow areas' plans and tangents leave, and no attempt mends.
	// Where ties are many, it is the part that pricing has left, since that stops early there.
	SlowGap float64
	// Unavoidable has the residual that every plan of an area must have, if it has been asked: see gap.go.
	Unavoidable map[int]float64
	// Proof is nil until one has begun.
	Proof *proof
	// LooseBound says that the bound is too wide to tell how good any flows are: see onlyTheBoundIsLoose.
	LooseBound bool
	// Converged is false for an inherited market that has passed no stopping test on today's data.
	Converged bool

	// responses follow from its market: see descent.go.
	responses [][]float32
}

func newEquilibrium(m *market, prices table.Table) *equilibrium {
	m.BoundLimitPrices = m.coupling.LimitPrices(prices)
	e := &equilibrium{Market: m.copy(), Prices: prices, ValueTraded: m.valueTraded(), ValueCarried: m.valueCarried()}
	if m.some(standIn) {
		agreed := m.copy()
		for _, a := range agreed.Areas {
			a.Latest.ExportsMW = a.Terms.ExportsMW // What the mismatch is worth would swamp it, either way.
			if a.IntegerOnly {                     // Its bound may be so wide that the rounding of a residual would look like a loss.
				a.Residual *= roundingFactor
			}
		}
		e.SlowGap = agreed.gap()
	}
	return e
}

func pricesHaveConverged(b *branch) bool {
	return b.run.Equilibrium != nil && b.run.Equilibrium.Converged
}

func (b *branch) tempered(a *area) table.Table { return b.temper(a, a.Latest.Multipliers) }

// temper keeps an area's multipliers within a few times their usual size.
func (b *branch) temper(a *area, multipliers table.Table) table.Table {
	e, most := b.run.Equilibrium, b.run.Settings.Fix.TemperedPrices
	if b.Market.steers(a) {
		most = b.run.Settings.Kirchhoff.TemperedPrices
	}
	return multipliers.Map(func(i, t int) float64 {
		limit := most * (e.Market.TypicalPrice + math.Abs(e.Prices[a.Ends[i].Tie][t]))
		return table.Clamp(multipliers[i][t], -limit, limit)
	})
}

func (b *branch) returnToEquilibrium() {
	m := b.run.Equilibrium.Market.copy()
	m.continueFrom(b.Market)
	b.Market = m
}

func (m *market) continueFrom(later *market) {
	for _, a := range m.chosen(called) {
		a.State, a.ConfirmedResidual = later.Areas[a.Index].State, later.Areas[a.Index].ConfirmedResidual
	}
}

// returnToPricing takes up the prices again where they were left. An agreement that was reached under
// prices that had not converged is dropped.
func returnToPricing(b *branch) stage {
	b.returnToEquilibrium()
	stopAll(b.run.Branches[1:])
	if !pricesHaveConverged(b) {
		b.run.Equilibrium, b.run.Best = nil, nil
	}
	return startPricing(b)
}
