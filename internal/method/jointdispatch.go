package method

import (
	"cmp"
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// Where ties have reactances, a MW of demand at one bus moves the flows everywhere, so no area can find its prices alone.
// They are the duals of the joint dispatch: the cheapest dispatch of the published unit commitments. This is ADMM on that
// linear programme. Its flows are thrown away. journal/joint-prices.md has the measurements.

const (
	// The first clearings are along ridges and fitted to secants, and more of them among many ties. Later they would keep the last digits from settling.
	ridgedRounds, manyRidgedRounds, mostRounds = 30, 80, 1000
	// An area that steers begins with pricing's weights, and with this share of those on its market flows.
	marketShare = 0.3
	// These are the first weights of an area that does not steer, in typical prices for a MW.
	firstWeight, firstSplitWeight = 0.02, 0.002
	// A price is known if it has kept within this share of itself for two spans of rounds, and if the means of the last one leave
	// no area in its period further than this from its targets. A smaller price than leastShare of the typical one counts as that.
	steadyShare, balancedMW, leastShare = 0.01, 0.3, 0.1
	// Those MW are for a tie that carries this much or is not full.
	strongMW = 100
	// Among many ties, output is nearly always sliding between two units of one cost. So there the distance may be this, and
	// other areas' multipliers so many times further from their terms than an area's own.
	slidingMW, distantFactor = 3, 3
	// There a period counts as short once a multiplier has grown by this factor in so many windows in a row, to so many typical prices.
	risingFactor, risingWindows, runawayPrices = 1.05, 4, 50
	// A dispatch that misses the loop law by no more than this still has prices.
	lawsSlackMW = 0.1
	// Answers this near to their terms need no second span.
	exactShare, exactlyMW = 0.001, 0.01
	// The last few prices take the longest. So once this share is known, the rounds go on for only a quarter as long again, or among many ties for one window.
	// There they end at once with the second share.
	enoughKnown, nearlyAllKnown = 0.97, 0.99
	// Units ramp for a period that is short, so the prices this near to it rest on how the shortfall is counted.
	rampingPeriods = 2
	// A store carries the charge for a shortfall to any period. That is so high that even a small part of it is over so many typical prices.
	shortfallPrices = 20
	// The rounds may take this share of the run's time. They are given up if an operator's own solver could not answer
	// so many of them in that time. Its first call may have to set up a model, and so counts as several.
	dispatchShare, leastRounds, firstCallRounds = 0.5, 60, 4
)

// A jointDispatch is the first part of the appraisal in a grid with reactances.
type jointDispatch struct {
	Market  *market
	Windows *windows
	Areas   []*dispatchedArea
	// Answers has each area's, for as long as the windows are along ridges.
	Answers []recentAnswers
	// ClearingMW is, by period, how far the flows still moved in the last pass of a clearing.
	ClearingMW []float64
	// Rounds counts those that have been opened.
	Rounds int
	// ManyTies says that rounds are dear, and that some of the many rows are always on the move.
	ManyTies bool
	// RanAway marks the periods in which a multiplier has kept climbing. They count as short, and their curves are not fitted.
	RanAway []bool
	// LastRound is set once enough prices are known.
	LastRound int
	// Began is the time that was left when the first round was opened, and Asked when the latest was.
	Began, Asked time.Duration
	// Failures counts those of the areas' solvers in this round. Halted says that some area cannot take the rounds.
	Failures     int
	Halted, Over bool
	// These are as of the last judgement. Agreed is, by period, whether the areas meet their terms. Short is whether one
	// falls short in or near it, as when the schedule has used the tolerance of the loop law. No price exists then.
	Agreed, Short []bool
	LimitPrices   table.Table
}

// isJoined reports whether the area's prices are those of the joint dispatch.
func (m *market) isJoined(a *area) bool {
	return slices.ContainsFunc(a.Ends, func(end coupling.End) bool { return m.coupling.Ties[end.Tie].Reactance != 0 })
}

// startJointDispatch returns nil if no tie has a reactance.
func startJointDispatch(b *branch) *jointDispatch {
	r, m := b.run, b.Market
	if !m.some(m.isJoined) {
		return nil
	}
	d := &jointDispatch{Market: m.copy(), Began: r.Budget.Left, ManyTies: r.Budget.ManyTies, RanAway: make([]bool, r.Coupling.Periods)}
	d.Market.FlowsMW, d.Market.RampRents, d.Answers = r.Best.FlowsMW, nil, make([]recentAnswers, len(m.Areas))
	for i, a := range m.Areas {
		d.Market.Areas[i] = b.dispatchedFrom(a)
		d.Areas = append(d.Areas, newDispatchedArea(m, d.Market.Areas[i], a.Ties > 0 && !r.isHeld(i)))
	}
	if d.Windows = startWindows(d.Market, ridgedRounds); d.ManyTies {
		d.Windows.RidgedRounds = manyRidgedRounds
	}
	return d
}

// dispatchedFrom returns the area at the agreed flows under pricing's multipliers.
func (b *branch) dispatchedFrom(a *area) *area {
	r, m, typical := b.run, b.Market, cmp.Or(b.Market.TypicalPrice, 1)
	if r.Equilibrium != nil {
		a = r.Equilibrium.Market.Areas[a.Index]
	}
	from := &area{Index: a.Index, Ends: a.Ends, Ties: a.Ties, CapacityMW: a.CapacityMW, Steering: 1}
	from.Curve = point{r.Coupling.Exports(a.Index, r.Best.FlowsMW), a.Curve.Multipliers}
	first := func(weight float64) []float64 { return slices.Repeat([]float64{weight * typical}, m.coupling.Periods) }
	if from.Penalty = (penalty{first(firstWeight), first(firstSplitWeight)}); m.steers(a) {
		from.Steering = firstWeight / firstSplitWeight
	}
	if m.steers(a) && called(a) {
		within := func(row []float64) []float64 {
			return table.Each(row, func(weight float64) float64 {
				return table.Clamp(weight, softestWeight*typical, stiffestWeight*typical)
			})
		}
		weights := a.weights()
		for _, row := range weights[a.Ties:] {
			floats.Scale(marketShare, row)
		}
		from.setWeights(within(a.Penalty.Net), table.Each(weights, within))
	}
	return from
}

// goesOn opens the next round, and reports whether there is one.
func (d *jointDispatch) goesOn(b *branch) bool {
	if d == nil || d.Over {
		return false
	}
	d.Market.coupling, d.Market.settings = b.Market.coupling, b.Market.settings // A checkpoint leaves them out.
	if !d.Halted && slices.ContainsFunc(d.Areas, func(own *dispatchedArea) bool { return own.Awaited }) {
		d.ask(b) // A solver has failed.
		return true
	}
	if d.Rounds > 0 && !d.Halted {
		d.absorb(b)
	}
	if d.Halted || d.isDone(b) {
		d.Over = true
		return d.conclude(b)
	}
	d.clear()
	d.Rounds, d.Failures, d.Asked = d.Rounds+1, 0, b.run.Budget.Left
	for _, own := range d.Areas {
		own.Awaited = own.Called
	}
	d.ask(b)
	return true
}

func (d *jointDispatch) called() []*dispatchedArea {
	return slices.DeleteFunc(slices.Clone(d.Areas), func(own *dispatchedArea) bool { return !own.Called })
}

func (d *jointDispatch) ask(b *branch) {
	b.askAside(func(a *area) *pb.Task {
		if d.Areas[a.Index].Awaited {
			return &pb.Task{Kind: &pb.Task_Dispatch{Dispatch: &pb.DispatchTask{Terms: d.Market.Areas[a.Index].terms()}}}
		}
		return nil
	})
}

// clear takes several passes where the ties have ramps, since one is then only a step toward the best flows.
func (d *jointDispatch) clear() {
	const mostPasses = 8
	m := d.Market
	c, curves := m.coupling, m.fittedCurves(d.Answers, d.RanAway)
	m.FlowsMW, m.RampRents = c.Clear(curves, m.FlowsMW, m.RampRents)
	d.ClearingMW = make([]float64, c.Periods)
	hasRamps := slices.ContainsFunc(c.Ties, func(tie coupling.Tie) bool { return !math.IsInf(slices.Min(tie.RampMW), 1) })
	for pass := 1; hasRamps && pass < mostPasses && (pass == 1 || slices.Max(d.ClearingMW) > exactlyMW); pass++ {
		wasMW := m.FlowsMW
		m.FlowsMW, m.RampRents = c.Clear(curves, m.FlowsMW, m.RampRents)
		movedMW := m.FlowsMW.Minus(wasMW)
		d.ClearingMW = table.Row(c.Periods, func(t int) float64 { return table.Table{movedMW.Column(t)}.Largest() })
	}
	m.setFlows(m.FlowsMW)
	c.Each(len(curves), func(n int) { m.Areas[n].Terms.Multipliers = curves[n].MultipliersAt(m.Areas[n].Terms.ExportsMW) })
}

func (d *jointDispatch) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	r, solved := b.run, answer.GetStatus() == pb.Answer_STATUS_SOLVED
	switch {
	case task.GetNote() != nil:
		if solved { // Otherwise its plan is as good, and only explains less.
			r.Best.States[a.Index], a.State = answer.GetState(), answer.GetState()
		}
	case solved && (answer.GetNoSolverCall() || d.keepsUp(r.Budget)) && table.Table{answer.GetMultipliers()}.Largest() <= mostPrices*cmp.Or(b.Market.TypicalPrice, 1):
		d.note(b.Market, d.Market.Areas[a.Index], answer)
	case answer.GetStatus() == pb.Answer_STATUS_SOLVER_FAILED && d.Failures+1 < mostFailures:
		d.Failures++
	default:
		d.Halted = true
	}
}

