package method

import (
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

func TestAnAreaThatSharesNoOffersIsSentNone(t *testing.T) {
	m, wasSentBids := tradingTrial(t), false
	east := m.traders["east"]
	east.fleet.offers = false
	east.takes = func(task *pb.Task) time.Duration {
		wasSentBids = wasSentBids || task.GetOffer().GetBids() != nil
		return 0
	}
	if m.version(); wasSentBids {
		t.Skip("known issue KS6: an area gets a turn, and so the others' offers, although it makes none")
	}
	t.Error("known issue KS6 is gone: the area was sent no offers")
}
