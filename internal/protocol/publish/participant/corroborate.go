package participant

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// An installed version stays for good. So the word of one of the coordinator's replicas adds only a version that the area
// has itself voted for. Any other, as after a restore, needs the word of a majority. So does the loss of a prepared plan.

// doubtfulPatience keeps a read from waiting for a majority that the area can do without. A prepared plan that stays
// a little longer does no harm, nor does an archived version that is installed unread.
const doubtfulPatience = time.Second

var errArchivesDiffer = errors.New("not every replica can read the coordinator's archive")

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

// corroborate returns as much of the reply to an inquiry as may be installed.
func (a Area) corroborate(ctx context.Context, inquiry *pb.Inquiry, reply *pb.Decisions) (*pb.Decisions, error) {
	if a.Poll == nil {
		return reply, nil
	}
	for i, version := range reply.Versions {
		if safe, err := a.isSafeToApply(ctx, version); err != nil {
			return nil, err
		} else if safe {
			continue
		}
		if i > 0 { // The area's own vote needs no majority, and the rest comes with the next inquiry.
			return &pb.Decisions{LatestVersion: max(reply.LatestVersion, version.Number), Versions: reply.Versions[:i], OpenRuns: reply.OpenRuns}, nil
		}
		if err := a.confirmVersions(ctx, inquiry, reply); err != nil {
			return nil, fmt.Errorf("the area has not voted for version %d: %w", version.Number, err)
		}
		break
	}
	return reply, nil
}

// confirmVersions returns nil if a majority has exactly the versions of a reply. An unread version confirms no
// content, and content confirms no unread version, which would cost the area its plan.
func (a Area) confirmVersions(ctx context.Context, inquiry *pb.Inquiry, reply *pb.Decisions) error {
	again := &pb.Inquiry{InstalledVersion: inquiry.InstalledVersion, Archived: pb.Inquiry_ARCHIVED_SKIP_UNREADABLE}
	again.Forgetful, again.Newcomer = inquiry.Forgetful, inquiry.Newcomer
	unread := slices.ContainsFunc(reply.Versions, (*pb.Version).GetUnread)
	if reply.Versions[0].Unread {
		if inquiry.Archived == pb.Inquiry_ARCHIVED_UNSPECIFIED {
			return errors.New("a replica has passed over it unasked")
		}
		again.Archived = pb.Inquiry_ARCHIVED_SKIP_ALL
	} else if unread { // There is no time for the others to fail at the same file, if it hangs.
		return errArchivesDiffer
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := a.Poll(ctx, again, func(other *pb.Decisions) bool {
		agrees := bearsOut(other, reply)
		if !agrees && (unread || slices.ContainsFunc(other.Versions, (*pb.Version).GetUnread)) {
			unread = true
			time.AfterFunc(doubtfulPatience, cancel) // The replica that would settle it may be paused.
		}
		return agrees
	})
	if err != nil && a.Unconfirmed != nil {
		a.Unconfirmed()
	}
	if err != nil && unread {
		return fmt.Errorf("%w: %w", errArchivesDiffer, err)
	}
	return err
}

// confirmEndings returns the runs among some endings that have a prepared plan, if a majority confirms that
// none of these can commit any more.
func (a Area) confirmEndings(ctx context.Context, endings []*pb.Decisions_Ending, installed uint64, prepared []string) (runs []string) {
	for _, ending := range endings {
		if slices.ContainsFunc(prepared, func(name string) bool { return strings.HasPrefix(name, ending.Run+"/") }) {
			runs = append(runs, ending.Run)
		}
	}
	if a.Poll == nil || len(runs) == 0 {
		return runs
	}
	agrees := func(other *pb.Decisions) bool {
		// Without its plan, the area would go on to confirm the very disk that may lack the run's version.
		return !other.Unconfirmed && other.LatestVersion <= installed &&
			!slices.ContainsFunc(runs, func(run string) bool { return slices.Contains(other.OpenRuns, run) })
	}
	ctx, cancel := context.WithTimeout(ctx, doubtfulPatience)
	defer cancel()
	if a.Poll(ctx, &pb.Inquiry{InstalledVersion: installed, Archived: pb.Inquiry_ARCHIVED_SKIP_ALL}, agrees) != nil {
		return nil
	}
	return runs
}

// confirmsWhatIf reports whether a majority says that a what-if has ended in the same way.
func (a Area) confirmsWhatIf(ctx context.Context, ending *pb.Decisions_Ending) bool {
	if a.Poll == nil {
		return true
	}
	installed, err := a.Installed(ctx)
	ctx, cancel := context.WithTimeout(ctx, doubtfulPatience)
	defer cancel()
	inquiry := &pb.Inquiry{InstalledVersion: installed, Runs: []string{ending.Run}, Archived: pb.Inquiry_ARCHIVED_SKIP_ALL}
	return err == nil && a.Poll(ctx, inquiry, func(other *pb.Decisions) bool {
		return len(other.Endings) == 1 && proto.Equal(other.Endings[0], ending)
	}) == nil
}

// isSafeToApply reports whether the area has voted for a version, or already has one of its number.
func (a Area) isSafeToApply(ctx context.Context, version *pb.Version) (bool, error) {
	var plan *records.Prepared
	var installed uint64
	err := store.Read(ctx, a.Store, store.One(publish.PreparedKey(version.Key), &plan), store.Count(publish.InstalledKey, &installed))
	own := plan.GetHolding().GetVersion()
	voted := publish.ByVote(version) && !version.Absent && !version.Unread && proto.Equal(own.GetKey(), version.Key) && publish.SameFlows(own.Flows, version.Flows)
	// A vote does not show that the run committed, but the certificate does: no follower has its nonce before.
	if voted = voted && publish.IsSigned(version) && publish.DigestOf(version.Certificate) == version.Key.Digest; voted {
		_, voted = publish.PiecesOf(&pb.Holding{Version: version}, version.Certificate)
		voted = voted && len(version.Ties) == len(version.Flows) && len(version.Salts) == len(version.Flows)
	}
	return version.Number <= installed || voted && version.Number == version.Key.BaseVersion+1, err
}

// bearsOut reports whether a later reply has all the versions of an earlier one.
func bearsOut(later, earlier *pb.Decisions) bool {
	same := func(a, b *pb.Version) bool { return proto.Equal(a, b) }
	count := len(earlier.Versions)
	return len(later.Versions) >= count && slices.EqualFunc(later.Versions[:count], earlier.Versions, same)
}
