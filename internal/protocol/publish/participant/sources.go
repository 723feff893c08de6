package participant

import (
	"context"
	"fmt"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// A plan's sources are the files and the brief that it was made from. An area keeps them so that it can price
// a plan after newer forecasts are in. A version's go to the archive with it, and a what-if's last as long as its plan.

const whatIfSourcesPrefix = "what-if-sources/"

// UsedByKey has the last version whose sources have a revision of the area's file.
func UsedByKey(revision uint64) string { return publish.Numbered("used-by", revision) }

// InputsKey has an open run's own copy of the area's files. A publishing run has one for each version
// that it negotiates on, made after that version committed, so it is never older than that version's.
// A what-if follows no version, and keeps its first.
func InputsKey(brief *pb.Brief) string {
	base := brief.GetBaseVersion()
	if brief.GetWhatIf() {
		base = 0
	}
	return Scratch(brief.GetRun()) + publish.Numbered("inputs", base)
}

// briefKey has the brief of a plan that an open run has prepared.
func briefKey(key *pb.PlanKey) string {
	return Scratch(key.GetRun()) + "brief/" + publish.PreparedKey(key)
}

// PlanSources are those of a prepared plan.
type PlanSources struct {
	Inputs *records.Inputs
	Brief  *pb.Brief
}

// briefOf is the first half of reading them, and part of a larger read.
func (s *PlanSources) briefOf(key *pb.PlanKey) store.Query { return store.One(briefKey(key), &s.Brief) }

// readInputs is the second half.
func (s *PlanSources) readInputs(ctx context.Context, from store.Store) error {
	if s.Brief == nil {
		return nil
	}
	return store.Read(ctx, from, store.One(InputsKey(s.Brief), &s.Inputs))
}

// readFor is readInputs for a version that is being installed. A repeat has those of the version that it repeats.
func (s *PlanSources) readFor(ctx context.Context, from store.Store, version *pb.Version) error {
	if version.Repeats == 0 {
		return s.readInputs(ctx, from)
	}
	err := store.Read(ctx, from, store.One(publish.SourcesKey(version.Repeats), &s.Inputs))
	s.Brief = s.Inputs.GetBrief()
	return err
}

// mostSourcesBytes leaves room for the plan in the one write that installs both, which must not fail.
const mostSourcesBytes = store.MaxChangeBytes * 3 / 8

// Record returns nil if the area has lost them in a restore, had no part in the run, or cannot keep so much.
func (s *PlanSources) Record() []byte {
	if s.Inputs == nil || s.Brief == nil || len(s.Inputs.AreaGzip)+len(s.Inputs.PatchGzip) > mostSourcesBytes {
		return nil
	}
	s.Inputs.Brief = s.Brief
	return store.Record("", s.Inputs).Value
}

func (s *PlanSources) KeepForVersion(change *store.Change, number uint64) {
	record := s.Record()
	if record == nil {
		return
	}
	change.Put = append(change.Put, store.Entry{Key: publish.SourcesKey(number), Value: record})
	if revision := s.Inputs.Revision; revision != 0 { // A plan that was made during an absence names none.
		change.Put = append(change.Put, store.Counter(UsedByKey(revision), number))
	}
}

// Sources reads those of an installed version, or if a run is named, of that evaluated what-if.
func (a Area) Sources(ctx context.Context, number uint64, whatIfRun string) (inputs *records.Inputs, err error) {
	key := publish.SourcesKey(number)
	if whatIfRun != "" {
		key = whatIfSourcesPrefix + whatIfRun
	}
	if err = store.Read(ctx, a.Store, store.One(key, &inputs)); err == nil && inputs == nil {
		err = fmt.Errorf("the files behind this plan (they may be very large, lost in a restore, or from before every version kept its own): %w", publish.ErrNotFound)
	}
	return inputs, err
}
