package publish

import (
	"context"
	"fmt"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/store"
)

// A plan's sources are the files and the brief that it was made from. An area keeps those of its
// last RunsKept versions and what-ifs, so that it can price a plan after newer forecasts are in.

const whatIfSourcesPrefix = "what-if-sources/"

func sourcesKey(number uint64) string { return numbered("sources", number) }

// InputsKey has an open run's own copy of the area's files.
func InputsKey(run string) string { return Scratch(run) + "inputs" }

// briefKey has the brief of the plan that an open run prepared last.
func briefKey(run string) string { return Scratch(run) + "brief" }

// sources gathers them from an open run, as part of a larger read.
type sources struct {
	inputs *records.Inputs
	brief  *pb.Brief
}

func (s *sources) of(run string) []store.Query {
	return []store.Query{store.One(InputsKey(run), &s.inputs), store.One(briefKey(run), &s.brief)}
}

// mostSourcesBytes leaves room for the plan in the one write that installs both, which must not fail.
const mostSourcesBytes = store.MaxChangeBytes * 3 / 8

// record returns nil if the area has lost them in a restore, had no part in the run, or cannot keep so much.
func (s *sources) record() []byte {
	if s.inputs == nil || s.brief == nil || len(s.inputs.AreaGzip)+len(s.inputs.PatchGzip) > mostSourcesBytes {
		return nil
	}
	s.inputs.Brief = s.brief
	return store.Record("", s.inputs).Value
}

func (s *sources) keepForVersion(change *store.Change, number uint64) {
	if record := s.record(); record != nil {
		change.Put = append(change.Put, store.Entry{Key: sourcesKey(number), Value: record})
	}
	if number > RunsKept {
		change.Delete = append(change.Delete, store.Key(sourcesKey(number-RunsKept)))
	}
}

// Sources reads those of an installed version, or if a run is named, of that evaluated what-if.
func (a Area) Sources(ctx context.Context, number uint64, whatIfRun string) (inputs *records.Inputs, err error) {
	key := sourcesKey(number)
	if whatIfRun != "" {
		key = whatIfSourcesPrefix + whatIfRun
	}
	if err = store.Read(ctx, a.Store, store.One(key, &inputs)); err == nil && inputs == nil {
		err = fmt.Errorf("the files behind this plan (those of the last %d are kept, unless they are very large): %w", RunsKept, ErrNotFound)
	}
	return inputs, err
}
