package replica_test

import (
	"errors"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish/participant"
)

// An area that could not install a committed version could never take part in another.
func TestTheLargestFilesAndPlanCanBeInstalled(t *testing.T) {
	area := participant.Area{Store: startGroup(t, 1).members[0]}
	file, plan := make([]byte, store.MaxChangeBytes/3), make([]byte, store.MaxChangeBytes/2)
	brief, key := &pb.Brief{Run: "run"}, &pb.PlanKey{Run: "run"}
	join := participant.JoinAs(brief)
	join.Put = append(join.Put, store.Record(participant.InputsKey(brief), &records.Inputs{AreaGzip: file, PatchGzip: file}))
	_, err := area.Store.Write(t.Context(), join)
	if err := errors.Join(err, area.Prepare(t.Context(), brief, &pb.Prepare{Key: key}, plan, nil)); err != nil {
		t.Fatal(err)
	}
	decisions := &pb.Decisions{LatestVersion: 1, Versions: []*pb.Version{{Number: 1, Key: key}}}
	if installed, err := area.Apply(t.Context(), decisions); installed != 1 {
		t.Errorf("the version is not installed: %v", err)
	}
}
