package participant

import (
	"context"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// mostOvertakers is more than the versions that can commit while one run is under way.
const mostOvertakers = 32

// NewestPublishedRun returns the run that was submitted last of those that made a version up to a number, or "".
// A slow run may commit after later ones. The ids of runs sort by their time of submission.
func (a Area) NewestPublishedRun(ctx context.Context, number uint64) (id string, err error) {
	versions := make([]*pb.Version, min(number, mostOvertakers))
	queries := make([]store.Query, len(versions))
	for i := range versions {
		queries[i] = store.One(publish.VersionKey(number-uint64(i)), &versions[i])
	}
	err = store.Read(ctx, a.Store, queries...)
	for _, version := range versions {
		id = max(id, version.GetKey().GetRun())
	}
	return id, err
}
