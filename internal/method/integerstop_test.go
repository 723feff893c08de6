package method

import (
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// scarceEngines lack 5 MW between them, and have planned so before. Those plans were for the given prices, and the latest for the last.
func scarceEngines(prices ...float64) (*market, *area) {
	tie := &pb.Tie{Name: "ab", FromArea: "a", ToArea: "b", LimitMw: []float64{2000}, ReverseLimitMw: []float64{2000}}
	m := New(Problem{Grid: &pb.Grid{Periods: 1, Areas: []string{"a", "b"}, Ties: []*pb.Tie{tie}}, Settings: testSettings()}).Branches[0].Market
	m.TypicalPrice = 10
	m.openPenalties()
	last := len(prices) - 1
	for i, a := range m.Areas {
		a.IntegerOnly, a.StandIn, a.ByRounds = true, true, true
		a.Latest = point{rows(-5 * float64(i)), rows(-prices[last])}
		a.Curve, a.Terms = a.Latest, point{rows(5 - 10*float64(i)), a.Latest.Multipliers}
		for _, price := range prices[:last] {
			a.AskedBefore, a.PlannedBeforeMW = append(a.AskedBefore, rows(-price)), append(a.PlannedBeforeMW, a.Latest.ExportsMW)
		}
	}
	return m, m.Areas[0]
}

func TestASmallLackMayDoubleAPriceThatIsClimbing(t *testing.T) {
	m, a := scarceEngines(70, 80, 90)
	m.stiffen(m.settings.Penalty.Stiffest)
	m.learnByRounds(a, a.Latest, a.Terms, 5)
	if rise := a.Penalty.Net[0] * m.lackingMW(0); rise < 90 || rise > 110 {
		t.Errorf("a lack of %g MW moves a price of 90 by %g", m.lackingMW(0), rise)
	}
}

func TestAPriceThatWaversWhileEveryPlanStandsStillHasNotSettled(t *testing.T) {
	for _, moved := range []bool{false, true} {
		m, a := scarceEngines(70, 91, 90)
		if moved {
			a.PlannedBeforeMW = []table.Table{rows(0), rows(50)}
		}
		if m.periodsBalance(1) != moved {
			t.Errorf("where a plan has moved (%v), the test gives %v", moved, !moved)
		}
	}
}
