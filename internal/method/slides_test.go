package method

import (
	"math"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// largeDay is just large.
var largeDay = day{areas: 20, units: 20, periods: 100, largestMW: 150, limitMW: 400, spread: 0.4, load: 0.8, call: brisk}

// firstAgreement plays a large day, and counts the first area's calls to fix its units.
func (d day) firstAgreement(t *testing.T, prepare func(*trial, map[string]*fleet)) (fixes int) {
	settings := DefaultSettings()
	settings.Improve.MostFailures = 0
	grid, fleets := d.study(1)
	m := d.trial(t, Problem{Grid: grid, Settings: settings}, fleets)
	prepare(m, fleets)
	if agreement, failure := m.playUntilDeadline(); agreement == nil {
		t.Fatalf("there is no agreement: %v", failure)
	}
	return m.traders["0"].calls("fix")
}

func TestOneAreasLoadPocketCostsALargeStudyNoRoundsOfFixing(t *testing.T) {
	usual := largeDay.firstAgreement(t, func(*trial, map[string]*fleet) {})
	withPocket := largeDay.firstAgreement(t, func(m *trial, _ map[string]*fleet) {
		m.border = func(call Call, answer *pb.Answer) *pb.Answer {
			if call.Area == "7" && call.Task.GetFix() != nil {
				answer.Residual += 0.05 * m.run.Equilibrium.ValueTraded
			}
			return answer
		}
	})
	if mostRungs := 2; max(usual, withPocket) > mostRungs*(1+DefaultSettings().Fix.BriskRepricing) {
		t.Errorf("fixing took %d rounds, and %d beside the pocket", usual, withPocket)
	}
}

func TestALargeStudyWithASpikeIsPricedAlongRidgesThroughFailovers(t *testing.T) {
	d, slid := largeDay, 0
	d.spread, d.load = 1.5, 0.97
	d.firstAgreement(t, func(m *trial, _ map[string]*fleet) {
		m.watch = func() {
			if m.in(is[*pricing]) && m.main().Market.Sliding {
				if slid++; slid == 3 || slid == 8 {
					m.run, _ = Restore(m.run.smallCheckpoint())
					m.run.Tick(trialDeadline - m.now)
				}
			}
		}
	})
	if slid < 8 {
		t.Error("no price was a spike")
	}
}

func TestWeightsFollowAPriceOnlyBeyondItsEarlierHighs(t *testing.T) {
	m := &market{coupling: &coupling.Coupling{Periods: 1}, settings: DefaultSettings(), TypicalPrice: 10}
	a := &area{Ends: make([]coupling.End, 2), Ties: 2, CapacityMW: 1000, Penalty: penalty{[]float64{1}, []float64{1}}}
	var highs, weights []float64
	for _, price := range []float64{80, 380, 30, 380, 780} { // Two typical prices are added to each.
		highs = m.followRise(a, point{Multipliers: table.Table{{-price}, {-price}}}, highs)
		weights = append(weights, a.Penalty.Net[0])
	}
	if want := []float64{1, 4, 4, 4, 8}; !slices.EqualFunc(weights, want, func(x, y float64) bool { return math.Abs(x-y) < 1e-9 }) {
		t.Errorf("the weights were %v, want %v", weights, want)
	}
}
