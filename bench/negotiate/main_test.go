package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

type failingWriter struct{}

func (failingWriter) Write([]byte) (int, error) { return 0, io.ErrShortWrite }

type readerFunc func()

func (f readerFunc) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

// A standing with a NaN in it cannot be written, and the rehearsal sends nothing until it has one.
func TestAStandingThatCannotBeWrittenEndsTheProgram(t *testing.T) {
	grid, err := proto.Marshal(&pb.Grid{Periods: 1, Areas: []string{"hub"}})
	if err != nil {
		t.Fatal(err)
	}
	opening, err := json.Marshal(map[string][]byte{"Grid": grid})
	if err != nil {
		t.Fatal(err)
	}
	silence := readerFunc(func() { t.Error("it waits for an event that would never come") })
	err = negotiate(json.NewDecoder(io.MultiReader(bytes.NewReader(opening), silence)), json.NewEncoder(failingWriter{}))
	if !errors.Is(err, io.ErrShortWrite) || errors.Is(err, io.EOF) {
		t.Errorf("the error is %v", err)
	}
}
