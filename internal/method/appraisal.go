package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// The published prices are the areas' own. Each states the marginal costs of its confirmed plan at its ties, which
// are its end prices. At a step in its costs it has a range of them, and takes the nearest to those that are proposed.
// Every answer is right whatever was proposed, so the proposals only bring the ends together, and the run can stop at
// any moment. journal/end-prices.md has the measurements. An area that has a tie with a reactance cannot find its prices
// alone, and has them from jointdispatch.go.

const (
	// An area is called so often for its prices alone, unless a call takes over this share of the run's time.
	mostAppraisals, appraisalShare = 3, 0.01
	// Two ends agree within this share of their prices. An answer within the second share is the proposal itself.
	agreedShare, sameShare = 0.05, 1e-4
)

// A statement is the end prices of the plan in one of an area's states. NaN stands for one that is not known.
type statement struct {
	State  uint64
	Prices table.Table
	// KeptBack says that these are rounded at best, since the plan was only tried out. Its gateway has the exact ones.
	KeptBack bool
}

func (m *market) readEndPrices(a *area, answer *pb.Answer) table.Table {
	if answer.GetStatus() != pb.Answer_STATUS_SOLVED || len(answer.GetEndPrices()) == 0 {
		return m.unknownPrices(a)
	}
	return table.Unflatten(answer.GetEndPrices(), len(a.Ends), m.coupling.Periods)[:a.Ties]
}

// statementOf is for the area's confirmed plan.
func (m *market) statementOf(a *area) statement {
	if a.Stated.Prices != nil && a.Stated.State == a.confirmedState() {
		return a.Stated
	}
	return statement{State: a.confirmedState(), Prices: m.unknownPrices(a)}
}

func (m *market) unknownPrices(a *area) table.Table {
	return everywhere(a.Ties, m.coupling.Periods, math.NaN())
}

func everywhere(rows, periods int, value float64) table.Table {
	return table.Of(rows, periods, func(int, int) float64 { return value })
}

// convergedPrices are the area's own as pricing left them. A multiplier is what it pays to export, so a price is its negative.
func (b *branch) convergedPrices(a *area) table.Table {
	if e := b.run.Equilibrium; e != nil {
		a = e.Market.Areas[a.Index]
	}
	return a.Curve.Multipliers.Map(func(i, t int) float64 { return -a.Curve.Multipliers[i][t] })
}

// proposeInCall has an area appraise a plan in the call that makes it, if the run may not wait for another. An engine
// always does, since in another call it might choose another unit commitment. So does any area for a plan that it
// keeps, which no solve has priced.
func (b *branch) proposeInCall(a *area, task *pb.Task) {
	budget, makesPlan := b.run.Budget, task.GetPlan() != nil || task.GetConfirm() != nil
	if task.GetKeep() != nil || makesPlan && (a.IntegerOnly || b.run.twinned(a) || budget.slowToAppraise(a.Index) || budget.late()) {
		task.ProposedPrices = b.convergedPrices(a).Flatten()
	}
}

// appraising is the last stage. It begins when the run has its final agreement, which no answer can change or take away.
type appraising struct {
	// By area: what its answers have shown its prices to be at least, and at most.
	Lowest, Highest []table.Table
	// Final marks the areas that are not to be called again.
	Final []bool
	Joint *jointDispatch
}

// appraises reports whether a task is one of this stage's. The run can do without any of them.
func appraises(task *pb.Task) bool {
	return task.GetAppraise() != nil || task.GetDispatch() != nil || task.GetNote() != nil
}

// giveUp makes do without an answer that is overdue.
func (s *appraising) giveUp(r *Run, area int, task *pb.Task) {
	if task.GetAppraise() == nil {
		s.Joint.Halted = true
		return
	}
	s.settle(r, area)
}

