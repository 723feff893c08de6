package method

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

const smoothLimitMW = 3000

// smoothAnswer is that of an area on one bus, whose marginal cost rises in a straight line with its net export.
func smoothAnswer(area, periods int, task *pb.Task) *pb.Answer {
	const slope = 0.01
	answer := &pb.Answer{Status: pb.Answer_STATUS_SOLVED, State: 1, EndPrices: task.ProposedPrices}
	terms := cmp.Or(task.GetPrice().GetTerms(), task.GetFix().GetTerms(), task.GetSettle().GetTerms())
	answer.ExportsMw = slices.Concat(terms.GetTargetsMw(), task.GetQuote().GetTargetsMw(), task.GetConfirm().GetTargetsMw())
	answer.Multipliers = make([]float64, len(answer.ExportsMw))
	for t := range periods {
		price, pulled, give := 40+10*math.Sin(float64(7*area)+float64(t)/15), 0.0, 0.0
		for n := t; n < len(answer.ExportsMw); n += periods {
			price += slope * answer.ExportsMw[n]
		}
		for n := t; n < len(terms.GetTargetsMw()); n += periods {
			pulled, give = pulled-(price+terms.Multipliers[n])/terms.TieWeights[n], give+(slope+terms.NetWeights[t])/terms.TieWeights[n]
		}
		movedMW := pulled / (1 + give)
		for n := t; n < len(answer.ExportsMw); n += periods {
			if answer.Multipliers[n] = -price - slope*movedMW; terms != nil {
				answer.ExportsMw[n] += (answer.Multipliers[n] - terms.Multipliers[n] - terms.NetWeights[t]*movedMW) / terms.TieWeights[n]
				answer.ExportsMw[n] = min(max(answer.ExportsMw[n], -smoothLimitMW), smoothLimitMW)
			}
		}
	}
	return answer
}

func BenchmarkAContinentalRun(b *testing.B) {
	const areas, periods = 60, 192
	grid, limitsMW := &pb.Grid{Periods: periods}, slices.Repeat([]float64{smoothLimitMW}, periods)
	for i := range areas {
		grid.Areas = append(grid.Areas, fmt.Sprint(i))
	}
	for k := range 150 {
		grid.Ties = append(grid.Ties, &pb.Tie{Name: fmt.Sprint(k), FromArea: grid.Areas[k%areas], ToArea: grid.Areas[(k+1+k/areas)%areas], LimitMw: limitsMW, ReverseLimitMw: limitsMW})
	}
	for b.ReportAllocs(); b.Loop(); {
		r := New(Problem{Grid: grid})
		for r.Tick(trialDeadline); len(r.Branches) > 0; {
			call := r.Calls()[0]
			if err := r.Receive(call.CallName, smoothAnswer(slices.Index(grid.Areas, call.Area), periods, call.Task), trialDeadline); err != nil {
				b.Fatal(err)
			}
		}
		if _, failure := r.Outcome(); failure != nil {
			b.Fatal(failure.Reason)
		}
		b.ReportMetric(float64(r.Round), "rounds")
	}
}
