package presence

import (
	"strings"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/shelf"
)

// StoreHealth describes how full a replica's store is, and any fault that it knows of there or in its archive.
func StoreHealth(r *replica.Replica, keeper *shelf.Keeper) *pb.StoreHealth {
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
	if trouble := keeper.Trouble(); trouble != nil {
		health.ArchiveTrouble = strings.ToValidUTF8(trouble.Error(), "?")
	}
	return health
}
