package controlroom

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/types/known/timestamppb"

	"tieline/internal/coordinator"
	pb "tieline/internal/gen/tieline/v1"
)

func TestAnAreaSeesOnlyItsOwnEntries(t *testing.T) {
	run := func(refusal pb.Run_Refusal, reason string, atFault ...string) *pb.Run {
		return &pb.Run{
			Refusal: refusal, Reason: reason, AreasAtFault: atFault, Slot: &pb.Slot{State: pb.Slot_STATE_REFUSED, Reason: reason},
			Progress: &pb.Progress{WaitingFor: []string{"north", "south"}, Solves: map[string]uint32{"north": 3, "south": 4}},
		}
	}
	late := run(pb.Run_REFUSAL_DEADLINE, "the deadline passed"+coordinator.WaitingForClause+"north, south")
	overview := &pb.GetOverviewResponse{
		OpenRuns: []*pb.Run{run(0, "")}, Refusals: []*pb.Run{late},
		WhatIfs: []*pb.Run{run(pb.Run_REFUSAL_NO_AGREEMENT, "south has no schedule", "south")},
	}
	redact("north", overview)
	if text := prototext.Format(overview); strings.Contains(text, "south") {
		t.Errorf("the north is told of the south: %s", text)
	}
	if late.Progress.Solves["north"] != 3 || len(late.Progress.WaitingFor) != 1 || !strings.Contains(late.Reason, "north") {
		t.Errorf("the north is not told of itself: %v", late)
	}
}

func TestThatAnAreaIsDownStaysPublic(t *testing.T) {
	up := &pb.GetHealthResponse_Area{Name: "south", State: pb.GetHealthResponse_Area_STATE_ATTENDING, LastHeard: timestamppb.Now()}
	down := &pb.GetHealthResponse_Area{Name: "west", State: pb.GetHealthResponse_Area_STATE_ABSENT, LastHeard: timestamppb.Now()}
	down.CertificateExpiring, down.StoreFilling = true, true
	failed := &pb.Run{Refusal: pb.Run_REFUSAL_AREA_FAILED, Reason: "the solver of west keeps failing"}
	redact("north", &pb.GetHealthResponse{Areas: []*pb.GetHealthResponse_Area{up, down}})
	redact("north", failed)
	if up.LastHeard != nil || down.LastHeard == nil || down.CertificateExpiring || down.StoreFilling || !strings.Contains(failed.Reason, "west") {
		t.Errorf("got %v, %v and %v", up, down, failed)
	}
}
