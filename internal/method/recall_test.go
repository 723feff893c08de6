package method

import (
	"fmt"
	"math"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/acceptance"
)

const exactPrice = 7777.77

// scoutedToTheEnd plays days behind gateways until one is to appraise a plan of area 0 that was only tried out.
// From then on no worker answers.
func scoutedToTheEnd(t *testing.T, d day) *trial {
	for seed := range uint64(100) {
		grid, fleets := d.study(seed)
		m, kept := d.trial(t, Problem{Grid: grid}, fleets), map[string]*pb.Answer{}
		for _, area := range m.traders {
			area.marginalCosts = &[2]float64{exactPrice, exactPrice}
		}
		m.border = func(call Call, answer *pb.Answer) *pb.Answer {
			if call.Task.GetAppraise().GetRecall() {
				return acceptance.Recalled(kept[fmt.Sprint(call.Area, "/", call.Task.FromState)])
			}
			kept[fmt.Sprint(call.Area, "/", answer.State)] = answer
			return acceptance.Blurred(call.Task, answer)
		}
		if calls := untilAppraisal(m).run.Calls(); len(calls) > 0 && calls[0].Area == "0" && calls[0].Task.GetAppraise().GetRecall() {
			m.answers = func(call Call) bool { return call.Task.GetAppraise().GetRecall() }
			return m
		}
	}
	t.Fatal("no such plan was the best")
	return nil
}

func TestAScoutedPlanIsPublishedWithItsExactPricesThoughItsWorkersHaveDied(t *testing.T) {
	engineDay := lumpyDay
	engineDay.engines = 1
	for name, d := range map[string]day{"quick": lumpyDay, "slow": slowLumpyDay, "engine": engineDay} {
		m := scoutedToTheEnd(t, d)
		for _, checkpoint := range [][]byte{m.run.Checkpoint(), m.run.smallCheckpoint()} {
			var err error
			if m.run, err = Restore(checkpoint); err != nil {
				t.Fatal(err)
			}
			m.now = trialDeadline - 2*slowCall // That is within the reserve.
			if price := m.version().Prices["0-1"].From[0]; price != exactPrice {
				t.Errorf("%s: the price is %v", name, price)
			}
		}
	}
}

func TestARoundedPriceIsNeverPublished(t *testing.T) {
	m := scoutedToTheEnd(t, slowLumpyDay)
	m.border = func(Call, *pb.Answer) *pb.Answer { return &pb.Answer{Status: pb.Answer_STATUS_STATE_LOST} }
	if price := m.version().Prices["0-1"].From[0]; !math.IsNaN(price) {
		t.Errorf("the price is %v", price)
	}
}
