package publish

import (
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store/storetest"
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
		if got, err := c.areas.version(2, Base{Version: first}, members, nil); err != nil || !proto.Equal(got.Version, c.want) {
			t.Errorf("%s: got %v, %v", name, got.Version, err)
		}
	}

	invented := Recollections{"a": has(first, ties), "b": {}, "c": {}}
	if _, err := invented.version(1, Base{Version: &pb.Version{}}, nil, nil); !errors.Is(err, ErrContradiction) {
		t.Errorf("a first version on one area's word, when the backup knows no members: got %v", err)
	}

	afterVoid := Recollections{"a": has(again, ties), "b": voted}
	if got, err := afterVoid.version(3, Base{Version: first}, members, nil); err != nil || !proto.Equal(got.Version, again) {
		t.Errorf("one has not heard of a repeat: got %v, %v", got.Version, err)
	}
	if _, err := afterVoid.version(3, Base{Version: second}, members, nil); !errors.Is(err, ErrContradiction) {
		t.Errorf("a repeat that would undo version 2: got %v", err)
	}
}

func TestAnAreaThatHadNoPartInAVersionCanProveIt(t *testing.T) {
	ties, flows := []*pb.Tie{{Name: "tie"}}, []*pb.Flow{{Tie: "tie", Mw: []float64{7}}}
	key, secret := &pb.PlanKey{Run: "second", Digest: Digest(flows), BaseVersion: 1}, &pb.Token{Low: 7}
	voted := &pb.Recollection{InstalledVersion: 1, Prepared: []*pb.Holding{{Version: &pb.Version{Key: key, Flows: flows}, Ties: ties, Seal: SealOf(secret)}}}
	told := &pb.Recollection{InstalledVersion: 2, Installed: []*pb.Holding{{Version: &pb.Version{Number: 2, Key: key, Absent: true, Secret: secret}}}}
	got, err := Recollections{"a": voted, "b": voted, "c": told}.version(2, Base{Version: &pb.Version{Number: 1}}, []string{"a", "b"}, nil)
	if err != nil || !proto.Equal(got.Version, &pb.Version{Number: 2, Key: key, Flows: flows, Secret: secret}) {
		t.Errorf("got %v, %v", got.Version, err)
	}
}

