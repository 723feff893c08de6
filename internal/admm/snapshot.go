package admm

import "slices"

// A snapshot is a state of the market to which a run can return. Tables and penalties are replaced
// and never changed in place, so it shares them.
type snapshot struct {
	FlowsMW   table
	Curves    []point
	Penalties []penalty
}

func (r *Run) snapshot() *snapshot {
	s := &snapshot{FlowsMW: r.FlowsMW}
	for _, a := range r.Areas {
		s.Curves = append(s.Curves, a.Curve)
		s.Penalties = append(s.Penalties, a.Penalty)
	}
	return s
}

func (r *Run) restore(s *snapshot) {
	r.FlowsMW = s.FlowsMW
	for i, a := range r.Areas {
		a.Curve, a.Penalty = s.Curves[i], s.Penalties[i]
	}
	r.clear()
}

// restoreIn returns to a snapshot in the chosen periods only. Anchored areas stay where they are.
func (r *Run) restoreIn(s *snapshot, chosen []bool) {
	mix := func(now, then []float64) []float64 {
		mixed := slices.Clone(now)
		for t := range mixed {
			if chosen[t] {
				mixed[t] = then[t]
			}
		}
		return mixed
	}
	for n, a := range r.Areas {
		if a.Anchored {
			continue
		}
		a.Penalty = penalty{mix(a.Penalty.Net, s.Penalties[n].Net), mix(a.Penalty.Split, s.Penalties[n].Split)}
		var curve point
		for i := range a.Ends {
			curve.ExportsMW = append(curve.ExportsMW, mix(a.Curve.ExportsMW[i], s.Curves[n].ExportsMW[i]))
			curve.Multipliers = append(curve.Multipliers, mix(a.Curve.Multipliers[i], s.Curves[n].Multipliers[i]))
		}
		a.Curve, a.WasOffMW = curve, nil
	}
}
