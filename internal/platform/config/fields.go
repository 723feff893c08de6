package config

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/agnivade/levenshtein"
)

// commentPrefix begins the keys that are free for an operator's own notes.
const commentPrefix = "x-"

// checkKnown returns an error for the first field, at any depth, that would have no effect: one that a type lacks,
// one that is given again, or a zero that would be taken for the default. The document must already have been decoded
// into that type. encoding/json can refuse unknown keys too, but it neither says where they are nor allows comments,
// and it ignores the case of letters.
func checkKnown(path string, document json.RawMessage, t reflect.Type) (err error) {
	switch t.Kind() {
	case reflect.Int, reflect.Uint64, reflect.Float64:
		if number, err := strconv.ParseFloat(string(document), 64); err == nil && number == 0 {
			return fmt.Errorf("%s: must be above 0. Leave it out for its default", path)
		}
	case reflect.Pointer:
		if t.Elem().Kind() != reflect.Struct { // This number may be 0.
			return nil
		}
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
		if key := repeatedKey(document); key != "" {
			return fmt.Errorf("%s: appears twice", strings.TrimPrefix(path+"."+key, "."))
		}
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

// repeatedKey returns the first key that an object has twice, comments aside, or "".
func repeatedKey(object json.RawMessage) string {
	decoder, seen := json.NewDecoder(bytes.NewReader(object)), map[string]bool{}
	if opening, _ := decoder.Token(); opening != json.Delim('{') {
		return ""
	}
	for decoder.More() { // It has been decoded before, so none of this can fail.
		token, _ := decoder.Token()
		key, _ := token.(string)
		if seen[key] && !strings.HasPrefix(key, commentPrefix) {
			return key
		}
		seen[key] = true
		_ = decoder.Decode(&json.RawMessage{})
	}
	return ""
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
