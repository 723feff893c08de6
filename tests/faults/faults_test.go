package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tieline/tests/faults/check"
	"tieline/tests/faults/nemesis"
	"tieline/tests/faults/record"
)

// TestPromisesHoldUnderFaults is the short run. It needs `make install`, and .venv/bin on the path.
func TestPromisesHoldUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a real cluster")
	}
	f := keptOnFailure(t)
	short := trial{areas: 3, workers: 1, daemon: "tielined", Plan: nemesis.Plan{
		Seed: 1, Storm: 1,
		Stories: []string{"every-leader", "forgetful-majority", "bad-blackout"},
	}}
	if err := short.run(t.Context(), f); err != nil {
		t.Error(err)
	}
	history, validate := wantPromisesKept(t, f)

	dropUnits(t, history)
	if check.All(history, withoutBounds(validate)).Broken["feasible"] == nil {
		t.Error("the validator accepts a plan without its thermal units")
	}
}

func TestRunsCommitDuringPartialPartitions(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a real cluster")
	}
	short := trial{areas: 2, workers: 1, daemon: "tielined", Plan: nemesis.Plan{
		Seed: 1, Stories: []string{"gateway-leader-from-coordinator", "gateway-leader-from-workers", "no-coordinator-reaches-all"},
	}}
	f := keptOnFailure(t)
	if err := short.run(t.Context(), f); err != nil {
		t.Error(err)
	}
	wantPromisesKept(t, f)
}

// wantPromisesKept leaves out the one that depends on the machine's speed.
func wantPromisesKept(t *testing.T, f folder) (*record.Record, check.Validate) {
	history, err := f.history()
	if err != nil {
		t.Fatal(err)
	}
	validate := check.Validator(f.study(), f.results())
	report := check.All(history, validate)
	delete(report.Broken, check.Prompt)
	t.Log(report)
	if !report.Kept() {
		t.Fatal("a promise was broken")
	}
	return history, validate
}

func keptOnFailure(t *testing.T) folder {
	parent, err := os.MkdirTemp("", "tieline-faults-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the record and the logs are in", parent)
		} else {
			os.RemoveAll(parent)
		}
	})
	return folder(filepath.Join(parent, "run"))
}

// withoutBounds spares a check of feasibility the central solves, which only the gap bounds need.
func withoutBounds(validate check.Validate) check.Validate {
	return func(results []check.Result) ([]string, error) {
		for i := range results {
			results[i].Unbounded = true
		}
		return validate(results)
	}
}

// dropUnits spoils one plan in a way that only the validator can see.
func dropUnits(t *testing.T, history *record.Record) {
	read := history.Calls[slices.IndexFunc(history.Calls, func(c record.Call) bool {
		return c.Op == record.ReadPlan && c.Version > 0
	})]
	var plan map[string]any
	err := json.Unmarshal(history.Bodies[read.Body], &plan)
	if err == nil {
		plan["thermal"] = struct{}{}
		history.Bodies[read.Body], err = json.Marshal(plan)
	}
	if err != nil {
		t.Fatal(err)
	}
}
