// Package admm brings the areas of one run to agreement. It is pure: tasks come out, answers go
// in, and the caller owns the clock, the network and the disk.
package admm

import (
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// Problem is the public side of a run.
type Problem struct {
	Grid *pb.Grid
	// FromPeriod is the first period that may change. Past gives the flows before it; a tie that
	// is missing from Past carried nothing.
	FromPeriod int
	Past       []*pb.Flow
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
}

// Failure says why a run cannot reach agreement.
type Failure struct {
	Refusal pb.Run_Refusal
	Reason  string
	Areas   []string
}

// Run is the state of one negotiation. It is not safe for concurrent use.
type Run struct{}

// New starts a negotiation.
func New(problem Problem) *Run { panic("not written yet") }

// Restore continues from a Checkpoint. The requests that were open then are open again.
func Restore(checkpoint []byte) (*Run, error) { panic("not written yet") }

// Checkpoint returns the whole state.
func (r *Run) Checkpoint() []byte { panic("not written yet") }

// Requests returns the open requests, in the grid's order of areas.
func (r *Run) Requests() []Request { panic("not written yet") }

// Receive takes an area's answer to a round, `left` before the deadline. An answer that is out of
// turn, replayed, wrongly sized or not finite gives an error and changes nothing.
func (r *Run) Receive(area string, round uint32, answer *pb.Answer, left time.Duration) error {
	panic("not written yet")
}

// Tick tells the run how long is left. Call it a few times a second; it may open requests.
func (r *Run) Tick(left time.Duration) { panic("not written yet") }

// Outcome returns the agreement or the failure, or neither while the run goes on.
func (r *Run) Outcome() (*Agreement, *Failure) { panic("not written yet") }

// Reopen withdraws the agreement because an area no longer has the plan that it confirmed.
func (r *Run) Reopen() { panic("not written yet") }

// Progress reports where the run stands.
func (r *Run) Progress() *pb.Progress { panic("not written yet") }
