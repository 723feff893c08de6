package method

import (
	"math/rand/v2"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// trading departs from the best agreement by letting some areas choose their unit commitments in turn, each by an
// exact search. A penalty is a poor picture of the neighbours of a small area, whose supply curves are a few wide
// steps that end abruptly. So the areas state those curves as offers, and the one whose turn it is gets their sum.
// Those whose turn is yet to come offer as if their units could be partly on, which is how a unit in one area can
// take the place of a unit in another. This is relax-and-fix, by area. journal/offers.md has the measurements.
type trading struct {
	// Order lists the areas whose turn is yet to come, and FreePeriods the periods that they may change.
	Order       []int
	FreePeriods []uint32
	// OfferedMW has, by area, the net export at each level of price in each period.
	OfferedMW   []table.Table
	Recommitted bool
	Ramps       bool
	Bias        float64
}

// startTrading returns nil if this attempt is to be of another kind.
func startTrading(b *branch) stage {
	r, s := b.run, b.run.Settings.Offers
	best := b.Market.with(r.Best.Areas)
	traders := r.traders()
	if !pricesHaveConverged(b) || len(traders) < 2 || b.isMain() && !best.every(called) {
		return nil
	}
	random := rand.New(rand.NewPCG(uint64(b.Attempt.Number), 1))
	next := &trading{OfferedMW: make([]table.Table, len(best.Areas))}
	from, until := 0, r.Coupling.Periods
	switch failures := b.Attempt.Number - r.LastGainAt; {
	case s.SoloTurns && 0 <= failures && failures < len(traders):
		// The first goes on even if nothing changes, since the offers may clear at cheaper flows.
		next.Order, next.Recommitted = []int{traders[failures].Index}, failures == 0
	case random.Float64() < s.Share*float64(len(traders))/float64(len(best.Areas)):
		next.Order = r.drawNeighbours(best, traders[random.IntN(len(traders))], 2+random.IntN(s.MostInTurn-1), random)
		from, until = r.drawWindow(random)
		next.Ramps = random.Float64() < s.RampShare
		if random.IntN(2) == 0 {
			next.Bias = s.Bias * random.NormFloat64()
		}
	default:
		return nil
	}
	for t := from; t < until; t++ {
		next.FreePeriods = append(next.FreePeriods, uint32(t))
	}
	b.Market, b.Attempt.Traded = best, true
	b.Market.setFlows(r.Best.FlowsMW)
	return next
}

// confirmTrades goes straight to the flows at which the offers clear. Those respect the limits of every area's
// units to the MW, which a few rounds of ADMM do not.
func confirmTrades(b *branch) stage {
	b.Attempt.Fixed, b.Attempt.FirstPremium = b.Market.copy().Areas, b.run.Settings.Offers.FirstPremium
	return startConfirming(b)
}

// traders lists the areas that may take a turn.
func (r *Run) traders() []*area {
	return slices.DeleteFunc(slices.Clone(r.Best.Areas), func(a *area) bool { return !r.trades(a) })
}

// trades is false if ties have reactances, since a book knows nothing of the loop law.
func (r *Run) trades(a *area) bool {

	return !r.Coupling.Meshed() && called(a) && a.Ties > 0 && !r.isHeld(a.Index) && !r.NoOffer[a.Index]
}

// drawNeighbours grows a connected group of at most so many areas from one.
func (r *Run) drawNeighbours(m *market, first *area, most int, random *rand.Rand) []int {
	group := []int{first.Index}
	for len(group) < most {
		var beyond []int
		for _, member := range group {
			for end := range m.Areas[member].Ends {
				if other, _ := m.neighbour(m.Areas[member], end); r.trades(other) && !slices.Contains(group, other.Index) {
					beyond = append(beyond, other.Index)
				}
			}
		}
		if len(beyond) == 0 {
			break
		}
		group = append(group, beyond[random.IntN(len(beyond))])
	}
	return group
}

func (*trading) name() stageName { return tradeStage }

func (s *trading) step(b *branch) event {
	r := b.run
	if len(s.Order) == 0 {
		if !s.Recommitted {
			return stuck
		}
		b.adoptTrades(s.OfferedMW)
		return finished
	}
	if b.StageRounds == 0 {
		b.ask(func(a *area) *pb.Task {
			if !r.trades(a) || a.Index == s.Order[0] {
				return nil
			}
			offer := r.offerTask(a)
			if slices.Contains(s.Order, a.Index) {
				offer.FreePeriods = s.FreePeriods
			}
			return &pb.Task{Kind: &pb.Task_Offer{Offer: offer}}
		})
		if len(b.Calls) > 0 {
			return pending
		}
	}
	if !slices.ContainsFunc(s.OfferedMW, func(offer table.Table) bool { return len(offer) > 0 }) {
		return declined
	}
	next := b.Market.Areas[s.Order[0]]
	s.Order, s.OfferedMW[next.Index] = s.Order[1:], nil
	offer := r.offerTask(next)
	offer.FreePeriods, offer.Bids = s.FreePeriods, b.netBids(next, s.OfferedMW, s.Ramps, s.Bias)
	s.Bias = 0
	b.ask(func(a *area) *pb.Task {
		if a != next {
			return nil
		}
		return &pb.Task{Kind: &pb.Task_Offer{Offer: offer}}
	})
	return pending
}

func (s *trading) learn(b *branch, a *area, _ *pb.Task, answer *pb.Answer) {
	periods := b.run.Coupling.Periods
	if offered := answer.GetOfferedMw(); len(offered) > 0 {
		s.OfferedMW[a.Index] = table.Unflatten(offered, len(offered)/periods, periods)
	} else {
		b.run.NoOffer[a.Index] = true
	}
	s.Recommitted = s.Recommitted || answer.GetRecommitted()
}
