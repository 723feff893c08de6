package method

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// Where ties have reactances, a MW of demand at one bus moves the flows everywhere, so no area can find its prices alone.
// They are the duals of the joint dispatch: the cheapest dispatch of the published unit commitments. This is ADMM on that
// linear programme. Its flows are thrown away. journal/joint-prices.md has the measurements.

const (
	// The rounds come in windows. Each starts from the mean of the last, which damps ADMM's spirals, and under new weights.
	windowRounds, mostWindows = 20, 50
	// The share of the way from its terms to its answer that an area's curve moves.
	dispatchStep = 0.9
	// A price is known if it has kept within this share of itself for two windows, and if the means of the last one leave
	// no area in its period further than this from its targets. A smaller price than leastShare of the typical one counts as that.
	steadyShare, balancedMW, leastShare = 0.01, 0.3, 0.1
	// Answers this near to their terms need no second window.
	exactShare, exactlyMW = 0.001, 0.01
	// The last few prices take the longest. So once this share is known, the rounds go on for only a third as long again.
	enoughKnown = 0.97
	// The rounds may take this share of the run's time.
	dispatchShare = 1.0 / 3
)

// A jointDispatch is the first part of the appraisal in a grid with reactances.
type jointDispatch struct {
	Areas          []*dispatchedArea
	FlowsMW, Rents table.Table
	// ClearingMW is, by period, how far the flows still moved in the last pass of a clearing.
	ClearingMW []float64
	Rounds     int
	// LastRound is set once enough prices are known, and Ends is the time that will be left when it must end.
	LastRound int
	Ends      time.Duration
	// Failures counts those of the areas' solvers. Halted says that some area cannot take the rounds.
	Failures     int
	Halted, Over bool
	// Known is, by period, whether the areas agree in it. It is as of the last judgement, and so are the LimitPrices.
	Known       []bool
	LimitPrices table.Table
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
	d := &jointDispatch{FlowsMW: r.Best.FlowsMW, Ends: r.Budget.Left - r.Budget.part(dispatchShare)}
	for _, a := range m.Areas {
		prices := b.convergedPrices(a)
		start := point{r.Coupling.Exports(a.Index, d.FlowsMW), prices.Map(func(i, t int) float64 { return -prices[i][t] })}
		d.Areas = append(d.Areas, newDispatchedArea(m, a, start, a.Ties > 0 && !r.isHeld(a.Index)))
	}
	return d
}

// goesOn opens the next round, and reports whether there is one.
func (d *jointDispatch) goesOn(b *branch) bool {
	if d == nil || d.Over {
		return false
	}
	if !d.Halted && d.some(func(own *dispatchedArea) bool { return own.Awaited }) {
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
	d.clear(b.run.Coupling)
	d.Rounds++
	for _, own := range d.Areas {
		own.Awaited = own.Called
	}
	d.ask(b)
	return true
}

func (d *jointDispatch) some(holds func(*dispatchedArea) bool) bool {
	return slices.ContainsFunc(d.Areas, func(own *dispatchedArea) bool { return own.Called && holds(own) })
}

func (d *jointDispatch) ask(b *branch) {
	b.askAside(func(a *area) *pb.Task {
		if own := d.Areas[a.Index]; own.Awaited {
			return &pb.Task{Kind: &pb.Task_Dispatch{Dispatch: &pb.DispatchTask{Terms: own.terms()}}}
		}
		return nil
	})
}

// clear takes several passes where the ties have ramps, since one is then only a step toward the best flows.
func (d *jointDispatch) clear(c *coupling.Coupling) {
	const mostPasses = 8
	curves := table.Each(d.Areas, (*dispatchedArea).curve)
	d.FlowsMW, d.Rents = c.Clear(curves, d.FlowsMW, d.Rents)
	d.ClearingMW = make([]float64, c.Periods)
	hasRamps := slices.ContainsFunc(c.Ties, func(tie coupling.Tie) bool { return !math.IsInf(slices.Min(tie.RampMW), 1) })
	for pass := 1; hasRamps && pass < mostPasses && (pass == 1 || slices.Max(d.ClearingMW) > exactlyMW); pass++ {
		wasMW := d.FlowsMW
		d.FlowsMW, d.Rents = c.Clear(curves, d.FlowsMW, d.Rents)
		movedMW := d.FlowsMW.Minus(wasMW)
		d.ClearingMW = table.Row(c.Periods, func(t int) float64 { return table.Table{movedMW.Column(t)}.Largest() })
	}
	for n, own := range d.Areas {
		targetsMW := c.Exports(n, d.FlowsMW)
		own.Terms = point{targetsMW, curves[n].MultipliersAt(targetsMW)}
	}
}

func (d *jointDispatch) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	r, own, solved := b.run, d.Areas[a.Index], answer.GetStatus() == pb.Answer_STATUS_SOLVED
	switch {
	case task.GetNote() != nil:
		if solved { // Otherwise its plan is as good, and only explains less.
			r.Best.States[a.Index], a.State = answer.GetState(), answer.GetState()
		}
	case solved && (answer.GetNoSolverCall() || !r.Budget.slowToAppraise(a.Index)):
		own.note(b.Market.readPoint(a, answer.GetExportsMw(), answer.GetMultipliers()), b.Market.readEndPrices(a, answer), answer)
	case answer.GetStatus() == pb.Answer_STATUS_SOLVER_FAILED && d.Failures+1 < mostFailures:
		d.Failures++
	default:
		d.Halted = true
	}
}

