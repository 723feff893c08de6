package admm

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

// restore returns to a snapshot. Anchored areas stay where they are.
func (r *Run) restore(s *snapshot) {
	r.FlowsMW = s.FlowsMW
	for i, a := range r.Areas {
		if !a.Anchored {
			a.Curve, a.Penalty, a.WasOffMW = s.Curves[i], s.Penalties[i], nil
		}
	}
	r.clear()
}
