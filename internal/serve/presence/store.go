package presence

import (
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/replica"
)

// StoreHealth describes how full a replica's store is, and any damage that it knows of.
func StoreHealth(r *replica.Replica) *pb.StoreHealth {
	usage := r.Usage()
	health := &pb.StoreHealth{
		UsedBytes: uint64(usage.UsedBytes), QuotaBytes: uint64(usage.QuotaBytes), Filling: usage.Filling(), Full: usage.Full(),
	}
	if days, growing := usage.DaysLeft(); growing {
		health.DaysLeft = &days
	}
	if damage := r.Damage(); damage != nil {
		health.Damage = damage.Error()
	}
	return health
}
