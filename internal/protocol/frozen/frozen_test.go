package frozen

import (
	"fmt"
	"math"
	"strings"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func TestOnlyATieThatHasTrippedMayPassItsRampLimit(t *testing.T) {
	for name, c := range map[string]struct {
		limitMW, flowMW []float64
		from            int
		fault           string
	}{
		"it ramps down in time":        {[]float64{50, 50, 10}, []float64{50, 30, 10}, 0, "<nil>"},
		"it narrows later":             {[]float64{50, 50, 10}, []float64{50, 50, 10}, 0, "moves by 40.00 MW into period 2"},
		"it narrows at once":           {[]float64{50, 50, 10}, []float64{50, 50, 10}, 2, "moves by 40.00 MW into period 2"},
		"it has tripped":               {[]float64{50, 10, 10}, []float64{50, 50, 10}, 2, "<nil>"},
		"it moves more than it must":   {[]float64{50, 10, 10}, []float64{50, 50, 5}, 2, "moves by 45.00 MW"},
		"it passes a limit":            {[]float64{50, 50, 50}, []float64{50, 50.1, 50}, 0, "50.10 MW on t in period 1"},
		"it passes the reverse limit":  {[]float64{50, 50, 50}, []float64{0, 0, -1}, 0, "-1.00 MW on t in period 2"},
		"it is no number":              {[]float64{50, 50, 50}, []float64{0, 0, math.NaN()}, 0, "in period 2"},
		"only rounding passes a limit": {[]float64{50, 50, 50}, []float64{50.004, 29.996, 30}, 0, "<nil>"},
	} {
		tie := &pb.Tie{Name: "t", LimitMw: c.limitMW, ReverseLimitMw: []float64{0, 0, 0}, RampMw: []float64{20, 20, 20}}
		if got := fmt.Sprint(CheckTie(tie, c.flowMW, c.from)); !strings.Contains(got, c.fault) {
			t.Errorf("%s: got %s", name, got)
		}
	}
}

func TestANegotiationsFlowsKeepTheSharedLimitsWithinHalfAMegawatt(t *testing.T) {
	grid := &pb.Grid{
		Periods: 1, Ties: []*pb.Tie{{Name: "t", FromArea: "a", ToArea: "b", LimitMw: []float64{99}, ReverseLimitMw: []float64{99}}},
		Limits: []*pb.Limit{{
			Name: "l", LimitMw: []float64{10}, Ties: []*pb.Limit_Weight{{Name: "t", Series: []float64{3}}},
			NetExports: []*pb.Limit_Weight{{Name: "b", Series: []float64{1}}},
		}},
	}
	for mw, passes := range map[float64]bool{5.2: false, 5.3: true} { // The limit is on 3 - 1 times the flow.
		if err := CheckFlows(grid, []*pb.Flow{{Tie: "t", Mw: []float64{mw}}}, 0); (err != nil) != passes {
			t.Errorf("at %g MW: %v", mw, err)
		}
	}
}

func TestAPlanIsPublishedWithTheKeptPastAndFollowedWithItsOwn(t *testing.T) {
	const before = `{"flows":{"t":[1,2,3]},"initial":{"series":{"x":[9,9,9]}},"thermal":{"g":{"mw":[4,5,6.0],"on":[1,1,1]},"gone":{"mw":[0,8,8]}}}`
	const plan = `{"flows":{"t":[2,3,4]},"initial":{"series":{"x":[1,1,1]}},"shed_mw":[0.1,0,0],"thermal":{"g":{"mw":[0,6,7],"on":[0,1,1]}}}`
	published, err := Published([]byte(plan), Past{Plan: []byte(before), Periods: 3, Shift: 1, Kept: 2, Departed: true})
	if want := `{"flows":{"t":[2,3,4]},"followed":{"shed_mw":[0.1,0],"thermal":{"g":{"mw":[0,6],"on":[0,1]},"gone":{"mw":[0,0]}}},` +
		`"initial":{"series":{"x":[1,1,1]}},"shed_mw":[0,0,0],"thermal":{"g":{"mw":[5,6.0,7],"on":[1,1,1]},"gone":{"mw":[8,8,0]}}}`; string(published) != want {
		t.Fatalf("it is published as %s: %v", published, err)
	}
	followed, stated, err := Followed(published)
	if first, _ := FirstDifference(followed, []byte(plan), 3); !stated || first != 3 {
		t.Errorf("it is followed as %s: %v", followed, err)
	}
	if first, err := FirstDifference([]byte(`{"a":[1,2,3]}`), []byte(`{"a":[1.0,2,4],"b":[0,1,0]}`), 3); first != 1 {
		t.Errorf("they first differ in period %d: %v", first, err)
	}
}

func TestAUnitNamedFollowedIsNoStatement(t *testing.T) {
	const plan = `{"thermal":{"followed":{"mw":[1]}}}`
	if followed, stated, err := Followed([]byte(plan)); stated || string(followed) != plan || err != nil {
		t.Errorf("got %s, %v", followed, err)
	}
}
