package coordinatorserver

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/serve/rpc"
)

// nameVersion sets every field of a message that is a version's number, at any depth, and reports whether it has one.
func nameVersion(message protoreflect.Message, number uint64, within ...protoreflect.FullName) (named bool) {
	within = append(within, message.Descriptor().FullName())
	if slot, is := message.Interface().(*pb.Slot); is {
		slot.State = pb.Slot_STATE_COMMITTED
	}
	for fields, i := message.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		switch field := fields.Get(i); {
		case field.Kind() == protoreflect.Uint64Kind && strings.HasSuffix(string(field.Name()), "version"):
			message.Set(field, protoreflect.ValueOfUint64(number))
			named = true
		case field.Message() == nil || field.IsMap() || slices.Contains(within, field.Message().FullName()):
		case field.IsList():
			named = nameVersion(message.Mutable(field).List().AppendMutable().Message(), number, within...) || named
		default:
			named = nameVersion(message.Mutable(field).Message(), number, within...) || named
		}
	}
	return named
}

func TestEveryResponseThatCanNameAVersionIsCheckedForAnUnheardOne(t *testing.T) {
	for _, file := range []protoreflect.FileDescriptor{pb.File_tieline_v1_coordinator_proto, pb.File_tieline_v1_control_room_proto} {
		for methods, i := file.Services().Get(0).Methods(), 0; i < methods.Len(); i++ {
			kind, err := protoregistry.GlobalTypes.FindMessageByName(methods.Get(i).Output().FullName())
			if err != nil {
				t.Fatal(err)
			}
			response := kind.New()
			if nameVersion(response, 7) && newestVersionIn(response.Interface()) != 7 {
				t.Errorf("%s could name a version that no area has", methods.Get(i).Name())
			}
			rule := Policy["/"+string(file.Services().Get(0).FullName())+"/"+string(methods.Get(i).Name())]
			if leaveOutVersion(response.Interface(), 7); rule.Versions == rpc.LatestIfSure && newestVersionIn(response.Interface()) != 0 {
				t.Errorf("%s cannot do without its version", methods.Get(i).Name())
			}
		}
	}
}

func TestAStatusWithoutItsVersionDoesNotPassForVersionZero(t *testing.T) {
	for _, latest := range []uint64{0, 17} { // An old disk may have none.
		restarted := &Service{border: &border{doubt: newDoubt(3)}}
		status := &pb.GetStatusResponse{LatestVersion: latest, FilesUnconfirmed: true}
		if err := restarted.withhold(t.Context(), rpc.LatestIfSure, nil, status, nil); err != nil || !status.LatestVersionUnconfirmed || status.LatestVersion != 0 {
			t.Errorf("before any area has confirmed version %d, it says %v: %v", latest, status, err)
		}
		restarted.border.doubt.settle()
		restarted.heard.Store(latest)
		status = &pb.GetStatusResponse{LatestVersion: latest}
		if err := restarted.withhold(t.Context(), rpc.LatestIfSure, nil, status, nil); err != nil || status.LatestVersionUnconfirmed || status.LatestVersion != latest {
			t.Errorf("afterwards it says %v: %v", status, err)
		}
	}
}

func TestATextLosesOnlyTheNumberOfTheUnheardVersion(t *testing.T) {
	const text, without = "version 7 follows version 6, not version 70", "the newest version follows version 6, not version 70"
	run := &pb.Run{Warnings: []string{text}, Request: &pb.SubmitRunRequest{Key: text}}
	slot, next := &pb.Slot{Reason: text}, &pb.ListTieOutagesResponse{Uncovered: text}
	for _, response := range []any{&pb.GetRunResponse{Run: run}, &pb.GetTimetableResponse{Slots: []*pb.Slot{slot}}, next} {
		unname(remarksIn(response), 7)
	}
	if got := []string{run.Warnings[0], slot.Reason, next.Uncovered, run.Request.Key}; !slices.Equal(got, []string{without, without, without, text}) {
		t.Errorf("%q", got)
	}
	log := &pb.ListAuditResponse{Entries: []*pb.AuditEntry{{Text: text}}}
	if got := versionsNamedIn(recordsIn(log, nil)); !slices.Equal(got, []uint64{7, 6, 70}) {
		t.Errorf("the log names %v", got)
	}
}
