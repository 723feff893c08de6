package store

import (
	"context"
	"slices"
)

// Prefetch reads the queries' spans in one round trip, and returns a view that answers from that snapshot. A read
// of any other span goes to the store, and so does every read after the view's first write. The queries' places are
// left alone. The view is for one goroutine, and for one call that began before the snapshot was taken.
func Prefetch(ctx context.Context, s Store, queries ...Query) (Store, error) {
	if len(queries) == 0 {
		return s, nil
	}
	spans := spansOf(queries)
	found, err := s.Read(ctx, spans)
	if err != nil {
		return nil, err
	}
	view := &prefetched{Store: s, snapshot: make(map[Span][]Entry, len(spans))}
	for i, span := range spans {
		view.snapshot[span] = found[i]
	}
	return view, nil
}

type prefetched struct {
	Store
	snapshot map[Span][]Entry
}

func (p *prefetched) Read(ctx context.Context, spans []Span) ([][]Entry, error) {
	found := make([][]Entry, len(spans))
	for i, span := range spans {
		entries, has := p.snapshot[span]
		if !has {
			return p.Store.Read(ctx, spans)
		}
		found[i] = slices.Clone(entries)
	}
	return found, nil
}

// Write ends the snapshot even if its conditions fail, since the caller then reads to find out why.
func (p *prefetched) Write(ctx context.Context, change Change) (bool, error) {
	p.snapshot = nil
	return p.Store.Write(ctx, change)
}
