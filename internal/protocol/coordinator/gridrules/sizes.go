package gridrules

import (
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/method"
)

// A version is committed in one write, so all that is stored with it must fit one.
const (
	// MaxTiePeriods bounds a grid's ties times its periods. It is the study files' limit too.
	MaxTiePeriods = 160_000
	// tiePeriodBytes has the flow twice, three limits, four prices, a physical flow and a flag.
	tiePeriodBytes = 81
	// otherVersionBytes has the names, the certificate and the run's history.
	otherVersionBytes = 1 << 20
)

// versionBytes leaves out the warm start.
func versionBytes(grid *pb.Grid) int {
	rarer := 0 // numbers in the series that tiePeriodBytes leaves out
	for _, tie := range grid.Ties {
		rarer += len(tie.EmergencyLimitMw) + len(tie.ShiftDegrees)
	}
	return len(grid.Ties)*int(grid.Periods)*tiePeriodBytes + 8*rarer + limitBytes(grid) + otherVersionBytes
}

// tailBytes is the most that a tail adds to that.
func tailBytes(grid *pb.Grid) int {
	if grid.Start == nil {
		return 0
	}
	return 8 * len(grid.Ties) * int(grid.Periods)
}

// Fitted returns an agreement without its warm start, if the version has no room for that. The next run then starts cold.
// If there is still none, it leaves out the records by which a meshed area could be held.
func Fitted(grid *pb.Grid, agreement *method.Agreement) *method.Agreement {
	if len(agreement.Flows) == 0 {
		return agreement
	}
	first := agreement.Flows[0]
	periods, open := len(first.Mw), len(agreement.Prices[first.Tie].Agreed)
	backfilled := len(agreement.WarmStart) * periods / max(open, 1)
	room := store.MaxChangeBytes - versionBytes(grid) - tailBytes(grid) - len(agreement.Loops)
	if backfilled <= room {
		return agreement
	}
	cold := *agreement
	if cold.WarmStart = nil; room < 0 {
		cold.Loops = nil
	}
	return &cold
}
