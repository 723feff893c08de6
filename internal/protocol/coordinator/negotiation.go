package coordinator

import (
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
)

// Negotiation brings the areas of one run to agreement. method.Run documents the methods.
type Negotiation interface {
	Calls() []method.Call
	Receive(name method.CallName, answer *pb.Answer, left time.Duration) error
	Tick(left time.Duration)
	Outcome() (*method.Agreement, *method.Failure)
	Reopen()
	Progress() *pb.Progress
	TakeTrace() []*pb.Progress_Sample
	Checkpoint() []byte
}

// StateKeeper is a Negotiation that may come back to states from long ago, such as the plans behind its
// best agreement. Without being told, a gateway keeps only each branch's recent states and plans.
type StateKeeper interface {
	// StatesInUse returns at most publish.MostKeptStates of an area's, the most valuable first.
	StatesInUse(area string) []uint64
}

// Surveyor is a Negotiation that works out the outside equivalents for the areas' contingencies.
type Surveyor interface {
	// Outside returns nil until it is known, and for an area that needs none.
	Outside(area string) *pb.OutsideEquivalent
}

// Method makes negotiations.
type Method struct {
	New     func(method.Problem) Negotiation
	Restore func(checkpoint []byte) (Negotiation, error)
}

// ADMM is the method used in production.
var ADMM = Method{
	New:     func(problem method.Problem) Negotiation { return method.New(problem) },
	Restore: func(checkpoint []byte) (Negotiation, error) { return method.Restore(checkpoint) },
}
