package publish

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// hearsay is a restore in which one area alone has version 2.
type hearsay struct {
	id    Identity
	known Base
	ties  []*pb.Tie
	truth *pb.Version
}

func newHearsay() hearsay {
	ties, flows := []*pb.Tie{{Name: "tie", FromArea: "witness", ToArea: "other"}}, []*pb.Flow{{Tie: "tie", Mw: []float64{7}}}
	h := hearsay{id: Identity("random"), ties: ties}
	h.known.Version = &pb.Version{Number: 1, Key: &pb.PlanKey{Run: "first", Digest: Digest(flows)}, Flows: flows}
	h.truth = &pb.Version{Number: 2, Key: &pb.PlanKey{Run: "second", Digest: Digest(flows), BaseVersion: 1}, Flows: flows}
	h.known.Version.Voucher, h.truth.Voucher = h.id.vouch(h.known.Version, ties), h.id.vouch(h.truth, ties)
	return h
}

func (h hearsay) recover(claim *pb.Version, ties []*pb.Tie, other *pb.Recollection) (Base, error) {
	witness := &pb.Recollection{InstalledVersion: 2, Installed: []*pb.Holding{{Version: claim, Ties: ties}}}
	return Recollections{"witness": witness, "other": other}.version(2, h.known, []string{"witness", "other"}, h.id)
}

func TestOneAreaCannotInventAVersionThatTheOthersMayHaveForgotten(t *testing.T) {
	h, flows := newHearsay(), []*pb.Flow{{Tie: "tie", Mw: []float64{99}}}
	invented := &pb.PlanKey{Run: "invented", Digest: Digest(flows), BaseVersion: 1}
	for state, other := range map[string]*pb.Recollection{
		"restored":          {Restored: true},
		"unsure of a vote":  {InstalledVersion: 1, Prepared: []*pb.Holding{{}}},
		"told but a number": {InstalledVersion: 2, Installed: []*pb.Holding{{Version: &pb.Version{Number: 2, Unread: true}}}},
	} {
		if got, err := h.recover(h.truth, h.ties, other); err != nil || !proto.Equal(got.Version, h.truth) {
			t.Errorf("the other is %s, and the witness is honest: got %v, %v", state, got.Version, err)
		}
		for lie, told := range map[string]*pb.Holding{
			"no voucher":        {Version: &pb.Version{Key: invented, Flows: flows}, Ties: h.ties},
			"another's voucher": {Version: &pb.Version{Key: invented, Flows: flows, Voucher: h.truth.Voucher}, Ties: h.ties},
			"an old version":    {Version: proto.CloneOf(h.known.Version), Ties: h.ties},
			"other ties":        {Version: proto.CloneOf(h.truth), Ties: []*pb.Tie{{Name: "tie", FromArea: "other", ToArea: "witness"}}},
			"a false repeat":    {Version: &pb.Version{Key: invented, Flows: flows, Repeats: 1}, Ties: h.ties},
			"no schedule":       {Version: &pb.Version{}},
		} {
			told.Version.Number = 2
			if got, err := h.recover(told.Version, told.Ties, other); !errors.Is(err, ErrContradiction) {
				t.Errorf("the other is %s, and the witness shows %s: got %v, %v", state, lie, got.Version, err)
			}
		}
	}
}

// A leader of an earlier release commits such a version during an upgrade.
func TestASecondAreaMakesUpForAVoucher(t *testing.T) {
	h := newHearsay()
	h.truth.Voucher = nil
	part := []*pb.Holding{{Version: h.truth, Ties: h.ties}}
	for _, other := range []*pb.Recollection{{InstalledVersion: 2, Installed: part}, {InstalledVersion: 1, Prepared: part, Restored: true}} {
		if got, err := h.recover(h.truth, h.ties, other); err != nil || !proto.Equal(got.Version, h.truth) {
			t.Errorf("beside %v: got %v, %v", other, got.Version, err)
		}
	}
}

// An earlier release may have committed the next version too, and its only witness would then say just the same.
func TestOneAreaCannotInventAVersionAfterOneWithoutAVoucher(t *testing.T) {
	h := newHearsay()
	h.known.Version.Voucher, h.truth.Voucher, h.truth.Key.Run = nil, nil, "invented"
	if _, err := h.recover(h.truth, h.ties, &pb.Recollection{Restored: true}); err != nil {
		t.Fatalf("known issue S13 is gone: %v", err)
	}
	t.Skip("known issue S13: one area can invent a version after one without a voucher, if the others may have forgotten it")
}
