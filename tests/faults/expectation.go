package main

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"tieline/tests/faults/check"
)

// expectation is how a planted bug should show.
type expectation struct {
	promise, pattern string
	// atOnce says that the evidence needs none of the reads with which a run ends.
	atOnce bool
}

// seek makes the fault run, and fails unless its record has that evidence.
func (e expectation) seek(ctx context.Context, t trial, f folder) error {
	pattern, err := regexp.Compile(e.pattern)
	if err != nil {
		return err
	}
	find := func() (string, error) {
		history, err := f.history()
		if err != nil {
			return "", err
		}
		evidence := check.Evidence(history, e.promise)
		if i := slices.IndexFunc(evidence, pattern.MatchString); i >= 0 {
			return evidence[i], nil
		}
		return "", fmt.Errorf("none of the %d complaints of %q matches %q", len(evidence), e.promise, e.pattern)
	}
	if e.atOnce {
		t.Enough = func() bool { _, err := find(); return err == nil }
	}
	unfinished := t.run(ctx, f)
	evidence, err := find()
	if err == nil {
		fmt.Printf("BROKEN  %s: %s\n", e.promise, evidence)
	} else if unfinished != nil {
		return fmt.Errorf("%w, but the run ended early: %w", err, unfinished)
	}
	return err
}
