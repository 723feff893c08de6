package method

// The first quotes can all come from an area that is far cheaper than its neighbours. The weights then move a price
// too slowly for it to reach theirs, and the tests ask for more digits than a solver has. A scarce hour's price is as
// far above the money scale and is found all the same, so the scale is only raised in a run that has stalled.
const (
	// stalledRounds is as many rounds of pricing as the longest ordinary run takes.
	stalledRounds = 300
	// The largest price must have reached the first of these in typical prices. It is the second on the new scale, which
	// leaves the tests stricter than if that price had been quoted at the start.
	stalledPrices, pricesAfterAStall = 1e3, 1e2
)

// stalledOnItsScale reports whether pricing should start again on a larger money scale. The flows must have met
// with no area short, since the prices of a study without a solution grow on any scale.
func (p *pricing) stalledOnItsScale(b *branch) bool {
	m := b.Market
	if p.Rounds < stalledRounds || !m.pricesExceed(stalledPrices) {
		return false
	}
	crossesTheBorder := m.largestPrice()/pricesAfterAStall*mostPrices < largestNumber
	return crossesTheBorder && p.flowsMeet(b) && !m.anywhere((*area).shortIn)
}

func (m *market) largestPrice() (largest float64) {
	for _, a := range m.Areas {
		largest = max(largest, a.Terms.Multipliers.Largest())
	}
	return largest
}
