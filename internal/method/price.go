package method

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// pricing is ADMM on the areas' convex relaxations. After a round it may apply the stopping test, try
// to prove that no agreement exists, or find that the slow areas must be heard.
type pricing struct {
	// Rounds counts those that asked for prices.
	Rounds int
	// Heard has the areas that answered the last of those. A call may have been withdrawn as overdue.
	Heard map[int]bool
	// The earliest rounds for the next stopping test and for the next certificate.
	NextTest, NextCertificate int
	FailedTests               int
	// Stalls counts the rounds in a row that have hardly brought the flows together, and Residual is the last one's primal residual.
	// Setbacks counts all those that have taken the flows further apart.
	Stalls, Setbacks int
	Residual         float64
	// Softened is the logarithm of the factor by which the weights have been divided for the prices' sake.
	Softened float64
	// Highs has, by area, the highest prices that it has been sent: see followRise.
	Highs table.Table
	// Test is set while the areas are answering for it.
	Test *stoppingTest
	// Windows is set once the rounds come in those: see windows.go.
	Windows *windows
}

func startPricing(b *branch) stage { return &pricing{Highs: make(table.Table, len(b.Market.Areas))} }

func (p *pricing) step(b *branch) event {
	m, s, test := b.Market, b.run.Settings.Price, p.Test
	p.Test = nil
	switch {
	case pricesShed(b):
		return sheds
	case test == nil && p.twinsCannotAgree(b):
		b.run.forgetTwins()
		b.run.reprice()
		return pending
	case test != nil && (p.converged(b) || p.onlyTheBoundIsLoose(b)):
		loose := !p.converged(b)
		e := test.equilibrium(m)
		if e.LooseBound = loose; m.every(called) && (b.run.Budget.ManyTies || loose) {
			e.SlowGap = m.optimalityResidual()
		}
		if test.Earlier == nil && b.run.onlyTangentsAreLoose(e) {
			m.forgetTangents()
			p.Test = askForBounds(b, p.FailedTests, test)
			return pending
		}
		return b.concludePricing(e)
	case test != nil && test.Earlier == nil && m.some(hasTangent):
		p.Test = askForBounds(b, p.FailedTests, test)
		return pending
	case test != nil:
		m.stiffen(s.Softening)
		p.Softened -= math.Log(s.Softening)
		p.NextTest, p.FailedTests = p.Rounds+s.TestPause+p.FailedTests, p.FailedTests+1
		if p.FailedTests%s.TestsForABound == s.TestsForABound-1 { // A solver's quotes may be what misleads.
			m.forgetQuotes()
		}
	case len(p.Heard) > 0:
		p.steady(m)
		if p.correctScale(b); knowsNoPrices(b) {
			return started
		}
	}

	chooseStandIns(b)
	m.Sliding = m.slides()
	m.clearWithin(m.pricingCurve, p.accuracy(b))
	priced := p.Rounds > 0 && test == nil && m.every(func(a *area) bool { return a.StandIn || p.Heard[a.Index] })
	if priced {
		p.noteProgress(m)
	}
	testable := priced && p.Rounds >= p.NextTest && p.worthTesting(b)
	switch {
	case priced && p.Rounds >= p.NextCertificate && p.suspectsNoAgreement(b, testable):
		askForCertificate(b)
		if p.Heard, p.NextCertificate = nil, p.Rounds+max(s.TestPause, p.Rounds/2); m.some(standIn) {
			b.run.SlowCalls.ProvenAt = m.largestPrice() // Its direction changes little until the slow areas are heard again.
			p.NextCertificate = max(p.NextCertificate, m.settings.SlowAreas.MostStaleness)
		}
	case testable:
		p.Test = askForBounds(b, p.FailedTests, nil)
	case priced && p.readyForPlans(b) || p.enginesAreDue(b):
		if !b.awaitLateCalls() {
			return needsPlans
		}
	default:
		if p.Rounds++; p.Windows == nil && (p.Rounds%s.PatientRounds == 0 || priced && m.every(called) && p.Rounds > s.PatientRounds && p.looksConverged(b)) && !p.flowsMeet(b) {
			m.stiffen(s.Stiffening) // The answers move too little for a secant to be read from them.
			m.clearWithin(m.pricingCurve, p.accuracy(b))
		}
		if priced && m.Sliding && m.primalResidual() < m.settings.Slide.Mismatch*m.pricingScale() {
			p.softenTies(m)
		}
		p.Heard = map[int]bool{}
		b.ask(b.pricingTask)
	}
	return pending
}

func (p *pricing) noteProgress(m *market) {
	const stalledShare = 0.9
	was := p.Residual
	if p.Stalls, p.Residual = p.Stalls+1, m.primalResidual(); was == 0 || p.Residual < stalledShare*was {
		p.Stalls = 0
	} else if p.Residual > was && p.Rounds > m.settings.Price.PatientRounds/2 { // Before that, scarce hours' prices are climbing.
		p.Setbacks++
	}
}

func priceTask(a *area) *pb.Task {
	return &pb.Task{Kind: &pb.Task_Price{Price: &pb.PriceTask{Terms: a.terms()}}}
}

// learn moves an area's curve toward its answer, and its penalty toward the slopes that it has shown.
func (p *pricing) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	switch m := b.Market; {
	case task.GetBound() != nil:
		if a.Unproven, a.Estimated = answer.GetUnproven(), answer.GetEstimated(); a.StandIn { // It went on from its plan, so this is the plan's residual.
			bounded := *a.Plan
			bounded.Residual, bounded.BoundState, a.Plan = a.Residual, a.State, &bounded
		}
	case task.InBand:
		p.learnFromBand(m, a, task.GetPrice().GetTerms(), answer)
	case task.GetPrice() != nil:
		earlier, asked := a.Latest, m.asked(a, task.GetPrice().GetTerms())
		m.record(a, answer)
		p.Heard[a.Index] = true
		if p.Windows != nil {
			return
		}
		a.Curve, a.Known, a.Plan = asked.toward(a.Latest, p.relaxation(m.settings)), true, nil
		m.followSecants(a, earlier, b.run.Solves[a.Index])
		m.stiffenWhereStuck(a, earlier, asked, m.settings.Price.Softening)
		if a.noteQuote(); m.steers(a) {
			p.holdTies(b, a)
		} else if m.large() {
			if p.Highs[a.Index] = m.followRise(a, asked, p.Highs[a.Index]); m.Sliding {
				m.firmTies(a, p.tieShare(b))
			}
		}
	}
}

// relaxation is the step of an area's curve. Over-relaxation is quicker, but can go round in circles where ramps
// leave the prices of single periods undetermined. So pricing that keeps failing its test, or moving apart, goes on as plain ADMM.
func (p *pricing) relaxation(s *Settings) float64 {
	if max(p.FailedTests, p.Setbacks) >= s.Price.OverRelaxedTests {
		return admmStep
	}
	return s.Price.Step
}
