package config

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
)

// commentPrefix begins the keys that are free for an operator's own notes.
const commentPrefix = "x-"

// checkKnown returns an error for the first key, at any depth, that a type has no field for. The
// document must already have been decoded into that type. encoding/json can refuse such keys too, but
// it neither says where they are nor allows comments, and it ignores the case of letters.
func checkKnown(path string, document json.RawMessage, t reflect.Type) (err error) {
	switch t.Kind() {
	case reflect.Pointer:
		return checkKnown(path, document, t.Elem())
	case reflect.Slice:
		var items []json.RawMessage
		_ = json.Unmarshal(document, &items) // A type with its own decoding has nothing to check.
		for i, item := range items {
			err = cmp.Or(err, checkKnown(fmt.Sprintf("%s[%d]", path, i), item, t.Elem()))
		}
	case reflect.Struct:
		var members map[string]json.RawMessage
		_ = json.Unmarshal(document, &members)
		fields := fieldsOf(t)
		for _, key := range slices.Sorted(maps.Keys(members)) {
			here := strings.TrimPrefix(path+"."+key, ".")
			if field, known := fields[key]; known {
				err = cmp.Or(err, checkKnown(here, members[key], field))
			} else if !strings.HasPrefix(key, commentPrefix) {
				return fmt.Errorf("%s: is an unknown field; %s", here, hint(key, slices.Sorted(maps.Keys(fields))))
			}
		}
	}
	return err
}

// fieldsOf returns the types of a struct's fields, by the names that they have in a file.
func fieldsOf(t reflect.Type) map[string]reflect.Type {
	fields := map[string]reflect.Type{}
	for _, field := range reflect.VisibleFields(t) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" && name != "-" {
			fields[name] = field.Type
		}
	}
	return fields
}

// hint names the field that was probably meant, or all of them if none is near.
func hint(key string, known []string) string {
	key = strings.ToLower(key)
	distance := func(name string) int {
		if strings.HasPrefix(name, key) || strings.HasPrefix(key, name) {
			return 1
		}
		return levenshtein.ComputeDistance(key, name)
	}
	nearest := slices.MinFunc(known, func(a, b string) int { return distance(a) - distance(b) })
	if distance(nearest) <= max(2, len(key)/3) {
		return fmt.Sprintf("did you mean %q?", nearest)
	}
	return "the fields here are " + strings.Join(known, ", ")
}
