package method

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// A trial plays a run against modelled areas, on a simulated clock. One area, the hub, has a tie
// to each of the others.
type trial struct {
	t       *testing.T
	grid    *pb.Grid
	run     *Run
	traders map[string]*trader
	now     time.Duration
	due     map[CallName]time.Duration
	// watch, if set, is called before every event.
	watch func()
	// answers, if set, chooses the calls that are answered at all.
	answers func(Call) bool
	// border, if set, does to each answer what a gateway would.
	border func(Call, *pb.Answer) *pb.Answer
}

const (
	trialPeriods  = 2
	trialLimitMW  = 500
	trialDeadline = 900 * time.Second
)

// A trader's marginal cost on each tie is price + slope·exports, so its answers have a closed form.
type trader struct {
	price, slope float64
	// The most that it can export on a tie: when relaxed, and with the units that it has committed.
	relaxedMW, committedMW float64
	// leastMW is the least that it can export on a tie. A test raises it where it narrows the ties.
	leastMW float64
	// takes says how long its next call lasts.
	takes func(task *pb.Task) time.Duration
	// forgetsAt is the call, counted from 1, at which it finds its state lost.
	forgetsAt int
	// stands says whether its plan of the base version is still valid.
	stands bool
	// sameFiles says that it was also made for today's files.
	sameFiles bool
	// planLoss is what its present commitment wastes.
	planLoss float64
	// boundSlack is how far its lower bound is below the true minimum.
	boundSlack float64
	// lumpLoss is what any whole commitment wastes.
	lumpLoss float64
	// unavoidableLoss is as much of that as it can prove.
	unavoidableLoss float64
	// strainLoss is what the base version's commitment wastes, unless a trial premium below its price shows that.
	strainLoss float64
	// quoteError is how far its solver misstates its prices, up and down in turn.
	quoteError float64
	// unusedMW is how far its solver stops short of the most that it can export, in a round of pricing.
	unusedMW float64
	// luckySeed, if set, gives a commitment that wastes nothing. lucky lists the states that have one.
	luckySeed *uint32
	lucky     map[uint64]bool
	// needsBase says that no commitment is valid but that of the base version, which counts as lucky.
	needsBase bool
	// recommitted says that a premium has moved it to commit all that it has.
	recommitted bool
	// lacksMW is a shortfall that no import mends.
	lacksMW float64
	// stubborn says that no premium does.
	stubborn bool
	// finds, if set, says whether the search that a task asks for finds the commitment that it needs.
	finds func(*pb.ConfirmTask) bool
	// provesNoTangent says that its plans come without a bound.
	provesNoTangent bool
	// integerOnly says that it has only an engine, which may prove bounds.
	integerOnly, provesBounds bool
	// sloppyMW is how far its confirmed exports fall short of those that it means.
	sloppyMW float64
	// cannotIgnoreCosts says that its certificates rest on a price. It fails at one whose typical price is over failsAbove, if that is set.
	cannotIgnoreCosts bool
	failsAbove        float64
	// marginalCosts, if set, has the lowest and the highest end price of any plan. Otherwise it takes any that is proposed.
	marginalCosts *[2]float64
	// statesNoPrices says that its plans come without end prices.
	statesNoPrices bool
	// missesAPrice says that the last end price of each plan is unknown.
	missesAPrice bool
	// fleet, if set, gives the answers instead.
	fleet *fleet

	memories   map[uint64]memory
	tasks      []*pb.Task
	appraisals []*pb.Task
	exportsMW  []float64
	prices     []float64 // at which it proved its bound
}

func newTrader(price float64) *trader {
	return &trader{price: price, slope: price / 400, relaxedMW: trialLimitMW, committedMW: trialLimitMW, leastMW: -trialLimitMW, takes: each(2 * time.Second), lucky: map[uint64]bool{}, memories: map[uint64]memory{}}
}

func each(took time.Duration) func(*pb.Task) time.Duration {
	return func(*pb.Task) time.Duration { return took }
}

// newTrial has a dear hub, which imports 200 MW from east and 100 MW from west at the optimum.
func newTrial(t *testing.T, moneyScale float64) *trial {
	m := &trial{t: t, due: map[CallName]time.Duration{}, traders: map[string]*trader{
		"hub": newTrader(60 * moneyScale), "east": newTrader(20 * moneyScale), "west": newTrader(36 * moneyScale),
	}}
	limits := slices.Repeat([]float64{trialLimitMW}, trialPeriods)
	grid := &pb.Grid{Periods: trialPeriods, Areas: []string{"hub", "east", "west"}}
	for _, name := range grid.Areas[1:] {
		grid.Ties = append(grid.Ties, &pb.Tie{Name: name + "-hub", FromArea: name, ToArea: "hub", LimitMw: limits, ReverseLimitMw: limits})
	}
	m.grid, m.run = grid, New(Problem{Grid: grid})
	return m
}

