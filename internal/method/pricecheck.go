package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// Beside a slow area, pricing ends against a stand-in, and the area's real costs at its last targets may be far from the price.
// Those targets balance, so the true price of a zone lies between its areas' relaxed marginal costs there. If all of these are
// far from the published price on the same side, that price is wrong. One cost alone shows nothing, since it may be beyond a step.

// A priceCheck asks for those costs once the run has its last agreement, so that it can change no schedule. The quick areas are
// asked first, and a slow one only if they leave its price in doubt. The run does without any answer that fails or is late.
type priceCheck struct {
	SlowAreasAsked bool
}

// checkPrices takes up a main branch that has ended, if the run has a slow area's prices to publish and the time to check them.
func (r *Run) checkPrices(main *branch) {
	if r.Failure != nil || !r.canPublish() || r.Equilibrium.RelaxedCosts != nil || r.Coupling.Meshed() ||
		!slices.ContainsFunc(r.Equilibrium.Market.Areas, slowAndRelaxable) || !r.Budget.affordsAPriceCheck() {
		return
	}
	r.Equilibrium.RelaxedCosts = make([]table.Table, len(r.Names))
	main.Stage, main.StageRounds, main.Round, main.Attempt = &priceCheck{}, 0, r.Round, attempt{}
	if main.advance(); main.Stage != nil {
		r.Branches = []*branch{main}
	}
}

func slowAndRelaxable(a *area) bool { return a.StandIn && !a.IntegerOnly }

func (*priceCheck) name() stageName { return checkStage }

func (c *priceCheck) step(b *branch) event {
	if b.StageRounds == 0 {
		c.ask(b, called, func(*area) bool { return false })
	}
	if len(b.Calls) == 0 && !c.SlowAreasAsked && b.run.Budget.affordsAPriceCheck() {
		c.SlowAreasAsked = true
		c.ask(b, standIn, called)
	}
	if len(b.Calls) == 0 {
		return finished
	}
	return pending
}

// ask calls the chosen areas of each zone whose price is still in doubt, now that some others have been heard.
func (*priceCheck) ask(b *branch, chosen, heard func(*area) bool) {
	r, m := b.run, b.run.Equilibrium.Market.copy()
	prices, _ := r.Equilibrium.publishedPrices()
	r.correctPrices(prices)
	inDoubt := make([]bool, len(m.Areas))
	for t := range r.Coupling.Periods {
		for zone, ties := range m.freeZones(t) {
			// An engine has no relaxation, and a zone in balance has already met its targets at the price.
			if math.IsNaN(prices[ties[0]][t]) || !slices.ContainsFunc(zone, standIn) || slices.ContainsFunc(zone, integerOnly) ||
				math.Abs(lackingIn(zone, t)) <= 2*toleratedMW {
				continue
			}
			witnesses := slices.DeleteFunc(slices.Clone(zone), func(a *area) bool { return !heard(a) })
			if len(witnesses) == 0 || r.unanimousCost(witnesses, t, prices) != noCostShown {
				for _, a := range zone {
					inDoubt[a.Index] = true
				}
			}
		}
	}
	b.ask(func(a *area) *pb.Task {
		if a = m.Areas[a.Index]; !inDoubt[a.Index] || !chosen(a) {
			return nil
		}
		// Under these weights an area comes within a fraction of a MW of its targets, unless that costs many times the price.
		m.setPenalty(a, func(t int) (net, split float64) {
			weight := m.usualPrice(a, a.Terms.Multipliers, t) / toleratedMW
			return weight, weight
		})
		return priceTask(a)
	})
}

func (*priceCheck) learn(b *branch, a *area, _ *pb.Task, answer *pb.Answer) {
	if answer.GetStatus() == pb.Answer_STATUS_SOLVED {
		multipliers := b.Market.readPoint(a, answer.GetExportsMw(), answer.GetMultipliers()).Multipliers
		b.run.Equilibrium.RelaxedCosts[a.Index] = multipliers.Map(func(i, t int) float64 { return -multipliers[i][t] })
	}
}

// unanimousCost is the nearest to the price of some areas' relaxed marginal costs on their free ties, if all of them have answered,
// and all those costs are far from it on the same side.
func (r *Run) unanimousCost(areas []*area, t int, prices table.Table) float64 {
	var above, below []float64
	for _, a := range areas {
		if r.Equilibrium.RelaxedCosts == nil || len(r.Equilibrium.RelaxedCosts[a.Index]) == 0 {
			return noCostShown
		}
		for i, end := range a.Ends[:a.Ties] {
			switch cost, price := r.Equilibrium.RelaxedCosts[a.Index][i][t], prices[end.Tie][t]; {
			case r.Equilibrium.Market.isFull(end.Tie, t):
			case !r.isFarFrom(cost, price):
				return noCostShown
			case cost > price:
				above = append(above, cost)
			default:
				below = append(below, cost)
			}
		}
	}
	switch {
	case len(below) == 0:
		return slices.Min(above)
	case len(above) == 0:
		return slices.Max(below)
	}
	return noCostShown
}
