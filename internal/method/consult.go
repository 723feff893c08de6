package method

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// A move takes dozens of rounds, which a slow area or an engine cannot afford. But the others cannot mend a wrong unit commitment of
// theirs. So in some attempts a sketch of such an area answers the rounds, and the area is consulted once, at the end: it decides all its
// units afresh for the flows that the others have chosen. They then follow its plan if they can. Where it has missed a target, its
// sketch gains a wall, and the branch's next attempt makes the same move again. journal/when-to-stop.md has the measurements.

// A consultation is what such attempts on one move have in common.
type consultation struct {
	// Seed draws the move, and Tries counts the earlier attempts at it.
	Seed, Tries int
	Sketches    map[int]*sketch // by area
	// Missed says that a sketch has gained a wall in this attempt.
	Missed bool
	// Breaches counts the times that a wall has been turned round.
	Breaches int
}

// A sketch is a guess at an area's supply: a straight line through a point, between two walls on its net export in each period.
type sketch struct {
	Through               point
	Slopes, LowMW, HighMW []float64
	// Pressures say by how much the others' price passed its own at a wall, in its latest answer. They are positive at the high one.
	Pressures []float64
	// Forced is 1 in a period in which the area is to export at least its target whatever that takes, and -1 for at most.
	// PassedMW is the net export that it is then to get past.
	Forced, PassedMW []float64
}

// consulted reports whether an area decides its units in whole plans only.
func (r *Run) consulted(a *area) bool {
	return (a.StandIn || banded(a) || r.twinned(a)) && a.Ties > 0 && !r.isHeld(a.Index)
}

// slowToDecide reports whether each of those plans is a long wait.
func (r *Run) slowToDecide(a *area) bool {
	return r.consulted(a) && (r.Budget.dearToCall(a.Index) || r.Twins[a.Index].Call > r.Settings.SlowAreas.BriefCall)
}

// consults leaves every other branch to the moves of the quick areas, for as long as those gain anything. The main branch may be the
// only one with workers. It begins with moves if bands can follow them, and the gap is not gross.
func (b *branch) consults() bool {
	r := b.run
	spent := r.Best != nil && (r.Attempts-r.Search.LastGainAt > r.Settings.Improve.DoubtfulAttempts || nobodyFixes(b) || onlyWholePlans(b) || r.usesTwins())
	waits := b.isMain() && r.Best != nil && b.Market.some(banded) && !r.gapIsGross() && r.Search.VainRounds < r.patience()/2
	return b.Attempt.Number > 0 && b.Market.some(r.consulted) && (b.Number%2 == 0 && r.affordsConsulting() && !waits || spent)
}

// startConsulting goes on from the branch's last attempt if that has shown a wall.
func startConsulting(b *branch, last *consultation) stage {
	r, c := b.run, &consultation{Seed: b.Attempt.Number, Sketches: map[int]*sketch{}}
	if last != nil && last.Missed && last.Tries-last.Breaches+1 < r.Settings.Consult.MostTries {
		c = &consultation{Seed: last.Seed, Tries: last.Tries + 1, Breaches: last.Breaches, Sketches: last.Sketches}
	}
	b.Attempt.Consulting = c
	next, random := startDiving(b), rand.New(rand.NewPCG(uint64(c.Seed), 2))
	for _, a := range b.Market.chosen(r.consulted) {
		if c.Sketches[a.Index] == nil {
			c.Sketches[a.Index] = b.drawSketch(a, random)
		}
		a.Sketched, a.StandIn, a.Pinned, a.Confirmed, a.Band.Followed = true, false, false, false, false
		a.Curve = c.Sketches[a.Index].Through
	}
	// Under pricing's weights, which suit flat costs, the prices would take dozens of rounds to answer a wall.
	leastWeight := r.Settings.Consult.Stiffness * b.Market.TypicalPrice / r.largestTradeMW()
	for _, a := range b.Market.Areas {
		b.Market.rescale(a, func(t int) float64 { return max(leastWeight/a.Penalty.Net[t], 1) })
	}
	return next
}

