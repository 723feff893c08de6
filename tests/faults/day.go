package main

import (
	"errors"
	"path/filepath"
	"slices"
	"time"

	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// shortDay has four periods of two slots each. Its limits are low, so that the load reaches them.
var shortDay = record.Day{
	Length: 32 * time.Second, Slot: 4 * time.Second, RunningWhatIfs: 2, QueuedWhatIfs: 1, VersionsKept: 3,
}

// compressClock makes a study's horizon two short days, of which the first is today. The ties' lists repeat for as long
// as they may, which is some 22 hours.
func compressClock(study string) error {
	patches, err := filepath.Glob(filepath.Join(study, "scenarios", "*", "grid.json"))
	for _, patch := range patches {
		err = errors.Join(err, testbed.EditJSON(patch, repeatLists))
	}
	return errors.Join(err, testbed.EditJSON(filepath.Join(study, "grid.json"), func(grid map[string]any) {
		now := time.Now().UnixNano()
		grid["start"] = time.Unix(0, now-now%int64(shortDay.Length)).UTC()
		grid["period_minutes"] = 2 * shortDay.Length.Minutes() / grid["periods"].(float64)
		repeatLists(grid)
	}))
}

func repeatLists(grid map[string]any) {
	const mostPeriods = 10_000
	ties, _ := grid["ties"].(map[string]any)
	for _, tie := range ties {
		fields, _ := tie.(map[string]any)
		for name, value := range fields {
			if list, isList := value.([]any); isList {
				fields[name] = slices.Repeat(list, mostPeriods/len(list))
			}
		}
	}
}

// liftRamps takes the ramps off a study's ties. The validator knows no outages of ties, and would
// hold a ramp against a tie that trips.
func liftRamps(study string) error {
	return testbed.EditJSON(filepath.Join(study, "grid.json"), func(grid map[string]any) {
		for _, tie := range grid["ties"].(map[string]any) {
			delete(tie.(map[string]any), "ramp_mw")
		}
	})
}

// prepareDay makes a folder that has been laid out for separate machines fit for a day of operation.
func prepareDay(f folder) error {
	cluster, err := testbed.Open(f.cluster())
	if err != nil {
		return err
	}
	for _, node := range cluster.Replicas() {
		err = errors.Join(err, testbed.EditJSON(node.Config, configureForDay))
	}
	return errors.Join(err, compressClock(f.study()))
}

func configureForDay(config map[string]any) {
	if archive, ok := config["archive"].(map[string]any); ok {
		archive["keep"] = shortDay.VersionsKept
	}
	if config["role"] == "coordinator" {
		config["limits"] = map[string]int{
			"improve_for_s":    3, // As testbed.Start has it.
			"running_what_ifs": shortDay.RunningWhatIfs, "queued_what_ifs": shortDay.QueuedWhatIfs,
		}
	}
}
