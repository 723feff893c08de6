package main

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"

	"tieline/tests/faults/testbed"
)

// job is a line of a worker's log: see docs/monitoring.md.
type job struct {
	Msg, Kind, Fate string
	SolvingS        float64 `json:"solving_s"`
}

func loggedJobs(worker *testbed.Node) (jobs []job) {
	text, _ := os.ReadFile(worker.Log)
	for line := range bytes.Lines(text) {
		var j job
		if json.Unmarshal(line, &j) == nil && j.Msg == "job" {
			jobs = append(jobs, j)
		}
	}
	return jobs
}

func hasConfirmed(worker *testbed.Node) bool {
	return slices.ContainsFunc(loggedJobs(worker), func(j job) bool { return j.Kind == "confirm" && j.Fate == "done" })
}

func solvingS(worker *testbed.Node) (total float64) {
	for _, j := range loggedJobs(worker) {
		total += j.SolvingS
	}
	return total
}
