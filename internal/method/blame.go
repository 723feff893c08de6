package method

import (
	"fmt"
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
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
	answered := max(largestOf(answer.GetMultipliers()), math.Abs(answer.GetTypicalPrice()))
	if asked := highestPrice(task); answered > asked {
		r.rises()[a.Index] += math.Log(answered / asked)
	}
}

func (r *Run) rises() []float64 {
	if r.Rises == nil {
		r.Rises = make([]float64, len(r.Names))
	}
	return r.Rises
}

// inheritRises carries the accounts on with the prices, or an area could raise those a little in each run. It keeps
// only as much as explains prices that are near to absurd, since honest accounts would otherwise grow without end.
func (r *Run) inheritRises(areas []warmArea, typicalPrice float64) {
	price, most := typicalPrice, 0.0
	for _, was := range areas {
		price, most = max(price, largestOf(was.Curve.Multipliers.Flatten())), max(most, was.Rise)
	}
	forgotten := max(0, most-math.Log(price*clearlyMore/absurdPrice))
	for i, was := range areas {
		r.rises()[i] = max(0, was.Rise-forgotten)
	}
}

// blame returns the failure of an area that could not answer a task, unless another has made the task absurd.
func (r *Run) blame(a *area, task *pb.Task, own *Failure) *Failure {
	price := highestPrice(task)
	if price < absurdPrice || r.Rises == nil || slices.Max(r.Rises) < r.Rises[a.Index]+math.Log(clearlyMore) {
		return own
	}
	name := r.Names[slices.Index(r.Rises, slices.Max(r.Rises))]
	reason := fmt.Sprintf("the answers of %s have driven the prices so high that other areas cannot answer", name)
	return &Failure{pb.Run_REFUSAL_AREA_FAILED, reason, []string{name}}
}

// highestPrice is that of a task's multipliers and its typical price, and at least 1.
func highestPrice(task *pb.Task) float64 {
	highest := max(1, task.GetTypicalPrice())
	for _, multipliers := range [][]float64{
		task.GetPrice().GetTerms().GetMultipliers(), task.GetFix().GetTerms().GetMultipliers(), task.GetSettle().GetTerms().GetMultipliers(),
		task.GetPlan().GetTerms().GetMultipliers(), task.GetKeep().GetTerms().GetMultipliers(), task.GetKeep().GetMultipliers(),
		task.GetBound().GetMultipliers(), task.GetConfirm().GetMultipliers(), task.GetOffer().GetMultipliers(),
	} {
		highest = max(highest, largestOf(multipliers))
	}
	return highest
}

func largestOf(values []float64) (largest float64) {
	for _, value := range values {
		largest = max(largest, math.Abs(value))
	}
	return largest
}
