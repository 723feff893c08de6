package method

import (
	"testing"

	"tieline/internal/method/table"
)

// An engine that is short by less than the validator's tolerance reports no shortfall, but quotes ten times the price that it was sent.
func TestMultipliersStopWhereAnHonestAnswerCanStillCrossTheBorder(t *testing.T) {
	m := &market{TypicalPrice: 50, Areas: []*area{{}}}
	multipliers := table.Table{{-50}}
	for range 100 {
		answer := multipliers.Map(func(i, t int) float64 { return 10 * multipliers[i][t] })
		if err := checkNumbers("multipliers", answer.Flatten(), 1, true); err != nil {
			t.Fatalf("the answer to %v: %v", multipliers, err)
		}
		multipliers = m.capped(answer)
	}
}
