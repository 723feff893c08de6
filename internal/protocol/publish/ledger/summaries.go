package ledger

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// wholeRecordsPerRead bounds the memory of a list that has to read large records.
const wholeRecordsPerRead = 8

// RunEntries is the only way to store a run.
func RunEntries(record *records.Run) []store.Entry {
	return []store.Entry{store.Record(publish.RunPrefix+record.Run.Id, record), store.Record(publish.SummaryPrefix+record.Run.Id, summaryOf(record))}
}

// summaryOf shares the record's small fields.
func summaryOf(record *records.Run) *records.Run {
	run := shallowCopy(record.Run)
	if run.Progress != nil {
		run.Progress = shallowCopy(run.Progress)
	}
	strip(run)
	return &records.Run{Run: run, Key: record.Key}
}

func shallowCopy[M proto.Message](message M) M {
	copied := message.ProtoReflect().New()
	message.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.Set(field, value)
		return true
	})
	return copied.Interface().(M)
}

// strip removes the large fields from a run.
func strip(run *pb.Run) {
	run.Flows, run.ShadowPrices = nil, nil
	if run.Progress != nil {
		run.Progress.History = nil
	}
}

// Runs reads the newest runs, or those before an identifier, newest first and without their flows and history.
func (l Ledger) Runs(ctx context.Context, before string, limit int) ([]*pb.Run, error) {
	var ids []string
	listing := store.LastNames(publish.SummaryPrefix, limit, &ids)
	if before != "" {
		listing = store.Names(publish.SummaryPrefix, &ids)
	}
	if err := store.Read(ctx, l.Store, listing); err != nil {
		return nil, err
	}
	ids = slices.DeleteFunc(ids, func(id string) bool { return before != "" && id >= before })
	slices.SortFunc(ids, func(a, b string) int { return strings.Compare(b, a) })
	runs, err := l.summaries(ctx, ids[:min(limit, len(ids))])
	runs = slices.DeleteFunc(runs, func(run *pb.Run) bool { return run == nil }) // It has just been forgotten.
	for _, run := range runs {
		strip(run)
	}
	return runs, err
}

// summaries reads runs without their flows. Only one that may yet publish keeps its history. One that is not found stays nil.
func (l Ledger) summaries(ctx context.Context, ids []string) ([]*pb.Run, error) {
	found, progress := make([]*records.Run, len(ids)), make([]*pb.Progress, len(ids))
	var queries []store.Query
	for i, id := range ids {
		queries = append(queries, store.One(publish.SummaryPrefix+id, &found[i]), store.One(progressKey(id), &progress[i]))
	}
	if err := store.Read(ctx, l.Store, queries...); err != nil {
		return nil, err
	}
	if err := l.summarise(ctx, ids, found); err != nil {
		return nil, err
	}
	runs := make([]*pb.Run, len(ids))
	for i, record := range found {
		if runs[i] = record.GetRun(); runs[i] != nil && runs[i].Outcome == pb.Run_OUTCOME_UNSPECIFIED {
			if runs[i].Progress = cmp.Or(progress[i], runs[i].Progress); runs[i].Request.GetWhatIf() {
				strip(runs[i])
			}
		}
	}
	return runs, nil
}

// summarise makes the summaries that are nil from the runs' whole records, where those exist.
func (l Ledger) summarise(ctx context.Context, ids []string, summaries []*records.Run) error {
	var missing []int
	for i, summary := range summaries {
		if summary == nil {
			missing = append(missing, i)
		}
	}
	for some := range slices.Chunk(missing, wholeRecordsPerRead) {
		var queries []store.Query
		for _, i := range some {
			queries = append(queries, store.One(publish.RunPrefix+ids[i], &summaries[i]))
		}
		if err := store.Read(ctx, l.Store, queries...); err != nil {
			return err
		}
		for _, i := range some {
			if summaries[i].GetRun() != nil {
				summaries[i] = summaryOf(summaries[i])
			}
		}
	}
	return nil
}

// MissingSummaries returns the entries for those of the runs in the store that have no summary, or for the first `most`.
func (l Ledger) MissingSummaries(ctx context.Context, most int) (entries []store.Entry, err error) {
	var ids []string
	summarised := map[string]int64{}
	if err := store.Read(ctx, l.Store, store.Names(publish.RunPrefix, &ids), store.Revisions(publish.SummaryPrefix, summarised)); err != nil {
		return nil, err
	}
	ids = slices.DeleteFunc(ids, func(id string) bool { _, found := summarised[id]; return found })
	summaries := make([]*records.Run, min(most, len(ids)))
	err = l.summarise(ctx, ids, summaries)
	for i, summary := range summaries {
		entries = append(entries, store.Record(publish.SummaryPrefix+ids[i], summary))
	}
	return entries, err
}
