package method

import (
	"math"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// scarceEngines lack 20 MW between them at a price of 90, as they did before so many calls in a row.
func scarceEngines(streak float64) *market {
	tie := &pb.Tie{Name: "ab", FromArea: "a", ToArea: "b", LimitMw: []float64{2000}, ReverseLimitMw: []float64{2000}}
	m := New(Problem{Grid: &pb.Grid{Periods: 1, Areas: []string{"a", "b"}, Ties: []*pb.Tie{tie}}}).Branches[0].Market
	m.TypicalPrice, m.Streaks, m.LackedMW = 10, []float64{streak}, []float64{math.Copysign(20, streak)}
	m.openPenalties()
	for i, a := range m.Areas {
		a.IntegerOnly, a.StandIn, a.ByRounds = true, true, true
		a.Latest = point{rows(-20 * float64(i)), rows(-90)}
		a.Curve = a.Latest
	}
	m.clear()
	return m
}

func TestASmallLackThatLastsComesToDoubleThePriceButNoMore(t *testing.T) {
	m := scarceEngines(5)
	for range 20 {
		m.followLack(false)
	}
	if m.clear(); m.largestPrice() < 180 || m.largestPrice() > 230 {
		t.Errorf("a price of 90 becomes %g", m.largestPrice())
	}
}

func TestALackHoldsUpTheTestUnlessItHasJustTurned(t *testing.T) {
	for streak, counts := range map[float64]bool{5: true, -5: false} {
		if value := scarceEngines(streak).lastingLack(10, 1); value > 0 != counts {
			t.Errorf("after a streak of %g it is worth %g", streak, value)
		}
	}
}

// A slow area's targets are 1,000 MW on each of two ties, and its prices are exactly those that it was sent.
func TestACongestedPlanThatIsFarFromItsTargetsIsMadeAgain(t *testing.T) {
	for _, c := range []struct {
		offMW           float64
		congested, near bool
	}{{1000, true, false}, {10, true, true}, {1000, false, true}} {
		grid := &pb.Grid{Periods: 1, Areas: []string{"a", "b"}}
		for _, name := range []string{"north", "south"} {
			grid.Ties = append(grid.Ties, &pb.Tie{Name: name, FromArea: "a", ToArea: "b", LimitMw: []float64{2000}, ReverseLimitMw: []float64{2000}})
		}
		r := New(Problem{Grid: grid})
		r.Tick(trialDeadline)
		m := r.Branches[0].Market
		m.TypicalPrice, r.SlowCalls.Count = 50, 1
		m.setFlows(table.Table{{1000}, {1000}})
		for _, a := range m.Areas {
			a.Terms.Multipliers = table.Table{{-50}, {-50}}
			a.Latest = a.Terms
		}
		slow, plannedMW := m.Areas[0], table.Table{{1000 + c.offMW}, {1000 - c.offMW}}
		slow.StandIn, slow.Congested, slow.Plan, slow.Latest.ExportsMW = true, []bool{c.congested}, &plan{ExportsMW: plannedMW}, plannedMW
		if near := plansAreNear(r.Branches[0]); near != c.near {
			t.Errorf("%+v: the test passes: %v", c, near)
		}
	}
}
