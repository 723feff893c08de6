package folder

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	records "tieline/internal/gen/tieline/records/v1"
)

const (
	// latestKey has each part's history: who loaded it last, and what it had before.
	latestKey = "latest-loads"

	// So many earlier contents of a part are recognised. A study has few files, but may have a thousand scenarios.
	fileSourcesKept, patchSourcesKept = 5000, 100
	deletionsKept                     = 2 * MostScenarios
)

// isLatest reports whether some copy of the folder has loaded this very part, and none has loaded another since.
func isLatest(part Part, latest *records.LatestLoads_Load) bool {
	sources := latest.GetSources()
	return len(sources) > 0 && bytes.Equal(part.Source, sources[len(sources)-1])
}

// goesBack reports whether the part has had the folder's content before, and somebody else has changed it since.
// That shows an old file, whatever is known of the folder around it.
func goesBack(part Part, latest *records.LatestLoads_Load, who person) bool {
	if part.Origin != nil && !slices.ContainsFunc(latest.GetOrigins(), func(origin Digest) bool { return bytes.Equal(origin, part.Origin) }) {
		return false
	}
	for i, source := range slices.Backward(latest.GetSources()) {
		if part.Source != nil && bytes.Equal(source, part.Source) {
			changesSince := len(latest.Sources) - 1 - i
			return !who.made(latest) || changesSince > int(latest.Streak)+1
		}
	}
	return false
}

// extended returns a part's history after a load that leaves `result` in force.
func (l *Load) extended(part Part, result Digest) *records.LatestLoads_Load {
	latest := l.latest.Parts[part.Path]
	next := &records.LatestLoads_Load{Result: result, Folder: l.request.Folder, Loader: l.who.loader, Caller: l.who.caller, Serial: l.serial + 1}
	sources := slices.Clone(latest.GetSources())
	if !bytes.Equal(part.InForce, latest.GetResult()) { // Another command has changed it.
		sources = append(sources, part.InForce)
	} else if l.who.made(latest) {
		next.Streak = latest.Streak + 1
	}
	sources = append(sources, part.Source)
	kept := fileSourcesKept
	if strings.HasPrefix(part.Path, Scenario("")) {
		kept = patchSourcesKept
	}
	next.Sources = sources[max(0, len(sources)-kept):]
	if part.Origin != nil {
		origins := append(slices.Clone(latest.GetOrigins()), part.Origin)
		next.Origins = origins[max(0, len(origins)-kept):]
	}
	return next
}

func lastSerial(latest *records.LatestLoads) (serial uint64) {
	for _, load := range latest.Parts {
		serial = max(serial, load.Serial)
	}
	return serial
}

// forgetOldDeletions drops the histories of the parts that were deleted longest ago.
func forgetOldDeletions(parts map[string]*records.LatestLoads_Load) {
	deleted := slices.DeleteFunc(slices.Sorted(maps.Keys(parts)), func(path string) bool { return len(parts[path].Result) > 0 })
	slices.SortStableFunc(deleted, func(a, b string) int { return cmp.Compare(parts[a].Serial, parts[b].Serial) })
	for _, path := range deleted[:max(0, len(deleted)-deletionsKept)] {
		delete(parts, path)
	}
}