// note takes an answer. Any multipliers fit market flows that cannot change, so those are the ones that were sent.
func (d *jointDispatch) note(m *market, a *area, answer *pb.Answer) {
	own, moving := d.Areas[a.Index], m.movingRows(a)
	a.Latest = m.readPoint(a, answer.GetExportsMw(), answer.GetMultipliers())
	a.Latest.Multipliers = slices.Concat(a.Latest.Multipliers[:moving], a.Terms.Multipliers[moving:])
	own.Multipliers, own.Off, own.Prices = a.Latest.Multipliers, a.Latest.minus(a.Terms), m.readEndPrices(a, answer)
	if own.Short, own.Awaited = answer.GetShortfall(), false; answer.GetPlansOnly() && !answer.GetNoSolverCall() {
		a.Penalty.Net = make([]float64, m.coupling.Periods) // No bid can state them.
	}
}

// keepsUp judges a call that has just ended. Later ones are not judged, since a failover may have held them up.
func (d *jointDispatch) keepsUp(b *budget) bool {
	taken, allowed := d.Asked-b.Left, b.part(dispatchShare/leastRounds)
	return d.Rounds > 2 || taken <= allowed || d.Rounds == 1 && taken <= firstCallRounds*allowed
}

// absorb takes in a whole round, and judges the prices at the end of a span or if the answers meet their terms.
func (d *jointDispatch) absorb(b *branch) {
	typical, areas := cmp.Or(b.Market.TypicalPrice, 1), d.called()
	d.Windows.absorb(d.Market, func(a *area) bool { return d.Areas[a.Index].Called })
	for _, own := range areas {
		own.absorb(d.span())
	}
	for n, own := range d.Areas {
		a := d.Market.Areas[n]
		own.Leverage = d.Market.leverage(a)
		if d.Answers[n] = d.Answers[n].then(a.Latest); a.Quotes == nil {
			d.Answers[n] = nil
		}
	}
	agreed := d.periodsIn(exactlyMW, func(own *dispatchedArea, t int) bool { return own.isExact(t, leastShare*typical) })
	isExact, endsSpan := !slices.Contains(agreed, false), d.Rounds%d.span() == 0
	if !isExact && !endsSpan {
		return
	}
	mw, factor := balancedMW, 1.0
	if d.ManyTies {
		mw, factor = slidingMW, distantFactor
	}
	rests := func(own *dispatchedArea, t int, factor float64) bool {
		return own.rests(t, mw, factor*steadyShare/2, typical)
	}
	if !isExact {
		agreed = d.periodsIn(balancedMW/10, func(own *dispatchedArea, t int) bool { return rests(own, t, factor) })
	}
	d.Agreed, d.LimitPrices = agreed, b.run.Coupling.LimitPrices(d.Market.RampRents)
	for n, own := range d.Areas {
		if own.Called && d.Windows.ended() {
			own.noteRises(d.Windows.Earlier[n].Multipliers)
		}
	}
	d.noteRunaways(typical)
	d.Short = d.shortPeriods(typical)
	for _, own := range d.Areas {
		if !own.Called {
			continue
		}
		atRest := make([]bool, len(agreed))
		for t := range atRest {
			atRest[t] = rests(own, t, 1)
		}
		own.state(typical, d.Short, func(i, t int) bool {
			return d.isKnown(t) && (isExact || atRest[t] && own.isSteady(i, t, leastShare*typical))
		})
		if endsSpan {
			own.endSpan()
		}
	}
}