// A person must know whom to ask, and could otherwise expel the honest area and leave the other as the only witness.
func TestAContradictionOverAProofNamesTheAreaThatIsAtFault(t *testing.T) {
	key, secret := &pb.PlanKey{Run: "second", Digest: Digest(nil), BaseVersion: 1}, &pb.Token{Low: 7}
	told := func(secret *pb.Token, decided int64) *pb.Recollection {
		version := &pb.Version{Number: 2, Key: key, Secret: secret, Origin: &pb.Origin{DecidedUnixMs: decided}}
		return &pb.Recollection{InstalledVersion: 2, Installed: []*pb.Holding{{Version: version}}}
	}
	for name, lie := range map[string]*pb.Recollection{
		"another secret": told(&pb.Token{}, 1),
		"another origin": told(secret, 2),
		"another seal":   {InstalledVersion: 1, Prepared: []*pb.Holding{{Version: &pb.Version{Key: key}, Seal: &pb.Token{}}}},
	} {
		_, err := Recollections{"honest": told(secret, 1), "rogue": lie}.version(2, Base{Version: &pb.Version{Number: 1}}, []string{"honest", "rogue"}, nil)
		if !errors.Is(err, ErrContradiction) || !strings.Contains(err.Error(), "rogue") || !strings.Contains(err.Error(), "honest") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// An earlier release gave no vouchers. The coordinator is then told the same as by an area that has invented version 1.
func TestAFirstVersionWithoutAVoucherNeedsASecondAreaThatMayHaveForgottenIt(t *testing.T) {
	ties, flows := []*pb.Tie{{Name: "tie", FromArea: "kept", ToArea: "new"}}, []*pb.Flow{{Tie: "tie", Mw: []float64{7}}}
	first := &pb.Version{Number: 1, Key: &pb.PlanKey{Run: "first", Digest: Digest(flows)}, Flows: flows}
	kept := &pb.Recollection{InstalledVersion: 1, Installed: []*pb.Holding{{Version: first, Ties: ties}}}
	empty, err := Area{Store: storetest.Memory{}}.Recall(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	none, founders, id := Base{Version: &pb.Version{}}, []string{"kept", "new"}, Identity("random")
	if got, err := (Recollections{"kept": kept, "new": {Restored: true}}).version(1, none, founders, id); err != nil || !proto.Equal(got.Version, first) {
		t.Fatalf("once the new store has been restored: got %v, %v", got.Version, err)
	}
	if _, err := (Recollections{"kept": kept, "new": empty}).version(1, none, founders, id); !errors.Is(err, ErrContradiction) {
		t.Fatalf("before that: got %v", err)
	}
}

// Areas c and d share a tie, and have new stores. Each other area has its part of the first version.
func twoNewStores() (areas Recollections, none Base) {
	ties, flows := []*pb.Tie{{Name: "ab", FromArea: "a", ToArea: "b"}}, []*pb.Flow{{Tie: "ab", Mw: []float64{7}}, {Tie: "cd", Mw: []float64{8}}}
	part := &pb.Version{Number: 1, Key: &pb.PlanKey{Run: "first", Digest: Digest(flows)}, Flows: flows[:1]}
	kept, empty := &pb.Recollection{InstalledVersion: 1, Installed: []*pb.Holding{{Version: part, Ties: ties}}}, &pb.Recollection{Leaving: true}
	return Recollections{"a": kept, "b": kept, "c": empty, "d": empty}, Base{Version: &pb.Version{}}
}

func TestOnlyItsOperatorsGiveUpATieThatTwoNewStoresHaveLost(t *testing.T) {
	areas, none := twoNewStores()
	for _, area := range []string{"c", "d"} {
		if got, err := areas.version(1, none, areas.areas(), nil); !errors.Is(err, ErrContradiction) || !strings.Contains(err.Error(), "d may have") {
			t.Fatalf("before %s is restored: got %v, %v", area, got.Version, err)
		}
		areas[area] = &pb.Recollection{Restored: true}
	}
	if got, err := areas.version(1, none, areas.areas(), nil); err != nil || !got.Version.Void {
		t.Fatalf("got %v, %v", got.Version, err)
	}
}

func TestTwoNewStoresBesideTwoWitnessesDoNotHoldUpARestore(t *testing.T) {
	areas, none := twoNewStores()
	if _, err := areas.version(1, none, nil, nil); !errors.Is(err, ErrContradiction) {
		t.Fatalf("known issue L19 is gone: %v", err)
	}
	t.Skip("known issue L19: a restore waits for a person if both ends of a tie have new stores")
}

// It was given up when both ends had been restored, and one has since been restored from a newer backup.
func TestAVoidVersionThatIsWholeAgainIsRecoveredByItsVoucher(t *testing.T) {
	ties, flows, id := []*pb.Tie{{Name: "bc", FromArea: "b", ToArea: "c"}}, []*pb.Flow{{Tie: "bc", Mw: []float64{7}}}, Identity("random")
	first := &pb.Version{Number: 1, Key: &pb.PlanKey{Run: "first", Digest: Digest(flows)}, Flows: flows}
	first.Voucher = id.vouch(first, ties)
	areas := Recollections{
		"b": {InstalledVersion: 1, Installed: []*pb.Holding{{Version: void(1).Version}}},
		"c": {InstalledVersion: 1, Installed: []*pb.Holding{{Version: first, Ties: ties}}},
	}
	if got, err := areas.version(1, Base{Version: &pb.Version{}}, areas.areas(), id); err != nil || !proto.Equal(got.Version, first) {
		t.Errorf("got %v, %v", got.Version, err)
	}
	if got, err := areas.version(1, Base{Version: &pb.Version{}}, areas.areas(), Identity("other")); !errors.Is(err, ErrContradiction) {
		t.Errorf("with a false voucher: got %v, %v", got.Version, err)
	}
	first.Key.BaseVersion = 4 // A voucher does not cover the number.
	first.Voucher = id.vouch(first, ties)
	if got, err := areas.version(1, Base{Version: &pb.Version{}}, areas.areas(), id); !errors.Is(err, ErrContradiction) {
		t.Errorf("with a later version's voucher: got %v, %v", got.Version, err)
	}
}

func TestAnInventedFlowDoesNotVoidAVersionThatAnotherAreaHasWhole(t *testing.T) {
	ties, flows := []*pb.Tie{{Name: "ab", FromArea: "a", ToArea: "b"}}, []*pb.Flow{{Tie: "ab", Mw: []float64{7}}}
	first := &pb.Version{Number: 1, Key: &pb.PlanKey{Run: "first", Digest: Digest(flows)}, Flows: flows}
	honest := &pb.Recollection{InstalledVersion: 1, Installed: []*pb.Holding{{Version: first, Ties: ties}}}
	rogue := proto.CloneOf(honest)
	rogue.Installed[0].Version.Flows = append(rogue.Installed[0].Version.Flows, &pb.Flow{Tie: "invented", Mw: []float64{1}})
	areas := Recollections{"a": honest, "b": rogue, "c": {Restored: true}}
	got, err := areas.version(1, Base{Version: &pb.Version{}}, areas.areas(), nil)
	if !errors.Is(err, ErrContradiction) || !strings.Contains(err.Error(), "b has") {
		t.Errorf("got %v, %v", got.Version, err)
	}
	delete(areas, "c")
	if got, err := areas.version(1, Base{Version: &pb.Version{}}, []string{"a", "b", "c"}, nil); !errors.Is(err, ErrContradiction) {
		t.Errorf("if c is not asked: got %v, %v", got.Version, err)
	}
}

// An earlier restore gave the version up, because the ends of one tie had been restored too.
func TestAVersionThatOneRestoreMadeVoidIsVoidInTheNext(t *testing.T) {
	givenUp := &pb.Recollection{InstalledVersion: 1, Installed: []*pb.Holding{{Version: void(1).Version}}}
	areas, none := twoNewStores()
	kept := areas["a"]
	for _, areas := range []Recollections{{"a": kept, "c": givenUp, "d": givenUp}, {"a": givenUp, "b": givenUp, "c": kept}} {
		if got, err := areas.version(1, none, areas.areas(), nil); err != nil || !got.Version.Void {
			t.Errorf("got %v, %v", got.Version, err)
		}
	}

	// Nobody's word alone makes a version void, or a void one real.
	invented := proto.CloneOf(kept)
	invented.Installed[0].Version.Key.Digest = Digest(invented.Installed[0].Version.Flows)
	for _, areas := range []Recollections{{"a": kept, "b": kept, "c": givenUp}, {"a": invented, "c": givenUp, "d": givenUp}} {
		if got, err := areas.version(1, none, areas.areas(), nil); !errors.Is(err, ErrContradiction) {
			t.Errorf("got %v, %v", got.Version, err)
		}
	}
}

// This release committed version 1. During a roll-back an earlier one, which gives no vouchers, committed version 2.
func TestAVersionOfARollBackIsRecoveredFromItsOnlyWitness(t *testing.T) {
	ties, flows, id := []*pb.Tie{{Name: "tie", FromArea: "kept", ToArea: "new"}}, []*pb.Flow{{Tie: "tie", Mw: []float64{7}}}, Identity("random")
	first := &pb.Version{Number: 1, Key: &pb.PlanKey{Run: "first", Digest: Digest(flows)}, Flows: flows}
	second := &pb.Version{Number: 2, Key: &pb.PlanKey{Run: "second", Digest: Digest(flows), BaseVersion: 1}, Flows: flows}
	areas := Recollections{"kept": {InstalledVersion: 2, Installed: []*pb.Holding{{Version: second, Ties: ties}}}, "new": {Leaving: true}}
	if got, err := areas.version(2, Base{Version: first}, areas.areas(), id); err != nil || !proto.Equal(got.Version, second) {
		t.Fatalf("if the earlier release committed both: got %v, %v", got.Version, err)
	}
	first.Voucher = id.vouch(first, ties)
	if _, err := areas.version(2, Base{Version: first}, areas.areas(), id); !errors.Is(err, ErrContradiction) {
		t.Fatalf("known issue L19 is gone: %v", err)
	}
	t.Skip("known issue L19: a restore waits for a person if only one area remembers a version that has no voucher")
}

// withoutCAndD has the replies of a restore whose trust file lacks both ends of a tie, or has one of them restored.
func withoutCAndD() (all []Recollections, none Base) {
	areas, none := twoNewStores()
	return []Recollections{{"a": areas["a"], "b": areas["b"]}, {"a": areas["a"], "b": areas["b"], "c": {Restored: true}}}, none
}

// The trust file may be older than their admission, and they may have all their parts.
func TestAVersionIsNotGivenUpForAreasThatWereNotAsked(t *testing.T) {
	all, none := withoutCAndD()
	for _, areas := range all {
		if got, err := areas.version(1, none, []string{"a", "b", "c", "d"}, nil); got.Version.GetVoid() {
			t.Errorf("got %v, %v", got.Version, err)
		}
	}
}

func TestARestoreGoesOnWithoutTheExpelledEndsOfATie(t *testing.T) {
	all, none := withoutCAndD()
	for _, areas := range all {
		if _, err := areas.version(1, none, []string{"a", "b", "c", "d"}, nil); !errors.Is(err, ErrContradiction) {
			t.Fatalf("known issue H35 is gone: %v", err)
		}
	}
	t.Skip("known issue H35: a restore waits if one end of a tie has been expelled, and the other expelled or restored")
}
