package publish

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// ApplyNews is Apply for decisions that the area did not ask for. An installed version stays for good, so news adds only
// one that the area has itself voted for. Any other, as after a restore, comes with the area's next inquiry.
func (a Area) ApplyNews(ctx context.Context, news *pb.Decisions) (installed uint64, err error) {
	believed := &pb.Decisions{LatestVersion: news.GetLatestVersion(), Endings: news.GetEndings()}
	for _, version := range news.GetVersions() {
		var plan *records.Prepared
		if err := store.Read(ctx, a.Store, store.One(preparedKey(version.Key), &plan)); err != nil {
			return 0, err
		}
		voted := plan.GetHolding().GetVersion()
		sameFlow := func(a, b *pb.Flow) bool { return proto.Equal(a, b) }
		if byVote(version) && !version.Absent && !version.Unread && proto.Equal(voted.GetKey(), version.Key) && slices.EqualFunc(voted.GetFlows(), version.Flows, sameFlow) {
			believed.Versions = append(believed.Versions, version)
		}
	}
	return a.Apply(ctx, believed)
}
