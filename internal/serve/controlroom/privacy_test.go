package controlroom

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/coordinator/gridrules"
)

func TestAnAreaSeesOnlyItsOwnEntries(t *testing.T) {
	run := func(refusal pb.Run_Refusal, reason string, atFault ...string) *pb.Run {
		return &pb.Run{
			Refusal: refusal, Reason: reason, AreasAtFault: atFault, Slot: &pb.Slot{State: pb.Slot_STATE_REFUSED, Reason: reason},
			Progress: &pb.Progress{WaitingFor: []string{"north", "south"}, Solves: map[string]uint32{"north": 3, "south": 4}},
		}
	}
	late := run(pb.Run_REFUSAL_DEADLINE, "the deadline passed"+frontend.WaitingForClause+"north, south")
	overview := &pb.GetOverviewResponse{
		OpenRuns: []*pb.Run{run(0, "")}, Refusals: []*pb.Run{late},
		WhatIfs: []*pb.Run{run(pb.Run_REFUSAL_NO_AGREEMENT, "south has no schedule", "south")},
	}
	Redact("north", overview)
	if text := prototext.Format(overview); strings.Contains(text, "south") {
		t.Errorf("the north is told of the south: %s", text)
	}
	if late.Progress.Solves["north"] != 3 || len(late.Progress.WaitingFor) != 1 || !strings.Contains(late.Reason, "north") {
		t.Errorf("the north is not told of itself: %v", late)
	}
}

func TestOnlyAnAreaItselfIsToldWhyItCannotBeHeld(t *testing.T) {
	for _, area := range []string{"north", "south"} {
		reason := "south has no worker" + coordinator.CannotHoldClause + ": other files"
		run := &pb.Run{Refusal: pb.Run_REFUSAL_AREA_FAILED, Reason: reason, AreasAtFault: []string{"south"}}
		if Redact(area, run); (run.Reason == reason) != (area == "south") {
			t.Errorf("the %s is told: %s", area, run.Reason)
		}
	}
}

func TestOnlyAnAreaItselfIsToldWhyItWasNotHeldBeforeADeadline(t *testing.T) {
	for _, cause := range []string{"far south has no worker", "the solver of far south is too late"} {
		for _, area := range []string{"south", "far south"} {
			why := "; " + cause + coordinator.CannotHoldClause + ": other files"
			run := &pb.Run{
				Refusal: pb.Run_REFUSAL_DEADLINE, Reason: "the deadline passed" + frontend.WaitingForClause + "east, far south" + why,
				Progress: &pb.Progress{WaitingFor: []string{"east", "far south"}},
			}
			if Redact(area, run); strings.HasSuffix(run.Reason, why) != (area == "far south") || strings.Contains(run.Reason, "east") {
				t.Errorf("the %s is told: %s", area, run.Reason)
			}
		}
	}
}

func TestNoTextOfARunSaysWhoElseIsShortOrSlowOrWhatFlowsElsewhere(t *testing.T) {
	for stuck, kept := range map[string]string{
		"north has no worker" + coordinator.CannotHoldClause + ": with its flows fixed, no agreement exists: east is short": "no agreement exists",
		"the solver of east is too late" + coordinator.CannotHoldClause + ": other files":                                   "",
		"south is out of reach" + coordinator.CannotHoldClause + ": its flow of 46 MW on south-east":                        "south is out of reach",
	} {
		run := &pb.Run{
			Refusal: pb.Run_REFUSAL_DEADLINE, Reason: "the deadline passed" + frontend.WaitingForClause + "east; " + stuck,
			Progress: &pb.Progress{Stuck: stuck}, Warnings: []string{gridrules.TakenForTripped + ": south-east would have to move by 46 MW"},
		}
		if Redact("north", run); strings.Contains(prototext.Format(run), "east") || !strings.Contains(run.Progress.Stuck, kept) {
			t.Errorf("the north is told: %v", run)
		}
	}
}

func TestAnAreaSeesNoSumOverTheAreasInATrace(t *testing.T) {
	gap := float32(3)
	line := &pb.Progress_Sample{Round: 7, MismatchMw: 1, PrimalResidual: 3, DualResidual: 3, GapBound: &gap, NetWeight: 3, TieWeight: 3, WaitedFor: "north"}
	trace := &pb.GetTraceResponse{Samples: []*pb.Progress_Sample{line}}
	Redact("north", trace)
	if text := prototext.Format(line); strings.Contains(text, "3") || !trace.Redacted || line.WaitedFor != "north" || line.MismatchMw != 1 {
		t.Errorf("the north is shown %s", text)
	}
}

// A field that is added to Progress or its trace fails here until somebody has decided who may see it.
func TestEveryTextInProgressIsRedactedOrKnownToNameNoArea(t *testing.T) {
	public := []protoreflect.Name{"task"}
	progress := &pb.Progress{}
	fillTexts(progress.ProtoReflect(), "south", public)
	Redact("north", progress)
	if text := prototext.Format(progress); strings.Contains(text, "south") || len(progress.History) != 1 {
		t.Errorf("the north is told of the south: %s", text)
	}
}

// fillTexts puts a text in every field that can hold one, at any depth, except those that are named.
func fillTexts(message protoreflect.Message, text string, except []protoreflect.Name) {
	value, fields := protoreflect.ValueOfString(text), message.Descriptor().Fields()
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case slices.Contains(except, field.Name()):
		case field.IsMap():
			entries := message.Mutable(field).Map()
			entries.Set(value.MapKey(), entries.NewValue())
		case field.Message() != nil && field.IsList():
			fillTexts(message.Mutable(field).List().AppendMutable().Message(), text, except)
		case field.Message() != nil:
			fillTexts(message.Mutable(field).Message(), text, except)
		case field.Kind() == protoreflect.StringKind && field.IsList():
			message.Mutable(field).List().Append(value)
		case field.Kind() == protoreflect.StringKind:
			message.Set(field, value)
		}
	}
}

func TestThatAnAreaIsDownStaysPublic(t *testing.T) {
	up := &pb.GetHealthResponse_Area{Name: "south", State: pb.GetHealthResponse_Area_STATE_ATTENDING, LastHeard: timestamppb.Now()}
	down := &pb.GetHealthResponse_Area{Name: "west", State: pb.GetHealthResponse_Area_STATE_ABSENT, LastHeard: timestamppb.Now()}
	down.CertificateExpiring, down.StoreFilling = true, true
	failed := &pb.Run{Refusal: pb.Run_REFUSAL_AREA_FAILED, Reason: "the solver of west keeps failing"}
	Redact("north", &pb.GetHealthResponse{Areas: []*pb.GetHealthResponse_Area{up, down}})
	Redact("north", failed)
	if up.LastHeard != nil || down.LastHeard == nil || down.CertificateExpiring || down.StoreFilling || !strings.Contains(failed.Reason, "west") {
		t.Errorf("got %v, %v and %v", up, down, failed)
	}
}

func TestTheOutlookGivesAwayNoFlow(t *testing.T) {
	listed := &pb.ListTieOutagesResponse{
		Uncovered:  gridrules.BeyondRamp + ": south-east would have to move by 46 MW",
		UnfitVotes: map[string]string{"north": "its own", "south": "its flow of 46 MW"},
	}
	if Redact("north", listed); strings.Contains(prototext.Format(listed), "46") || listed.Uncovered == "" || len(listed.UnfitVotes) != 1 {
		t.Errorf("the north is told: %v", listed)
	}
}
