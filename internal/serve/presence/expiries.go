package presence

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/identity"
)

// Expiries describes a replica's own earliest expiry, and those of the workers connected to it.
func Expiries(credentials *identity.Credentials) (expiries []*pb.Expiry) {
	for _, e := range credentials.Expiries() {
		expiries = append(expiries, &pb.Expiry{Holder: e.Holder, At: timestamppb.New(e.At), OfAuthority: e.OfAuthority, Near: e.IsNear()})
	}
	return expiries
}