// span is the number of rounds from one judgement to the next. It is a window, or half of one where fitted curves bring dear rounds on several times as fast.
func (d *jointDispatch) span() int {
	if d.ManyTies && d.Rounds <= d.Windows.RidgedRounds {
		return windowRounds / 2
	}
	return d.Windows.length()
}

// shortPeriods says in which of them the prices may rest on a shortfall.
func (d *jointDispatch) shortPeriods(typical float64) []bool {
	isServed := func(own *dispatchedArea, t int) bool { return own.isServed(t) && !d.RanAway[t] }
	served := d.periodsIn(math.Inf(1), isServed)
	if slices.Contains(served, false) {
		served = d.periodsIn(math.Inf(1), func(own *dispatchedArea, t int) bool {
			return isServed(own, t) && table.Table{own.Prices.Column(t)}.Largest() <= shortfallPrices*typical
		})
	}
	short := make([]bool, len(served))
	for t := range served {
		short[t] = slices.Contains(served[max(t-rampingPeriods, 0):min(t+rampingPeriods+1, len(served))], false)
	}
	return short
}

// noteRunaways keeps a period marked for as long as it misses the loop law, since its multipliers climb far more slowly once it is.
func (d *jointDispatch) noteRunaways(typical float64) {
	areas := d.called()
	for t, was := range d.RanAway {
		climbs := slices.ContainsFunc(areas, func(own *dispatchedArea) bool { return own.runsAway(t, typical) })
		misses := slices.ContainsFunc(areas, func(own *dispatchedArea) bool { return own.MeanOff.ExportsMW.Exceeds(t, lawsSlackMW) })
		d.RanAway[t] = d.ManyTies && misses && (was || climbs)
	}
}

