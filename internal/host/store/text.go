package store

import (
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// withValidText returns a copy of a message in whose texts U+FFFD stands for whatever is not UTF-8. Protobuf
// cannot encode that, and a run's reason may quote what another party has sent.
func withValidText(message proto.Message) proto.Message {
	message = proto.Clone(message)
	_ = protorange.Range(message.ProtoReflect(), func(at protopath.Values) error {
		last := at.Index(-1)
		text, isText := last.Value.Interface().(string)
		if !isText {
			return nil
		}
		valid, parent := protoreflect.ValueOfString(strings.ToValidUTF8(text, "\uFFFD")), at.Index(-2).Value
		switch last.Step.Kind() {
		case protopath.FieldAccessStep:
			parent.Message().Set(last.Step.FieldDescriptor(), valid)
		case protopath.ListIndexStep:
			parent.List().Set(last.Step.ListIndex(), valid)
		case protopath.MapIndexStep:
			parent.Map().Set(last.Step.MapIndex(), valid)
		}
		return nil
	})
	return message
}
