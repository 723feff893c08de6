package coordinator

import (
	"time"

	"tieline/internal/admm"
	pb "tieline/internal/gen/tieline/v1"
)

// Negotiation brings the areas of one run to agreement. admm.Run documents the methods.
type Negotiation interface {
	Requests() []admm.Request
	Receive(area string, round uint32, answer *pb.Answer, left time.Duration) error
	Tick(left time.Duration)
	Outcome() (*admm.Agreement, *admm.Failure)
	Reopen()
	Progress() *pb.Progress
	Checkpoint() []byte
}

// Method makes negotiations.
type Method struct {
	New     func(admm.Problem) Negotiation
	Restore func(checkpoint []byte) (Negotiation, error)
}

// ADMM is the method used in production.
var ADMM = Method{
	New:     func(problem admm.Problem) Negotiation { return admm.New(problem) },
	Restore: func(checkpoint []byte) (Negotiation, error) { return admm.Restore(checkpoint) },
}