// appraise takes up a main branch that has ended with an agreement.
func (r *Run) appraise(main *branch) {
	if r.Failure != nil || r.Best == nil || r.Best.Appraised {
		return
	}
	if r.Best.Appraised = true; r.Best.Areas != nil {
		main.Market = main.Market.with(r.Best.Areas)
	}
	s := &appraising{Final: make([]bool, len(r.Names))}
	for i, a := range main.Market.Areas {
		a.State = r.Best.States[i]
		if main.Market.isJoined(a) { // Its own marginal costs have only served the search, which they warn of shed load.
			r.Best.EndPrices[i] = main.Market.unknownPrices(a)
			r.Best.KeptBack = slices.DeleteFunc(r.Best.KeptBack, func(area int) bool { return area == i })
		}
		s.Lowest = append(s.Lowest, everywhere(a.Ties, r.Coupling.Periods, math.Inf(-1)))
		s.Highest = append(s.Highest, everywhere(a.Ties, r.Coupling.Periods, math.Inf(1)))
	}
	s.Joint = startJointDispatch(main)
	main.Stage, main.StageRounds, main.Round, main.Attempt = s, 0, r.Round, attempt{}
	if main.advance(); main.Stage != nil {
		r.Branches = []*branch{main}
	}
}

func (g *agreement) hasPrices(area int) bool {
	return slices.ContainsFunc(g.EndPrices[area].Flatten(), func(price float64) bool { return !math.IsNaN(price) })
}

func unknownIn(prices table.Table) (count int) {
	for _, price := range prices.Flatten() {
		if math.IsNaN(price) {
			count++
		}
	}
	return count
}

// settle makes do with the prices that an area has stated. The others are then drawn toward those.
func (s *appraising) settle(r *Run, area int) {
	s.Final[area] = true
	s.bound(area, r.Best.EndPrices[area], func(int, int) (bool, bool) { return true, true })
}

// bound takes each known price as a lower bound, an upper one, both or neither. The latest prevails.
func (s *appraising) bound(area int, prices table.Table, sides func(i, t int) (lower, upper bool)) {
	lowest, highest := s.Lowest[area], s.Highest[area]
	for i, row := range prices {
		for t, price := range row {
			lower, upper := sides(i, t)
			if lower && !math.IsNaN(price) {
				lowest[i][t], highest[i][t] = price, max(highest[i][t], price)
			}
			if upper && !math.IsNaN(price) {
				lowest[i][t], highest[i][t] = min(lowest[i][t], price), price
			}
		}
	}
}

// recallsPrices asks for those that were kept back, and reports whether it has opened a round. That takes no worker, but
// only the gateways, without which nothing can be published either. So it is waited for however late it is.
func (b *branch) recallsPrices() bool {
	b.askAside(func(a *area) *pb.Task {
		if !slices.Contains(b.run.Best.KeptBack, a.Index) {
			return nil
		}
		return &pb.Task{Kind: &pb.Task_Appraise{Appraise: &pb.AppraiseTask{Recall: true}}}
	})
	return len(b.Calls) > 0
}

// noteRecall replaces the rounded prices whatever the answer is, since they are no marginal costs.
func (g *agreement) noteRecall(m *market, a *area, answer *pb.Answer) {
	g.EndPrices[a.Index] = m.readEndPrices(a, answer)
	g.KeptBack = slices.DeleteFunc(g.KeptBack, func(area int) bool { return area == a.Index })
}

func (s *appraising) step(b *branch) event {
	r := b.run
	if b.recallsPrices() || s.Joint.goesOn(b) {
		return pending
	}
	for i, a := range b.Market.Areas {
		switch {
		case b.StageRounds > 0:
		case a.Ties == 0 || r.isHeld(i) || b.Market.isJoined(a):
			s.settle(r, i)
		case r.Budget.slowToAppraise(i) || r.twinned(a):
			s.settle(r, i)
			s.Final[i] = unknownIn(r.Best.EndPrices[i]) == 0 // Only a missing price is worth another call.
		}
	}
	if b.StageRounds == 0 || b.StageRounds < mostAppraisals && !(r.Budget.anySlow() && r.Budget.roundTime() >= r.Settings.Time.DearRound) {
		proposals := s.proposals(b)
		b.ask(func(a *area) *pb.Task {
			stated, proposed := r.Best.EndPrices[a.Index].Flatten(), proposals[a.Index].Flatten()
			accepted := slices.EqualFunc(stated, proposed[:len(stated)], func(x, y float64) bool { return r.near(x, y, sameShare) })
			if s.Final[a.Index] || accepted || !r.Budget.affordsAppraisal(a.Index) {
				return nil
			}
			return &pb.Task{ProposedPrices: proposed, Kind: &pb.Task_Appraise{Appraise: &pb.AppraiseTask{}}}
		})
	}
	if len(b.Calls) == 0 {
		return finished
	}
	return pending
}

