package main

import (
	"os/exec"
	"path/filepath"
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
		patch := exec.Command("patch", "--dry-run", "--force", "--strip=1", "--directory=../..", "--input=tests/faults/"+bug)
		if output, err := patch.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", bug, err, output)
		}
	}
}
