package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// withPassedMeasurements moves each measurement without a date on to the version that a run continues, if
// only runs that were already under way have committed since. Those had older files, and could not count it.
func withPassedMeasurements(ctx context.Context, area publish.Area, brief *pb.Brief, file []byte) ([]byte, error) {
	for name, m := range tiedIn(file) {
		passed, err := wasPassed(ctx, area, name, m, continuedBy(brief))
		if err != nil {
			return nil, err
		}
		if passed {
			var fields, recorded document
			_ = json.Unmarshal(file, &fields) // tiedIn has just read all this.
			_ = json.Unmarshal(fields[recordedMeasurements], &recorded)
			m.BaseVersion = continuedBy(brief)
			recorded[name], _ = json.Marshal(m)
			fields[recordedMeasurements], _ = json.Marshal(recorded)
			file, _ = json.Marshal(fields)
		}
	}
	return file, nil
}

// wasPassed reports whether one or more intraday runs, of which none had the measurement, lead from its version to this one.
func wasPassed(ctx context.Context, area publish.Area, name string, m measurement, version uint64) (bool, error) {
	for version > m.BaseVersion {
		sources, err := area.Sources(ctx, version, "")
		if errors.Is(err, publish.ErrNotFound) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		file, err := decompress(sources.AreaGzip)
		if err != nil || tiedIn(file)[name] == m || undatedIn(file)[name] == (measurement{At: m.At, LevelMWh: m.LevelMWh}) {
			return false, err
		}
		if version = min(continuedBy(sources.Brief), version-1); version == m.BaseVersion {
			return true, nil
		}
	}
	return false, nil
}

// continuedBy is 0 for a run from period 0, which in a study without times begins another day.
func continuedBy(brief *pb.Brief) uint64 {
	if brief.GetFromPeriod() == 0 {
		return 0
	}
	return cmp.Or(brief.BackToVersion, brief.BaseVersion)
}

// tiedIn returns the recorded measurements in a run's copy of the file that are tied to a version.
func tiedIn(file []byte) map[string]measurement {
	var fields document
	var recorded map[string]measurement
	if !bytes.Contains(file, []byte(`"base_version"`)) || json.Unmarshal(file, &fields) != nil ||
		json.Unmarshal(fields[recordedMeasurements], &recorded) != nil {
		return nil
	}
	for name, m := range recorded {
		if _, byPeriod := m.At.(float64); !byPeriod || m.BaseVersion == 0 {
			delete(recorded, name)
		}
	}
	return recorded
}
