package method

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// One area's prices become the terms of the others. If they are huge, a sound solver fails on them, or its residual
// passes largestNumber. The refusal must then name the area that drove the prices up.
const (
	// absurdPrice, times a large area's MW and periods, comes near to largestNumber.
	absurdPrice = 1e10
	// clearlyMore is the factor by which an area must have raised the prices more than the one that failed.
	clearlyMore = 1e3
)

// noteRise adds to an area's account the logarithm of how far its answer outbids its task.
func (r *Run) noteRise(a *area, task *pb.Task, answer *pb.Answer) {
	answered := max(table.Table{answer.GetMultipliers()}.Largest(), math.Abs(answer.GetTypicalPrice()))
	if asked := highestPrice(task); answered > asked {
		r.Rises[a.Index] += math.Log(answered / asked)
	}
}

// inheritRises carries the accounts on with the prices, or an area could raise those a little in each run. It keeps
// only as much as explains prices that are near to absurd, since honest accounts would otherwise grow without end.
func (r *Run) inheritRises(warm *warmStart, price float64) {
	most := slices.MaxFunc(warm.Areas, func(a, b warmArea) int { return cmp.Compare(a.Rise, b.Rise) }).Rise
	for _, was := range warm.Areas {
		if i := slices.Index(r.Names, was.Name); i >= 0 {
			r.Rises[i] = max(0, was.Rise-max(0, most-math.Log(price*clearlyMore/absurdPrice)))
		}
	}
}

// blame returns the failure of an area that could not answer a task, unless another has made the task absurd.
func (r *Run) blame(a *area, task *pb.Task, own *Failure) *Failure {
	price := highestPrice(task)
	if price < absurdPrice || slices.Max(r.Rises) < r.Rises[a.Index]+math.Log(clearlyMore) {
		return own
	}
	name := r.Names[slices.Index(r.Rises, slices.Max(r.Rises))]
	reason := fmt.Sprintf("the answers of %s have driven the prices so high that other areas cannot answer", name)
	return &Failure{pb.Run_REFUSAL_AREA_FAILED, reason, []string{name}}
}

// highestPrice is that of a task's multipliers and its typical price, and at least 1.
func highestPrice(task *pb.Task) float64 {
	return table.Table{
		{1, task.GetTypicalPrice()},
		task.GetPrice().GetTerms().GetMultipliers(), task.GetFix().GetTerms().GetMultipliers(), task.GetSettle().GetTerms().GetMultipliers(),
		task.GetPlan().GetTerms().GetMultipliers(), task.GetKeep().GetTerms().GetMultipliers(), task.GetKeep().GetMultipliers(),
		task.GetBound().GetMultipliers(), task.GetConfirm().GetMultipliers(), task.GetOffer().GetMultipliers(),
	}.Largest()
}
