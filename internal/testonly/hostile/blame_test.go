package hostile

import (
	"math"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/testonly/toy"
)

func TestHugeMultipliersAreBlamedOnTheAreaThatSentThem(t *testing.T) {
	for name, c := range map[string]struct {
		// lie gives the rogue's multiplier, and honestFailsAt the price from which the other's solver fails.
		lie           func(asked float64) float64
		honestFailsAt float64
		atFault       string
	}{
		"at once":            {func(float64) float64 { return -9e17 }, 1e15, "rogue"},
		"round by round":     {func(asked float64) float64 { return -min(9e17, 100*max(asked, 30)) }, 1e12, "rogue"},
		"at ordinary prices": {func(float64) float64 { return -1e6 }, 10, "other"},
	} {
		n := newNegotiation(t, toy.Grid("rogue", "other"))
		for round := range mostRounds {
			for _, call := range n.run.Calls() {
				answer, asked := obliging(call.Task), 0.0
				_, multipliers := toy.Terms(call.Task)
				for _, multiplier := range slices.Concat(multipliers, call.Task.GetBound().GetMultipliers()) {
					asked = max(asked, math.Abs(multiplier))
				}
				if call.Area == "rogue" {
					answer.Multipliers = slices.Repeat([]float64{c.lie(asked)}, len(answer.Multipliers))
					if round < 20 { // Pricing goes on for so long.
						answer.ExportsMw = slices.Repeat([]float64{float64(1000 * (round % 2))}, len(answer.ExportsMw))
					}
				} else if asked >= c.honestFailsAt {
					answer = &pb.Answer{Status: pb.Answer_STATUS_SOLVER_FAILED}
				}
				_ = n.run.Receive(call.CallName, answer, n.left)
			}
		}
		if _, failure := n.run.Outcome(); failure == nil || !slices.Equal(failure.Areas, []string{c.atFault}) {
			t.Errorf("%s: the run ended with %+v", name, failure)
		}
	}
}

// A run begins at the prices of the version before, so no one run need see much of a rise.
func TestPricesThatWereRaisedOverSeveralRunsAreBlamedOnTheAreaThatRaisedThem(t *testing.T) {
	for _, factor := range []float64{20, 300} {
		problem, price := method.Problem{Grid: toy.Grid("rogue", "other", "far")}, 30.0
		var failure *method.Failure
		for failure == nil && price < 1e17 {
			price *= factor
			var agreement *method.Agreement
			if agreement, failure = playAtPrice(problem, price); agreement != nil {
				problem.WarmStart = agreement.WarmStart
			}
		}
		if failure == nil || !slices.Equal(failure.Areas, []string{"rogue"}) {
			t.Errorf("raised %v times in each run: the last ended with %+v", factor, failure)
		}
	}
}

// playAtPrice has the rogue name one price throughout. The others' solvers fail from 1e12.
func playAtPrice(problem method.Problem, price float64) (*method.Agreement, *method.Failure) {
	run := method.New(problem)
	for range mostRounds {
		for _, call := range run.Calls() {
			answer := obliging(call.Task)
			asked := slices.Concat(call.Task.GetPrice().GetTerms().GetMultipliers(), call.Task.GetBound().GetMultipliers())
			if call.Area == "rogue" {
				answer.Multipliers = slices.Repeat([]float64{-price}, len(answer.Multipliers))
			} else if slices.ContainsFunc(asked, func(multiplier float64) bool { return math.Abs(multiplier) >= 1e12 }) {
				answer = &pb.Answer{Status: pb.Answer_STATUS_SOLVER_FAILED}
			}
			_ = run.Receive(call.CallName, answer, time.Hour)
		}
	}
	return run.Outcome()
}
