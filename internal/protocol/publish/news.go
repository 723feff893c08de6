package publish

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// An installed version stays for good. So the word of one of the coordinator's replicas adds only a version that the area
// has itself voted for. Any other, as after a restore, needs the word of a majority. So does the loss of a prepared plan.

// endingPatience keeps a read from waiting for a majority. A prepared plan that stays a little longer does no harm.
const endingPatience = time.Second

// ApplyNews is Apply for decisions that the area did not ask for. What it leaves out comes with the area's next inquiry.
func (a Area) ApplyNews(ctx context.Context, news *pb.Decisions) (installed uint64, err error) {
	believed := &pb.Decisions{LatestVersion: news.GetLatestVersion(), Endings: news.GetEndings()}
	for _, version := range news.GetVersions() {
		if safe, err := a.isSafeToApply(ctx, version); err != nil {
			return 0, err
		} else if safe {
			believed.Versions = append(believed.Versions, version)
		}
	}
	return a.Apply(ctx, believed)
}

// corroborate returns nil if the versions in the reply to an inquiry may be installed.
func (a Area) corroborate(ctx context.Context, inquiry *pb.Inquiry, reply *pb.Decisions) error {
	if a.Poll == nil {
		return nil
	}
	for _, version := range reply.Versions {
		if safe, err := a.isSafeToApply(ctx, version); err != nil {
			return err
		} else if safe {
			continue
		}
		// Only one replica need have a working archive.
		again := &pb.Inquiry{InstalledVersion: inquiry.InstalledVersion, Archived: pb.Inquiry_ARCHIVED_SKIP_ALL}
		if err := a.Poll(ctx, again, func(other *pb.Decisions) bool { return bearsOut(other, reply) }); err != nil {
			return fmt.Errorf("the area has not voted for version %d: %w", version.Number, err)
		}
		break
	}
	return nil
}

// believedEndings leaves out those that would drop a prepared plan, unless a majority confirms that it can no longer commit.
func (a Area) believedEndings(ctx context.Context, endings []*pb.Decisions_Ending, installed uint64, prepared []string) []*pb.Decisions_Ending {
	dropsPlan := func(ending *pb.Decisions_Ending) bool {
		return slices.ContainsFunc(prepared, func(name string) bool { return strings.HasPrefix(name, ending.Run+"/") })
	}
	if a.Poll == nil || !slices.ContainsFunc(endings, dropsPlan) {
		return endings
	}
	agrees := func(other *pb.Decisions) bool {
		isOpen := func(ending *pb.Decisions_Ending) bool {
			return dropsPlan(ending) && slices.Contains(other.OpenRuns, ending.Run)
		}
		return other.LatestVersion <= installed && !slices.ContainsFunc(endings, isOpen)
	}
	ctx, cancel := context.WithTimeout(ctx, endingPatience)
	defer cancel()
	if a.Poll(ctx, &pb.Inquiry{InstalledVersion: installed, Archived: pb.Inquiry_ARCHIVED_SKIP_ALL}, agrees) == nil {
		return endings
	}
	return slices.DeleteFunc(slices.Clone(endings), dropsPlan)
}

// isSafeToApply reports whether the area has voted for a version, or already has one of its number.
func (a Area) isSafeToApply(ctx context.Context, version *pb.Version) (bool, error) {
	var plan *records.Prepared
	var installed uint64
	err := store.Read(ctx, a.Store, store.One(preparedKey(version.Key), &plan), store.Count(installedKey, &installed))
	voted := byVote(version) && !version.Absent && !version.Unread && sameContent(plan.GetHolding().GetVersion(), version)
	return version.Number <= installed || voted && version.Number == version.Key.BaseVersion+1, err
}

// bearsOut reports whether a later reply has all the versions of an earlier one.
func bearsOut(later, earlier *pb.Decisions) bool {
	same := func(a, b *pb.Version) bool {
		return a.Number == b.Number && (a.Unread || b.Unread || a.Void == b.Void && a.Absent == b.Absent && a.Repeats == b.Repeats && sameContent(a, b))
	}
	count := len(earlier.Versions)
	return len(later.Versions) >= count && slices.EqualFunc(later.Versions[:count], earlier.Versions, same)
}

func sameContent(a, b *pb.Version) bool {
	sameFlow := func(a, b *pb.Flow) bool { return proto.Equal(a, b) }
	return proto.Equal(a.GetKey(), b.GetKey()) && slices.EqualFunc(a.GetFlows(), b.GetFlows(), sameFlow)
}
