package areafiles

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"

	"tieline/internal/host/store"
	"tieline/internal/protocol/gzipped"
)

// mixedKey has the outages of a file of format 1, which kept the recorded ones among the file's own. They all count as
// recorded, so that no file ends a trip, until a file shows which are its own by stating them.
const mixedKey = "outages-once-mixed"

// SeparateOutages returns what must be stored to bring an area's file up from format 1.
func SeparateOutages(ctx context.Context, s store.Store) ([]store.Entry, error) {
	held, err := readHeld(ctx, s)
	var file document
	_ = json.Unmarshal(held.file, &file) // There may be none.
	if mixed, _ := file.outages(stated); err != nil || len(mixed) == 0 || file[recorded] != nil {
		return nil, err
	}
	mixed, _ := json.Marshal(document{stated: file[stated]}) // Both were JSON a moment ago.
	file[recorded] = file[stated]
	delete(file, stated)
	separated, _ := json.Marshal(file)
	return []store.Entry{{Key: AreaKey, Value: gzipped.Compress(separated)}, {Key: mixedKey, Value: mixed}}, nil
}

func outagesIn(file []byte, key string) outagesByUnit {
	var fields document
	_ = json.Unmarshal(file, &fields) // What cannot be read has none.
	all, _ := fields.outages(key)
	return all
}

func (all outagesByUnit) has(unit string, o outage) bool {
	return slices.ContainsFunc(all[unit], func(other outage) bool { return other.String() == o.String() })
}

// reclaim drops the recorded copy of each mixed outage that a new file states. It returns nil if the file states none.
func (h heldFile) reclaim(next []byte) []byte {
	var file document
	if len(h.mixed) == 0 || json.Unmarshal(next, &file) != nil || file[stated] == nil {
		return nil
	}
	mixed, own, kept := outagesIn(h.mixed, stated), outagesIn(next, stated), outagesIn(next, recorded)
	for unit := range kept {
		if kept[unit] = slices.DeleteFunc(kept[unit], func(o outage) bool { return mixed.has(unit, o) && own.has(unit, o) }); len(kept[unit]) == 0 {
			delete(kept, unit)
		}
	}
	file[recorded], _ = json.Marshal(kept) // Both were JSON a moment ago.
	next, _ = json.Marshal(file)
	return next
}

// wasLoadedFrom reports whether a file differs from the one in force only in stating some of the mixed outages.
func (h heldFile) wasLoadedFrom(source []byte) bool {
	if len(h.mixed) == 0 {
		return false
	}
	mixed := outagesIn(h.mixed, stated)
	for unit, own := range outagesIn(source, stated) {
		if slices.ContainsFunc(own, func(o outage) bool { return !mixed.has(unit, o) }) {
			return false
		}
	}
	return bytes.Equal(digestOf(source, stated), digestOf(h.file, recorded))
}
