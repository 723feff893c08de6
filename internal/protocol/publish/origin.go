package publish

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// A backup lacks the runs that came after it. Each version therefore carries enough of its run to the
// areas for a restored coordinator to honour its key, and to describe the version as before.

// recoveredKeyPrefix is keyPrefix for the keys of which a restore has recovered only the digest.
const recoveredKeyPrefix = "recovered-key/"

const (
	lostInRestore    = "it was lost when the coordinator was restored from a backup"
	rebuiltInRestore = "this run was rebuilt after a restore of the coordinator, so its rounds and some of its options are not known"
)

func originOf(run *pb.Run) *pb.Origin {
	origin := keyed(run.Request.GetKey())
	origin.FromPeriod, origin.DecidedUnixMs = run.Request.GetFromPeriod(), run.Decided.AsTime().UnixMilli()
	origin.SubmittedUnixMs, origin.DeadlineUnixMs = run.Submitted.AsTime().UnixMilli(), run.Deadline.AsTime().UnixMilli()
	origin.AllowHold = run.Request.GetAllowHold()
	if run.Slot != nil {
		origin.SlotUnixMs, origin.DayAheadSlot = run.Slot.Opens.AsTime().UnixMilli(), run.Slot.Kind == pb.Slot_KIND_DAY_AHEAD
	}
	return origin
}

func keyed(key string) *pb.Origin {
	if key == "" {
		return &pb.Origin{}
	}
	digest := sha256.Sum256([]byte(key))
	return &pb.Origin{KeyDigestHigh: binary.BigEndian.Uint64(digest[:]), KeyDigestLow: binary.BigEndian.Uint64(digest[8:])}
}

func recoveredKey(origin *pb.Origin) string {
	return fmt.Sprintf("%s%016x%016x", recoveredKeyPrefix, origin.KeyDigestHigh, origin.KeyDigestLow)
}

func fromUnixMS(ms int64) *timestamppb.Timestamp { return timestamppb.New(time.UnixMilli(ms)) }

func hasValidTimes(origin *pb.Origin) bool {
	times := []int64{origin.GetSubmittedUnixMs(), origin.GetDeadlineUnixMs(), origin.GetDecidedUnixMs(), origin.GetSlotUnixMs()}
	return !slices.ContainsFunc(times, func(ms int64) bool { return !fromUnixMS(ms).IsValid() })
}

// standIn is what a version itself says of its run.
func standIn(version *pb.Version) *pb.Run {
	run, origin := &pb.Run{Version: version.Number, Held: version.Key.GetHeld(), Absent: version.Key.GetAbsent()}, version.Origin
	run.GapBound, run.NoGapBound, run.Unscheduled = math.Inf(1), lostInRestore, Unscheduled(version.Key)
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
	run.Submitted, run.Deadline, run.Decided = fromUnixMS(origin.SubmittedUnixMs), fromUnixMS(origin.DeadlineUnixMs), fromUnixMS(origin.DecidedUnixMs)
	if origin.SlotUnixMs != 0 {
		run.Slot = &pb.Slot{Kind: pb.Slot_KIND_INTRADAY, Opens: fromUnixMS(origin.SlotUnixMs), Closes: run.Deadline, Run: version.Key.GetRun()}
		if origin.DayAheadSlot {
			run.Slot.Kind = pb.Slot_KIND_DAY_AHEAD
		}
	}
	return run
}

// rebuiltRun returns the entries that stand for the run of a recovered version, and for its key.
func (s Secret) rebuiltRun(base Base) []store.Entry {
	version := base.Version
	if version.Origin == nil || !byVote(version) {
		return nil
	}
	run := standIn(version)
	run.Id, run.Outcome, run.LatestVersion = version.Key.Run, pb.Run_OUTCOME_COMMITTED, version.Number
	run.Flows, run.Start, run.PeriodMinutes = WithoutTails(version.Flows), base.Basis.Grid.Start, base.Basis.Grid.PeriodMinutes
	run.Progress = &pb.Progress{Stage: pb.Progress_STAGE_PUBLISH}
	s.restoreFigures(run, version)
	entries := runEntries(&records.Run{Run: run, Key: version.Key})
	return slices.Concat(entries, slotOutcome(run), keyEntries(run, version))
}

// keyEntries leads from a recovered run's key to the run. One that was rebuilt, by this restore or an
// earlier one, has lost the key itself, but its version has the digest.
func keyEntries(run *pb.Run, version *pb.Version) []store.Entry {
	if key := run.Request.GetKey(); key != "" {
		return []store.Entry{{Key: keyPrefix + key, Value: []byte(run.Id)}}
	}
	if version.Origin.GetKeyDigestHigh()|version.Origin.GetKeyDigestLow() != 0 {
		return []store.Entry{{Key: recoveredKey(version.Origin), Value: []byte(run.Id)}}
	}
	return nil
}

// refusalOf is what would have a committed run pruned. A backup's log may end with a refusal that never reached a majority.
func refusalOf(run string) []store.Span {
	return []store.Span{store.Key(spentPrefix + run), store.Key(refusedPrefix + run)}
}

// asCommitted corrects the record of a run that was open in the backup. It may since have followed a roll, or been overtaken.
func (s Secret) asCommitted(run *pb.Run, base Base) {
	told := standIn(base.Version)
	run.Flows, run.Start = WithoutTails(base.Version.Flows), base.Basis.Grid.Start
	run.Held, run.Absent, run.GapBound, run.NoGapBound = told.Held, told.Absent, told.GapBound, told.NoGapBound
	run.GridRevision, run.Progress, run.Unscheduled = 0, &pb.Progress{Stage: pb.Progress_STAGE_PUBLISH}, told.Unscheduled
	s.restoreFigures(run, base.Version)
	if run.Request.GetStart() != nil {
		run.Request.Start = run.Start
	}
	if origin := base.Version.Origin; origin != nil {
		run.Decided, run.Request.FromPeriod = told.Decided, origin.FromPeriod
		if run.Deadline.AsTime().UnixMilli() != origin.DeadlineUnixMs {
			run.Deadline = told.Deadline
		}
	}
}

// sameVersion overlooks what a restore may have lost of a version without a certificate, and the ties, which it may have added.
func sameVersion(a, b *pb.Version) bool {
	return proto.Equal(heading(a), heading(b)) && a.Absent == b.Absent && sameFlows(a.Flows, b.Flows)
}
