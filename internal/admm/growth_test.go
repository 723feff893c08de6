package admm

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// lattice is a run in its price stage, on a map where each area is tied to those just before it
// and in the row above. Its curves are random, and about a third of its ties are full.
func lattice(random *rand.Rand, areas, periods int) *Run {
	grid, width := &pb.Grid{Periods: uint32(periods)}, int(math.Sqrt(float64(areas)))
	for a := range areas {
		grid.Areas = append(grid.Areas, fmt.Sprint(a))
	}
	for k := range 5 * areas / 2 {
		from, limits := k%areas, slices.Repeat([]float64{float64(100 * random.IntN(8))}, periods)
		to := (from + []int{1, width, width + 1}[k/areas]) % areas
		grid.Ties = append(grid.Ties, &pb.Tie{
			Name: fmt.Sprint(k), FromArea: grid.Areas[from], ToArea: grid.Areas[to], LimitMw: limits, ReverseLimitMw: limits,
		})
	}
	r := New(Problem{Grid: grid})
	r.Stage, r.TypicalPrice = stagePrice, 30
	for _, a := range r.Areas {
		prices := tabulate(1, periods, func(int, int) float64 { return -30 + 2*random.NormFloat64() })
		a.Curve = point{newTable(len(a.Ends), periods), slices.Repeat(prices, len(a.Ends))}
		a.Latest, a.Open = a.Curve, nil
		a.Penalty = openingPenalty(r.TypicalPrice, a.CapacityMW, periods).scaled(openingWeight(r.TypicalPrice, a.CapacityMW),
			func(int) (net, split float64) {
				return math.Exp(random.NormFloat64()), math.Exp(2*random.NormFloat64() - 2)
			})
	}
	return r
}

// BenchmarkRound times all that a leader asks of a run in one round. The time for each tie and
// period should not grow with the grid.
func BenchmarkRound(b *testing.B) {
	for _, size := range [][2]int{{12, 48}, {12, 96}, {30, 96}, {60, 96}, {120, 96}} {
		areas, periods := size[0], size[1]
		b.Run(fmt.Sprintf("%d ties×%d periods", 5*areas/2, periods), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 2))
			for b.Loop() {
				b.StopTimer()
				r := lattice(random, areas, periods)
				r.Tick(time.Hour)
				requests := r.Requests()
				answers := make([]*pb.Answer, areas)
				for i, request := range requests {
					answers[i] = &pb.Answer{Status: pb.Answer_STATUS_SOLVED, ExportsMw: request.Task.TargetsMw}
					for _, multiplier := range request.Task.Multipliers {
						answers[i].Multipliers = append(answers[i].Multipliers, multiplier+0.05*random.NormFloat64())
					}
				}
				r.Pricing.NextCheck = math.MaxInt
				b.StartTimer()
				for i, request := range requests {
					if err := r.Receive(request.Area, request.Round, answers[i], time.Hour); err != nil {
						b.Fatal(err)
					}
					r.Progress()
					r.Requests()
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*5*areas/2*periods), "ns/tie-period")
		})
	}
}
