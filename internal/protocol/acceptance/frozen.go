package acceptance

import (
	"context"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// CheckFrozen checks the brief that a gateway has made from a proposal's tail. Its ties are those of an admitted run.
func CheckFrozen(ctx context.Context, s store.Store, brief *pb.Brief) (*Objection, error) {
	if fault := malformed(brief); fault != "" {
		return object(pb.Decline_CAUSE_MALFORMED, 0, "%s", fault), nil
	}
	var names []string
	for _, tie := range brief.Ties {
		names = append(names, tie.Name)
	}
	accepted, err := Read(ctx, s)
	return check(limitsOf(brief), accepted.GetFiles(), names), err
}
