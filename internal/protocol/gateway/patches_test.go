package gateway

import (
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
)

var patchOfStudy = []byte(`{"reserves": 0}`)

// storeAsAnEarlierBuild writes a patch and no mark.
func storeAsAnEarlierBuild(t *testing.T, s store.Store, patch []byte) {
	packed, err := pack("patch", patch)
	if err == nil {
		_, err = s.Write(t.Context(), store.Change{Put: []store.Entry{{Key: patchPrefix + "mild", Value: packed}}})
	}
	if err != nil {
		t.Fatal(err)
	}
}

func loadPatch(t *testing.T, s store.Store, patch []byte, revised bool) {
	if _, err := LoadArea(t.Context(), s, "north", &pb.LoadAreaRequest{Scenario: "mild", Json: patch, Revised: revised}); err != nil {
		t.Fatal(err)
	}
}

func isUnattributed(t *testing.T, s store.Store) bool {
	listed, err := Scenarios(t.Context(), s)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Contains(listed.Unattributed, "mild")
}

func TestAnEarlierBuildsPatchIsUnattributedUntilItIsLoadedAgain(t *testing.T) {
	for _, revised := range []bool{false, true} {
		s := storetest.Memory{}
		for range 2 { // A deletion must leave no mark behind.
			if storeAsAnEarlierBuild(t, s, patchOfStudy); !isUnattributed(t, s) {
				t.Error("a patch without a mark is attributed")
			}
			if loadPatch(t, s, patchOfStudy, revised); isUnattributed(t, s) {
				t.Error("the same patch, loaded again, is unattributed")
			}
			loadPatch(t, s, nil, false)
		}
	}
}

func TestAPatchThatIsRevisedDuringARollBackIsNotTakenForTheStudys(t *testing.T) {
	s, other := storetest.Memory{}, []byte(`{"reserves": 1}`)
	loadPatch(t, s, patchOfStudy, false)
	if storeAsAnEarlierBuild(t, s, other); !isUnattributed(t, s) {
		t.Error("the study's mark covers a patch that an earlier build stored later")
	}
	if loadPatch(t, s, other, false); isUnattributed(t, s) {
		t.Error("the same patch, loaded again from a study, is unattributed")
	}
}
