package admm

import (
	"bytes"
	"encoding/gob"
	"slices"
)

// A warmStart is the market at the end of a run's pricing, from which the next run begins.
type warmStart struct {
	FromPeriod, Periods int
	TypicalPrice        float64
	Areas               []warmArea
}

type warmArea struct {
	Name    string
	Ties    []string
	Curve   point
	Penalty penalty
}

func (r *Run) warmStart() []byte {
	warm := warmStart{FromPeriod: r.FromPeriod, Periods: r.Periods, TypicalPrice: r.TypicalPrice}
	converged := r.Pricing.Converged
	for i, a := range r.Areas {
		warm.Areas = append(warm.Areas, warmArea{a.Name, r.tieNames(a), converged.Curves[i], converged.Penalties[i]})
	}
	return encode(warm)
}

func (r *Run) tieNames(a *area) []string {
	var names []string
	for _, e := range a.Ends {
		names = append(names, r.Ties[e.Tie].Name)
	}
	return names
}

// startWarm reports whether the warm start covers every area, tie and period, and if so adopts it.
func (r *Run) startWarm(encoded []byte) bool {
	var warm warmStart
	if gob.NewDecoder(bytes.NewReader(encoded)).Decode(&warm) != nil {
		return false
	}
	skipped := r.FromPeriod - warm.FromPeriod
	if skipped < 0 || warm.Periods-skipped != r.Periods || len(warm.Areas) != len(r.Areas) {
		return false
	}
	start := &snapshot{FlowsMW: r.FlowsMW}
	for n, a := range r.Areas {
		was := warm.Areas[n]
		var curve point
		for _, name := range r.tieNames(a) {
			i := slices.Index(was.Ties, name)
			if i < 0 || was.Name != a.Name {
				return false
			}
			curve.ExportsMW = append(curve.ExportsMW, was.Curve.ExportsMW[i][skipped:])
			curve.Multipliers = append(curve.Multipliers, was.Curve.Multipliers[i][skipped:])
		}
		start.Curves = append(start.Curves, curve)
		start.Penalties = append(start.Penalties, penalty{was.Penalty.Net[skipped:], was.Penalty.Split[skipped:]})
	}
	r.TypicalPrice = warm.TypicalPrice
	r.restore(start)
	for _, a := range r.Areas {
		a.Latest = a.Curve
	}
	return true
}
