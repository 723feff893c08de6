package publish

import (
	"context"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
)

// lostPlans is a history of two versions, which the ends of its one tie have installed without their plans.
type lostPlans struct {
	id            Identity
	first, second Base
}

func newLostPlans(secondLimitMW float64) lostPlans {
	id := Identity("random")
	base := func(number uint64, limitMW float64) Base {
		ties := []*pb.Tie{{Name: "bc", FromArea: "b", ToArea: "c", LimitMw: []float64{limitMW}}}
		flows := []*pb.Flow{{Tie: "bc", Mw: []float64{limitMW}}}
		version := &pb.Version{Number: number, Key: &pb.PlanKey{Run: "run", Digest: Digest(flows), BaseVersion: number - 1}, Flows: flows}
		version.Origin = &pb.Origin{DecidedUnixMs: 1}
		version.Voucher = id.vouch(version, ties)
		return Base{Version: version, Basis: &records.Basis{Grid: &pb.Grid{Periods: 1, Areas: []string{"b", "c"}, Ties: ties}}}
	}
	return lostPlans{id, base(1, 100), base(2, secondLimitMW)}
}

// recall restores an area from a backup without versions, has it catch up, and returns what it then remembers of the second.
func (h lostPlans) recall(t *testing.T, name string, alter func(*pb.Version)) *pb.Recollection {
	ledger := Ledger{Store: storetest.Memory{}}
	if err := ledger.append(t.Context(), appending(h.first, h.second)); err != nil {
		t.Fatal(err)
	}
	area := Area{Store: storetest.Memory{store.RestoredKey: {Key: store.RestoredKey}}}
	area.Inquire = func(ctx context.Context, inquiry *pb.Inquiry) (*pb.Decisions, error) {
		decisions, err := ledger.Decisions(ctx, name, inquiry)
		for _, version := range decisions.GetVersions() {
			alter(version)
		}
		return decisions, err
	}
	if err := area.Follow(t.Context(), &pb.Agenda{LatestVersion: 2}); err != nil {
		t.Fatal(err)
	}
	memory, err := area.Recall(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	return memory
}

func (h lostPlans) recover(t *testing.T, toB, toC func(*pb.Version)) Base {
	areas := Recollections{"b": h.recall(t, "b", toB), "c": h.recall(t, "c", toC)}
	got, err := areas.version(2, h.first, h.first.Areas(), h.id)
	if err != nil {
		t.Fatal(err)
	}
	return got
}

func truthfully(*pb.Version) {}

func TestAVersionIsRecoveredThoughBothEndsOfATieHaveLostTheirPlans(t *testing.T) {
	swapped := func(version *pb.Version) {
		for _, tie := range version.Ties {
			tie.FromArea, tie.ToArea = tie.ToArea, tie.FromArea
		}
	}
	asBefore := func(version *pb.Version) { version.Ties = nil }
	for name, c := range map[string]struct {
		limitMW   float64
		toB, toC  func(*pb.Version)
		recovered bool
	}{
		"the limit has changed":                  {40, truthfully, truthfully, true},
		"one end was lied to":                    {40, swapped, truthfully, true},
		"the other end was lied to":              {40, truthfully, swapped, true},
		"both were lied to":                      {40, swapped, swapped, false},
		"both were lied to about the same tie":   {100, swapped, swapped, true},
		"neither was given the same tie":         {100, asBefore, asBefore, true},
		"the version before has a different tie": {40, asBefore, asBefore, false},
	} {
		h := newLostPlans(c.limitMW)
		want := void(2)
		if c.recovered {
			want = h.second
		}
		got := h.recover(t, c.toB, c.toC)
		sameTie := func(a, b *pb.Tie) bool { return proto.Equal(a, b) }
		if !proto.Equal(got.Version, want.Version) || !slices.EqualFunc(got.Basis.GetGrid().GetTies(), want.Basis.GetGrid().GetTies(), sameTie) {
			t.Errorf("%s: got %v on %v", name, got.Version, got.Basis)
		}
	}
}

// An earlier release gives no ties, and may have archived the version without them.
func TestItsTiesDoNotMakeAVersionAnother(t *testing.T) {
	second := newLostPlans(40).second
	described := proto.CloneOf(second.Version)
	described.Ties = second.Basis.Grid.Ties
	reply := func(version *pb.Version) *pb.Decisions { return &pb.Decisions{Versions: []*pb.Version{version}} }
	if !bearsOut(reply(second.Version), reply(described)) || !sameVersion(second.Version, described) {
		t.Error("they differ")
	}
}

func TestAnAreaDoesNotStoreTiesThatAreTooLargeForTheirFlows(t *testing.T) {
	memory := newLostPlans(40).recall(t, "b", func(version *pb.Version) { version.Ties[0].RampMw = make([]float64, 1000) })
	if ties := memory.Installed[0].Version.Ties; len(ties) > 0 {
		t.Errorf("it has %d bytes", proto.Size(ties[0]))
	}
}

func TestAVersionWithoutAVoucherIsRecoveredThoughBothEndsOfATieHaveLostTheirPlans(t *testing.T) {
	h := newLostPlans(40)
	h.first.Version.Voucher, h.second.Version.Voucher = nil, nil
	if got := h.recover(t, truthfully, truthfully); !got.Version.Void {
		t.Fatalf("known issue L30 is gone: %v", got.Version)
	}
	t.Skip("known issue L30: a restore gives up a version without a voucher if both ends of a tie have lost their plans")
}
