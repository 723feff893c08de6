// Package book trades the areas' stepped offers over the ties, in one period. That is a minimum-cost flow with
// convex costs at the nodes and none on the arcs, so it is solved by augmenting paths from the cheapest seller to the
// dearest buyer. It knows nothing of ramps, losses, shared limits or the networks inside the areas.
package book

import (
	"math"
	"slices"
)

// noiseMW is less than any amount that is worth trading.
const noiseMW = 1e-6

// mostTrades is far more than a book needs, unless its numbers are so large that a trade is lost in rounding.
const mostTrades = 10_000

// An Offer has an area's marginal cost in steps. Prices[k] holds below the net export EdgesMW[k], and the last
// price above all the edges. Both rise. An area with no prices neither buys nor sells, but power can pass through it.
type Offer struct {
	EdgesMW, Prices []float64
}

// A Tie carries power from one area to another.
type Tie struct {
	From, To              int
	FlowMW, LowMW, HighMW float64
}

// A Book has an offer for each area, and the flows as they stand.
type Book struct {
	Offers []Offer
	Ties   []Tie
	// Clear works these out: each area's ties and net export.
	ties   [][]int
	netsMW []float64
}

// A Step is an amount at a price.
type Step struct{ MW, Price float64 }

// The directions in which an area's net export can change.
const (
	selling = 1.0
	buying  = -1.0
)

// Clear trades until no area could sell to another at a profit.
func (b *Book) Clear() {
	b.ties, b.netsMW = make([][]int, len(b.Offers)), make([]float64, len(b.Offers))
	for k, tie := range b.Ties {
		b.ties[tie.From], b.ties[tie.To], b.Ties[k].FlowMW = append(b.ties[tie.From], k), append(b.ties[tie.To], k), 0
		b.move(k, tie.FlowMW)
	}
	for range mostTrades {
		seller, buyer, widest := -1, -1, 0.0
		for area := range b.Offers {
			if own, offers := b.next(area, selling); offers {
				if other, step := b.partner(area, selling); other >= 0 && step.Price-own.Price > widest {
					seller, buyer, widest = area, other, step.Price-own.Price
				}
			}
		}
		if seller < 0 {
			return
		}
		sold, _ := b.next(seller, selling)
		bought, _ := b.next(buyer, buying)
		b.send(seller, buyer, selling, min(sold.MW, bought.MW))
	}
}

// Bids returns what the others would pay for an area's net export: the least that the ties allow, and the steps from
// there up, in falling order of price. The area must have no offer, and the book must be cleared.
func (b *Book) Bids(area int) (leastMW float64, steps []Step) {
	steps, leastMW = b.walk(area, buying), b.netsMW[area]
	for _, step := range steps {
		leastMW -= step.MW
	}
	slices.Reverse(steps)
	return leastMW, append(steps, b.walk(area, selling)...)
}

// walk has an area trade all that it can in one direction, in a copy of the book.
func (b *Book) walk(area int, direction float64) (steps []Step) {
	trial := Book{b.Offers, slices.Clone(b.Ties), b.ties, slices.Clone(b.netsMW)}
	for range mostTrades {
		other, step := trial.partner(area, direction)
		if other < 0 {
			break
		}
		steps = append(steps, Step{trial.send(area, other, direction, step.MW), step.Price})
	}
	return steps
}

// partner finds the best step among the areas that an area can sell to, or buy from, itself included.
func (b *Book) partner(area int, direction float64) (other int, best Step) {
	other, best.Price = -1, math.Inf(int(-direction))
	_, roomsMW := b.paths(area, direction)
	for reached, roomMW := range roomsMW {
		step, offers := b.next(reached, -direction)
		if offers && roomMW > 0 && direction*step.Price > direction*best.Price {
			other, best = reached, step
		}
	}
	return other, best
}

// next is the rest of the step on which an area's net export would move in a direction.
func (b *Book) next(area int, direction float64) (step Step, offers bool) {
	offer, netMW := b.Offers[area], b.netsMW[area]
	if len(offer.Prices) == 0 {
		return Step{}, false
	}
	k, _ := slices.BinarySearch(offer.EdgesMW, netMW+direction*noiseMW)
	step = Step{math.Inf(1), offer.Prices[k]}
	if direction == buying && k > 0 {
		step.MW = netMW - offer.EdgesMW[k-1]
	} else if direction == selling && k < len(offer.EdgesMW) {
		step.MW = offer.EdgesMW[k] - netMW
	}
	return step, true
}

func (b *Book) move(k int, mw float64) {
	tie := &b.Ties[k]
	tie.FlowMW, b.netsMW[tie.From], b.netsMW[tie.To] = tie.FlowMW+mw, b.netsMW[tie.From]+mw, b.netsMW[tie.To]-mw
}

// paths searches breadth first along the ties that have room. For each area it returns the tie by which it was reached,
// and how much that path can carry, which is zero if there is none.
func (b *Book) paths(from int, direction float64) (via []int, roomsMW []float64) {
	via, roomsMW = make([]int, len(b.Offers)), make([]float64, len(b.Offers))
	roomsMW[from] = math.Inf(1)
	for queue := []int{from}; len(queue) > 0; queue = queue[1:] {
		for _, k := range b.ties[queue[0]] {
			tie := b.Ties[k]
			other, sign := tie.beyond(queue[0])
			if mw := max(sign*direction*(tie.HighMW-tie.FlowMW), sign*direction*(tie.LowMW-tie.FlowMW)); roomsMW[other] == 0 && mw > noiseMW {
				via[other], roomsMW[other], queue = k, min(mw, roomsMW[queue[0]]), append(queue, other)
			}
		}
	}
	return via, roomsMW
}

// send has an area trade with another along one path, and returns the amount that the path had room for.
func (b *Book) send(from, to int, direction, mw float64) float64 {
	via, roomsMW := b.paths(from, direction)
	for mw = min(mw, roomsMW[to]); to != from; {
		before, sign := b.Ties[via[to]].beyond(to)
		b.move(via[to], -sign*direction*mw)
		to = before
	}
	return mw
}

// beyond returns the area at the tie's other end, and the sign that turns the flow into an export to it.
func (t Tie) beyond(area int) (other int, sign float64) {
	if area == t.From {
		return t.To, 1
	}
	return t.From, -1
}
