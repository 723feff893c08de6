package frozen

import (
	"bytes"
	"encoding/json"
	"slices"

	"tieline/internal/protocol/gzipped"
)

// measurements is what a plan says of its area's. Only the plan has them all: a gateway knows none of a scenario's, and
// drops old ones.
type measurements struct {
	// A plan does not count one that lay ahead of its first open period. Its worker has noted the later periods from which
	// the validator rejects it for that.
	UnfitOpenings []uint32 `json:"x-unfit_openings"`
	// Initial has those that it has counted.
	Initial struct {
		Units  map[string]account `json:"x-units"`
		Stores map[string]account `json:"x-accounts"`
	}
}

type account struct {
	MeasuredAt *int `json:"measured_at"`
	// The plans of format 8 have these instead, for a unit and for a store.
	Reading  reading
	Readings []reading
}

type reading struct {
	Period      int
	CountedFrom *int `json:"counted_from"`
}

func measurementsOf(planGzip []byte) (m measurements, err error) {
	plan, err := gzipped.Decompress(planGzip)
	has := func(field string) bool { return bytes.Contains(plan, []byte(`"`+field+`"`)) }
	if has("x-unfit_openings") || has("measured_at") || has("counted_from") { // Most need not be decoded.
		err = json.Unmarshal(plan, &m)
	}
	return m, err
}

func (m measurements) countedAfter(period uint32) bool {
	isLater := func(r reading) bool { return r.CountedFrom != nil && r.Period > int(period) }
	for _, accounts := range []map[string]account{m.Initial.Units, m.Initial.Stores} {
		for _, a := range accounts {
			if a.MeasuredAt != nil && *a.MeasuredAt > int(period) || isLater(a.Reading) || slices.ContainsFunc(a.Readings, isLater) {
				return true
			}
		}
	}
	return false
}

// UnfitOpenings returns the periods that a gzipped plan, or nil, has noted as such.
func UnfitOpenings(planGzip []byte) ([]uint32, error) {
	m, err := measurementsOf(planGzip)
	return m.UnfitOpenings, err
}

// MeasuredAfter reports whether a gzipped plan has counted a measurement that a run from some period would not. The plan may
// have a step there.
func MeasuredAfter(planGzip []byte, first uint32) (bool, error) {
	m, err := measurementsOf(planGzip)
	return m.countedAfter(first), err
}

// FitsFrom reports whether a version with some first open period may have a gzipped plan, as far as measurements go.
func FitsFrom(planGzip []byte, first uint32) (bool, error) {
	m, err := measurementsOf(planGzip)
	return err == nil && !slices.Contains(m.UnfitOpenings, first) && !m.countedAfter(first), err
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
