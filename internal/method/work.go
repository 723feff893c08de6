package method

import (
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// With ramps on all ties, a clearing takes about these times for each period: the first for each tie, and the
// second for the cube of the number that have a reactance. A step makes one clearing for each of a slow area's ties,
// or a few dozen, and stepClearings leaves room for a slower machine.
const (
	tieTime, loopTime = 20 * time.Microsecond, 110 * time.Nanosecond
	stepClearings     = 100
)

// LongestStep is more processor time than one step of a sound run on this grid needs for its clearings. It is
// at most the given limit.
func LongestStep(grid *pb.Grid, limit time.Duration) time.Duration {
	ties, looped := float64(len(grid.GetTies())), 0.0
	for _, tie := range grid.GetTies() {
		if tie.GetReactance() != 0 {
			looped++
		}
	}
	clearing := float64(grid.GetPeriods()) * (ties*float64(tieTime) + looped*looped*looped*float64(loopTime))
	return time.Duration(min((stepClearings+ties)*clearing, float64(limit)))
}
