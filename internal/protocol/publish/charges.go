package publish

import (
	"fmt"

	pb "tieline/internal/gen/tieline/v1"
)

// Charge returns that of an operator's what-if.
func (s Secret) Charge(run *pb.Run) *pb.Charge {
	charge := &pb.Charge{UnixMs: run.Submitted.AsTime().UnixMilli(), Nonce: s.Keyed("charge nonce", run.Id)}
	charge.Tag = s.Mask(charge) ^ s.Keyed("charged area", run.OperatorOf)
	return charge
}

func (s Secret) Mask(charge *pb.Charge) uint64 {
	return s.Keyed("charge mask", fmt.Sprint(charge.UnixMs, charge.Nonce))
}

func (s Secret) Keyed(purpose, text string) uint64 {
	return hash(purpose, fmt.Appendf(nil, "%q %q", s, text)).High
}
