package sim

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
	"tieline/internal/testonly/toy"
)

// An area's report must price a plan by the file that its worker saw, not by a later forecast.
func TestAnAreaKeepsTheFilesBehindItsLastVersions(t *testing.T) {
	s := newStory(t, 1)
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

	read := func(version uint64) (response *pb.GetPlanResponse, err error) {
		request := &pb.GetPlanRequest{Of: &pb.GetPlanRequest_Version{Version: version}, WithInputs: true}
		s.do(func() { response, err = gateway.ReadPlan(ctx, s.gateway(s.north), "north", request) })
		return response, err
	}
	if _, err := read(1); !errors.Is(err, publish.ErrNotFound) {
		t.Errorf("the files behind version 1 should have gone: %v", err)
	}
	for _, version := range []uint64{2, last} {
		var plan toy.Plan
		response, err := read(version)
		if err != nil || json.Unmarshal(response.Json, &plan) != nil {
			t.Fatalf("version %d: %v", version, err)
		}
		inputs := response.Inputs
		if len(inputs.AreaJson) == 0 || !strings.Contains(plan.Data, string(inputs.AreaJson)) || inputs.Brief.BaseVersion != version-1 {
			t.Errorf("version %d was made from %s, not from %v", version, plan.Data, inputs)
		}
	}
	if kept := len(s.north.read(store.Under("sources/"))); kept != participant.RunsKept {
		t.Errorf("the files of %d versions are kept", kept)
	}
}
