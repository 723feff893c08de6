package method

import (
	pb "tieline/internal/gen/tieline/v1"
)

// A solver that cannot ignore its costs gives its part of a certificate at a very high price, and may have a plant that is
// dearer still. So before such a certificate refuses a run, outbidding asks those areas again at higher and higher prices,
// up to the largest number that can cross the border. If one of them then delivers, the study is priced on that scale.
type outbidding struct {
	Certificate *certificate
	// TypicalPrice is the one that the latest call named. An area's prices for a certificate are multiples of it.
	TypicalPrice float64
	// Failed says that a solver could not cope with that.
	Failed bool
}

const (
	// certifyingPrices is the highest of those multiples.
	certifyingPrices = 3e6
	// rescaledPrices is as many typical prices as pricing reaches in good time.
	rescaledPrices = 1e5
	// outbiddingFactor is from each call to the next.
	outbiddingFactor = 1e3
)

func restsOnAPrice(b *branch) bool { return b.run.Doubted != nil }

func startOutbidding(b *branch) stage {
	o := &outbidding{Certificate: b.run.Doubted, TypicalPrice: b.Market.TypicalPrice}
	b.run.Doubted = nil
	return o
}

func (*outbidding) name() stageName { return outbiddingStage }

func (o *outbidding) step(b *branch) event {
	r, c := b.run, o.Certificate
	switch {
	case !o.Failed && c.ExcessMW <= provenExcessMW:
		// The plant's price lies between the highest of the last two calls. This scale leaves that to be a scarce hour's.
		r.rescale(b, o.TypicalPrice*certifyingPrices/rescaledPrices)
	case o.Failed || certifyingPrices*o.TypicalPrice >= largestNumber || r.Budget.spare() < 0:
		c.refuse(b)
		return infeasible
	default:
		o.TypicalPrice *= outbiddingFactor
		c.ExcessMW, c.PricedMW = c.ExcessMW-c.PricedMW, 0
		b.ask(func(a *area) *pb.Task {
			if !c.Priced[a.Index] {
				return nil
			}
			task := c.task(b.Market, a)
			task.TypicalPrice = o.TypicalPrice
			return task
		})
	}
	return pending
}

func (o *outbidding) learn(_ *branch, a *area, _ *pb.Task, answer *pb.Answer) {
	o.Certificate.learn(a, answer)
}

// outgrowsTheScale is for a certificate that has proved nothing. It reports whether such a solver's plant may be within
// a certificate's reach, but not within that of the weights.
func (c *certificate) outgrowsTheScale(m *market) bool {
	return c != nil && len(c.Priced) > 0 && m.pricesExceed(rescaledPrices) && m.TypicalPrice*outbiddingFactor*mostPrices < largestNumber
}

// rescale starts the run over on another money scale.
func (r *Run) rescale(b *branch, typicalPrice float64) {
	m := b.Market
	m.TypicalPrice, m.Unquoted, m.LeastWeights, m.MostWeights = typicalPrice, false, nil, nil
	m.openPenalties()
	r.Base.Warm = false // Its prices would look misleading, and a cold start would return to the old scale.
	r.Equilibrium, r.Branches[0].Market = nil, m
	r.reprice()
}
