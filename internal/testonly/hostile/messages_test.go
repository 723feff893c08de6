package hostile

import (
	"math"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func encode(t testing.TB, message proto.Message) []byte {
	wire, err := proto.Marshal(message)
	must(t, err)
	return wire
}

// decode skips an input that would not get past the RPC library.
func decode[M proto.Message](t *testing.T, wire []byte, into M) M {
	if proto.Unmarshal(wire, into) != nil {
		t.Skip()
	}
	return into
}

// altered returns a changed copy of a message.
func altered[M proto.Message](message M, change func(M)) M {
	message = proto.CloneOf(message)
	change(message)
	return message
}

func wantFinite(t *testing.T, message proto.Message) {
	t.Helper()
	must(t, protorange.Range(message.ProtoReflect(), func(at protopath.Values) error {
		if x, ok := at.Index(-1).Value.Interface().(float64); ok && (math.IsNaN(x) || math.IsInf(x, 0)) {
			t.Fatalf("%s is %v in %v", at.Path, x, message)
		}
		return nil
	}))
}
