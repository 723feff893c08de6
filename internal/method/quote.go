package method

import (
	"cmp"
	"math"

	pb "tieline/internal/gen/tieline/v1"
)

// quoting is the first stage of a cold run. Every area answers on its own terms, and the prices that
// they quote set the money scale, so that none has to be configured.
type quoting struct{}

func knowsNoPrices(b *branch) bool { return b.Market.TypicalPrice == 0 }

func startQuoting(*branch) stage { return &quoting{} }

// startCold forgets the warm start. The base version's plans may still stand.
func startCold(b *branch) stage {
	b.run.Base = inheritance{FlowsMW: b.run.Base.FlowsMW, Fell: b.run.Base.Fell, Held: b.run.Base.Held}
	warm := b.Market
	b.Market = newMarket(b.run.Coupling)
	for i, a := range b.Market.Areas {
		a.IntegerOnly = warm.Areas[i].IntegerOnly
	}
	b.run.link()
	return startQuoting(b)
}

func (*quoting) name() stageName { return quoteStage }

func (*quoting) step(b *branch) event {
	m := b.Market
	if b.StageRounds == 0 {
		b.ask(func(a *area) *pb.Task {
			if b.run.Budget.wasSlow(a.Index) && !a.IntegerOnly {
				return nil
			}
			targetsMW := m.coupling.Exports(a.Index, m.FlowsMW)
			return &pb.Task{Kind: &pb.Task_Quote{Quote: &pb.QuoteTask{TargetsMw: targetsMW.Flatten()}}}
		})
		return pending
	}
	if m.TypicalPrice = m.quotedPrice(); m.TypicalPrice == 0 {
		m.TypicalPrice, m.Unquoted = 1, true // Any scale serves until something has a price.
	}
	m.openPenalties()
	chooseStandIns(b)
	m.clear()
	return finished
}

func (*quoting) learn(b *branch, a *area, _ *pb.Task, answer *pb.Answer) {
	b.Market.record(a, answer)
	a.Curve, a.Known = a.Latest, true
}

// adoptScale takes the money scale from the prices at which the flows first meet, if they are far above its placeholder.
// The tests would otherwise ask for more digits than any solver has.
func (p *pricing) adoptScale(b *branch) {
	m := b.Market
	if !m.Unquoted {
		return
	}
	if price := m.quotedPrice(); price > m.settings.Price.ValuationRange*m.TypicalPrice && p.flowsMeet(b) && !m.anywhere((*area).shortIn) {
		m.TypicalPrice, m.Unquoted = price, false
	}
}

func (m *market) openPenalties() {
	for _, a := range m.Areas {
		opening := m.openingWeight(a)
		m.setPenalty(a, func(int) (net, split float64) { return opening, m.settings.Penalty.OpeningSplitShare * opening })
	}
}

// quotedPrice is the median size of the areas' latest multipliers, where they have any. What an area has
// only guessed counts if no area has quoted.
func (m *market) quotedPrice() float64 {
	return cmp.Or(m.medianPrice(func(a *area) bool { return a.Known }), m.medianPrice(integerOnly))
}

// leastPrice is below any price in any currency. A smaller quote is what rounding has left of a free unit's.
const leastPrice = 1e-9

func (m *market) medianPrice(chosen func(*area) bool) float64 {
	var prices []float64
	for _, a := range m.Areas {
		for _, multiplier := range a.onTies(a.Latest).Multipliers.Flatten() {
			if chosen(a) && math.Abs(multiplier) > leastPrice {
				prices = append(prices, math.Abs(multiplier))
			}
		}
	}
	return median(prices)
}
