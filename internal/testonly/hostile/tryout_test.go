package hostile

import (
	"math"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

// The toy worker rounds nothing.
func TestAGatewayKeepsBackTheExactPricesOfAPlanThatIsOnlyTriedOut(t *testing.T) {
	k := &keptOpen{border: newBorder(t)}
	thrice := func(value float64) []float64 { return slices.Repeat([]float64{value}, 3) }
	answerTo := func(task *pb.Task) *pb.Answer {
		k.isAnswered(task)
		return k.reports[0].GetAnswer()
	}
	confirm := &pb.ConfirmTask{TargetsMw: thrice(0)}
	task := &pb.Task{Kind: &pb.Task_Confirm{Confirm: confirm}}
	exact := answerTo(task).EndPrices[0]
	offered := exact + 1234.5
	isRounded := func(prices []float64) bool { return len(prices) == 3 && math.Abs(offered-prices[0]-1200) < 1e-9 }

	confirm.Afresh, confirm.Multipliers = true, thrice(offered)
	for _, task.ProposedPrices = range [][]float64{nil, thrice(offered)} {
		tried := answerTo(task)
		if !tried.PricesKeptBack || !isRounded(tried.Multipliers) || len(tried.EndPrices) != len(task.ProposedPrices) || tried.EndPrices != nil && !isRounded(tried.EndPrices) {
			t.Errorf("with the proposal %v the north sent %v", task.ProposedPrices, tried)
		}
		jobs := len(k.inputsNames)
		recalled := answerTo(&pb.Task{FromState: tried.State, Kind: &pb.Task_Appraise{Appraise: &pb.AppraiseTask{Recall: true}}})
		if !slices.Equal(recalled.EndPrices, thrice(exact)) || len(k.inputsNames) > jobs {
			t.Errorf("the recall gave %v, and took %d jobs", recalled, len(k.inputsNames)-jobs)
		}
	}
}