// main is the run's first branch, which it has only until it ends.
func (m *trial) main() *branch { return m.run.Branches[0] }

func (m *trial) in(kind func(stage) bool) bool { return kind(m.main().Stage) }

func (m *trial) area(name string) *area {
	return m.main().Market.Areas[slices.Index(m.run.Names, name)]
}

// play runs to the outcome. It fails the test at the deadline.
func (m *trial) play() (*Agreement, *Failure) {
	m.t.Helper()
	agreement, failure := m.playUntilDeadline()
	if agreement == nil && failure == nil {
		m.t.Fatalf("no outcome by the deadline, at %v", m.run.Progress())
	}
	return agreement, failure
}

func (m *trial) playUntilDeadline() (*Agreement, *Failure) {
	m.t.Helper()
	for ; m.now < trialDeadline; m.now += time.Second / 4 {
		m.run.Tick(trialDeadline - m.now)
		for _, request := range m.run.Calls() {
			before, attempts := m.run.Progress(), m.run.Attempts
			m.serve(request)
			// To a client that means starting over, as a run does only if it gives up its warm start or loses a state.
			if after := m.run.Progress(); after.Stage == pb.Progress_STAGE_PRICE && before.Stage != after.Stage &&
				before.Warm == after.Warm && m.run.Attempts >= attempts {
				m.t.Fatalf("the run is reported to be pricing again: %v, and then %v", before, after)
			}
		}
		if agreement, failure := m.run.Outcome(); agreement != nil || failure != nil {
			return agreement, failure
		}
	}
	return nil, nil
}

func (m *trial) serve(request Call) {
	if b, _ := m.run.find(request.CallName); b == nil || m.answers != nil && !m.answers(request) {
		return // another area's answer has just withdrawn it
	}
	if m.watch != nil {
		m.watch()
	}
	area := m.traders[request.Area]
	if _, begun := m.due[request.CallName]; !begun {
		if m.due[request.CallName] = m.now; !request.Task.InBand { // That needs no solver.
			m.due[request.CallName] += area.takes(request.Task)
		}
	}
	if m.now < m.due[request.CallName] {
		return
	}
	delete(m.due, request.CallName)
	answer := area.reply(request.Task)
	if m.border != nil {
		answer = m.border(request, answer)
	}
	if err := m.run.Receive(request.CallName, answer, trialDeadline-m.now); err != nil {
		m.t.Fatal(err)
	}
}

// agree plays the run, and wants the given flows from east and west.
func (m *trial) agree(eastMW, westMW, withinMW float64) {
	m.t.Helper()
	agreement, failure := m.play()
	if failure != nil {
		m.t.Fatal(failure.Reason)
	}
	for k, want := range []float64{eastMW, westMW} {
		if got := agreement.Flows[k].GetMw(); slices.Max(got) > want+withinMW || slices.Min(got) < want-withinMW {
			m.t.Errorf("%s carries %.2f MW, want %g", agreement.Flows[k].GetTie(), got, want)
		}
	}
}

func (a *trader) calls(kind string) int {
	return len(slices.DeleteFunc(slices.Clone(a.tasks), func(task *pb.Task) bool { return KindOf(task) != kind }))
}

func (a *trader) reply(task *pb.Task) *pb.Answer {
	if task.GetAppraise() != nil {
		return a.appraise(task)
	}
	if tightens(task) {
		return &pb.Answer{Status: pb.Answer_STATUS_SOLVED, Residual: a.unavoidableLoss}
	}
	answer := a.solve(task)
	if answer.Status == pb.Answer_STATUS_SOLVED && !a.statesNoPrices && (task.GetConfirm() != nil || task.GetPlan() != nil || task.GetKeep() != nil) {
		answer.EndPrices = a.endPrices(task.ProposedPrices, len(answer.ExportsMw))
		if a.missesAPrice && len(answer.EndPrices) > 0 {
			answer.EndPrices[len(answer.EndPrices)-1] = math.NaN()
		}
	}
	return answer
}

// appraise leaves no trace in the area's states or its list of tasks.
func (a *trader) appraise(task *pb.Task) *pb.Answer {
	a.appraisals = append(a.appraisals, task)
	return &pb.Answer{Status: pb.Answer_STATUS_SOLVED, EndPrices: a.endPrices(task.ProposedPrices, len(task.ProposedPrices))}
}

