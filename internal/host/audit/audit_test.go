package audit

import (
	"context"
	"fmt"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
)

func listed(t *testing.T, s store.Store, request *pb.ListAuditRequest) (text string) {
	response, err := List(t.Context(), s, request)
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range response.Entries {
		text += fmt.Sprintf("[%d %s %s]", entry.Number, entry.By, entry.Text)
	}
	return text
}

// racing lets another call in between a call's last read and its first write.
type racing struct {
	storetest.Memory
	other func()
}

func (r *racing) Write(ctx context.Context, change store.Change) (bool, error) {
	if other := r.other; other != nil {
		r.other = nil
		other()
	}
	return r.Memory.Write(ctx, change)
}

func TestEachChangeHasOneEntryHoweverCallsRaceOrRepeat(t *testing.T) {
	s := &racing{Memory: storetest.Memory{}}
	put := func(by, key string) {
		if err := Put(WithCaller(t.Context(), Caller{Name: by}), s, store.Counter(key, 1), Files("put %s", key)); err != nil {
			t.Fatal(err)
		}
	}
	s.other = func() { put("ann", "a") }
	put("bob", "b")
	s.other = func() { put("ann", "c") }
	put("bob", "c")
	put("bob", "a")
	if done, _ := Write(t.Context(), s, store.Change{If: []store.Condition{store.Absent("a")}}, Files("void")); done {
		t.Error("a change was made although its condition failed")
	}
	if got := listed(t, s, &pb.ListAuditRequest{}); got != "[3 ann put c][2 bob put b][1 ann put a]" {
		t.Error(got)
	}
	if got := listed(t, s, &pb.ListAuditRequest{Limit: 1, Before: 3}); got != "[2 bob put b]" {
		t.Error(got)
	}
}

func TestAFullLogDropsItsOldestEntry(t *testing.T) {
	s := storetest.Memory{}
	_ = Put(t.Context(), s, store.Counter("a", 1), Files("first"))
	_ = Put(t.Context(), s, store.Counter("a", 2), Files("second"))
	s[countKey] = store.Counter(countKey, EntriesKept)
	_ = Delete(t.Context(), s, "a", Files("last"))
	if got := listed(t, s, &pb.ListAuditRequest{Before: 3}); got != "[2  second]" {
		t.Error(got)
	}
}
