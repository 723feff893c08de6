package rpc

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// mostValues is far more than an honest message holds, floats and words aside: the largest is a Recollection
// of 32 versions, with about ten values for each tie in each.
const mostValues = 200_000

var errTooManyValues = errors.New("the message has too many values")

// BoundedCodec is protobuf for messages that another party has written. A limit on their size is not
// enough: two bytes of an empty Tie take 200 in memory.
type BoundedCodec struct {
	// KeepsUnknown is for a gateway, which passes an order on to workers that may be newer than it is.
	KeepsUnknown bool
}

func (BoundedCodec) Name() string { return "proto" }

func (BoundedCodec) Marshal(message any) ([]byte, error) {
	return proto.Marshal(message.(proto.Message))
}

func (c BoundedCodec) Unmarshal(wire []byte, into any) error {
	message := into.(proto.Message)
	if countValues(wire, message.ProtoReflect().Descriptor()) > mostValues {
		return errTooManyValues
	}
	return proto.UnmarshalOptions{DiscardUnknown: !c.KeepsUnknown}.Unmarshal(wire, message)
}

// countValues counts what takes more room decoded than encoded. It stops at anything malformed,
// as decoding will. No message of the border contains its own type, so the recursion is shallow.
func countValues(wire []byte, message protoreflect.MessageDescriptor) (count int) {
	for len(wire) > 0 {
		number, kind, length := protowire.ConsumeField(wire)
		if length < 0 {
			break
		}
		count++
		if field := message.Fields().ByNumber(number); field != nil && kind == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(wire)
			content, _ := protowire.ConsumeBytes(wire[tagLength:])
			count += countWithin(content, field)
		}
		wire = wire[length:]
	}
	return count
}

func countWithin(content []byte, field protoreflect.FieldDescriptor) int {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return countValues(content, field.Message())
	case protoreflect.DoubleKind, protoreflect.FloatKind, protoreflect.Fixed64Kind, protoreflect.StringKind:
		return 0
	}
	return len(content) // A packed list of integers has at most one to a byte.
}