// endPrices are the nearest to the proposal within its range. Without a proposal they are at the top of that.
func (a *trader) endPrices(proposed []float64, size int) []float64 {
	costs := cmp.Or(a.marginalCosts, &[2]float64{-1e6, 1e6})
	prices := slices.Repeat([]float64{costs[1]}, size)
	for n, price := range proposed {
		prices[n] = table.Clamp(price, costs[0], costs[1])
	}
	return prices
}

func (a *trader) solve(task *pb.Task) *pb.Answer {
	if a.fleet != nil {
		answer := a.fleet.answer(task)
		if a.sloppyMW > 0 && task.GetConfirm() != nil {
			answer.ExportsMw = slices.Clone(answer.ExportsMw)
			answer.ExportsMw[0] -= math.Copysign(a.sloppyMW, answer.ExportsMw[0])
		}
		return answer
	}
	answerTo := a.answer
	if a.integerOnly {
		answerTo = a.answerAsEngine
	}
	answer := answerTo(task)
	a.remember(task, answer)
	return answer
}

func (a *trader) answer(task *pb.Task) *pb.Answer {
	a.tasks = append(a.tasks, task)
	if len(a.tasks) == a.forgetsAt {
		return &pb.Answer{Status: pb.Answer_STATUS_STATE_LOST}
	}
	answer := &pb.Answer{Status: pb.Answer_STATUS_SOLVED, State: uint64(len(a.tasks))}
	a.lucky[answer.State] = a.lucky[task.FromState]
	if fix := task.GetFix(); fix != nil {
		a.lucky[answer.State] = a.luckySeed != nil && fix.Seed == *a.luckySeed
	}
	if a.lacksMW > 0 {
		answer.Shortfall, answer.ExcessMw = slices.Repeat([]bool{true}, trialPeriods), a.lacksMW
	}
	lumpLoss := a.lumpLoss
	if a.lucky[answer.State] {
		lumpLoss = 0
	}
	switch KindOf(task) {
	case "offer":
		return answer
	case "bound":
		a.prices = task.GetBound().GetMultipliers()
		answer.Residual = a.residual()
		return answer
	case "keep":
		a.keep(task.GetKeep(), answer)
	case "certify":
		if answer.Unproven = a.cannotIgnoreCosts; a.failsAbove > 0 && task.TypicalPrice > a.failsAbove {
			return &pb.Answer{Status: pb.Answer_STATUS_SOLVER_FAILED}
		}
		for n, direction := range task.GetCertify().GetDirection() {
			answer.ExcessMw += min(-direction*trialLimitMW, direction*a.relaxedMW) - direction*task.GetCertify().GetTargetsMw()[n]
		}
		return answer
	case "quote":
		a.exportsMW = make([]float64, len(task.GetQuote().GetTargetsMw()))
		answer.ExportsMw, answer.Multipliers = a.exportsMW, slices.Repeat([]float64{-a.price}, len(a.exportsMW))
	case "price":
		a.planLoss = 0
		a.trade(task.GetPrice().GetTerms(), a.relaxedMW-a.unusedMW, answer)
	case "plan":
		a.trade(task.GetPlan().GetTerms(), a.relaxedMW, answer)
		answer.RelaxedExportsMw, a.prices = a.exportsMW, make([]float64, len(a.exportsMW))
		for n, mw := range a.exportsMW {
			a.prices[n] = -(a.price + a.slope*mw)
		}
		a.trade(task.GetPlan().GetTerms(), a.committedMW, answer)
		answer.Multipliers, answer.Bounded, answer.Residual = a.prices, !a.provesNoTangent, a.residual()+lumpLoss
	case "confirm":
		if confirm := task.GetConfirm(); confirm.GetFromBase() {
			a.prices, a.lucky[answer.State] = confirm.GetBoundMultipliers(), a.needsBase
			if !slices.ContainsFunc(confirm.GetTrialPremiums(), func(premium float64) bool { return premium < a.price }) {
				lumpLoss += a.strainLoss
			}
		}
		a.meet(task.GetConfirm(), answer)
		answer.Residual = a.residual() + lumpLoss
		for n, mw := range a.exportsMW {
			if task.GetConfirm().GetFromBase() {
				answer.Multipliers[n] = -(a.price + a.slope*mw)
			}
		}
		if a.needsBase && !a.lucky[answer.State] {
			answer.Status = pb.Answer_STATUS_NOT_CONFIRMED
		}
	default:
		a.trade(cmp.Or(task.GetFix().GetTerms(), task.GetSettle().GetTerms()), a.committedMW, answer)
		answer.Residual = lumpLoss
	}
	return answer
}

