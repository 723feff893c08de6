package admm

import pb "tieline/internal/gen/tieline/v1"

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
}

// Request is a task that an area has not answered yet. An area has at most one, and a number
// never has two contents for one area in the life of a Run value.
type Request struct {
	Area  string
	Round uint32
	Task  *pb.Task
}

// Agreement is a set of flows for which every area has confirmed a plan.
type Agreement struct {
	// Flows covers every tie and the whole horizon, the past included.
	Flows []*pb.Flow
	// States names, for each area, the Answer.state whose plan it confirmed.
	States    map[string]uint64
	GapBound  float64
	WarmStart []byte
	// Prices has each tie's, by name, unless time ran out while they were being found again.
	Prices map[string]TiePrices
}

// Failure says why a run cannot reach agreement.
type Failure struct {
	Refusal pb.Run_Refusal
	Reason  string
	Areas   []string
}
