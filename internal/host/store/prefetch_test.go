package store_test

import (
	"testing"

	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
)

func TestAPrefetchedViewNeverMixesInstantsInOneReadAndEndsAtAFailedWrite(t *testing.T) {
	ctx, s := t.Context(), storetest.Memory{}
	set := func(value uint64) {
		_, _ = s.Write(ctx, store.Change{Put: []store.Entry{store.Counter("a", value), store.Counter("b", value)}})
	}
	var a, b uint64
	set(1)
	view, _ := store.Prefetch(ctx, s, store.Count("a", &a))
	set(2)
	if err := store.Read(ctx, view, store.Count("a", &a)); err != nil || a != 1 {
		t.Fatalf("the snapshot gave %d, %v", a, err)
	}
	if err := store.Read(ctx, view, store.Count("a", &a), store.Count("b", &b)); err != nil || a != 2 || b != 2 {
		t.Fatalf("a wider read gave %d and %d, %v", a, b, err)
	}
	set(3)
	if written, err := view.Write(ctx, store.Change{If: []store.Condition{store.CounterAt("a", 1)}}); err != nil || written {
		t.Fatalf("got %v, %v", written, err)
	}
	if err := store.Read(ctx, view, store.Count("a", &a)); err != nil || a != 3 {
		t.Fatalf("a read after the write gave %d, %v", a, err)
	}
}
