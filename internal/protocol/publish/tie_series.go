package publish

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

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

// UsualNumber returns what holds wherever one of a tie's series has no number, or nil. A reverse limit that only mirrors
// the other has that one's.
func UsualNumber(grid *pb.Grid, tie *pb.Tie, field string) *float64 {
	for _, listed := range grid.ListedSeries {
		if listed.Tie == tie.Name && listed.Field == field && grid.Start != nil {
			return listed.Usual
		}
	}
	if field == "reverse_limit_mw" && slices.Equal(tie.LimitMw, tie.ReverseLimitMw) {
		return UsualNumber(grid, tie, "limit_mw")
	}
	return nil
}

// WithUsualNumbers returns a copy of a tie in which each series that has one ends with it.
func WithUsualNumbers(grid *pb.Grid, tie *pb.Tie) *pb.Tie {
	longer := proto.CloneOf(tie)
	for field, mw := range SeriesOf(longer) {
		if usual := UsualNumber(grid, tie, field); usual != nil {
			*mw = append(*mw, *usual)
		}
	}
	return longer
}
