package main

import (
	"os"
	"path/filepath"
	"testing"

	"tieline/tests/faults/testbed"
)

// The lines are as python/tieline/worker/loop.py writes them. The last may be half written.
func TestAWorkersLogShowsItsConfirmationAndItsSolving(t *testing.T) {
	worker, text := &testbed.Node{Log: filepath.Join(t.TempDir(), "node.log")}, ""
	for _, step := range []struct {
		line      string
		confirmed bool
	}{
		{`{"level":"INFO","msg":"job","run":"r","kind":"price","fate":"done","took_s":0.3,"solving_s":0.25}`, false},
		{`{"level":"INFO","msg":"job","run":"r","kind":"confirm","fate":"dropped","took_s":0.1,"solving_s":0.0}`, false},
		{`{"level":"INFO","msg":"job","run":"r","kind":"confirm","fate":"done","took_s":0.6,"solving_s":0.5}`, true},
		{`{"level":"INFO","msg":"job","ru`, true},
	} {
		text += step.line + "\n"
		if err := os.WriteFile(worker.Log, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := hasConfirmed(worker); got != step.confirmed {
			t.Errorf("after %s: confirmed is %v", step.line, got)
		}
	}
	if got := solvingS(worker); got != 0.75 {
		t.Errorf("it has solved for %v s, want 0.75", got)
	}
}
