package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Catching the planted bugs takes too long for every change, but a change must not leave one that cannot be planted.
func TestEveryBugCanStillBePlanted(t *testing.T) {
	if _, err := exec.LookPath("patch"); err != nil {
		t.Skip("planting a bug needs the program patch")
	}
	bugs, _ := filepath.Glob("planted/*.patch")
	if len(bugs) == 0 {
		t.Fatal("there are no bugs to plant")
	}
	for _, bug := range bugs {
		build := exec.Command("tests/faults/planted/build", strings.TrimSuffix(filepath.Base(bug), ".patch"))
		build.Dir = "../.."
		if output, err := build.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", bug, err, output)
		}
	}
}
