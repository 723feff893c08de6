package sim

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish/participant"
	"tieline/internal/testonly/toy"
)

// An area's report must price a plan by the file that its worker saw, not by a later forecast.
func TestAnAreaKeepsTheFilesBehindEveryVersion(t *testing.T) {
	s := newStory(t, 1)
	s.north.shelf = shelf{}
	s.elect(s.north, 0)
	const last = participant.RunsKept + 1
	for version := uint64(1); version <= last; version++ {
		run := s.submit(dayAhead(time.Minute))
		s.until(ordersPrepare, carryOn)
		s.do(func() {
			if err := s.loadArea(s.north); err != nil {
				t.Error(err)
			}
		})
		s.wantCommitted(run, version)
	}
	s.wantLatest(last, s.north)
	s.archiveAllButOne(s.north)
	s.elect(s.north, 1)

	read := func(version uint64) (response *pb.GetPlanResponse, err error) {
		request := &pb.GetPlanRequest{Of: &pb.GetPlanRequest_Version{Version: version}, WithInputs: true}
		s.do(func() { response, err = gateway.ReadPlan(ctx, s.gateway(s.north), "north", request) })
		return response, err
	}
	for _, version := range []uint64{1, 2, last} {
		var plan toy.Plan
		response, err := read(version)
		if err != nil || json.Unmarshal(response.Json, &plan) != nil {
			t.Fatalf("version %d: %v", version, err)
		}
		inputs := response.Inputs
		if len(inputs.AreaJson) == 0 || !strings.Contains(plan.Data, string(inputs.AreaJson)) || inputs.Brief.BaseVersion != version-1 {
			t.Errorf("version %d was made from %s, not from %v", version, plan.Data, inputs)
		}
		s.must(func() error { // One revision was loaded during each run.
			file, err := areafiles.ReadRevision(ctx, s.gateway(s.north), version)
			if !bytes.Equal(file.GetJson(), inputs.AreaJson) {
				t.Errorf("revision %d was %s, and is now %s", version, inputs.AreaJson, file.GetJson())
			}
			return err
		})
	}
	if kept := len(s.north.read(store.Under("sources/"))); kept != 1 {
		t.Errorf("the store has the files of %d versions", kept)
	}
	if kept := len(s.north.read(store.Under("replaced-file/"))); kept != areafiles.RevisionsKept {
		t.Errorf("the store has %d earlier revisions", kept)
	}
}