func (a *trader) keep(task *pb.KeepTask, answer *pb.Answer) {
	a.prices, answer.Multipliers = task.GetMultipliers(), task.GetMultipliers()
	if task.GetTerms() != nil {
		a.trade(task.GetTerms(), a.relaxedMW, answer)
		answer.RelaxedExportsMw = a.exportsMW
	}
	if a.exportsMW, answer.ExportsMw = task.GetTargetsMw(), task.GetTargetsMw(); a.stands && (a.sameFiles || !task.GetUnchangedOnly()) {
		answer.Residual = a.residual()
	} else {
		answer.Status = pb.Answer_STATUS_NOT_CONFIRMED
	}
}

// A memory is what a real area's state would hold.
type memory struct{ cost, bound, plan bool }

// remember makes a residual infinite, as a real area's is, if the state lacks a cost or a bound for it.
func (a *trader) remember(task *pb.Task, answer *pb.Answer) {
	now, kind := a.memories[task.FromState], KindOf(task)
	now.cost = now.cost || !slices.Contains([]string{"bound", "certify", "keep"}, kind)
	now.bound = now.bound && (kind != "plan" || a.integerOnly) || kind == "bound" || kind == "keep" && answer.Status == pb.Answer_STATUS_SOLVED || answer.Bounded || task.GetConfirm().GetFromBase()
	now.plan = slices.Contains([]string{"confirm", "keep", "plan"}, kind) && answer.Status == pb.Answer_STATUS_SOLVED
	if slices.Contains([]string{"bound", "fix", "confirm"}, kind) && !(now.cost && now.bound) {
		answer.Residual = math.Inf(1)
	}
	a.memories[answer.State] = now
}

// trade minimises the cost, the multipliers' charge and the penalty.
func (a *trader) trade(task *pb.Terms, mostMW float64, answer *pb.Answer) {
	size := len(task.GetTargetsMw())
	a.exportsMW, answer.Multipliers = make([]float64, size), slices.Repeat([]float64{-a.price}, size)
	answer.ExportsMw = a.exportsMW
	ties := size / trialPeriods
	targets, multipliers := table.Unflatten(task.GetTargetsMw(), ties, trialPeriods), table.Unflatten(task.GetMultipliers(), ties, trialPeriods)
	weights := penalty{Net: task.GetNetWeights(), Split: task.GetTieWeights()}
	x := table.Unflatten(task.GetTargetsMw(), ties, trialPeriods)
	slope := func(i, t int) float64 {
		return weights.Split[t]*(x[i][t]-targets[i][t]) + weights.Net[t]*(x.Net(t)-targets.Net(t))
	}
	for range 500 { // coordinate descent
		for n := range size {
			i, t := n/trialPeriods, n%trialPeriods
			asked := multipliers[i][t] + slope(i, t)
			x[i][t] = table.Clamp(x[i][t]-(a.price+a.slope*x[i][t]+asked)/(a.slope+weights.Net[t]+weights.Split[t]), a.leastMW, mostMW)
			a.exportsMW[n], answer.Multipliers[n] = x[i][t], multipliers[i][t]+slope(i, t)+a.quoteError*math.Cos(math.Pi*float64(len(a.tasks)))
			if a.leastMW > -trialLimitMW { // Its limits are then those of full ties, whose rent is no part of its price.
				answer.Multipliers[n] = -(a.price + a.slope*x[i][t])
			}
		}
	}
}

func (a *trader) meet(task *pb.ConfirmTask, answer *pb.Answer) {
	if !a.stubborn && (a.finds == nil || a.finds(task)) && slices.Max(task.GetTargetsMw()) > a.committedMW && a.committedMW < a.relaxedMW && slices.Max(task.GetPremiums()) > 10*a.price {
		a.recommitted, a.committedMW = true, a.relaxedMW
	}
	a.exportsMW = nil
	for _, target := range task.GetTargetsMw() {
		a.exportsMW = append(a.exportsMW, table.Clamp(target, -trialLimitMW, a.committedMW))
	}
	answer.ExportsMw, answer.Multipliers = a.exportsMW, make([]float64, len(a.exportsMW))
}

func (a *trader) residual() float64 {
	sum := a.planLoss + a.boundSlack
	for n, multiplier := range a.prices {
		value := func(mw float64) float64 { return (a.price + multiplier + a.slope*mw/2) * mw }
		sum += value(a.exportsMW[n]) - value(table.Clamp(-(a.price+multiplier)/a.slope, a.leastMW, a.relaxedMW))
	}
	return max(sum, 0)
}
