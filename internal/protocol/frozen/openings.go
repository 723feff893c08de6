package frozen

import (
	"bytes"
	"encoding/json"
	"slices"

	"tieline/internal/protocol/gzipped"
)

// A plan does not count a measurement that lay ahead of its first open period. Under unfitKey, its worker has noted the later
// periods from which the validator rejects it for that. No version that opens at one of those may have it.
const unfitKey = "x-unfit_openings"

// UnfitOpenings returns those periods of a gzipped plan, or of nil.
func UnfitOpenings(planGzip []byte) (periods []uint32, err error) {
	plan, err := gzipped.Decompress(planGzip)
	if err != nil || !bytes.Contains(plan, []byte(unfitKey)) {
		return nil, err
	}
	var parts map[string]json.RawMessage
	if err = json.Unmarshal(plan, &parts); err == nil && parts[unfitKey] != nil {
		err = json.Unmarshal(parts[unfitKey], &periods)
	}
	return periods, err
}

// FitsFrom reports whether a version with some first open period may have a gzipped plan.
func FitsFrom(planGzip []byte, first uint32) (bool, error) {
	unfit, err := UnfitOpenings(planGzip)
	return err == nil && !slices.Contains(unfit, first), err
}

// Moved counts some periods from a start that is so many later. It returns those from 0 up to an end, in order and once each.
func Moved(periods []uint32, shift, end int) (moved []uint32) {
	for _, period := range periods {
		if at := int(period) - shift; 0 <= at && at < end {
			moved = append(moved, uint32(at))
		}
	}
	slices.Sort(moved)
	return slices.Compact(moved)
}
