package participant

import (
	"context"
	"fmt"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// A plan's sources are the files and the brief that it was made from. An area keeps those of its
// last RunsKept versions and what-ifs, so that it can price a plan after newer forecasts are in.

const whatIfSourcesPrefix = "what-if-sources/"

func SourcesKey(number uint64) string { return publish.Numbered("sources", number) }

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
	err := store.Read(ctx, from, store.One(SourcesKey(version.Repeats), &s.Inputs))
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
	if record := s.Record(); record != nil {
		change.Put = append(change.Put, store.Entry{Key: SourcesKey(number), Value: record})
	}
	if number > RunsKept {
		change.Delete = append(change.Delete, store.Key(SourcesKey(number-RunsKept)))
	}
}

// Sources reads those of an installed version, or if a run is named, of that evaluated what-if.
func (a Area) Sources(ctx context.Context, number uint64, whatIfRun string) (inputs *records.Inputs, err error) {
	key := SourcesKey(number)
	if whatIfRun != "" {
		key = whatIfSourcesPrefix + whatIfRun
	}
	if err = store.Read(ctx, a.Store, store.One(key, &inputs)); err == nil && inputs == nil {
		err = fmt.Errorf("the files behind this plan (those of the last %d are kept, unless they are very large): %w", RunsKept, publish.ErrNotFound)
	}
	return inputs, err
}