// drawSketch passes through the area's plan in the best agreement or, within the move's window, perhaps through its answer to the
// converged prices. If the area is to reverse a decision, a wall keeps it well away from that.
func (b *branch) drawSketch(a *area, random *rand.Rand) *sketch {
	r, s, m := b.run, b.run.Settings.Consult, b.Market
	priced, move := r.Equilibrium.Market.Areas[a.Index], cmp.Or(b.Attempt.Move, &move{})
	inside := func(t int) bool { return !slices.Contains(move.KeptPeriods, uint32(t)) }
	periods := r.Coupling.Periods
	k := &sketch{Through: point{a.Latest.ExportsMW, priced.Curve.Multipliers}, Pressures: make([]float64, periods), Forced: make([]float64, periods)}
	if random.Float64() < s.PricedShare {
		k.Through.ExportsMW = splice(inside, priced.Latest.ExportsMW, a.Latest.ExportsMW)
	} else if a.MarginalCosts != nil && !a.meshed() {
		k.Through.Multipliers = a.MarginalCosts.Map(func(i, t int) float64 { // At a step in its costs they may be as large as the premium was.
			own := priced.Curve.Multipliers[i][t]
			return table.Clamp(a.MarginalCosts[i][t], min(own, 0)-m.TypicalPrice, max(own, 0))
		})
	}
	reverses := random.Float64() < s.ReverseShare/float64(len(r.Equilibrium.Market.chosen(r.consulted)))
	tradeMW, walled := r.largestTradeMW(), random.Float64() < s.WalledShare
	reachMW, jumpMW := tradeMW*logUniform(random, s.LeastReach, s.MostReach), math.Copysign(tradeMW*logUniform(random, s.LeastJump, s.MostJump), random.NormFloat64())
	for t, multiplier := range priced.Curve.Multipliers[0] {
		if inside(t) && r.isSpike(multiplier) { // An engine's rounds may have climbed to that price without ever starting its next unit.
			jumpMW = math.Copysign(jumpMW, -multiplier)
		}
	}
	for t := range r.Coupling.Periods {
		lowMW, highMW, netMW := math.Inf(-1), math.Inf(1), k.Through.ExportsMW[:a.Ties].Net(t)
		leastMW, mostMW := m.netRangeMW(a, t)
		switch {
		case reverses && inside(t) && jumpMW > 0:
			lowMW, k.Forced[t] = min(netMW+jumpMW, mostMW), 1
		case reverses && inside(t):
			highMW, k.Forced[t] = max(netMW+jumpMW, leastMW), -1
		case walled:
			lowMW, highMW = r.Stops[a.Index].around(netMW, t)
		}
		k.LowMW, k.HighMW, k.PassedMW = append(k.LowMW, lowMW), append(k.HighMW, highMW), append(k.PassedMW, netMW)
		k.Slopes = append(k.Slopes, m.usualPrice(a, k.Through.Multipliers, t)/reachMW)
	}
	return k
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

// netRangeMW is what the limits of an area's ties allow its net export.
func (m *market) netRangeMW(a *area, t int) (lowMW, highMW float64) {
	for _, end := range a.Ends[:a.Ties] {
		tie := m.coupling.Ties[end.Tie]
		lowMW += min(end.Sign*tie.LowMW[t], end.Sign*tie.HighMW[t])
		highMW += max(end.Sign*tie.LowMW[t], end.Sign*tie.HighMW[t])
	}
	return lowMW, highMW
}

// answerForSketches closes the calls to sketched areas in a round that has just been opened. Their residuals count as zero,
// so that an attempt is given up only for what the others lose.
func (b *branch) answerForSketches() {
	for _, a := range b.Market.Areas {
		if open := b.Calls[a.Index]; open != nil && a.Sketched {
			delete(b.Calls, a.Index)
			k, task, answer := b.Attempt.Consulting.Sketches[a.Index], open.Task.task, a.Latest
			if task.GetConfirm() == nil {
				answer = k.answer(a, b.run.Settings.SlowAreas.SplitShare)
			} else {
				answer.ExportsMW = a.withNetOf(a.Terms.ExportsMW, func(t int) float64 { return table.Clamp(a.Terms.ExportsMW[:a.Ties].Net(t), k.LowMW[t], k.HighMW[t]) })
			}
			a.Residual, a.Refinement = min(a.Residual, 0), 0
			b.learn(a, task, &pb.Answer{Status: pb.Answer_STATUS_SOLVED, ExportsMw: answer.ExportsMW.Flatten(), Multipliers: answer.Multipliers.Flatten()})
		}
	}
}

// answer minimises the sketch's cost under the area's terms. Each row has a share of the slope of the net export.
func (k *sketch) answer(a *area, splitShare float64) point {
	weights, targetsMW := a.weights(), a.Terms.ExportsMW
	give := func(i, t int) float64 { return 1 / (splitShare*k.Slopes[t] + weights[i][t]) }
	exportsMW := targetsMW.Map(func(i, t int) float64 { // if the net export had no slope and no weight
		gain := a.Terms.Multipliers[i][t] - k.Through.Multipliers[i][t]
		return give(i, t) * (splitShare*k.Slopes[t]*k.Through.ExportsMW[i][t] + weights[i][t]*targetsMW[i][t] - gain)
	})
	for t, slope := range k.Slopes {
		gives, freeMW, weight := 0.0, exportsMW[:a.Ties].Net(t), a.Penalty.Net[t]
		for i := range a.Ties {
			gives += give(i, t)
		}
		netMW := (freeMW + gives*(slope*k.Through.ExportsMW[:a.Ties].Net(t)+weight*targetsMW[:a.Ties].Net(t))) / (1 + gives*(slope+weight))
		walledMW := table.Clamp(netMW, k.LowMW[t], k.HighMW[t])
		k.Pressures[t] = (netMW - walledMW) * (1/gives + slope + weight)
		for i := range a.Ties {
			exportsMW[i][t] += give(i, t) / gives * (walledMW - freeMW)
		}
	}
	offMW := exportsMW.Minus(targetsMW)
	return point{exportsMW, offMW.Map(func(i, t int) float64 {
		multiplier := a.Terms.Multipliers[i][t] + weights[i][t]*offMW[i][t]
		if i < a.Ties {
			multiplier += a.Penalty.Net[t] * offMW[:a.Ties].Net(t)
		}
		return multiplier
	})}
}

// breach may turn round the wall on which the others press hardest, and reports whether it has. Beyond a wall there is often
// another unit commitment, which a small miss would never be worth, but which the others need.
func (c *consultation) breach(b *branch) bool {
	r, s, m := b.run, b.run.Settings.Consult, b.Market
	var dearest *area
	random := rand.New(rand.NewPCG(uint64(b.Attempt.Number), 3))
	period, pressure, retries := 0, 0.0, random.Float64() < s.RetryShare
	for _, a := range m.chosen(sketched) {
		k := c.Sketches[a.Index]
		for t, own := range k.Pressures {
			if k.Forced[t] == 0 && math.Abs(own) > math.Abs(pressure) && (retries || !r.Stops[a.Index].isFinal(k.wallMW(t, own), t)) {
				dearest, period, pressure = a, t, own
			}
		}
	}
	chance := min(s.MostBreaching, math.Sqrt(math.Abs(pressure)/(r.Settings.Fix.TemperedPrices*m.TypicalPrice)))
	if dearest == nil || c.Breaches >= s.MostTries || random.Float64() >= chance {
		return false
	}
	k, pastMW := c.Sketches[dearest.Index], r.largestTradeMW()*logUniform(random, s.LeastBreach, s.MostBreach)
	k.PassedMW[period] = k.wallMW(period, pressure)
	if leastMW, mostMW := m.netRangeMW(dearest, period); pressure > 0 {
		k.LowMW[period], k.HighMW[period], k.Forced[period] = min(k.HighMW[period]+pastMW, mostMW), math.Inf(1), 1
	} else {
		k.LowMW[period], k.HighMW[period], k.Forced[period] = math.Inf(-1), max(k.LowMW[period]-pastMW, leastMW), -1
	}
	c.Breaches, c.Missed = c.Breaches+1, true
	return true
}

func sketched(a *area) bool { return a.Sketched }

// consult calls the areas themselves, once the others have agreed with their sketches. No call is spent on a question that they have had before.
func (c *confirming) consult(b *branch) event {
	r, m, consulting := b.run, b.Market, b.Attempt.Consulting
	question, stepMW := fnv.New64(), r.Settings.Consult.LeastBreach*r.largestTradeMW()/2
	for _, a := range m.chosen(sketched) {
		for t, forced := range consulting.Sketches[a.Index].Forced {
			fmt.Fprintln(question, int(math.Round(a.Terms.ExportsMW[:a.Ties].Net(t)/stepMW)), forced)
		}
	}
	if outdone(b) || slices.Contains(r.Search.Asked, question.Sum64()) {
		return stuck
	}
	r.Search.Asked = append(r.Search.Asked, question.Sum64())
	for _, a := range m.chosen(sketched) {
		a.Sketched, a.StandIn, a.Pinned, a.Confirmed = false, b.run.Equilibrium.Market.Areas[a.Index].StandIn, true, false
	}
	c.Pump, b.StageRounds = startPump(b), 0
	b.askOnly(func(a *area) bool { return consulting.Sketches[a.Index] != nil }, func(a *area) *pb.Task {
		return consulting.Sketches[a.Index].task(b, a)
	})
	return pending
}

// task puts a moderate premium on any miss, except in a forced period, where one side is dear and the other nearly free.
func (k *sketch) task(b *branch, a *area) *pb.Task {
	s, converged := b.run.Settings.Consult, b.run.Equilibrium.Market.Areas[a.Index].Curve.Multipliers
	side := func(i, t int, sign float64) float64 {
		premium := s.Premium
		if i >= a.Ties {
			premium *= b.run.Settings.Kirchhoff.PremiumShare
		} else if k.Forced[t] == sign {
			premium = 1
		} else if k.Forced[t] == -sign {
			premium = s.ForcingPremium
		}
		return premium * (b.Market.TypicalPrice + b.run.Settings.Confirm.OwnPriceShare*math.Abs(converged[i][t]))
	}
	return b.confirmTask(a, &pb.ConfirmTask{
		TargetsMw:   a.Terms.ExportsMW.Flatten(),
		Multipliers: converged.Map(func(i, t int) float64 { return converged[i][t] + (side(i, t, 1)-side(i, t, -1))/2 }).Flatten(),
		Premiums:    converged.Map(func(i, t int) float64 { return (side(i, t, 1) + side(i, t, -1)) / 2 }).Flatten(),
		Afresh:      true, Exact: true, MarginPeriods: b.run.Settings.Confirm.MarginPeriods[0], Seed: uint32(b.Attempt.seed()),
	})
}

// learn puts a wall wherever the area's plan has missed its net target, or has got past a wall only by shedding load.
func (c *consultation) learn(r *Run, a *area) {
	k := c.Sketches[a.Index]
	for t, forced := range k.Forced {
		netMW, targetMW := a.Latest.ExportsMW[:a.Ties].Net(t), a.Terms.ExportsMW[:a.Ties].Net(t)
		if forced != 0 && (forced*(targetMW-netMW) > toleratedMW || r.isSpike(a.MarginalCosts[0][t])) {
			k.LowMW[t], k.HighMW[t], k.Forced[t], c.Missed = math.Inf(-1), math.Inf(1), 0, true
			k.putWall(t, forced, k.PassedMW[t])
			r.Stops[a.Index].noteFinal(k.PassedMW[t], t)
		} else if math.Abs(targetMW-netMW) > toleratedMW {
			k.putWall(t, targetMW-netMW, netMW)
			c.Missed = true
		}
	}
}

// wallMW and putWall take a positive side for the high wall.
func (k *sketch) wallMW(t int, side float64) float64 {
	if side > 0 {
		return k.HighMW[t]
	}
	return k.LowMW[t]
}

func (k *sketch) putWall(t int, side, netMW float64) {
	if netMW < k.LowMW[t] || netMW > k.HighMW[t] {
		k.LowMW[t], k.HighMW[t] = math.Inf(-1), math.Inf(1)
	}
	if side > 0 {
		k.HighMW[t] = netMW
	} else {
		k.LowMW[t] = netMW
	}
}

// stops has, for each period, the last few net exports at which an area's whole plans have stopped short of a target.
type stops [][]stop

type stop struct {
	NetMW float64
	// Below says that the target was higher. Firm says that the area has paid a premium to stop there, or has done so twice.
	Below, Firm bool
	// Final says that no premium has taken it further, short of shedding load.
	Final bool
}

// noteStops takes in a whole plan.
func (r *Run) noteStops(a *area, exportsMW table.Table, firm bool) {
	const mostStops = 6
	if r.Stops[a.Index] == nil {
		r.Stops[a.Index] = make(stops, r.Coupling.Periods)
	}
	for t, known := range r.Stops[a.Index] {
		netMW, targetMW := exportsMW[:a.Ties].Net(t), a.Terms.ExportsMW[:a.Ties].Net(t)
		same := slices.IndexFunc(known, func(s stop) bool { return math.Abs(s.NetMW-netMW) <= toleratedMW/2 && s.Below == (netMW < targetMW) })
		switch {
		case math.Abs(netMW-targetMW) <= toleratedMW:
		case same >= 0:
			known[same].Firm = true
		default:
			if len(known) == mostStops {
				oldest := max(slices.IndexFunc(known, func(s stop) bool { return !s.Firm }), 0)
				known = slices.Delete(known, oldest, oldest+1)
			}
			r.Stops[a.Index][t] = append(known, stop{NetMW: netMW, Below: netMW < targetMW, Firm: firm})
		}
	}
}

// around returns the nearest firm stops on either side of a net export.
func (s stops) around(netMW float64, t int) (lowMW, highMW float64) {
	lowMW, highMW = math.Inf(-1), math.Inf(1)
	for n := 0; s != nil && n < len(s[t]); n++ {
		if own := s[t][n]; own.Firm && own.Below && own.NetMW >= netMW-toleratedMW {
			highMW = min(highMW, own.NetMW)
		} else if own.Firm && !own.Below && own.NetMW <= netMW+toleratedMW {
			lowMW = max(lowMW, own.NetMW)
		}
	}
	return min(lowMW, highMW), highMW
}

func (s stops) noteFinal(netMW float64, t int) {
	for n, own := range s[t] {
		s[t][n].Final = own.Final || math.Abs(own.NetMW-netMW) <= toleratedMW
	}
}

func (s stops) isFinal(netMW float64, t int) bool {
	return s != nil && slices.ContainsFunc(s[t], func(own stop) bool { return own.Final && math.Abs(own.NetMW-netMW) <= toleratedMW })
}
