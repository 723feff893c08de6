package method

import (
	"math"
	"slices"
	"strings"
	"testing"

	"gonum.org/v1/gonum/floats"
	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// surveyRing surveys a ring of single buses a, b and c, with a spur from c to d. The tie from b to c is open in the second period.
func surveyRing(t *testing.T, baseMVA float64, answerOf func(area string) *pb.Answer) *Run {
	grid := &pb.Grid{Periods: 3, Areas: []string{"a", "b", "c", "d"}}
	for _, name := range []string{"ab", "ac", "bc", "cd"} {
		limitsMW := []float64{100, 100, 100}
		if name == "bc" {
			limitsMW[1] = 0
		}
		grid.Ties = append(grid.Ties, &pb.Tie{
			Name: name, FromArea: name[:1], ToArea: name[1:], LimitMw: limitsMW, ReverseLimitMw: limitsMW, Reactance: proto.Float64(0.1), BaseMva: baseMVA,
		})
	}
	r := New(Problem{Grid: grid})
	for calls := r.Calls(); len(calls) > 0 && calls[0].Task.GetSurvey() != nil; calls = r.Calls() {
		answer := answerOf(calls[0].Area)
		answer.Status, answer.NoSolverCall = pb.Answer_STATUS_SOLVED, true
		err := r.Receive(calls[0].CallName, answer, trialDeadline)
		if err == nil {
			r, err = Restore(r.Checkpoint())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return r
}

func TestAnAreaWithContingenciesIsGivenTheRestOfTheRing(t *testing.T) {
	r := surveyRing(t, 0, func(area string) *pb.Answer {
		return &pb.Answer{NeedsOutside: area == "a", SharesEquivalent: area != "a"}
	})
	small, err := Restore(r.smallCheckpoint())
	if err != nil {
		t.Fatal(err)
	}
	for _, run := range []*Run{r, small} {
		// The far part of each of its own two ties, and the whole of the third.
		outside := run.Outside("a")
		if !floats.EqualApprox(outside.GetSusceptances(), []float64{1 / (0.2*(1-math.Sqrt2/2) + 0.1), 0}, 1e-9) || !slices.Equal(outside.GetCases(), []uint32{0, 1, 0}) || run.Outside("b") != nil {
			t.Errorf("a gets %v, and b %v", outside, run.Outside("b"))
		}
	}
}

func TestNoEquivalentIsMadeWithoutEveryOtherAreasConsent(t *testing.T) {
	r := surveyRing(t, 0, func(area string) *pb.Answer {
		return &pb.Answer{NeedsOutside: area == "a", SharesEquivalent: area == "c"}
	})
	if _, failure := r.Outcome(); failure == nil || !slices.Equal(failure.Areas, []string{"b", "d"}) || r.Outside("a") != nil {
		t.Errorf("the failure is %v, and a gets %v", failure, r.Outside("a"))
	}
}

func TestAConsentIsAskedForAgainOnceAllHaveAnswered(t *testing.T) {
	withdrawn := false
	r := surveyRing(t, 0, func(area string) *pb.Answer {
		defer func() { withdrawn = withdrawn || area == "d" }() // It answers last.
		return &pb.Answer{NeedsOutside: area == "a", SharesEquivalent: area != "b" || !withdrawn}
	})
	if _, failure := r.Outcome(); failure == nil || !slices.Equal(failure.Areas, []string{"b"}) || r.Outside("a") != nil {
		t.Errorf("the failure is %v, and a gets %v", failure, r.Outside("a"))
	}
}

func TestAFileWithoutABaseNeedsTheOthersToAgree(t *testing.T) {
	for _, c := range []struct {
		ties, a, b float64
		fits       bool
	}{{0, 0, 0, true}, {0, 100, 0, true}, {100, 50, 200, true}, {0, 100, 200, false}, {100, 0, 200, false}} {
		bases := map[string]*float64{"a": &c.a, "b": &c.b}
		_, failure := surveyRing(t, c.ties, func(area string) *pb.Answer { return &pb.Answer{BaseMva: bases[area]} }).Outcome()
		if (failure == nil) != c.fits || !c.fits && !strings.HasPrefix(failure.Reason, "base_mva") {
			t.Errorf("%+v gives %v", c, failure)
		}
	}
}
