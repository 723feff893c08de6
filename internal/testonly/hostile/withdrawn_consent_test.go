package hostile

import (
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/testonly/toy"
)

func TestAYoungRunLosesTheConsentThatWasWithdrawn(t *testing.T) {
	quote := &pb.Task{Kind: &pb.Task_Quote{Quote: &pb.QuoteTask{TargetsMw: []float64{0, 0, 0}}}}
	survey := &pb.Task{Kind: &pb.Task_Survey{Survey: &pb.SurveyTask{}}}
	for name, c := range map[string]struct {
		withdrawn string
		isShared  func(*keptOpen) bool
	}{
		"market flows": {`{}`, func(k *keptOpen) bool { return k.isAnswered(quote) }},
		"equivalent": {`{"share_market_flows": true}`, func(k *keptOpen) bool {
			return k.isAnswered(survey) && k.reports[0].GetAnswer().SharesEquivalent
		}},
		"equivalent, after the survey": {`{"share_market_flows": true}`, func(k *keptOpen) bool {
			return !k.isAnswered(quote) || !k.reports[0].GetAnswer().WithdrawsEquivalent
		}},
	} {
		t.Run(name, func(t *testing.T) {
			k := &keptOpen{border: newBorder(t), alter: func(b *pb.Brief) { b.Ties[0].Reactance = new(1.0) }}
			grid := toy.Grid("north", "south")
			grid.Ties[0].Reactance = new(1.0)
			_, err := acceptance.AcceptTies(t.Context(), k.area.Store, "north", &pb.AcceptTiesRequest{Grids: map[string]*pb.Grid{"": grid}})
			must(t, err)
			sharesWith := func(document string) bool {
				_, err := areafiles.LoadArea(t.Context(), k.area.Store, "north", &pb.LoadAreaRequest{Json: []byte(document)})
				must(t, err)
				return c.isShared(k)
			}
			if !sharesWith(`{"share_market_flows": true, "share_equivalent": true}`) {
				t.Fatal("nothing was shared, despite the consent")
			}
			if sharesWith(c.withdrawn) {
				t.Error("it was shared after the consent had been withdrawn")
			}
		})
	}
}
