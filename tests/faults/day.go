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

// repeatFirstDay makes both days of every area's series alike. A file without a start begins anew with each horizon,
// so a roll would otherwise change the forecast for the hours that a vote has confirmed.
func repeatFirstDay(study string) error {
	var repeat func(map[string]any)
	repeat = func(fields map[string]any) {
		for _, value := range fields {
			if part, isPart := value.(map[string]any); isPart {
				repeat(part)
			} else if list, _ := value.([]any); len(list) == periods {
				copy(list[periods/2:], list)
			}
		}
	}
	files, _ := filepath.Glob(filepath.Join(study, "areas", "*.json"))
	patches, err := filepath.Glob(filepath.Join(study, "scenarios", "*", "areas", "*.json"))
	for _, file := range append(files, patches...) {
		err = errors.Join(err, testbed.EditJSON(file, repeat))
	}
	return err
}

// addSpareUnit gives an area a dear unit that can follow any flows, so that its votes cover the rolls.
func addSpareUnit(study, area string) error {
	const mw = 1000
	return testbed.EditJSON(filepath.Join(study, "areas", area+".json"), func(file map[string]any) {
		file["thermal_generators"].(map[string]any)["spare"] = map[string]any{
			"must_run": 1, "power_output_minimum": 0, "power_output_maximum": mw, "time_up_minimum": 1, "time_down_minimum": 1,
			"ramp_up_limit": mw, "ramp_down_limit": mw, "ramp_startup_limit": mw, "ramp_shutdown_limit": mw,
			"unit_on_t0": 1, "power_output_t0": 0, "time_up_t0": 1, "time_down_t0": 0,
			"startup":              []map[string]int{{"lag": 1, "cost": 0}},
			"piecewise_production": []map[string]int{{"mw": 0, "cost": 0}, {"mw": mw, "cost": 150 * mw}},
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
	config["archive"] = map[string]any{"keep": shortDay.VersionsKept}
	if config["role"] == "coordinator" {
		config["limits"] = map[string]int{
			"improve_for_s":    3, // As testbed.Start has it.
			"running_what_ifs": shortDay.RunningWhatIfs, "queued_what_ifs": shortDay.QueuedWhatIfs,
		}
	}
}
