package publish

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
)

// A backup lacks the runs that came after it. Each version therefore carries enough of its run to the
// areas for a restored coordinator to honour its key, and to describe the version as before.

const (
	LostInRestore    = "it was lost when the coordinator was restored from a backup"
	RebuiltInRestore = "this run was rebuilt after a restore of the coordinator, so its rounds and some of its options are not known"
)

func OriginOf(run *pb.Run) *pb.Origin {
	origin := OriginOfKey(run.Request.GetKey())
	origin.FromPeriod, origin.DecidedUnixMs = run.Request.GetFromPeriod(), run.Decided.AsTime().UnixMilli()
	origin.SubmittedUnixMs, origin.DeadlineUnixMs = run.Submitted.AsTime().UnixMilli(), run.Deadline.AsTime().UnixMilli()
	origin.AllowHold = run.Request.GetAllowHold()
	if run.Slot != nil {
		origin.SlotUnixMs, origin.DayAheadSlot = run.Slot.Opens.AsTime().UnixMilli(), run.Slot.Kind == pb.Slot_KIND_DAY_AHEAD
	}
	return origin
}

func OriginOfKey(key string) *pb.Origin {
	if key == "" {
		return &pb.Origin{}
	}
	digest := sha256.Sum256([]byte(key))
	return &pb.Origin{KeyDigestHigh: binary.BigEndian.Uint64(digest[:]), KeyDigestLow: binary.BigEndian.Uint64(digest[8:])}
}

func FromUnixMS(ms int64) *timestamppb.Timestamp { return timestamppb.New(time.UnixMilli(ms)) }

// RunOfVersion is what a version itself says of its run.
func RunOfVersion(version *pb.Version) *pb.Run {
	run, origin := &pb.Run{Version: version.Number, Held: version.Key.GetHeld(), Absent: version.Key.GetAbsent()}, version.Origin
	run.GapBound, run.NoGapBound, run.Unscheduled = math.Inf(1), LostInRestore, Unscheduled(version.Key)
	if origin == nil && version.Key.GetBackToVersion() == 0 {
		return run
	}
	run.Request = &pb.SubmitRunRequest{
		FromPeriod: origin.GetFromPeriod(), Scenario: version.Certificate.GetScenario(),
		BackToVersion: version.Key.GetBackToVersion(), AllowHold: origin.GetAllowHold() || len(run.Held)+len(run.Absent) > 0,
	}
	if origin == nil {
		return run
	}
	run.Submitted, run.Deadline, run.Decided = FromUnixMS(origin.SubmittedUnixMs), FromUnixMS(origin.DeadlineUnixMs), FromUnixMS(origin.DecidedUnixMs)
	if origin.SlotUnixMs != 0 {
		run.Slot = &pb.Slot{Kind: pb.Slot_KIND_INTRADAY, Opens: FromUnixMS(origin.SlotUnixMs), Closes: run.Deadline, Run: version.Key.GetRun()}
		if origin.DayAheadSlot {
			run.Slot.Kind = pb.Slot_KIND_DAY_AHEAD
		}
	}
	return run
}
