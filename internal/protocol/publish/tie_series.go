package publish

import (
	"iter"

	pb "tieline/internal/gen/tieline/v1"
)

// SeriesOf yields each series that a tie has, with its field in grid.json.
func SeriesOf(tie *pb.Tie) iter.Seq2[string, *[]float64] {
	fields := []string{"limit_mw", "reverse_limit_mw", "ramp_mw", "emergency_limit_mw", "shift_degrees"}
	return func(yield func(string, *[]float64) bool) {
		for i, series := range []*[]float64{&tie.LimitMw, &tie.ReverseLimitMw, &tie.RampMw, &tie.EmergencyLimitMw, &tie.ShiftDegrees} {
			if len(*series) > 0 && !yield(fields[i], series) {
				return
			}
		}
	}
}
