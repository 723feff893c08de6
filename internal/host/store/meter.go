package store

import "context"

type meterKey struct{}

// WithMeter returns a context in which each Read tells how many bytes it has loaded.
func WithMeter(ctx context.Context, loaded func(bytes int)) context.Context {
	return context.WithValue(ctx, meterKey{}, loaded)
}

func meter(ctx context.Context, found [][]Entry) {
	loaded, metered := ctx.Value(meterKey{}).(func(int))
	if !metered {
		return
	}
	bytes := 0
	for _, entries := range found {
		for _, entry := range entries {
			bytes += len(entry.Key) + len(entry.Value)
		}
	}
	loaded(bytes)
}