// absorb takes in a whole round, and judges the prices at the end of a window or if the answers meet their terms.
func (d *jointDispatch) absorb(b *branch) {
	typical := cmp.Or(b.Market.TypicalPrice, 1)
	each := func(do func(*dispatchedArea)) {
		d.some(func(own *dispatchedArea) bool { do(own); return false })
	}
	each((*dispatchedArea).step)
	agreeing := func(withinMW float64, apart func(own *dispatchedArea, t int) bool) []bool {
		known := make([]bool, len(d.ClearingMW))
		for t, mw := range d.ClearingMW {
			known[t] = mw <= withinMW && !d.some(func(own *dispatchedArea) bool { return apart(own, t) })
		}
		return known
	}
	exact := agreeing(exactlyMW, func(own *dispatchedArea, t int) bool {
		return own.Window.Short[t] || own.apart(own.Latest.minus(own.Terms), t, exactlyMW, exactShare, leastShare*typical)
	})
	switch {
	case !slices.Contains(exact, false):
		d.Known = exact
		each(func(own *dispatchedArea) { own.state(func(int, int) bool { return true }) })
	case d.Rounds%windowRounds == 0:
		d.Known = agreeing(balancedMW/10, func(own *dispatchedArea, t int) bool {
			return own.Window.Short[t] || own.apart(own.Window.Off, t, balancedMW, steadyShare/2, typical)
		})
		each(func(own *dispatchedArea) {
			own.state(func(i, t int) bool { return d.Known[t] && own.isSteady(i, t, leastShare*typical) })
			own.restart(typical)
		})
	default:
		return
	}
	d.LimitPrices = b.run.Coupling.LimitPrices(d.Rents)
}

func (d *jointDispatch) isDone(b *branch) bool {
	unknown, all, budget := 0, 0, b.run.Budget
	for _, a := range b.Market.Areas {
		if own := d.Areas[a.Index]; own.Called && b.Market.isJoined(a) {
			unknown, all = unknown+unknownIn(own.Stated), all+a.Ties*b.run.Coupling.Periods
		}
	}
	if d.LastRound == 0 && float64(unknown) <= (1-enoughKnown)*float64(all) {
		d.LastRound = d.Rounds + max(d.Rounds/3, 2*windowRounds)
	}
	isLast := d.Rounds%windowRounds == 0 && d.Rounds >= min(cmp.Or(d.LastRound, math.MaxInt), mostWindows*windowRounds)
	return unknown == 0 || isLast || budget.Left < d.Ends || budget.spare() < budget.roundTime()
}

// conclude publishes the prices of the last judgement, and reports whether it has opened a round for the areas to note them.
func (d *jointDispatch) conclude(b *branch) bool {
	r := b.run
	for _, a := range b.Market.chosen(b.Market.isJoined) {
		r.Best.EndPrices[a.Index] = d.Areas[a.Index].Stated
	}
	if d.LimitPrices != nil {
		r.Best.LimitPrices = d.LimitPrices.Map(func(l, t int) float64 { return knownIf(d.Known[t], d.LimitPrices[l][t]) })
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
