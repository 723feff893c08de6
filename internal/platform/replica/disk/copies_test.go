package disk

import (
	"os"
	"regexp"
	"testing"
)

// The release that is started after such a step finishes a switch of stores, so only the runbook can prevent that.
func TestTheRunbooksWaysBackOutlastAHalfFinishedSwitch(t *testing.T) {
	runbook, err := os.ReadFile("../../../../docs/runbook.md")
	must(t, err)
	for _, way := range []string{"To undo an upgrade", "To go back to it"} {
		d, _ := founded(t)
		must(t, d.Keep(BeforeUpgrade))
		must(t, d.Keep(next))
		must(t, os.WriteFile(d.path(next, "newer"), nil, 0o600))
		must(t, d.Close())

		steps := regexp.MustCompile(way + `[^.]*`).Find(runbook)
		for _, deleted := range regexp.MustCompile("deletes? (?:any )?`data/([a-z-]+)`").FindAllSubmatch(steps, -1) {
			must(t, os.RemoveAll(d.path(string(deleted[1]))))
		}
		must(t, os.RemoveAll(d.path(live)))
		must(t, os.Rename(d.path(BeforeUpgrade), d.path(live)))

		started, err := Open(d.path(), group)
		must(t, err)
		if _, err := started.Inspect(); err != nil || exists(d.path(live, "newer")) {
			t.Errorf("%q does not lead back to the earlier store: %v", steps, err)
		}
		must(t, started.Close())
	}
}
