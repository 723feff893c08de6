package method

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// pricing is ADMM on the areas' convex relaxations. It goes in sweeps, each of which lasts until every
// area has answered. Without slow areas a sweep is one round. At the end of a sweep the stage may
// apply the stopping test, or try to prove that no agreement exists.
type pricing struct {
	Sweeps int
	// Sweeping says that every area has been called in the present sweep.
	Sweeping bool
	// The earliest sweeps for the next stopping test and for the next certificate.
	NextTest, NextCertificate int
	// Setbacks counts the sweeps since the primal residual was at its least.
	LeastResidual float64
	Setbacks      int

	// Testing has the prices at which the areas are proving their bounds, while they are.
	Testing     table.Table
	IsTesting   bool
	Certificate *certificate
}

// An equilibrium is the market at the end of pricing, from which every attempt at a schedule starts.
type equilibrium struct {
	Market *market
	// Prices has one multiplier for each tie and period, at which every area proved its bound.
	Prices      table.Table
	ValueTraded float64
}

// usualPrice is the size that a multiplier at one end of a tie may be expected to have.
func (e *equilibrium) usualPrice(a *area, i, t int) float64 {
	return e.Market.TypicalPrice + math.Abs(e.Prices[a.Ends[i].Tie][t])
}

// returnToEquilibrium gives the branch the converged market. The areas go on from their latest states,
// which hold the same bounds, because a gateway does not keep old states for ever.
func (b *branch) returnToEquilibrium() {
	m := b.run.Equilibrium.Market.copy()
	for i, a := range m.Areas {
		a.State = b.Market.Areas[i].State
	}
	b.Market = m
}

func pricesHaveConverged(b *branch) bool { return b.run.Equilibrium != nil }

func startPricing(*branch) stage { return &pricing{} }

func (*pricing) name() stageName { return priceStage }

func (p *pricing) step(b *branch) event {
	m := b.Market
	// When playing against stale curves has stopped bringing the flows together, all wait for all.
	if !b.idle() && (p.IsTesting || p.Certificate != nil || p.astray(b)) {
		return pending
	}
	switch {
	case p.IsTesting && p.converged(b):
		b.run.Equilibrium = &equilibrium{Market: m.copy(), Prices: p.Testing, ValueTraded: m.valueTraded()}
		return finished
	case p.IsTesting:
		// The flows agree on wrong prices, so the penalty is holding them back.
		m.stiffen(m.settings.Price.Softening)
		p.NextTest = p.Sweeps + max(3, p.Sweeps/5)
	case p.Certificate.proves(b):
		return infeasible
	case p.misled(b):
		return misled
	}
	p.IsTesting, p.Certificate = false, nil

	m.clear()
	together := b.idle() && p.rested(b)
	if together && p.Sweeping {
		if p.endSweep(b); !b.idle() {
			return pending
		}
	}
	p.Sweeping = p.Sweeping || together
	b.ask(func(a *area) *pb.Task {
		if calledOnceASweep(b, a) && !together {
			return nil
		}
		return priceTask(a)
	})
	return pending
}

func priceTask(a *area) *pb.Task {
	return &pb.Task{Kind: &pb.Task_Price{Price: &pb.PriceTask{Terms: a.terms()}}}
}

// endSweep takes stock. It may open the calls for a stopping test or for a certificate.
func (p *pricing) endSweep(b *branch) {
	m := b.Market
	p.Sweeps, p.Setbacks, p.Sweeping = p.Sweeps+1, p.Setbacks+1, false
	if residual := m.primalResidual(); p.Sweeps == 1 || residual < p.LeastResidual {
		p.LeastResidual, p.Setbacks = residual, 0
	}
	switch {
	case p.Sweeps >= p.NextTest && p.worthTesting(b):
		p.Testing, p.IsTesting = m.meanMultipliers(), true
		b.ask(func(a *area) *pb.Task {
			a.BoundMultipliers = m.coupling.Rows(a.Index, p.Testing)
			return &pb.Task{Kind: &pb.Task_Bound{Bound: &pb.BoundTask{Multipliers: a.BoundMultipliers.Flatten()}}}
		})
	case p.Sweeps >= p.NextCertificate && m.mayBeInfeasible():
		p.Certificate, p.NextCertificate = askForCertificate(b), 3*p.Sweeps/2+2
	case p.Sweeps%m.settings.Price.PatientSweeps == 0 && !p.flowsMeet(b):
		m.stiffen(2) // The answers move too little for a secant to be read from them.
		m.clear()
	}
}

// learn moves an area's curve toward its answer, and its penalty toward the slopes that it has shown.
// They move only when it answers, so a stale answer is never counted twice.
func (p *pricing) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	switch m := b.Market; {
	case task.GetCertify() != nil:
		p.Certificate.ExcessMW += answer.GetExcessMw()
	case task.GetPrice() != nil:
		earlier := a.Latest
		m.record(a, answer)
		a.Curve = m.asked(a, task.GetPrice().GetTerms()).toward(a.Latest, m.settings.Price.Step)
		m.followSecants(a, earlier, b.run.Budget.Paces[a.Index].Answers)
	}
}

// calledOnceASweep reports whether an area is too slow for every round. Such areas keep in step, or
// no moment might come at which all are free for the stopping test.
func calledOnceASweep(b *branch, a *area) bool {
	budget := b.run.Budget
	return budget.slow(a.Index) || budget.holdsOthersUp(budget.Paces[a.Index].Last)
}

// rested reports whether the others, if there are any, have responded to the slow areas' answers.
func (p *pricing) rested(b *branch) bool {
	slow := func(a *area) bool { return calledOnceASweep(b, a) }
	return p.astray(b) || b.Market.every(slow) || b.Market.every(func(a *area) bool {
		return !slow(a) || b.Round >= a.AnsweredIn+b.run.Settings.SlowAreas.RestRounds
	})
}

func (p *pricing) astray(b *branch) bool { return p.Setbacks >= b.run.Settings.SlowAreas.MostSetbacks }

// misled reports whether a run with a warm start would do better to start cold.
func (p *pricing) misled(b *branch) bool {
	if !b.run.Base.Warm || p.Sweeps == 0 {
		return false
	}
	s, m := b.run.Settings.Warm, b.Market
	return p.Sweeps > s.MostSweeps || math.Abs(math.Log(m.quotedPrice()/m.TypicalPrice)) > math.Log(s.MisleadingFactor)
}
