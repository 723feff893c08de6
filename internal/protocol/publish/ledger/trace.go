package ledger

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// A run's trace is its history, unless the run is so long that its history has been thinned. Every line
// that was thinned out is then in a page, which was stored with a checkpoint and outlives the run's outcome.
const (
	tracePrefix = "trace/"
	// longTracesKept is how many runs keep their pages.
	longTracesKept = 500
)

func pagePrefix(run string) string { return tracePrefix + run + "/" }

func pageEntry(run string, page []*pb.Progress_Sample) store.Entry {
	return store.Record(fmt.Sprintf("%s%06d", pagePrefix(run), page[len(page)-1].Line), &records.TracePage{Samples: page})
}

// Trace reads every round of a run that is still known.
func (l Ledger) Trace(ctx context.Context, id string) (*pb.GetTraceResponse, error) {
	run, err := l.Run(ctx, id)
	if err != nil {
		return nil, err
	}
	var pages []*records.TracePage // Read second, so that they have all that the history has dropped.
	if err := store.Read(ctx, l.Store, store.All(store.Under(pagePrefix(id)), &pages)); err != nil {
		return nil, err
	}
	samples := run.Progress.GetHistory()
	for _, page := range pages {
		samples = append(samples, page.Samples...)
	}
	slices.SortStableFunc(samples, func(a, b *pb.Progress_Sample) int { return cmp.Compare(a.Line, b.Line) })
	// The lines of an earlier release have no numbers.
	samples = slices.CompactFunc(samples, func(a, b *pb.Progress_Sample) bool { return a.Line != 0 && a.Line == b.Line })
	strip(run)
	thinned := len(samples) > 0 && int(samples[len(samples)-1].Line) > len(samples)
	return &pb.GetTraceResponse{Run: run, Samples: samples, Thinned: thinned}, nil
}

// prunePages forgets the pages of all but the latest long runs.
func (l Ledger) prunePages(ctx context.Context, keep int) error {
	var runs []string
	if err := store.Read(ctx, l.Store, store.Names(tracePrefix, &runs)); err != nil {
		return err
	}
	for i, name := range runs {
		runs[i], _, _ = strings.Cut(name, "/")
	}
	slices.Sort(runs)
	runs = slices.Compact(runs)
	for _, run := range runs[:max(0, len(runs)-keep)] {
		if _, err := l.Store.Write(ctx, store.Change{Delete: []store.Span{store.Under(pagePrefix(run))}}); err != nil {
			return err
		}
	}
	return nil
}
