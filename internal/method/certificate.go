package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// provenExcessMW is more than the solvers' tolerances can add up to.
const provenExcessMW = 0.01

// A certificate is a try at proving that even the areas' relaxations cannot agree. Each area bounds
// direction·(exports − targets) from below, whatever the cost. At any agreement those terms sum to
// at most the value of the room that the targets leave on the limits, so a larger sum proves that there is none (Farkas's lemma).
type certificate struct {
	Direction table.Table
	ExcessMW  float64 // the sum so far
	// Short has, by area, the periods that it has found short whatever the flows are.
	Short map[int][]bool
	// Priced has the areas whose bounds hold only up to some price, since their solvers cannot ignore their costs.
	// PricedMW is their part of the sum.
	Priced   map[int]bool
	PricedMW float64
	// TypicalPrice is the one that those areas were last told. Failed says that a solver could not cope with it.
	TypicalPrice float64
	Failed       bool
}

// A solver that cannot ignore its costs gives its part at up to certifyingPrices typical ones, and may have a plant that is
// dearer still. So it is outbid by a factor, up to the largest number that can cross the border.
const certifyingPrices, outbiddingFactor = 3e6, 1e3

func (c *certificate) learn(a *area, answer *pb.Answer) {
	if c.ExcessMW += answer.GetExcessMw(); answer.GetUnproven() || c.Priced[a.Index] {
		c.Priced[a.Index], c.PricedMW = true, c.PricedMW+answer.GetExcessMw()
	}
	if slices.Contains(answer.GetShortfall(), true) {
		c.Short[a.Index] = answer.GetShortfall()
	}
}

// askAlong opens a certificate, beside the branch's stage. Any direction gives a true proof or none.
func askAlong(b *branch, direction table.Table) {
	m := b.Market
	b.Certificate = &certificate{
		Direction: direction, ExcessMW: m.coupling.LimitPrices(direction).Dot(m.coupling.ExcessesMW(m.FlowsMW)),
		Short: map[int][]bool{}, Priced: map[int]bool{}, TypicalPrice: m.TypicalPrice,
	}
	b.askToCertify()
}

// outbidding reports whether the open round only asks the priced areas again.
func (b *branch) outbidding() bool {
	return b.Certificate != nil && b.Certificate.TypicalPrice > b.Market.TypicalPrice
}

func (b *branch) askToCertify() {
	c := b.Certificate
	b.askAside(func(a *area) *pb.Task {
		if b.outbidding() && !c.Priced[a.Index] {
			return nil
		}
		task := &pb.CertifyTask{Direction: b.run.Coupling.Rows(a.Index, c.Direction).Flatten(), TargetsMw: a.Terms.ExportsMW.Flatten()}
		return &pb.Task{TypicalPrice: c.TypicalPrice, Kind: &pb.Task_Certify{Certify: task}}
	})
}

// concludeProof is for when every area has answered. Unless the certificate holds, the branch's stage goes on.
func (b *branch) concludeProof() {
	r, m, c := b.run, b.Market, b.Certificate
	switch holds := c.ExcessMW > provenExcessMW || c.Failed; {
	case holds && !c.Failed && len(c.Short) == 0 && len(c.Priced) > 0 && certifyingPrices*c.TypicalPrice < largestNumber && r.Budget.spare() > 0:
		c.TypicalPrice, c.ExcessMW, c.PricedMW = outbiddingFactor*c.TypicalPrice, c.ExcessMW-c.PricedMW, 0
		b.askToCertify()
	case holds:
		r.Failure = &Failure{Refusal: pb.Run_REFUSAL_NO_AGREEMENT, Reason: c.describe(r, m)}
		endRun(b)
	case b.outbidding(): // A plant has delivered. This scale leaves its price to be a scarce hour's.
		r.startOverAt(m, c.TypicalPrice*certifyingPrices/reachablePrices)
	case len(c.Priced) > 0 && m.pricesExceed(reachablePrices) && crossesTheBorder(outbiddingFactor*m.TypicalPrice):
		r.startOverAt(m, outbiddingFactor*m.TypicalPrice) // A plant may be within a certificate's reach, but not within that of the weights.
	default:
		b.Certificate = nil
	}
}

// suspectsNoAgreement reports whether a proof is worth its call, which can cost as much as all of pricing. Prices can converge on a shortfall,
// since that is only a cost. A scarce hour has high prices too, but those stay bounded, and its flows come together.
func (p *pricing) suspectsNoAgreement(b *branch, converged bool) bool {
	m := b.Market
	hopeless := m.pricesExceed(m.settings.Price.HopelessPrices) && m.largestPrice() > 10*b.run.SlowCalls.ProvenAt
	if converged || m.some(standIn) {
		return converged && m.short() || !converged && hopeless
	}
	stalled := p.Stalls >= 2 && p.Rounds >= stalledRounds
	return (stalled || hopeless) && (m.short() || !p.flowsMeet(b) || m.pricesExceed(reachablePrices))
}

