package hostile

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/platform/identity"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/testonly/toy"
)

// FuzzCertificateNames checks that whatever name a party gives itself can go into a reply, a header and a line of a log.
func FuzzCertificateNames(f *testing.F) {
	for _, name := range []string{"north-gateway-0", "%FF", "%C3%A9", "%C3", "%ED%A0%80", "a%0Ab", "%00", "%E2%80%A8", "%2F..", "\xff"} {
		f.Add("north", name)
		f.Add(name, "g")
	}
	f.Fuzz(func(t *testing.T, area, name string) {
		id, err := identity.Parse("spiffe://tieline/area/" + area + "/gateway/" + name)
		if err != nil {
			return
		}
		encode(t, &pb.Run{Reason: id.Title()})
		if strings.ContainsAny(id.Title(), "\x00\n\r\x1b\u2028\u202e") {
			t.Errorf("%q is not one plain line", id.Title())
		}
		if relayed, err := identity.Parse(id.String()); err != nil || relayed != id {
			t.Errorf("%#v is relayed as %#v (%v)", id, relayed, err)
		}
	})
}

func TestARunIsRefusedEvenIfItsReasonIsNotText(t *testing.T) {
	b := newBench(t)
	must(t, b.LoadGrid(t.Context(), toy.Grid("north", "south")))
	b.lead()
	b.machine.(*coordinator.Leader).Mismatch = func(string) error { return errors.New("gateway \xff must be upgraded") }
	id := b.submit()
	b.serve(func(letter) {})
	if run, err := b.Ledger.Run(t.Context(), id); err != nil || !strings.HasPrefix(run.Reason, "gateway \uFFFD must be upgraded") {
		t.Errorf("got %v (%v)", run, err)
	}
}

// panicking is a store with a bug that one key meets.
type panicking struct {
	store.Store
	key string
}

func (p panicking) Write(ctx context.Context, change store.Change) (bool, error) {
	for _, entry := range change.Put {
		if entry.Key == p.key {
			panic("a bug")
		}
	}
	return p.Store.Write(ctx, change)
}

func TestAPanicWhileARunIsStoredRefusesThatRunAlone(t *testing.T) {
	for _, part := range []string{"checkpoint", "proposal"} {
		b := newBench(t)
		must(t, b.LoadGrid(t.Context(), toy.Grid("north", "south")))
		b.lead()
		struck, bystander := b.submit(), b.submit()
		leader := b.machine.(*coordinator.Leader)
		leader.Ledger, leader.Log = ledger.Ledger{Store: panicking{b.store, "work/" + struck + "/" + part}}, slog.New(slog.DiscardHandler)
		for range 3 {
			b.serve(b.obey)
		}
		if got, other := b.outcome(struck), b.outcome(bystander); got != pb.Run_OUTCOME_REFUSED || other != pb.Run_OUTCOME_COMMITTED {
			t.Errorf("after a panic at its %s the run ended as %v, and the other as %v", part, got, other)
		}
	}
}