// periodsIn says in which of them something holds for every area, and the clearing is accurate to some MW.
func (d *jointDispatch) periodsIn(clearingMW float64, holds func(own *dispatchedArea, t int) bool) []bool {
	periods := make([]bool, len(d.ClearingMW))
	for t, mw := range d.ClearingMW {
		periods[t] = mw <= clearingMW && !slices.ContainsFunc(d.called(), func(own *dispatchedArea) bool { return !holds(own, t) })
	}
	return periods
}

func (d *jointDispatch) isKnown(t int) bool { return d.Agreed[t] && !d.Short[t] }

func (d *jointDispatch) isDone(b *branch) bool {
	unknown, all, budget := 0, 0, b.run.Budget
	for _, a := range b.Market.chosen(b.Market.isJoined) {
		for t := 0; d.Areas[a.Index].Called && t < b.run.Coupling.Periods; t++ {
			if d.Agreed == nil || !d.Short[t] || !d.Agreed[t] && !d.ManyTies {
				unknown, all = unknown+unknownIn(table.Table{d.Areas[a.Index].Stated.Column(t)}), all+a.Ties
			}
		}
	}
	if d.LastRound == 0 && float64(unknown) <= (1-enoughKnown)*float64(all) {
		if d.LastRound = d.Rounds + max(d.Rounds/4, 2*windowRounds); d.ManyTies {
			d.LastRound = d.Rounds + windowRounds
		}
	}
	isLast := d.Rounds%d.span() == 0 && d.Rounds >= min(cmp.Or(d.LastRound, math.MaxInt), mostRounds)
	isLast = isLast || d.ManyTies && float64(unknown) <= (1-nearlyAllKnown)*float64(all)
	return unknown == 0 || isLast || d.Began-budget.Left > budget.part(dispatchShare) || budget.spare() < budget.roundTime()
}

// conclude publishes the prices of the last judgement, and reports whether it has opened a round for the areas to note them.
func (d *jointDispatch) conclude(b *branch) bool {
	r := b.run
	for _, a := range b.Market.chosen(b.Market.isJoined) {
		r.Best.EndPrices[a.Index] = d.Areas[a.Index].Stated
	}
	if d.LimitPrices != nil {
		r.Best.LimitPrices = d.LimitPrices.Map(func(l, t int) float64 { return knownIf(d.isKnown(t), d.LimitPrices[l][t]) })
	}
	b.askAside(func(a *area) *pb.Task {
		if !a.meshed() || !r.Best.hasPrices(a.Index) {
			return nil
		}
		return &pb.Task{Kind: &pb.Task_Note{Note: &pb.NoteTask{Multipliers: d.Areas[a.Index].StatedMultipliers.Flatten()}}}
	})
	return len(b.Calls) > 0
}

func knownIf(known bool, price float64) float64 {
	if known {
		return price
	}
	return math.NaN()
}
