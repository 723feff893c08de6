package method

import "math"

// Power flows over a tie with losses only if the difference in price pays for them. So an idle one does not give its ends'
// zones one price, but keeps their prices within its losses of each other.

// A zonePrice may lie anywhere from low to high, for all that its areas have said.
type zonePrice struct{ low, price, high float64 }

// An areaPrice is in proportion to that of its zone.
type areaPrice struct {
	zone  *zonePrice
	scale float64
}

func (p areaPrice) value() float64 { return p.zone.price * p.scale }

func (p areaPrice) moveToward(price float64) {
	p.zone.price = min(max(price/p.scale, p.zone.low), p.zone.high)
}

func (r *Run) isIdleWithLosses(k, t int) bool {
	return r.Coupling.Ties[k].LossFactor > 0 && math.Abs(r.Best.FlowsMW[k][t]) <= toleratedMW
}

// selling is the factor from an area's own price to the least at which it would export at a tie's middle, and buying to
// the most at which it would import.
func selling(price, lossFactor float64) float64 { return 1 + math.Copysign(lossFactor/2, price) }
func buying(price, lossFactor float64) float64  { return selling(-price, lossFactor) }

// inland turns the bounds on an end's price into those on its area's own, which differ only at an idle tie.
func (r *Run) inland(k, t int, lowest, highest float64) (float64, float64) {
	if loss := r.Coupling.Ties[k].LossFactor; r.isIdleWithLosses(k, t) {
		return lowest / buying(lowest, loss), highest / selling(highest, loss)
	}
	return lowest, highest
}

// fitAcrossIdleTies moves the zones' prices within their ranges until no free, idle tie shows a gain from trade, if they can.
// It lowers the dearer ends first, and then raises the cheaper. It returns each such tie's price at its middle.
func (r *Run) fitAcrossIdleTies(prices []areaPrice, free []bool, t int) map[int]float64 {
	atMiddle := map[int]float64{}
	for pass := range 2 * len(prices) { // No path is longer than half of that.
		for k, tie := range r.Coupling.RealTies() {
			if !free[k] || !r.isIdleWithLosses(k, t) {
				continue
			}
			cheap, dear, loss := prices[tie.Sides[0].Area], prices[tie.Sides[1].Area], tie.LossFactor
			if cheap.value() > dear.value() {
				cheap, dear = dear, cheap
			}
			asked, bid := cheap.value()*selling(cheap.value(), loss), dear.value()*buying(dear.value(), loss)
			switch atMiddle[k] = (asked + bid) / 2; {
			case bid <= asked || cheap.zone == dear.zone:
			case pass < len(prices):
				dear.moveToward(asked / buying(asked, loss))
			default:
				cheap.moveToward(bid / selling(bid, loss))
			}
		}
		if len(atMiddle) == 0 {
			break
		}
	}
	return atMiddle
}
