package folder

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// Documents returns a part as JSON: as the folder has it, and as it is in force. One that is absent is nil.
type Documents func() (source, inForce []byte)

// DocumentsOf is for a part that is a message. Either may be a nil pointer.
func DocumentsOf(source, inForce proto.Message) Documents {
	encode := func(message proto.Message) (encoded []byte) {
		if message.ProtoReflect().IsValid() {
			encoded, _ = protojson.MarshalOptions{UseProtoNames: true}.Marshal(message) // Decoding has checked its text.
		}
		return encoded
	}
	return func() ([]byte, []byte) { return encode(source), encode(inForce) }
}

// differingFields returns their dotted paths, or none if either document is absent.
func (d Documents) differingFields() []string {
	var ours, theirs map[string]any
	source, inForce := d()
	if json.Unmarshal(source, &ours) != nil || json.Unmarshal(inForce, &theirs) != nil {
		return nil
	}
	return differences(nil, ours, theirs)
}

func differences(path []string, ours, theirs any) (fields []string) {
	if reflect.DeepEqual(ours, theirs) {
		return nil
	}
	a, b := fieldsOf(ours), fieldsOf(theirs)
	if a == nil || b == nil {
		return []string{fmt.Sprintf("%.200s", strings.Join(path, "."))}
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		fields = append(fields, differences(append(path, name), a[name], b[name])...)
	}
	return fields
}

// fieldsOf returns an object's fields, or the named objects in a list, such as a grid's ties. Anything else gives nil.
func fieldsOf(value any) map[string]any {
	list, isList := value.([]any)
	if !isList {
		fields, _ := value.(map[string]any)
		return fields
	}
	named := map[string]any{}
	for _, each := range list {
		object, _ := each.(map[string]any)
		name, _ := object["name"].(string)
		if tie, isPatch := object["tie"].(map[string]any); isPatch {
			name, _ = tie["name"].(string)
			object = tie
		}
		if name == "" {
			return nil
		}
		named[name] = object
	}
	return named
}
