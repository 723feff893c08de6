package folder

import (
	"bytes"
	"encoding/json"
	"maps"
	"reflect"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
)

const (
	// A load that changes more fields is known by its first ones.
	editsKept  = 100
	valuesKept = 5000
)

// Edit is one field in which a folder's part differs from the one in force. Each value's digest covers the field's path too.
type Edit struct{ field, was, is Digest }

// EditsOfJSON returns a Part's Edits for two documents.
func EditsOfJSON(inForce, source []byte, ignored ...string) func() []Edit {
	return func() []Edit {
		var was, is map[string]any
		if json.Unmarshal(inForce, &was) != nil || json.Unmarshal(source, &is) != nil {
			return nil
		}
		for _, name := range ignored {
			delete(was, name)
			delete(is, name)
		}
		return differences("", was, is)
	}
}

// EditsOf returns a Part's Edits for two messages.
func EditsOf(inForce, source proto.Message) func() []Edit {
	return func() []Edit {
		was, _ := protojson.Marshal(inForce) // Without a document there are no edits.
		is, _ := protojson.Marshal(source)
		return EditsOfJSON(was, is)()
	}
}

func differences(path string, was, is any) (edits []Edit) {
	if reflect.DeepEqual(was, is) {
		return nil
	}
	before, after := fieldsOf(was), fieldsOf(is)
	if len(before) == 0 || len(after) == 0 {
		sum := func(value any) Digest {
			encoded, _ := json.Marshal([]any{path, value}) // It was JSON a moment ago.
			return Sum(encoded)
		}
		return []Edit{{Sum([]byte(path)), sum(was), sum(is)}}
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		edits = append(edits, differences(path+"/"+name, before[name], after[name])...)
	}
	return edits
}

// fieldsOf returns an object's fields, or the named objects in a list, such as a grid's ties.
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
		if name == "" {
			return nil
		}
		named[name] = object
	}
	return named
}

// noteEdits has the record of a load say what it changed.
func noteEdits(load *records.LatestLoads_Load, edits []Edit, earlier []Digest) {
	values := slices.Clone(earlier)
	for _, edit := range edits[:min(len(edits), editsKept)] {
		load.Changed = append(load.Changed, edit.field)
		values = slices.DeleteFunc(values, func(value Digest) bool { return bytes.Equal(value, edit.was) || bytes.Equal(value, edit.is) })
		values = append(values, edit.was, edit.is)
	}
	load.Values = values[max(0, len(values)-valuesKept):]
}

// takesBack reports whether the edits give every field that the latest load changed a value that it had before. A copy
// from before that load does so, whatever else was edited in it. Another day's files have new values.
func takesBack(edits []Edit, latest *records.LatestLoads_Load) bool {
	back := 0
	for _, edit := range edits {
		if has(latest.Changed, edit.field) && has(latest.Values, edit.is) {
			back++
		}
	}
	return back > 0 && back == len(latest.Changed)
}

func has(digests []Digest, digest Digest) bool {
	return slices.ContainsFunc(digests, func(each Digest) bool { return bytes.Equal(each, digest) })
}
