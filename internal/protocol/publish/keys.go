package publish

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// Horizons only advance, except where a run goes back. Those places are recorded, and never archived, so that the
// versions that have planned a day can be found without reading them all.
const AbandonedKind = "abandoned"

const (
	// InstalledKey counts the versions that the area has. It installs them in order.
	InstalledKey = "installed"
	// PreparedPrefix has the undecided plans. All of them follow the installed version: Prepare
	// checks that, and installing the next version deletes them.
	PreparedPrefix = "prepared/"
	// PlanPrefix has the plan of each version.
	PlanPrefix = "plan/"
	// SourcesPrefix has the files and the brief that each of those was made from.
	SourcesPrefix = "sources/"
)

func StoredPlanKey(number uint64) string { return Numbered("plan", number) }

func SourcesKey(number uint64) string { return Numbered("sources", number) }

func PreparedKey(key *pb.PlanKey) string {
	return fmt.Sprintf("%s%s/%d-%016x-%d%s", PreparedPrefix, key.GetRun(), key.GetEpoch(), key.GetDigest(), key.GetBaseVersion(), HeldSuffix(key.GetHeld()))
}

const (
	RunPrefix = "run/"
	LatestKey = store.LatestKey
)

func VersionKey(number uint64) string { return Numbered("version", number) }
func BasisKey(number uint64) string   { return Numbered("basis", number) }

// Numbered makes keys that sort as their numbers do.
func Numbered(kind string, number uint64) string { return fmt.Sprintf("%s/%012d", kind, number) }

// MissedPrefix has the versions that await that write.
const MissedPrefix = StandingPrefix + "missed"

// Unchanged holds while a key has the record that was read from it, which is never empty, or still has none.
func Unchanged(key string, read proto.Message) store.Condition {
	if !read.ProtoReflect().IsValid() {
		return store.Absent(key)
	}
	return store.Condition{Key: key, Exists: true, Value: Encode(read)}
}

// StandingPrefix has the next two keys, the lists of replans and the missed versions.
const StandingPrefix = "standing/"

// A run's record has its flows and its history, which can be a thousand times the rest. So a summary without them is
// written with it, and lists read that. It stays in the store for a while after the run has been archived.
const SummaryPrefix = "summary/"
