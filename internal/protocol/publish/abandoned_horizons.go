package publish

import (
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// Abandoning returns what is stored with a version that follows another.
func Abandoning(before, next *pb.Version) []store.Entry {
	if next.Key.GetBackToVersion() == 0 {
		return nil
	}
	left := &pb.AbandonedHorizon{Version: before.Number, Start: StartOf(before.Key)}
	return []store.Entry{store.Record(Numbered(AbandonedKind, before.Number), left)}
}
