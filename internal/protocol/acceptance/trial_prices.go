package acceptance

import (
	"strconv"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// Only a little of a plan's prices crosses the border while the coordinator is trying out its flows. Such flows
// put units at the margin that no good schedule would use. See journal/bugs/s472-scouting-shows-idle-prices.md.

// MostAlternatives is how many an area gives in one run. Each shows a little more of its costs.
const MostAlternatives = 3000

// IsAlternative reports whether a task asks for one of several plans, among which the coordinator chooses.
func IsAlternative(task *pb.Task) bool {
	return task != nil && (task.ExpectedResidual != nil || task.GetAlternative() != nil)
}

// Blurred returns what may leave of the answer to a task. End prices leave only if the task asks for them.
func Blurred(task *pb.Task, answer *pb.Answer) *pb.Answer {
	if !task.GetConfirm().GetAfresh() && !IsAlternative(task) {
		return answer
	}
	blurred := proto.CloneOf(answer)
	blurred.Multipliers = twoDigitsFrom(task.GetConfirm().GetMultipliers(), answer.Multipliers)
	blurred.EndPrices, blurred.PricesKeptBack = twoDigitsFrom(task.ProposedPrices, answer.EndPrices), len(answer.EndPrices) > 0
	return blurred
}

// Recalled answers a recall of the plan that came with an earlier answer.
func Recalled(earlier *pb.Answer) *pb.Answer {
	return &pb.Answer{Status: pb.Answer_STATUS_SOLVED, State: earlier.GetState(), EndPrices: earlier.GetEndPrices()}
}

// twoDigitsFrom rounds each price's distance from the one that was offered.
func twoDigitsFrom(offered, prices []float64) (rounded []float64) {
	for n := range min(len(offered), len(prices)) {
		distance, _ := strconv.ParseFloat(strconv.FormatFloat(prices[n]-offered[n], 'e', 1, 64), 64) // An overflow gives infinity.
		rounded = append(rounded, offered[n]+distance)
	}
	return rounded
}
