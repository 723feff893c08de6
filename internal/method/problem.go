package method

import (
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// Problem is the public side of a run.
type Problem struct {
	Grid *pb.Grid
	// FromPeriod is the first period that may change.
	FromPeriod int
	// Base has the flows of the version that the run starts from, if there is one. They stay as they
	// are before FromPeriod, where a tie that is missing carried nothing.
	Base []*pb.Flow
	// WarmStart is an earlier Agreement's, or nil. One that does not fit the grid is ignored.
	WarmStart []byte
	// Held names the areas that are never called: see hold.go. The grid must fix the flows on their ties.
	Held []string
	// Loops are those of the Agreement whose plans the held areas keep.
	Loops []byte
	// Settings is nil for the defaults.
	Settings *Settings
}

// CallName tells one call from every other. A name never has two tasks in the life of a Run value.
type CallName struct {
	Area string
	// Branch numbers a sequence of calls, each of which continues from the one before. An area has at
	// most one call open in a branch. Branch 0 is the run's main line, and the most urgent.
	Branch uint32
	// Round rises within a branch.
	Round uint32
}

// Call is a task that an area has not answered yet.
type Call struct {
	CallName
	Task *pb.Task
}

// Agreement is a set of flows for which every area has confirmed a plan.
type Agreement struct {
	// Flows covers every tie and the whole horizon, the past included.
	Flows []*pb.Flow
	// States names, for each area, the Answer.state whose plan it confirmed.
	States   map[string]uint64
	GapBound float64
	// NoGapBound, unless it is empty, says why GapBound proves nothing. It follows the word "because".
	NoGapBound string
	// WideGap says that the gap stayed above the one that is good enough.
	WideGap   bool
	WarmStart []byte
	// Loops is what a later run needs in order to hold an area that loops pass through: see heldloops.go.
	Loops []byte
	// Prices has each tie's, by name.
	Prices map[string]TiePrices
	// ShadowPrices has each limit's, by name, for a MW and a period from FromPeriod on. NaN stands for one that is not known.
	ShadowPrices map[string][]float64
	// PhysicalFlows are those that the plans would cause on the ties with a reactance, from FromPeriod on.
	PhysicalFlows []*pb.Flow
}

// TiePrices are what a MW for one period is worth on a tie, from FromPeriod on: see appraisal.go.
type TiePrices struct {
	// From and To are the end prices of its two areas, or NaN where one has stated none. A held area states none.
	From, To []float64
	// Agreed says that the tie is free, and that the ends of every free tie in its zone agree.
	Agreed []bool
}

// Failure says why a run cannot reach agreement.
type Failure struct {
	Refusal pb.Run_Refusal
	Reason  string
	Areas   []string
}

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
