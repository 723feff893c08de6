package main

import (
	"os"
	"path/filepath"
	"testing"

	"tieline/tests/faults/check"
)

func TestAPanicThatANodeSurvivesBreaksAPromise(t *testing.T) {
	for line, broken := range map[string]bool{
		`{"msg":"a run panicked","node":"n","cause":"index out of range"}`:                       true,
		`{"msg":"an instruction caused a panic","node":"n","cause":"panic: index out of range"}`: true,
		`{"msg":"leading failed","node":"n","cause":"panic: index out of range"}`:                true,
		`2090/01/01 00:00:00 ERROR answering a page failed cause="index out of range"`:           true,
		`{"msg":"leading failed","node":"n","cause":"claiming an epoch: no leader"}`:             false,
		`{"msg":"the replica must start again","node":"n","cause":"panic: the pages never end"}`: false,
	} {
		f := folder(t.TempDir())
		node := filepath.Join(f.cluster(), "nodes", "north-gateway-0")
		for _, err := range []error{
			os.MkdirAll(node, 0o700),
			os.WriteFile(filepath.Join(node, "node.log"), []byte("--- started\n"+line+"\n"), 0o600),
			os.WriteFile(f.record(), nil, 0o600),
		} {
			if err != nil {
				t.Fatal(err)
			}
		}
		history, err := f.history()
		if err != nil {
			t.Fatal(err)
		}
		report := check.All(history, func([]check.Result) ([]string, error) { return nil, nil })
		if got := report.Broken["stays up"]; (got != nil) != broken {
			t.Errorf("after %s the complaints are %q", line, got)
		}
	}
}
