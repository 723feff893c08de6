package controlroom

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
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
	late := run(pb.Run_REFUSAL_DEADLINE, "")
	missed := frontend.MissedDeadline(late.Progress, "", frontend.Stuck{})
	late.Reason, late.ReasonTold = missed.Reason, missed.Told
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

// Package coordinator tests what is written for each area.
func TestAnAreaIsGivenOnlyTheTextsThatWereWrittenForIt(t *testing.T) {
	const secret = "east is short"
	for kind := range pb.Run_Refusal_name {
		for _, told := range []*pb.Told{nil, {ToArea: map[string]string{"north": "its own", "east": secret}, ToOthers: "public"}} {
			for area, want := range map[string]string{"north": "its own", "south": "public"} {
				run := &pb.Run{
					Refusal: pb.Run_Refusal(kind), Reason: secret, ReasonTold: told, AreasAtFault: []string{"north"},
					Progress: &pb.Progress{Stuck: secret, StuckTold: told}, Warnings: []string{gridrules.TakenForTripped + ": south-east would have to move by 46 MW"},
				}
				if Redact(area, run); strings.Contains(prototext.Format(run), "east") || told != nil && (run.Reason != want || run.Progress.Stuck != want) {
					t.Errorf("the %s is told: %v", area, run)
				}
			}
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
	public := []protoreflect.Name{"task", "to_others"}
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
	up := &pb.GetHealthResponse_Area{Name: "south", State: pb.GetHealthResponse_Area_STATE_FILES_UNCONFIRMED, LastHeard: timestamppb.Now()}
	down := &pb.GetHealthResponse_Area{Name: "west", State: pb.GetHealthResponse_Area_STATE_ABSENT, LastHeard: timestamppb.Now()}
	down.CertificateExpiring, down.StoreFilling, down.StoreFull = true, true, true
	failed := &pb.Run{Refusal: pb.Run_REFUSAL_AREA_FAILED, Reason: "the solver of west keeps failing", AreasAtFault: []string{"west"}}
	Redact("north", &pb.GetHealthResponse{Areas: []*pb.GetHealthResponse_Area{up, down}})
	Redact("north", failed)
	if up.LastHeard != nil || up.State != pb.GetHealthResponse_Area_STATE_ATTENDING || down.LastHeard == nil || down.CertificateExpiring || down.StoreFilling || down.StoreFull || !strings.Contains(failed.Reason, "west") {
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
	missed := &pb.Slot{State: pb.Slot_STATE_MISSED, Reason: gridrules.BeyondRamp + ": south-east would have to move by 46 MW"}
	if Redact("north", missed); missed.Reason != gridrules.BeyondRamp {
		t.Errorf("the north is told: %v", missed)
	}
}
