package disk

import (
	"encoding/json"
	"os"

	"tieline/internal/platform/durable"
	"tieline/internal/platform/replica/rejoin"
)

// stopFile lies among etcd's files, so the next Install drops it.
const stopFile = "orderly-stop"

// RecordStop is the last thing that a member writes when it stops in order.
func (d *Dir) RecordStop(stop rejoin.Stop) error {
	encoded, err := json.Marshal(stop)
	if err != nil {
		return err
	}
	return durable.WriteFile(d.path(live, stopFile), Seal(stopFile, encoded))
}

// RecordedStop returns nil unless there is an intact record. It may be that of an older copy.
func (d *Dir) RecordedStop() (stop *rejoin.Stop) {
	sealed, _ := os.ReadFile(d.path(live, stopFile))
	if encoded, err := Unseal(stopFile, sealed); err != nil || json.Unmarshal(encoded, &stop) != nil {
		return nil
	}
	return stop
}
