package method

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// scouting is an attempt for areas whose units are so large that no price leads them to fit together. It uses no relaxation. In each
// round the areas decide all their units afresh, under a premium that pays for starting one but not for shedding load. A miss then shows a hole
// in the area's reach, and the next flows are the cheapest that avoid all known holes. Once all areas meet a period's flows, those
// take a few shrinking steps toward the areas that have the lower marginal costs. journal/scouting.md has the measurements.
type scouting struct {
	Seed int
	// FarthestMW is as far as it looks for an area's reach.
	FarthestMW float64
	// Curves and Reaches are by area, and the latter then by period.
	Curves  []coupling.Curve
	Reaches [][]reach
	// AtEdge says, likewise, that the area's latest plan borders on a hole.
	AtEdge [][]bool
	// LeastHoleMW is how wide a hole is taken to be at least. No area starts a unit to avoid a small miss.
	LeastHoleMW float64
	// Order is that in which the periods choose their flows.
	Order []int
	// By period: the premium in usual prices, the steps that are left, and the rounds since it was last closed or its premium rose.
	Premiums      []float64
	Steps, Misses []int
	// Says counts the rounds after which all areas had answered for the same flows, and Waited the others since the last of those.
	Says, Waited int
}

// A marginal cost that has this share of the premium in it is that of the edge of a hole, and not a unit's.
const edgeShare = 0.9

// scouts takes turns with the moves, which are better at the last per cent. The first attempts that run side by side are half of each kind.
func (r *Run) scouts() bool {
	most := r.Settings.Scout.InARow
	if 2*r.Search.Scouts <= r.Settings.Improve.SideAttempts+1 {
		most = min(most, 1)
	}
	hopeful := r.Search.VainScouts < len(r.Names)*r.Settings.Offers.FailuresAnArea
	return r.canScout() && !r.scoutingWaits() && (r.nobodyMoves() || r.Search.ScoutsInARow < most && (r.Best == nil || hopeful && r.worthScouting()))
}

// nobodyMoves reports whether no area would choose other units in a move. Only scouting can then better an agreement.
func (r *Run) nobodyMoves() bool {
	return r.Best != nil && r.Equilibrium.Market.every(func(a *area) bool { return r.twinned(a) || r.slowToDecide(a) || r.isHeld(a.Index) })
}

// worthScouting lets the moves have half of the run's patience first where a price spike is the only sign of holes. Their rounds are far cheaper.
func (r *Run) worthScouting() bool {
	return !r.gapIsKnown() || r.gapIsGross() || r.doubtful() && r.Search.VainRounds >= r.patience()/2
}

// scoutingWaits lets the moves go first where they are far quicker, since a run whose attempts do not end is refused.
func (r *Run) scoutingWaits() bool { return r.Search.ScoutingDrags && r.Withholds() }

// canScout is false if ties have reactances, since a reach knows nothing of the loop law.
func (r *Run) canScout() bool {
	return r.Settings.Scout.InARow > 0 && r.Attempts > 0 && r.Equilibrium.Converged && !r.Coupling.Meshed() && len(r.Coupling.Ties) > 0 && len(r.Names) <= r.Settings.Offers.MostAreas
}

// startScouting begins at the relaxation's flows within a window, and at the best agreement's outside it. Later attempts
// draw each area's price and slope, and so come upon other holes from other sides.
func startScouting(b *branch) stage {
	r, m, s := b.run, b.Market, b.run.Settings.Scout
	r.Search.Scouts++
	r.Search.ScoutsInARow++
	r.Search.VainScouts++
	random, periods, first := rand.New(rand.NewPCG(uint64(r.Search.Scouts), 4)), r.Coupling.Periods, r.Search.Scouts == 1
	inside, premium, spread := r.scoutingWindow(random, first), s.MostPremium, 0.0
	if !first {
		premium, spread = logUniform(random, s.LeastPremium, s.MostPremium), logUniform(random, s.LeastSpread, s.MostSpread)
	}
	tradeMW := max(r.largestTradeMW(), r.Search.LargestPlanMW)
	next := &scouting{Seed: r.Search.Scouts, FarthestMW: s.Farthest * tradeMW, Premiums: slices.Repeat([]float64{premium}, periods), Steps: make([]int, periods), Misses: make([]int, periods), Order: random.Perm(periods)}
	next.LeastHoleMW = tradeMW * logUniform(random, s.LeastHole, s.MostHole)
	b.Attempt.Fixed, b.Attempt.Scouted = m.copy().Areas, true
	for _, a := range m.Areas {
		shift, slope := spread*random.NormFloat64()*m.TypicalPrice, logUniform(random, 0.5, 2)*m.TypicalPrice/tradeMW
		multipliers := a.Terms.Multipliers
		if spread > 1 {
			multipliers = multipliers.Map(func(int, int) float64 { return -m.TypicalPrice })
		}
		next.Curves = append(next.Curves, coupling.Curve{
			ExportsMW:   a.Terms.ExportsMW,
			Multipliers: multipliers.Map(func(i, t int) float64 { return multipliers[i][t] + shift }),
			Net:         slices.Repeat([]float64{slope}, periods),
		})
		next.Reaches, next.AtEdge = append(next.Reaches, make([]reach, periods)), append(next.AtEdge, make([]bool, periods))
		a.Confirmed, a.Shortfall = false, nil
	}
	presumeSlowAreas(b)
	if r.Chart == nil {
		r.Chart = table.Each(m.Areas, func(*area) []reach { return slices.Repeat([]reach{{{-largestNumber, largestNumber}}}, periods) })
	}
	charted := random.IntN(3) > 0 // Minimum times make some holes depend on the other periods' targets.
	for t := range periods {
		next.forgetHoles(t)
		for i := 0; charted && i < len(m.Areas); i++ {
			next.Reaches[i][t] = r.Chart[i][t].without(-next.FarthestMW, math.Inf(-1)).without(next.FarthestMW, math.Inf(1))
		}
		if next.Steps[t] = s.Steps; !inside(t) {
			next.rest(m, r.Best.FlowsMW, t)
		}
	}
	return next
}

