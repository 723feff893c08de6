package method

import (
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

func TestAnAreaThatSharesNoOffersIsSentNone(t *testing.T) {
	for private := range tradingTrial(t).traders {
		m, wasSentBids := tradingTrial(t), false
		m.traders[private].fleet.offers = false
		m.traders[private].takes = func(task *pb.Task) time.Duration {
			wasSentBids = wasSentBids || task.GetOffer().GetBids() != nil
			return 0
		}
		if m.version(); wasSentBids {
			t.Errorf("%s was sent the others' offers", private)
		}
	}
}