// proposals gives each zone the price that is nearest to all its ends' ranges together, which is the median of their
// bounds. Pricing's mean decides between equally near ones, as far as the idle ties between zones allow. An end that cannot have that price is proposed its nearest.
func (s *appraising) proposals(b *branch) []table.Table {
	r, m, proposals := b.run, b.Market, table.Each(b.Market.Areas, b.convergedPrices)
	for t, free := range r.Coupling.FreeTies(r.Best.FlowsMW, toleratedMW) {
		zones, scales := r.zones(free, t)
		prices := make([]areaPrice, len(m.Areas))
		for _, zone := range zones {
			var bounds []float64
			sum := 0.0
			for _, n := range zone {
				for i := range m.Areas[n].Ties {
					gross := scales[n] * r.gross(m.Areas[n].Ends[i], t)
					lowest, highest := r.inland(m.Areas[n].Ends[i].Tie, t, s.Lowest[n][i][t]/gross, s.Highest[n][i][t]/gross)
					bounds, sum = append(bounds, lowest, highest), sum+proposals[n][i][t]/gross
				}
			}
			nearest := func(price float64) float64 { return median(append(bounds, price)) }
			common := &zonePrice{nearest(math.Inf(-1)), nearest(2 * sum / float64(len(bounds))), nearest(math.Inf(1))}
			for _, n := range zone {
				prices[n] = areaPrice{common, scales[n]}
			}
		}
		atMiddle := r.fitAcrossIdleTies(prices, free, t)
		for n, a := range m.Areas {
			for i, end := range a.Ends[:a.Ties] {
				price, isIdle := atMiddle[end.Tie]
				if !isIdle {
					price = prices[n].value() * r.gross(end, t)
				}
				if s.Joint != nil && !math.IsNaN(s.Joint.Areas[n].Stated[i][t]) {
					price = s.Joint.Areas[n].Stated[i][t]
				}
				proposals[n][i][t] = table.Clamp(price, s.Lowest[n][i][t], s.Highest[n][i][t])
			}
		}
	}
	return proposals
}

// learn takes an area's whole answer or none of it, since its prices are marginal costs only together.
func (s *appraising) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	r := b.run
	if task.GetAppraise() == nil {
		s.Joint.learn(b, a, task, answer)
		return
	}
	if answer.GetStatus() == pb.Answer_STATUS_SOLVER_FAILED && !r.Budget.slowToAppraise(a.Index) {
		return // The next round asks again.
	}
	if answer.GetStatus() != pb.Answer_STATUS_SOLVED || len(answer.GetEndPrices()) == 0 {
		s.settle(r, a.Index)
		return
	}
	prices, proposed := b.Market.readEndPrices(a, answer), table.Unflatten(task.GetProposedPrices(), len(a.Ends), r.Coupling.Periods)
	if r.Budget.slowToAppraise(a.Index) && unknownIn(prices) > unknownIn(r.Best.EndPrices[a.Index]) {
		s.settle(r, a.Index) // It was called only for those that were missing.
		return
	}
	r.Best.EndPrices[a.Index] = prices
	s.bound(a.Index, prices, func(i, t int) (lower, upper bool) {
		differs := !r.near(prices[i][t], proposed[i][t], sameShare)
		return differs && prices[i][t] > proposed[i][t], differs && prices[i][t] < proposed[i][t]
	})
	if r.Budget.slowToAppraise(a.Index) {
		s.settle(r, a.Index)
	}
}

// near is false if either price is not known. Prices close to zero are measured against a fiftieth of the typical one.
func (r *Run) near(price, other, share float64) bool {
	return math.Abs(price-other) <= share*max(math.Abs(price), math.Abs(other), r.Equilibrium.Market.TypicalPrice/50)
}

// gross is what an area must supply to export one more MW than is agreed at the middle of a tie.
func (r *Run) gross(end coupling.End, t int) float64 {
	if mw := end.Sign * r.Best.FlowsMW[end.Tie][t]; math.Abs(mw) > toleratedMW {
		return 1 + math.Copysign(r.Coupling.Ties[end.Tie].LossFactor/2, mw)
	}
	return 1
}

