package publish

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// Package hostile has the lies. These are the odd things that honest areas may say.
func TestHonestAreasDoNotContradictEachOther(t *testing.T) {
	ties, flows := []*pb.Tie{{Name: "tie"}}, []*pb.Flow{{Tie: "tie", Mw: []float64{7}}}
	first := &pb.Version{Number: 1, Key: &pb.PlanKey{Run: "first", Digest: Digest(flows)}, Flows: flows}
	second := &pb.Version{Number: 2, Key: &pb.PlanKey{Run: "second", Digest: Digest(flows), BaseVersion: 1}, Flows: flows}
	again := &pb.Version{Number: 3, Key: first.Key, Flows: flows, Repeats: 1}
	has := func(version *pb.Version, ties []*pb.Tie) *pb.Recollection {
		return &pb.Recollection{InstalledVersion: version.Number, Installed: []*pb.Holding{{Version: version, Ties: ties}}}
	}
	voted := &pb.Recollection{InstalledVersion: 1, Prepared: []*pb.Holding{{Version: &pb.Version{Key: second.Key, Flows: flows}, Ties: ties}}}
	mayHaveVoted := &pb.Recollection{InstalledVersion: 1, Prepared: []*pb.Holding{{}}}
	members := []string{"a", "b"}
	givenUp := void(2).Version

	for name, c := range map[string]struct {
		areas Recollections
		want  *pb.Version
	}{
		"one has not heard the decision":     {Recollections{"a": has(second, ties), "b": voted}, second},
		"a newcomer has heard nothing":       {Recollections{"a": has(second, ties), "b": voted, "c": {}}, second},
		"one has been restored":              {Recollections{"a": has(second, ties), "b": {Restored: true}}, second},
		"one has forgotten its vote":         {Recollections{"a": has(second, ties), "b": mayHaveVoted}, second},
		"one has lost its plan":              {Recollections{"a": has(second, ties), "b": has(second, nil)}, second},
		"both ends have lost their plans":    {Recollections{"a": has(second, nil), "b": has(second, nil)}, givenUp},
		"one has not heard of a void number": {Recollections{"a": has(givenUp, nil), "b": voted}, givenUp},
	} {
		if got, err := c.areas.version(2, Base{Version: first}, members); err != nil || !proto.Equal(got.Version, c.want) {
			t.Errorf("%s: got %v, %v", name, got.Version, err)
		}
	}

	invented := Recollections{"a": has(first, ties), "b": {}, "c": {}}
	if _, err := invented.version(1, Base{Version: &pb.Version{}}, nil); !errors.Is(err, ErrContradiction) {
		t.Errorf("a first version on one area's word, when the backup knows no members: got %v", err)
	}

	afterVoid := Recollections{"a": has(again, ties), "b": voted}
	if got, err := afterVoid.version(3, Base{Version: first}, members); err != nil || !proto.Equal(got.Version, again) {
		t.Errorf("one has not heard of a repeat: got %v, %v", got.Version, err)
	}
	if _, err := afterVoid.version(3, Base{Version: second}, members); !errors.Is(err, ErrContradiction) {
		t.Errorf("a repeat that would undo version 2: got %v", err)
	}
}

func TestAnAreaThatHadNoPartInAVersionCanProveIt(t *testing.T) {
	ties, flows := []*pb.Tie{{Name: "tie"}}, []*pb.Flow{{Tie: "tie", Mw: []float64{7}}}
	key, secret := &pb.PlanKey{Run: "second", Digest: Digest(flows), BaseVersion: 1}, &pb.Token{Low: 7}
	voted := &pb.Recollection{InstalledVersion: 1, Prepared: []*pb.Holding{{Version: &pb.Version{Key: key, Flows: flows}, Ties: ties, Seal: SealOf(secret)}}}
	told := &pb.Recollection{InstalledVersion: 2, Installed: []*pb.Holding{{Version: &pb.Version{Number: 2, Key: key, Absent: true, Secret: secret}}}}
	got, err := Recollections{"a": voted, "b": voted, "c": told}.version(2, Base{Version: &pb.Version{Number: 1}}, []string{"a", "b"})
	if err != nil || !proto.Equal(got.Version, &pb.Version{Number: 2, Key: key, Flows: flows, Secret: secret}) {
		t.Errorf("got %v, %v", got.Version, err)
	}
}
