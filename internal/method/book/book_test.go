package book

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// chain has area 0 tied to 1 by 100 MW, and 1 to 2 by 30 MW. Area 1 would buy 40 MW at 50 or sell 20 MW at 60, and
// area 2 would sell 80 MW at 10.
func chain() *Book {
	return &Book{
		Offers: []Offer{{}, {[]float64{-40, 0, 20}, []float64{-999, 50, 60, 999}}, {[]float64{0, 80}, []float64{-999, 10, 999}}},
		Ties:   []Tie{{From: 0, To: 1, LowMW: -100, HighMW: 100}, {From: 1, To: 2, LowMW: -30, HighMW: 30}},
	}
}

func TestClearingFillsTheTieFromTheCheapestArea(t *testing.T) {
	b := chain()
	if b.Clear(); b.Ties[0].FlowMW != 0 || b.Ties[1].FlowMW != -30 {
		t.Fatalf("the ties are %v", b.Ties)
	}
}

func TestBidsReachAsFarAsTheTiesDo(t *testing.T) {
	b := chain()
	b.Clear()
	leastMW, steps := b.Bids(0)
	want := []Step{{50, 999}, {20, 60}, {30, 50}, {10, 50}, {30, 10}, {60, -999}}
	if leastMW != -100 || !slices.Equal(steps, want) {
		t.Errorf("from %g MW the bids are %v", leastMW, steps)
	}
}

func TestNoFlowsRoundATriangleAreCheaperThanTheClearedOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	rising := func(count, span int) (values []float64) {
		for range count {
			values = append(values, float64(random.IntN(2*span+1)-span))
		}
		return slices.Sorted(slices.Values(values))
	}
	for range 100 {
		b := &Book{}
		for area := range 3 {
			b.Offers = append(b.Offers, Offer{rising(4, 6), rising(5, 50)})
			b.Ties = append(b.Ties, Tie{From: area, To: (area + 1) % 3, FlowMW: 1, LowMW: -2, HighMW: 2})
		}
		b.Clear()
		cleared := b.cost()
		for n := range 125 {
			b.Ties[0].FlowMW, b.Ties[1].FlowMW, b.Ties[2].FlowMW = float64(n%5-2), float64(n/5%5-2), float64(n/25-2)
			if b.cost() < cleared {
				t.Fatalf("%v costs %g, and the cleared flows %g", b, b.cost(), cleared)
			}
		}
	}
}

// cost integrates the offers from a net export that is below any.
func (b *Book) cost() (cost float64) {
	for area, offer := range b.Offers {
		fromMW := -100.0
		for k, edgeMW := range append(slices.Clone(offer.EdgesMW), math.Inf(1)) {
			untilMW := min(edgeMW, b.netsMW[area])
			cost, fromMW = cost+offer.Prices[k]*(untilMW-fromMW), untilMW
		}
	}
	return cost
}

// BenchmarkClear has one period of the largest market that trades by offers.
func BenchmarkClear(b *testing.B) {
	const areas = 16
	random, offers, ties := rand.New(rand.NewPCG(1, 2)), make([]Offer, areas), []Tie{}
	for area := range offers {
		offers[area].Prices = []float64{40 * random.Float64()}
		for k := range 32 {
			offers[area].EdgesMW = append(offers[area].EdgesMW, float64(50*(k-16)))
			offers[area].Prices = append(offers[area].Prices, offers[area].Prices[k]+2*random.Float64())
		}
	}
	for k := range 40 {
		ties = append(ties, Tie{From: k % areas, To: (k + 1 + k/areas) % areas, LowMW: -200, HighMW: 200})
	}
	for b.Loop() {
		(&Book{Offers: offers, Ties: append([]Tie(nil), ties...)}).Clear()
	}
}
