package areafiles

import (
	"bytes"
	"context"
	"encoding/json"

	"tieline/internal/host/store"
	"tieline/internal/protocol/folder"
	"tieline/internal/protocol/gzipped"
)

// formerStartField tells whoever reads a patch on which start it was loaded. Only they know whether that matters.
const formerStartField = "x-former_start"

// movedKey exists once the file has had two starts. A patch that comes alone could then be for either.
const movedKey = "area-has-moved"

// marksOfMove returns what must be stored with a file's next revision, if that has another start.
func marksOfMove(ctx context.Context, s store.Store, file, next []byte) ([]store.Entry, error) {
	if former := startOf(file); len(file) > 0 && !bytes.Equal(former, startOf(next)) {
		marks, err := folder.FormerStartMarks(ctx, s, patchPrefix, former)
		return append(marks, store.Entry{Key: movedKey}), err
	}
	return nil, nil
}

// startOf returns a file's start as JSON, which may be null.
func startOf(file []byte) json.RawMessage {
	var fields map[string]json.RawMessage
	_ = json.Unmarshal(file, &fields) // No file is stored unless it is an object.
	if start := fields["start"]; len(start) > 0 {
		return start
	}
	return []byte("null")
}

// withFormerStart adds a mark to a compressed patch, if there are both.
func withFormerStart(compressed, mark []byte) ([]byte, error) {
	if len(compressed) == 0 || mark == nil {
		return compressed, nil
	}
	var fields map[string]json.RawMessage
	patch, err := gzipped.Decompress(compressed)
	if err == nil {
		err = json.Unmarshal(patch, &fields)
	}
	if err != nil || fields == nil {
		return compressed, err
	}
	fields[formerStartField] = mark
	patch, err = json.Marshal(fields)
	return gzipped.Compress(patch), err
}
