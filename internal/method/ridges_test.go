package method

import (
	"math"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// One full line makes an area's prices on four ties differ as 3, 1, 0, 0. A shift of 1 MW between the last two does not load that line.
func TestACurveIsSteepOnlyAlongItsNetExportAndTheLinesThatItsQuotesShow(t *testing.T) {
	m := &market{settings: DefaultSettings(), TypicalPrice: 20}
	stiff := coupling.Curve{ExportsMW: rows(0, 0, 0, 0), Multipliers: rows(0, 0, 0, 0), Own: rows(1, 1, 1, 1), Net: []float64{0}}
	for _, c := range []struct {
		name      string
		quote, mw table.Table
		isSteep   bool
	}{
		{"the net export", rows(-20, -20, -20, -20), rows(1, 1, 1, 1), true},
		{"a split without a full line", rows(-20, -20, -20, -20), rows(2, 0, -1, -1), false},
		{"the full line", rows(-26, -22, -20, -20), rows(2, 0, -1, -1), true},
		{"a split that spares it", rows(-26, -22, -20, -20), rows(0, 0, 1, -1), false},
	} {
		curve, want := m.alongRidges(stiff, []table.Table{c.quote}), 0.0
		if c.isSteep {
			want = 1
		}
		if slope := -curve.MultipliersAt(c.mw).Dot(c.mw) / c.mw.Dot(c.mw); math.Abs(slope-want) > 0.01 {
			t.Errorf("along %s the slope is %g, want %g", c.name, slope, want)
		}
	}
	if stiff.Own[0][0] != 1 || stiff.Net[0] != 0 {
		t.Error("the weights that the area is sent have changed")
	}
}

func TestAProofGivesWayOnlyIfItsGapStandsStillBesideAnAreaThatSteers(t *testing.T) {
	b, _ := twoNetworks(t)
	plain, patience := New(Problem{Grid: &pb.Grid{Periods: 1, Areas: []string{"a"}}}).Branches[0].Market, b.run.Settings.Kirchhoff.ProofRounds
	stalled, narrowing := &proof{Rounds: 2 * patience, NarrowedAt: patience}, &proof{Rounds: 2 * patience, NarrowedAt: patience + 1}
	if !stalled.hasStalled(b.Market) || narrowing.hasStalled(b.Market) || stalled.hasStalled(plain) {
		t.Error("the wrong proofs give way")
	}
}