func logUniform(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

// largestTradeMW is the largest net export in the relaxation or the best agreement. It stands for the size of a unit, which is private.
func (r *Run) largestTradeMW() float64 {
	largest := toleratedMW
	for _, a := range slices.Concat(cmp.Or(r.Best, &agreement{}).Areas, r.Equilibrium.Market.Areas) {
		for t := range r.Coupling.Periods {
			largest = max(largest, math.Abs(a.Terms.ExportsMW[:a.Ties].Net(t)), r.Equilibrium.Market.leastTradeMW(a))
		}
	}
	return largest
}

// scoutingWindow is the whole horizon at first.
func (r *Run) scoutingWindow(random *rand.Rand, first bool) (inside func(t int) bool) {
	if first || !r.canMove() {
		return func(int) bool { return true }
	}
	from, until := r.drawWindow(random, 1)
	if random.IntN(3) > 0 { // The dearest period need not be far from the relaxation.
		periods, length := random.Perm(r.Coupling.Periods), until-from
		spiked := slices.IndexFunc(periods[:(len(periods)+1)/2], func(t int) bool {
			return slices.ContainsFunc(r.Best.Areas, func(a *area) bool { return len(a.MarginalCosts) > 0 && r.isSpike(a.MarginalCosts[0][t]) })
		})
		from = min(max(periods[max(spiked, 0)]-random.IntN(length), 0), len(periods)-length)
		until = from + length
	}
	return func(t int) bool { return from <= t && t < until }
}

func (s *scouting) step(b *branch) event {
	r, m, settings := b.run, b.Market, b.run.Settings.Scout
	mostSays := settings.MostSays
	if m.some(r.slowToDecide) {
		mostSays = settings.MostSlowSays
	}
	if b.StageRounds > 0 && s.Waited == 0 {
		s.Says++
		last := s.Says >= mostSays || r.converged() && r.exhausted()
		agreed := m.every(confirmed) && (openMW(m) == 0 || last && m.mismatchMW() <= toleratedMW) && r.consider(b, m)
		switch {
		case b.Stage == nil: // The run has started over.
			return pending
		case agreed && (last || slices.Max(s.Steps) == 0 || r.goodEnough()):
			return finished
		case last:
			return stuck
		}
		r.Search.ScoutingDrags = r.Search.ScoutingDrags || r.Withholds() && r.Budget.scoutingDrags()
		if r.scoutingWaits() {
			b.Attempt.Improving = b.Attempt.Improving && b.Attempt.Gained // To be cut short shows nothing.
			return stuck
		}
		s.descend(m, s.Says >= mostSays*2/3)
	}
	m.setFlows(s.nextFlows(b))
	taskFor := func(a *area) *pb.Task { return s.task(b, a) }
	if s.Waited++; m.some(r.slowToDecide) && s.Waited <= settings.MostMisses { // It waits until the others have found flows that suit them.
		b.askOnly(func(a *area) bool { return !r.slowToDecide(a) }, taskFor)
	}
	if len(b.Calls) == 0 {
		s.Waited = 0
		b.ask(taskFor)
	}
	return pending
}

// descend takes a step in each period that is closed.
func (s *scouting) descend(m *market, ending bool) {
	for t := range s.Steps {
		if m.shortIn(t) || m.some(func(a *area) bool { return a.missedMW(t) > firmMW }) {
			if s.Misses[t]++; s.Misses[t] > m.settings.Scout.MostMisses {
				s.raisePremium(m, t)
			}
			continue
		}
		if s.Misses[t] = 0; s.Steps[t] <= 1 || ending {
			s.rest(m, m.FlowsMW, t)
			continue
		}
		s.Steps[t]--
		for i, a := range m.Areas {
			c, now := &s.Curves[i], func(period int) bool { return period == t }
			if c.ExportsMW = splice(now, a.Terms.ExportsMW, c.ExportsMW); !s.AtEdge[i][t] {
				c.Multipliers = splice(now, a.MarginalCosts, c.Multipliers)
			}
			if s.Steps[t] < m.settings.Scout.Steps-1 {
				c.Net[t] *= 2
			}
		}
	}
}

func (a *area) missedMW(t int) (mw float64) {
	for i := range a.Ties {
		mw = max(mw, math.Abs(a.offTargetMW(i, t)))
	}
	return mw
}

// rest leaves a period at some flows, unless a hole or a ramp moves them.
func (s *scouting) rest(m *market, flowsMW table.Table, t int) {
	s.Steps[t] = 0
	s.anchor(m, flowsMW, t)
}

// anchor has the curves of a period meet at some flows.
func (s *scouting) anchor(m *market, flowsMW table.Table, t int) {
	for i, a := range m.Areas {
		c, now := &s.Curves[i], func(period int) bool { return period == t }
		c.ExportsMW = splice(now, m.coupling.Exports(i, flowsMW), c.ExportsMW)
		c.Multipliers = splice(now, table.Of(a.Ties, len(s.Steps), func(int, int) float64 { return -m.TypicalPrice }), c.Multipliers)
	}
}

// raisePremium is for a period in which no flows suit all areas. What was not worth the old premium may be worth the new one.
func (s *scouting) raisePremium(m *market, t int) {
	s.Premiums[t], s.Misses[t] = s.Premiums[t]*m.settings.Scout.PremiumGrowth, 0
	s.forgetHoles(t)
}

func (s *scouting) forgetHoles(t int) {
	for _, own := range s.Reaches {
		own[t] = reach{{-s.FarthestMW, s.FarthestMW}}
	}
}

func (s *scouting) task(b *branch, a *area) *pb.Task {
	if a.Confirmed && a.within(firmMW) {
		return nil
	}
	m, converged := b.Market, b.run.Equilibrium.Market.Areas[a.Index].Curve.Multipliers
	premiums := converged.Map(func(_, t int) float64 {
		return min(s.Premiums[t]*m.usualPrice(a, converged, t), mostPremium*m.TypicalPrice)
	})
	return b.confirmTask(a, &pb.ConfirmTask{
		TargetsMw: a.Terms.ExportsMW.Flatten(), Multipliers: converged.Flatten(), Premiums: premiums.Flatten(),
		Afresh: true, MarginPeriods: m.settings.Confirm.MarginPeriods[0], Seed: uint32(s.Seed),
	})
}

// learn sees no hole where only a ramp has kept the area from its targets, as its marginal costs then show.
func (s *scouting) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	m, asked := b.Market, b.Market.readPoint(a, task.GetConfirm().GetTargetsMw(), task.GetConfirm().GetMultipliers())
	premiums := table.Unflatten(task.GetConfirm().GetPremiums(), a.Ties, len(s.Steps))
	m.recordPlan(a, task, answer)
	for t, known := range s.Reaches[a.Index] {
		atEdge, ramps := false, false
		for i, end := range a.Ends {
			atEdge = atEdge || math.Abs(a.MarginalCosts[i][t]-asked.Multipliers[i][t]) > edgeShare*premiums[i][t]
			ramps = ramps || hasRamp(m.coupling.Ties[end.Tie])
		}
		targetMW, planMW := suppliedMW(m.coupling, a.Index, asked.ExportsMW, t), suppliedMW(m.coupling, a.Index, a.Latest.ExportsMW, t)
		if math.Abs(planMW) > math.Abs(targetMW)+toleratedMW {
			b.run.Search.LargestPlanMW = max(b.run.Search.LargestPlanMW, math.Abs(planMW))
		}
		// Nothing is nearer to the target than the plan, on either side.
		widthMW := math.Copysign(max(2*math.Abs(targetMW-planMW), s.LeastHoleMW), targetMW-planMW)
		if known.endsAt(planMW) { // It has come back to the same edge.
			widthMW *= 2
		}
		switch {
		case a.shortIn(t):
			known = known.without(planMW-math.Copysign(s.LeastHoleMW, widthMW), planMW+widthMW)
		case math.Abs(targetMW-planMW) > firmMW && (atEdge || !ramps):
			known = known.without(planMW, planMW+widthMW).with(planMW)
			if settings := m.settings.Scout; s.Premiums[t] >= settings.ChartedPremium {
				charted := &b.run.Chart[a.Index][t]
				*charted = charted.without(planMW, 2*targetMW-planMW).with(planMW)
			}
		default:
			known = known.with(planMW)
		}
		s.Reaches[a.Index][t], s.AtEdge[a.Index][t] = known, atEdge
	}
}

// scoutedNearTheBest reports whether the areas can settle the flows of such an agreement, and it might then be the best.
func scoutedNearTheBest(b *branch) bool {
	r := b.run
	return !b.Market.some(r.plansWhole) && b.Market.gap() < r.Settings.Scout.SettledGaps*r.cutoff() && r.Budget.affords(2*r.Settings.Settle.MostRounds)
}