// zones groups the areas that free ties join. Within a zone the areas' own prices are in proportion to their scales, which differ by
// the losses on the way. Round a loop those may not add up, so the ties that have them come last. An idle one has a range of prices, and joins none.
func (r *Run) zones(free []bool, t int) (zones [][]int, scales []float64) {
	for n := range r.Names {
		zones, scales = append(zones, []int{n}), append(scales, 1)
	}
	for _, lossy := range []bool{false, true} {
		for k, tie := range r.Coupling.RealTies() {
			zoneOf := func(side int) int {
				return slices.IndexFunc(zones, func(zone []int) bool { return slices.Contains(zone, tie.Sides[side].Area) })
			}
			atMiddle := func(side coupling.Side) float64 {
				return scales[side.Area] * r.gross(r.Coupling.Ends[side.Area][side.End], t)
			}
			from, to := zoneOf(0), zoneOf(1)
			if from == to || !free[k] || tie.Reactance != 0 || (tie.LossFactor > 0) != lossy || r.isIdleWithLosses(k, t) {
				continue
			}
			factor := atMiddle(tie.Sides[0]) / atMiddle(tie.Sides[1])
			for _, n := range zones[to] {
				scales[n] *= factor
			}
			from, to = min(from, to), max(from, to)
			zones[from] = append(zones[from], zones[to]...)
			zones = slices.Delete(zones, to, to+1)
		}
	}
	return zones, scales
}

// endPrices are those to publish. A run that has had to end without this stage has no joint dispatch.
func (r *Run) endPrices(side coupling.Side) []float64 {
	if m := r.Equilibrium.Market; !r.Best.Appraised && m.isJoined(m.Areas[side.Area]) {
		return m.unknownPrices(m.Areas[side.Area])[side.End]
	}
	return r.Best.EndPrices[side.Area][side.End]
}

// tiePrices puts the areas' last statements side by side, unaltered.
func (r *Run) tiePrices() map[string]TiePrices {
	ties, prices := r.Coupling.RealTies(), map[string]TiePrices{}
	for _, tie := range ties {
		from, to := tie.Sides[0], tie.Sides[1]
		own := TiePrices{r.endPrices(from), r.endPrices(to), make([]bool, r.Coupling.Periods)}
		for t := range own.Agreed { // Both ends are then from the joint dispatch, however far apart.
			own.Agreed[t] = tie.Reactance != 0 && !math.IsNaN(own.From[t]+own.To[t])
		}
		prices[tie.Name] = own
	}
	for t, isFree := range r.Coupling.FreeTies(r.Best.FlowsMW, toleratedMW) {
		zones, _ := r.zones(isFree, t)
		for _, zone := range zones {
			var free []TiePrices
			for k, tie := range ties {
				if isFree[k] && tie.Reactance == 0 && slices.Contains(zone, tie.Sides[0].Area) {
					free = append(free, prices[tie.Name])
				}
			}
			agreed := !slices.ContainsFunc(free, func(own TiePrices) bool { return !r.near(own.From[t], own.To[t], agreedShare) })
			for _, own := range free {
				own.Agreed[t] = agreed
			}
		}
	}
	return prices
}

// shadowPrices are read off the end prices, so that the two fit each other. A joint dispatch has its own.
func (r *Run) shadowPrices(ends map[string]TiePrices) map[string][]float64 {
	ties, prices := r.Coupling.RealTies(), map[string][]float64{}
	byLimit := r.Best.LimitPrices
	if !slices.ContainsFunc(ties, func(tie coupling.Tie) bool { return tie.Reactance != 0 }) {
		differences := table.Of(len(ties), r.Coupling.Periods, func(k, t int) float64 { return ends[ties[k].Name].To[t] - ends[ties[k].Name].From[t] })
		byLimit = r.Coupling.ShadowPrices(r.Best.FlowsMW, differences)
	} else if byLimit == nil {
		byLimit = everywhere(len(r.Coupling.Limits), r.Coupling.Periods, math.NaN())
	}
	for l, own := range byLimit {
		prices[r.Coupling.Limits[l].Name] = own
	}
	return prices
}
