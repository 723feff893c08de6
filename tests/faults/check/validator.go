package check

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tieline/tests/faults/record"
)

// Result is a version, a what-if or a refusal that claims a proof, put together from what the clients read.
type Result struct {
	Name       string                     `json:"name"`
	Version    uint64                     `json:"version"`
	Scenario   string                     `json:"scenario"`
	FromPeriod uint32                     `json:"from_period"`
	Flows      record.Flows               `json:"flows"`
	Plans      map[string]json.RawMessage `json:"plans"`
	GapBound   float64                    `json:"gap_bound"`
	// Unbounded says that it has no bound, and gives as the reason an area that was held or is integer-only, or a restore that the record shows.
	Unbounded bool `json:"unbounded"`
	// FullSize says that no central solve can be had.
	FullSize bool `json:"full_size"`
	// Follows says that the run was submitted after the version before its own was committed.
	Follows bool `json:"follows"`
	// Base is the version that it continues.
	Base uint64 `json:"base"`
	// In a day of operation a result has a horizon, and the files that its areas say they used.
	Start time.Time                  `json:"start,omitzero"`
	Files map[string]json.RawMessage `json:"files,omitempty"`
	// DayMS is the length of the rehearsal's day, which no plan records.
	DayMS int64 `json:"day_ms,omitempty"`
	// Unscheduled has the kept periods that passed with no version in force.
	Unscheduled []uint32 `json:"unscheduled,omitempty"`
	// Standing has the scenario on which each absent area confirmed its plan.
	Standing map[string]string `json:"standing,omitempty"`
	// Closed has the periods in which each tie may have had an outage.
	Closed map[string][]int `json:"closed,omitempty"`
	// A refusal has its reason, and the versions and the files that the run may have had.
	Reason        string                       `json:"reason,omitempty"`
	PossibleBases []uint64                     `json:"possible_bases,omitempty"`
	PossibleFiles map[string][]json.RawMessage `json:"possible_files,omitempty"`
	// With Frozen areas, its claim is only about the flows that those had in its base version.
	Frozen []string `json:"frozen,omitempty"`
}

// Validate returns what is wrong with the results, each as "PROMISE: evidence".
type Validate func([]Result) ([]string, error)

//go:embed audit.py
var auditScript string

// Validator audits results against a study, and leaves them in a folder for other tools to check.
func Validator(study, folder string) Validate {
	return func(results []Result) (violations []string, err error) {
		spool, err := os.MkdirTemp("", "tieline-results-") // At full size they come to gigabytes.
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(spool)
		var writes errgroup.Group
		writes.SetLimit(runtime.NumCPU())
		for _, result := range results {
			writes.Go(func() error {
				text, err := json.Marshal(result)
				return errors.Join(err, os.WriteFile(filepath.Join(spool, result.Name), text, 0o600))
			})
		}
		if err := writes.Wait(); err != nil {
			return nil, err
		}
		audit := exec.Command("python", "-c", auditScript, study, spool, folder)
		audit.Stderr = os.Stderr
		output, err := audit.Output()
		for line := range strings.Lines(string(output)) {
			violations = append(violations, strings.TrimSpace(line))
		}
		return violations, err
	}
}

// audited is the check of a promise that needs the study's files, and so is left to the validator.
func audited(promise string) func(*history, complain) {
	return func(h *history, complain complain) {
		violations, err := h.audit()
		if err != nil {
			complain("the validator failed: %v", err)
		}
		for _, violation := range violations {
			if evidence, found := strings.CutPrefix(violation, promise+": "); found {
				complain("%s", evidence)
			}
		}
	}
}

func (h *history) results() []Result {
	results := []Result{}
	for _, r := range h.scheduled() {
		bound, lost := h.boundOf(r)
		result := Result{
			Name: r.request.Key, Version: r.Version, Scenario: r.studyScenario(),
			FromPeriod: r.request.FromPeriod, Flows: h.flows(r.Flows), Plans: map[string]json.RawMessage{},
			GapBound: bound, FullSize: h.Setup.FullSize, Start: r.Start, Files: map[string]json.RawMessage{},
		}
		result.Unbounded, result.Closed = h.explainsNoBound(r) || lost, h.mayBeClosed(r)
		result.Standing, result.Unscheduled = h.standingScenarios(r), h.unscheduled(r)
		for _, call := range r.calls {
			if call.Op == record.ReadInputs && call.Code == "" {
				result.Base, result.Files[h.group(call)] = call.Base, h.Bodies[call.Body]
			}
		}
		if r.Version != 0 {
			result.Name, result.Base = fmt.Sprint("version-", r.Version), r.Version-1
		}
		if before := h.byVersion[r.Version-1]; before != nil {
			result.Follows = before.Decided.Before(r.Submitted)
		}
		for area, digest := range h.plans[r] {
			result.Plans[area] = h.Bodies[digest]
		}
		results = append(results, result)
	}
	results = append(results, h.proofs()...)
	if day := h.Setup.Day; day != nil {
		for i := range results {
			results[i].DayMS = day.Length.Milliseconds()
		}
	}
	return results
}