// askForCertificate takes the runaway multipliers as the direction. When no agreement exists they
// grow along one that separates the areas' feasible sets (Banjac et al. 2019). The ordinary prices
// beside them would only blur it.
func askForCertificate(b *branch) {
	m, s := b.Market, b.run.Settings.Price
	prices := m.prices()
	ties, tolls := len(m.coupling.Ties), m.coupling.Tolls(m.coupling.LimitPrices(prices))
	size := max(prices[:ties].Largest(), tolls.Largest())
	ordinary := max(s.OrdinaryShare*size, m.settings.Fix.TemperedPrices*m.TypicalPrice)
	// A limit whose price runs away takes with it the ties on which it weighs only a little.
	tolled := make([]bool, m.coupling.Periods)
	for t := range tolled {
		tolled[t] = tolls.Exceeds(t, ordinary)
	}
	askAlong(b, prices.Map(func(k, t int) float64 {
		if tolled[t] || k < ties && math.Abs(prices[k][t]) > ordinary {
			return prices[k][t] / size
		}
		return 0
	}))
}

// Pricing stops on money, so a lack of a few MW in a large system can pass unseen. It shows when the pump cannot close it.

// noteMiss counts the rounds in a row in which every area has had its say, and that have closed nothing.
func (c *confirming) noteMiss(b *branch) {
	if mw := b.Market.totalMismatchMW(); c.PinnedRound == b.StageRounds || b.Market.every(called) {
		if c.Stalls++; c.MissedMW == 0 || mw < c.MissedMW-toleratedMW/2 {
			c.Stalls = 0
		}
		c.MissedMW = mw
	}
}

// triesAProof opens a certificate, once in each attempt of a run that has no agreement, when the pump stalls or is given up.
func (c *confirming) triesAProof(b *branch) bool {
	r, enough := b.run, b.run.Settings.Confirm.ExactRounds
	if b.Market.some(banded) { // A proof takes a slow call, and a round does not.
		enough = r.Settings.Confirm.StrictRounds
	} else if r.Budget.anySlow() || r.Budget.roundsAreLong() {
		enough = 2
	}
	if c.Stalls < enough && !c.Circling && !c.Pump.inVain(b) || c.TriedAProof || r.Best != nil || holding(b) {
		return false
	}
	c.TriedAProof = true
	askAlong(b, c.Pump.unbalancedZones(b))
	return true
}

// unbalancedZones guesses the direction in which the multipliers would run away, from the periods that the pump could
// not close. It is the same on every tie of the areas that could still have passed the mismatch among themselves.
// Where a shared limit stops them, its toll brings the direction down to zero at the far end.
func (p *pump) unbalancedZones(b *branch) table.Table {
	m := b.Market
	direction, mismatchesMW := table.Zeros(len(m.coupling.Ties), m.coupling.Periods), m.mismatchesMW()
	free, tolls := m.coupling.FreeTies(m.FlowsMW, exactMW/10), table.Zeros(len(direction), m.coupling.Periods)
	excessesMW := m.coupling.ExcessesMW(m.FlowsMW)
	blocked := m.coupling.Tolls(excessesMW.Map(func(l, t int) float64 { return max(excessesMW[l][t]+toleratedMW, 0) }))
	for t, misses := range p.Misses {
		closed := m.every(confirmed) && !mismatchesMW.Exceeds(t, exactMW)
		if closed || 2*misses < slices.Max(p.Misses) {
			continue
		}
		sign, passable := math.Copysign(1, p.Pushes.Net(t)), free[t]
		if m.shortIn(t) {
			sign = -1
		}
		if b.Attempt.Number%2 == 1 { // Every other attempt allows for networks that cannot pass it.
			passable = make([]bool, len(passable))
		}
		pushed := func(end coupling.End) bool {
			return p.Pushes[end.Tie][t] != 0 && m.isFree(end.Tie, t) && (passable[end.Tie] || sign*end.Sign*blocked[end.Tie][t] > 0)
		}
		zone := m.chosen(func(a *area) bool { return a.shortIn(t) || slices.ContainsFunc(a.Ends, pushed) })
		for k, pushes := range p.Pushes {
			direction[k][t] = sign * min(math.Abs(pushes[t]), 1)
		}
		for n := 0; n < len(zone); n++ {
			for i, end := range zone[n].Ends[:zone[n].Ties] {
				if direction[end.Tie][t] = sign; m.isFree(end.Tie, t) {
					tolls[end.Tie][t] += end.Sign * sign
				}
				if other, _ := m.neighbour(zone[n], i); passable[end.Tie] && !slices.Contains(zone, other) {
					zone = append(zone, other)
				}
			}
		}
	}
	middles := direction.Map(func(k, t int) float64 { return direction[k][t] * (1 - math.Abs(tolls[k][t])/2) })
	return append(middles, m.coupling.ShadowPrices(m.FlowsMW, tolls)...)
}
