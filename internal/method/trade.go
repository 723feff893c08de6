package method

import (
	"math"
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
	OfferedMW []table.Table
	// Futile says that one area takes a turn alone, and that its offer has not been seen to change. There is then
	// nothing new to confirm. An area is not asked whether its unit commitment has changed, since that is private.
	Futile bool
}

// startTrading returns nil if this attempt is to be of another kind. Beside a slow area, the main branch is kept
// for that area's plans.
func startTrading(b *branch) stage {
	r, s, traders := b.run, b.run.Settings.Offers, b.run.traders()
	best := b.Market.with(r.Best.Areas)
	if !pricesHaveConverged(b) || len(traders) < 2 || b.isMain() && r.Equilibrium.Market.some(standIn) {
		return nil
	}
	random := rand.New(rand.NewPCG(uint64(b.Attempt.Number), 1))
	next := &trading{OfferedMW: make([]table.Table, len(best.Areas))}
	from, until := 0, r.Coupling.Periods
	switch failures := b.Attempt.Number - r.Search.LastGainAt; {
	case failures < len(traders):
		// Even if nothing changes in the first of these, the offers may clear at cheaper flows.
		next.Order, next.Futile = []int{traders[failures].Index}, failures > 0
	case random.Float64() < r.tradingShare(failures)*float64(len(traders))/float64(len(best.Areas)):
		next.Order = r.drawNeighbours(best, traders[random.IntN(len(traders))], 2+random.IntN(s.MostInTurn-1), random)
		// An offer counts on the same trade in all its free periods, so only a very short window shows what a start for one peak costs.
		from, until = r.drawWindow(random, 1)
		for _, a := range best.Areas { // With many units free, the trade will be near the relaxation's prices.
			a.Curve.Multipliers = r.ownMultipliers(a)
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

// tradingShare falls as attempts fail. Offers know nothing of networks, and only a move can leave a poor first dive behind.
func (r *Run) tradingShare(failures int) float64 {
	s := r.Settings.Offers
	return s.Share * (1 - float64(failures)/float64(len(r.Names)*s.FailuresAnArea))
}

// traders lists the areas that may take a turn.
func (r *Run) traders() []*area {
	return slices.DeleteFunc(slices.Clone(r.Best.Areas), func(a *area) bool { return !r.trades(a) })
}

// trades is false if ties have reactances, since a book knows nothing of the loop law.
func (r *Run) trades(a *area) bool {
	inBooks := !r.Coupling.Meshed() && len(r.Names) <= r.Settings.Offers.MostAreas
	return inBooks && called(a) && !banded(a) && a.Ties > 0 && !r.isHeld(a.Index) && !r.NoOffer[a.Index]
}

// drawNeighbours returns at most so many areas that a short random walk from one passes.
func (r *Run) drawNeighbours(m *market, a *area, most int, random *rand.Rand) []int {
	group := []int{a.Index}
	for range most * most {
		if a, _ = m.neighbour(a, random.IntN(a.Ties)); len(group) < most && r.trades(a) && !slices.Contains(group, a.Index) {
			group = append(group, a.Index)
		}
	}
	return group
}

func (s *trading) step(b *branch) event {
	switch {
	case b.StageRounds == 0:
		b.ask(func(a *area) *pb.Task { return s.opening(b.run, a) })
	case s.offers() < 2:
		return declined
	case len(s.Order) > 0:
		s.giveTurn(b)
	case !s.Futile:
		b.adoptTrades(s.OfferedMW)
		b.Attempt.Fixed = b.Market.copy().Areas
		return finished
	default:
		return stuck
	}
	return pending
}

func (s *trading) offers() (count int) {
	for _, offer := range s.OfferedMW {
		count += min(len(offer), 1)
	}
	return count
}

// opening asks for the offers that the first turn needs. It asks the first area too, since only one that has shared
// its own offer is shown the others'.
func (s *trading) opening(r *Run, a *area) *pb.Task {
	if !r.trades(a) {
		return nil
	}
	offer := r.offerTask(a)
	if slices.Contains(s.Order[1:], a.Index) {
		offer.FreePeriods = s.FreePeriods
	}
	return &pb.Task{Kind: &pb.Task_Offer{Offer: offer}}
}

func (s *trading) giveTurn(b *branch) {
	next := b.Market.Areas[s.Order[0]]
	othersMW := slices.Clone(s.OfferedMW)
	s.Order, othersMW[next.Index] = s.Order[1:], nil
	offer := b.run.offerTask(next)
	offer.FreePeriods, offer.Bids = s.FreePeriods, b.netBids(next, othersMW)
	b.askOnly(func(a *area) bool { return a == next }, func(*area) *pb.Task { return &pb.Task{Kind: &pb.Task_Offer{Offer: offer}} })
}

func (s *trading) learn(b *branch, a *area, _ *pb.Task, answer *pb.Answer) {
	periods, offered, was := b.run.Coupling.Periods, answer.GetOfferedMw(), s.OfferedMW[a.Index]
	if s.OfferedMW[a.Index] = table.Unflatten(offered, len(offered)/periods, periods); len(offered) == 0 {
		b.run.NoOffer[a.Index] = true
		s.Order = slices.DeleteFunc(s.Order, func(index int) bool { return index == a.Index })
	}
	if len(was) > 0 && !slices.EqualFunc(was.Flatten(), offered, func(x, y float64) bool { return math.Abs(x-y) <= toleratedMW }) {
		s.Futile = false
	}
}
