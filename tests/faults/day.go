package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// shortDay has four periods of two slots each. Its limits are low, so that the load reaches them.
var shortDay = record.Day{
	Length: 32 * time.Second, Slot: 4 * time.Second, RunningWhatIfs: 2, QueuedWhatIfs: 1, VersionsKept: 3,
}

// compressClock makes a study's horizon two short days, of which the first is today.
func compressClock(study string) error {
	var grid map[string]any
	path := filepath.Join(study, "grid.json")
	if err := testbed.ReadJSON(path, &grid); err != nil {
		return err
	}
	now := time.Now().UnixNano()
	grid["start"] = time.Unix(0, now-now%int64(shortDay.Length)).UTC()
	grid["period_minutes"] = 2 * shortDay.Length.Minutes() / grid["periods"].(float64)
	text, err := json.Marshal(grid)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

func configureForDay(config map[string]any) {
	config["archive"].(map[string]any)["keep"] = shortDay.VersionsKept
	if config["role"] == "coordinator" {
		config["limits"] = map[string]int{
			"running_what_ifs": shortDay.RunningWhatIfs, "queued_what_ifs": shortDay.QueuedWhatIfs,
		}
	}
}
