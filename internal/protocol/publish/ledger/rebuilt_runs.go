package ledger

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// recoveredKeyPrefix is keyPrefix for the keys of which a restore has recovered only the digest.
const recoveredKeyPrefix = "recovered-key/"

func recoveredKey(origin *pb.Origin) string {
	return fmt.Sprintf("%s%016x%016x", recoveredKeyPrefix, origin.KeyDigestHigh, origin.KeyDigestLow)
}

// RebuiltRun returns the entries that stand for the run of a recovered version, and for its key.
func RebuiltRun(s publish.Secret, base publish.Base) []store.Entry {
	version := base.Version
	if version.Origin == nil || !publish.ByVote(version) {
		return nil
	}
	run := publish.RunOfVersion(version)
	run.Id, run.Outcome, run.LatestVersion = version.Key.Run, pb.Run_OUTCOME_COMMITTED, version.Number
	run.Flows, run.Start, run.PeriodMinutes = publish.WithoutTails(version.Flows), base.Basis.Grid.Start, base.Basis.Grid.PeriodMinutes
	run.Progress = &pb.Progress{Stage: pb.Progress_STAGE_PUBLISH}
	restoreFigures(s, run, version)
	entries := RunEntries(&records.Run{Run: run, Key: version.Key})
	return slices.Concat(entries, SlotOutcome(run), KeyEntries(run, version))
}

// KeyEntries leads from a recovered run's key to the run. One that was rebuilt, by this restore or an
// earlier one, has lost the key itself, but its version has the digest.
func KeyEntries(run *pb.Run, version *pb.Version) []store.Entry {
	if key := run.Request.GetKey(); key != "" {
		return []store.Entry{{Key: keyPrefix + key, Value: []byte(run.Id)}}
	}
	if version.Origin.GetKeyDigestHigh()|version.Origin.GetKeyDigestLow() != 0 {
		return []store.Entry{{Key: recoveredKey(version.Origin), Value: []byte(run.Id)}}
	}
	return nil
}

// RefusalOf is what would have a committed run pruned. A backup's log may end with a refusal that never reached a majority.
func RefusalOf(run string) []store.Span {
	return []store.Span{store.Key(SpentPrefix + run), store.Key(refusedPrefix + run)}
}

// AsCommitted corrects the record of a run that was open in the backup. It may since have followed a roll, or been overtaken.
func AsCommitted(s publish.Secret, run *pb.Run, base publish.Base) {
	told := publish.RunOfVersion(base.Version)
	run.Flows, run.Start = publish.WithoutTails(base.Version.Flows), base.Basis.Grid.Start
	run.Held, run.Absent, run.GapBound, run.NoGapBound = told.Held, told.Absent, told.GapBound, told.NoGapBound
	run.GridRevision, run.Progress, run.Unscheduled = 0, &pb.Progress{Stage: pb.Progress_STAGE_PUBLISH}, told.Unscheduled
	restoreFigures(s, run, base.Version)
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

// restoreFigures gives the run of a rebuilt version what that has sealed, and says what is lost.
func restoreFigures(s publish.Secret, run *pb.Run, version *pb.Version) {
	run.Warnings = append(run.Warnings, publish.RebuiltInRestore)
	if figures := s.Unseal(version, version.Sealed).GetFigures(); figures != nil {
		run.GapBound, run.NoGapBound = 0, ""
		proto.Merge(run, figures)
	}
}
