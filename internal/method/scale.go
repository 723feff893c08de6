package method

import (
	"cmp"
	"math"

	pb "tieline/internal/gen/tieline/v1"
)

// The typical price sets the money scale: the weights open from it, and the tests measure against it. On a scale that is
// far too low, the weights move a price too slowly, and the tests ask for more digits than a solver has.

const (
	// reachablePrices is as many typical prices as pricing reaches in good time.
	reachablePrices = 1e5
	// A scarce hour's price is found although it is far above the scale. So only a run that has priced for
	// stalledRounds and reached stalledPrices takes a new scale, on which its largest price is a scarce hour's.
	stalledRounds, stalledPrices, scarcePrices = 100, 1e3, 1e2
	// placeholderPrice serves until something has a price.
	placeholderPrice = 1
	// leastPrice is below any price in any currency. A smaller quote is what rounding has left of a free unit's.
	leastPrice = 1e-9
)

// correctScale replaces a typical price that the areas' answers have shown to be wrong. An inherited one is forgotten.
func (p *pricing) correctScale(b *branch) {
	r, m := b.run, b.Market
	guessed := m.TypicalPrice == placeholderPrice
	// The prices of a study without a solution grow on any scale.
	balanced := func() bool { return p.flowsMeet(b) && !m.short() }
	switch factor := r.Settings.Warm.MisleadingFactor; {
	case r.SlowCalls.Count == 0 && b.scaleMisleads():
		b.forgetWarmStart()
	case guessed && m.quotedPrice() > factor*m.TypicalPrice && balanced():
		m.TypicalPrice = m.quotedPrice()
	case p.Rounds >= stalledRounds && m.pricesExceed(stalledPrices) && crossesTheBorder(m.largestPrice()/scarcePrices) && balanced():
		r.rescale(m, m.largestPrice()/scarcePrices)
		*p = pricing{Highs: p.Highs}
	}
}

// scaleMisleads reports whether the areas' latest prices are far from an inherited typical one.
func (b *branch) scaleMisleads() bool {
	m := b.Market
	return b.run.Base.Warm && !pricesHaveConverged(b) && math.Abs(math.Log(m.quotedPrice()/m.TypicalPrice)) > math.Log(m.settings.Warm.MisleadingFactor)
}

func (b *branch) forgetWarmStart() {
	m := b.Market
	for _, a := range m.Areas {
		a.Known = false
	}
	b.run.Base.Warm, m.TypicalPrice, m.Streaks, m.PeakTradeMW = false, 0, nil, 0
}

func crossesTheBorder(typicalPrice float64) bool { return mostPrices*typicalPrice < largestNumber }

// rescale opens the weights afresh. A warm start's scale is then no longer the run's.
func (r *Run) rescale(m *market, typicalPrice float64) {
	m.TypicalPrice, r.Base.Warm, r.Base.AttainedGap = typicalPrice, false, 0
	m.openPenalties()
}

func (r *Run) startOverAt(m *market, typicalPrice float64) {
	r.rescale(m, typicalPrice)
	r.Equilibrium, r.Branches[0].Market = nil, m
	r.reprice()
}

// quotedPrice is the median size of the areas' latest multipliers, where they have any. What an engine has
// only guessed counts if no area has quoted.
func (m *market) quotedPrice() float64 {
	var quotes, guesses []float64
	for _, a := range m.Areas {
		for _, multiplier := range a.Latest.Multipliers[:min(a.Ties, len(a.Latest.Multipliers))].Flatten() {
			if price := math.Abs(multiplier); price > leastPrice && a.Known {
				quotes = append(quotes, price)
			} else if price > leastPrice && a.IntegerOnly {
				guesses = append(guesses, price)
			}
		}
	}
	return cmp.Or(median(quotes), median(guesses), placeholderPrice)
}

func (m *market) largestPrice() (largest float64) {
	for _, a := range m.Areas {
		largest = max(largest, a.Terms.Multipliers.Largest())
	}
	return largest
}

// pricesExceed reports whether some multiplier has reached so many typical prices.
func (m *market) pricesExceed(typicalPrices float64) bool {
	return m.largestPrice() >= typicalPrices*m.TypicalPrice
}

// quoting is the first stage of a cold run. Every area answers on its own terms, and the prices that
// they quote set the money scale, so that none has to be configured.
type quoting struct{}

func knowsNoPrices(b *branch) bool { return b.Market.TypicalPrice == 0 }

func startQuoting(*branch) stage { return &quoting{} }

func (*quoting) step(b *branch) event {
	m := b.Market
	if b.StageRounds == 0 {
		b.askOnly(func(a *area) bool { return a.IntegerOnly || !b.run.Budget.wasSlow(a.Index) }, func(a *area) *pb.Task {
			targetsMW := m.coupling.Exports(a.Index, m.FlowsMW)
			return &pb.Task{Kind: &pb.Task_Quote{Quote: &pb.QuoteTask{TargetsMw: targetsMW.Flatten()}}}
		})
		return pending
	}
	b.run.rescale(m, m.quotedPrice())
	chooseStandIns(b)
	m.clear()
	return finished
}

func (*quoting) learn(b *branch, a *area, _ *pb.Task, answer *pb.Answer) {
	b.Market.record(a, answer)
	a.Curve, a.Known = a.Latest, true
}

func (m *market) openPenalties() {
	for _, a := range m.Areas {
		opening := m.openingWeight(a)
		m.setPenalty(a, func(int) (net, split float64) { return opening, m.settings.Penalty.OpeningSplitShare * opening })
	}
}
