package hostile

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tieline/internal/gen/tieline/v1"
)

const reviewedFields = "testdata/border_fields.txt"

// identifiers are the only strings that may cross. The coordinator or the public grid chose each.
var identifiers = []string{
	"Agenda.OpenOrder.run", "Agenda.open_runs", "Brief.held", "Brief.run", "Brief.scenario", "Certificate.scenario",
	"Decisions.Ending.run", "Decisions.WhatIf.run", "Decisions.open_runs", "Flow.tie", "Inquiry.runs", "PlanKey.absent", "PlanKey.held", "PlanKey.run", "Receipt.revoked_runs",
	"Bulletin.ChangedLimit.limit", "Bulletin.RefusedRun.run", "Bulletin.ties_changed_otherwise", "Obstacle.area", "ReachedLimits.Reached.limit", "Tie.from_area", "Tie.name", "Tie.to_area",
}

// crossing returns every field that a call of the border can carry, whichever file defines it, by
// direction and name. One message may cross in both directions.
func crossing() map[string]protoreflect.FieldDescriptor {
	found := map[string]protoreflect.FieldDescriptor{}
	var walk func(direction string, message protoreflect.MessageDescriptor)
	walk = func(direction string, message protoreflect.MessageDescriptor) {
		for i := range message.Fields().Len() {
			field := message.Fields().Get(i)
			line := fmt.Sprintf("%s %s %s %s", direction, shortName(field), field.Cardinality(), field.Kind())
			if found[line] == nil {
				if found[line] = field; field.Message() != nil {
					walk(direction, field.Message())
				}
			}
		}
	}
	methods := pb.File_tieline_v1_border_proto.Services().ByName("BorderService").Methods()
	for i := range methods.Len() {
		walk("leaves", methods.Get(i).Input())
		walk("enters", methods.Get(i).Output())
	}
	return found
}

func shortName(field protoreflect.FieldDescriptor) string {
	return strings.TrimPrefix(string(field.FullName()), "tieline.v1.")
}

// There is no flag that rewrites the list: each line is somebody's decision.
func TestEveryFieldThatCrossesTheBorderHasBeenReviewed(t *testing.T) {
	list, err := os.ReadFile(reviewedFields)
	must(t, err)
	unreviewed := crossing()
	for line := range strings.Lines(string(list)) {
		if line = strings.TrimSpace(line); unreviewed[line] == nil {
			t.Errorf("%s has a field that is gone: %s", reviewedFields, line)
		}
		delete(unreviewed, line)
	}
	for line := range unreviewed {
		t.Errorf("if this reveals no more than tie values, multipliers and residuals, add it to %s: %s", reviewedFields, line)
	}
}

func TestNoBytesOrFreeTextCrossTheBorder(t *testing.T) {
	for line, field := range crossing() {
		text := field.Kind() == protoreflect.StringKind && !slices.Contains(identifiers, shortName(field))
		if text || field.Kind() == protoreflect.BytesKind {
			t.Errorf("this could carry a model or an error message: %s", line)
		}
	}
}
