package method

import (
	"math"
	"math/rand/v2"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// A move is how an attempt departs from the run's best agreement, in a large neighbourhood search (Shaw
// 1998). The areas decide a window of periods afresh, and keep that agreement's unit commitments in all the
// others. Gains in different windows thus add up, where a fresh attempt must be lucky in all of them at once.
type move struct {
	KeptPeriods []uint32
	// Reverser is an area that first reverses one of its larger decisions, or -1. This is a branch of
	// branch and bound, and it is how large units in different areas come to change places.
	Reverser int
	// Plans has a task for each slow area that plans again, now that it can be told what its flows cost the others.
	Plans map[int]storedTask
}

// canMove reports whether there is an agreement to depart from, in which the same areas were slow as are now.
func (r *Run) canMove() bool {
	return r.Best != nil && slices.EqualFunc(r.Best.Areas, r.Equilibrium.Market.Areas, func(then, now *area) bool {
		return then.StandIn == now.StandIn
	})
}

// startMove draws a move, and gives the branch a market that is the equilibrium's inside the window and the
// best agreement's outside.
func startMove(b *branch) {
	r, s := b.run, b.run.Settings.Improve
	random := rand.New(rand.NewPCG(uint64(b.Attempt.Number), 0))
	b.Market = b.Market.with(r.Best.Areas)
	b.Attempt.Move = &move{Reverser: -1, Plans: slowAreasTasks(b)}
	from, until := 0, r.Coupling.Periods
	if len(b.Attempt.Move.Plans) == 0 {
		from, until = r.drawWindow(random)
		if random.Float64() < s.ReverseShare {
			b.Attempt.Move.Reverser = random.IntN(len(r.Names))
		}
	}
	inside := func(t int) bool { return from <= t && t < until }
	for t := range r.Coupling.Periods {
		if !inside(t) {
			b.Attempt.Move.KeptPeriods = append(b.Attempt.Move.KeptPeriods, uint32(t))
		}
	}

	for i, a := range b.Market.Areas {
		relaxed := r.Equilibrium.Market.Areas[i]
		a.Curve = point{
			splice(inside, relaxed.Curve.ExportsMW, a.Latest.ExportsMW),
			splice(inside, relaxed.Curve.Multipliers, a.Curve.Multipliers),
		}
		a.Penalty, a.Firmness = relaxed.Penalty, relaxed.Firmness
		b.Market.rescale(a, func(t int) float64 {
			if inside(t) {
				return 1
			}
			return s.KeptStiffness
		})
	}
}

// slowAreasTasks has a lone slow area plan again in the main branch. The other branches meanwhile look for
// gains around its old plan.
func slowAreasTasks(b *branch) map[int]storedTask {
	tasks := map[int]storedTask{}
	for _, a := range b.Market.Areas {
		alone := b.Market.every(func(other *area) bool { return other == a || called(other) })
		if b.isMain() && alone && a.Pinned && !a.IntegerOnly && !a.meshed() {
			noPremiums := make([]float64, len(a.Ends)*b.run.Coupling.Periods)
			plan := &pb.PlanTask{Terms: b.Market.planTerms(a), Premiums: noPremiums, SameBound: true}
			tasks[a.Index] = storedTask{&pb.Task{Kind: &pb.Task_Plan{Plan: plan}}}
		}
	}
	return tasks
}

// learnPlan pins the flows to a slow area's new plan.
func (m *market) learnPlan(a *area, answer *pb.Answer) {
	multipliers := a.Latest.Multipliers
	m.record(a, answer)
	a.Latest.Multipliers, a.Confirmed = multipliers, answer.GetStatus() == pb.Answer_STATUS_SOLVED
}

// drawWindow chooses the periods of a move.
func (r *Run) drawWindow(random *rand.Rand) (from, until int) {
	s, periods := r.Settings.Improve, r.Coupling.Periods
	if random.Float64() < s.WholeShare {
		return 0, periods
	}
	middle := r.drawPeriod(random, r.Equilibrium.Market.valuation)
	return r.windowAbout(middle, 1+int(float64(periods)*(s.ShortestWindow+random.Float64()*(s.LongestWindow-s.ShortestWindow))))
}

// drawPeriod more often gives one in which the best agreement is far from the relaxation.
func (r *Run) drawPeriod(random *rand.Rand, valuation func(multiplier float64) float64) int {
	// The least of exponential times that are divided by weights is drawn in proportion to its weight.
	period, least := random.IntN(r.Coupling.Periods), math.Inf(1)
	for t := range r.Coupling.Periods {
		if time := random.ExpFloat64() / math.Pow(r.departure(t, valuation), r.Settings.Improve.Focus); time < least {
			period, least = t, time
		}
	}
	return period
}

func (r *Run) windowAbout(middle, length int) (from, until int) {
	length = min(length, r.Coupling.Periods)
	from = min(max(middle-length/2, 0), r.Coupling.Periods-length)
	return from, from + length
}

// departure values the difference between the net exports of the best agreement and of the relaxation.
func (r *Run) departure(t int, valuation func(multiplier float64) float64) (value float64) {
	m := r.Equilibrium.Market
	for i, a := range m.Areas {
		price := valuation(a.Terms.Multipliers.Net(t) / float64(max(a.Ties, 1)))
		value += price * math.Abs(r.Best.Areas[i].Latest.ExportsMW.Net(t)-a.Terms.ExportsMW.Net(t))
	}
	return value
}

// splice takes the periods inside a window from one table, and the rest from another.
func splice(inside func(t int) bool, within, without table.Table) table.Table {
	return without.Map(func(i, t int) float64 {
		if inside(t) {
			return within[i][t]
		}
		return without[i][t]
	})
}

// outdone reports whether the gap of a move, or of a first attempt that others have overtaken, is already wider
// than the best agreement's. To fix more units and to close the mismatch will hardly make it narrower.
func outdone(b *branch) bool {
	return (b.Attempt.Move != nil || b.Attempt.Number == 0 && b.run.Best != nil && !b.run.Best.Held) && b.Market.gap() > b.run.Settings.Improve.Cutoff*b.run.Best.Score
}
