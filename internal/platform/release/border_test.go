package release

import (
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/descriptorpb"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
)

const releasedBorder = "testdata/released_border.txt"

var record = flag.Bool("record", false, "record the border as that of a release")

func border() *descriptorpb.FileDescriptorProto {
	return protodesc.ToFileDescriptorProto(pb.File_tieline_v1_border_proto)
}

// describe has a line for the number, and one for each procedure, field and value. Names count, since two fields of one
// type could otherwise swap their numbers. So does a new field, since a party that ignores it may answer wrongly.
func describe(number int, file *descriptorpb.FileDescriptorProto) []string {
	var lines []string
	add := func(facts ...any) { lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(facts...)), " ")) }
	var walk func(string, []*descriptorpb.DescriptorProto, []*descriptorpb.EnumDescriptorProto)
	walk = func(scope string, messages []*descriptorpb.DescriptorProto, enums []*descriptorpb.EnumDescriptorProto) {
		for _, enum := range enums {
			for _, value := range enum.Value {
				add(scope+enum.GetName(), value.GetName(), value.GetNumber())
			}
		}
		for _, message := range messages {
			for _, field := range message.Field {
				oneof := ""
				if field.OneofIndex != nil {
					oneof = message.OneofDecl[field.GetOneofIndex()].GetName()
				}
				add(scope+message.GetName(), field.GetName(), field.GetNumber(), field.GetLabel(), field.GetType(), field.GetTypeName(), oneof)
			}
			walk(scope+message.GetName()+".", message.NestedType, message.EnumType)
		}
	}
	walk("", file.MessageType, file.EnumType)
	for _, service := range file.Service {
		for _, m := range service.Method {
			add(service.GetName(), m.GetName(), m.GetInputType(), m.GetOutputType(), m.GetClientStreaming(), m.GetServerStreaming())
		}
	}
	slices.Sort(lines)
	return append([]string{fmt.Sprint("border ", number)}, lines...)
}

func checkAgainst(released []string, number int, file *descriptorpb.FileDescriptorProto) error {
	var before int
	if _, err := fmt.Sscanf(released[0], "border %d", &before); err != nil || number > before {
		return err
	}
	now := describe(number, file)
	without := func(all, some []string) []string {
		return slices.DeleteFunc(slices.Clone(all), func(line string) bool { return slices.Contains(some, line) })
	}
	if !slices.Equal(released, now) {
		return fmt.Errorf("raise release.Border above %d, since border.proto has lost %q and gained %q", before, without(released, now), without(now, released))
	}
	return nil
}

func TestTheBorderChangesOnlyWithItsNumber(t *testing.T) {
	if *record {
		if err := os.WriteFile(releasedBorder, []byte(strings.Join(describe(Border, border()), "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	released, err := os.ReadFile(releasedBorder)
	if err == nil {
		err = checkAgainst(strings.Split(strings.TrimSpace(string(released)), "\n"), Border, border())
	}
	if err != nil {
		t.Error(err)
	}
}

func TestEachKindOfChangeToTheBorderIsNoticed(t *testing.T) {
	type file = descriptorpb.FileDescriptorProto
	released := describe(1, border())
	if err := checkAgainst(released, 1, border()); err != nil {
		t.Error(err)
	}
	for kind, change := range map[string]func(*file, *descriptorpb.DescriptorProto){
		"a field goes": func(_ *file, tie *descriptorpb.DescriptorProto) { tie.Field = tie.Field[1:] },
		"a field comes": func(_ *file, tie *descriptorpb.DescriptorProto) {
			tie.Field = append(tie.Field, &descriptorpb.FieldDescriptorProto{})
		},
		"two swap": func(_ *file, tie *descriptorpb.DescriptorProto) {
			tie.Field[1].Number, tie.Field[2].Number = tie.Field[2].Number, tie.Field[1].Number
		},
		"a type": func(_ *file, tie *descriptorpb.DescriptorProto) {
			tie.Field[4].Type = descriptorpb.FieldDescriptorProto_TYPE_FLOAT.Enum()
		},
		"a value":     func(_ *file, tie *descriptorpb.DescriptorProto) { tie.EnumType[0].Value[1].Number = new(int32(9)) },
		"a procedure": func(f *file, _ *descriptorpb.DescriptorProto) { f.Service[0].Method[0].ServerStreaming = nil },
	} {
		changed := border()
		change(changed, changed.MessageType[pb.File_tieline_v1_border_proto.Messages().ByName("Tie").Index()])
		if checkAgainst(released, 1, changed) == nil || checkAgainst(released, 2, changed) != nil {
			t.Errorf("%s: the number must rise, and that must be enough", kind)
		}
	}
}

func TestAPartyMayUpgradeAloneIfTheBorderStays(t *testing.T) {
	sameBorder, otherBorder := numbers{API, Protocol + 1, Border}, numbers{API, Protocol, Border + 1}
	for path, crosses := range map[string]bool{api.BorderServiceAttendProcedure: true, api.WorkerServiceTakeJobProcedure: false, "/raft/stream": false} {
		request := Stamped(httptest.NewRequest(http.MethodPost, path, nil), "replica")
		if (sameBorder.check(request, "", "") == nil) != crosses || (otherBorder.check(request, "", "") == nil) == crosses {
			t.Errorf("%s is checked against the wrong number", path)
		}
	}
}
