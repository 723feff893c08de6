package folder

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/once"
	"tieline/internal/host/store"
)

const (
	// MostScenarios bounds the records, and a group's list of accepted ties.
	MostScenarios = 1000

	maxNameBytes = 5000
	maxIDBytes   = 64
	mostIDs      = 1000
	fieldsNamed  = 10
)

// Load is one call's work on a group. It must be made within once.Do, which stops it if the group changes meanwhile.
type Load struct {
	request *pb.LoadFolderRequest
	who     person
	lineage *lineage
	latest  *records.LatestLoads
	// serial is the highest in `latest`.
	serial uint64
	parts  map[string]Part
}

// Begin reads what the group remembers of its loads.
func Begin(ctx context.Context, s store.Store, request *pb.LoadFolderRequest) (*Load, error) {
	switch {
	case request.Folder == "" || request.Loader == "" || len(request.Folder)+len(request.Loader) > maxNameBytes:
		return nil, machine.InputErrorf("folder and loader: must both be named, in at most %d bytes", maxNameBytes)
	case len(request.Scenarios) > MostScenarios:
		return nil, machine.InputErrorf("scenarios: must be at most %d, not %d", MostScenarios, len(request.Scenarios))
	case len(request.Lineage) > mostIDs, len(request.Id) > maxIDBytes,
		slices.ContainsFunc(request.Lineage, func(id string) bool { return id == "" || len(id) > maxIDBytes }):
		return nil, machine.InputErrorf("lineage and id: must name at most %d earlier loads, and each load in 1 to %d bytes", mostIDs, maxIDBytes)
	}
	l := &Load{request: request, who: personOf(ctx, request), latest: &records.LatestLoads{}, parts: map[string]Part{}}
	err := store.Read(ctx, s, store.One(latestKey, &l.latest))
	if err == nil {
		l.serial = lastSerial(l.latest)
		l.lineage, err = trace(ctx, s, request, l.latest)
	}
	if err == nil && (len(request.Parts) == 0 || l.lineage.base == nil) {
		request.FirstLoad = l.lineage.base == nil
	}
	return l, err
}

// Concerns reports whether the call asks about a part.
func (l *Load) Concerns(path string) bool {
	return len(l.request.Parts) == 0 || slices.Contains(l.request.Parts, path)
}

// Scenarios returns the sorted names of those in the folder, in its last load, and in `inForce`.
func (l *Load) Scenarios(inFolder map[string]*pb.LoadFolderRequest_Scenario, inForce []string) []string {
	names := slices.AppendSeq(slices.Clone(inForce), maps.Keys(inFolder))
	for path := range l.lineage.base.GetParts() {
		if rest, found := strings.CutPrefix(path, Scenario("")); found {
			name, _, _ := strings.Cut(rest, "/")
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Consider adds a part to the load, and reports whether the caller must now change it to what the folder has.
func (l *Load) Consider(part Part) (bool, error) {
	if !l.Concerns(part.Path) {
		return false, nil
	}
	for _, known := range []Digest{part.Source, l.own(part).GetResult(), l.latest.Parts[part.Path].GetResult()} {
		if part.Unmeasured != nil && bytes.Equal(part.Unmeasured, known) {
			part.InForce = part.Unmeasured
		}
	}
	if own := l.own(part); l.HasStated(part) && bytes.Equal(part.WithoutMeasured(part.InForce), own.Unmeasured) {
		part.InForce = own.Result
	}
	l.parts[part.Path] = part
	verdict := l.verdict(part)
	if verdict == conflict && len(l.request.Parts) > 0 {
		return false, machine.InputErrorf("%s: has been changed by another command, so nothing of it was loaded: %s", part.Path, l.difference(part))
	}
	return changes(verdict), nil
}

// own returns the part as of the last load that the folder descends from.
func (l *Load) own(part Part) *records.FolderLoads_Load { return l.lineage.base.GetParts()[part.Path] }

func changes(verdict Verdict) bool { return verdict == add || verdict == replace || verdict == remove }

// Report says what would become of each part.
func (l *Load) Report() *pb.LoadFolderResponse {
	response := &pb.LoadFolderResponse{FirstLoad: l.request.FirstLoad}
	for _, path := range slices.Sorted(maps.Keys(l.parts)) {
		part, latest := l.parts[path], l.latest.Parts[path]
		line := &pb.LoadFolderResponse_Part{Path: path, Verdict: l.verdict(part), Foreign: part.InForce != nil}
		if latest != nil && bytes.Equal(part.InForce, latest.Result) {
			line.LoadedFrom = latest.Folder
			line.Foreign = !l.who.made(latest) || !bytes.Equal(part.InForce, l.own(part).GetResult()) && !l.keepsUnseen(part)
		}
		if line.Verdict == conflict {
			line.Difference = l.difference(part)
		}
		if path == l.request.Show {
			_, line.InForceJson = part.Documents()
		}
		nextOwn, nextLatest := l.after(part, part.InForce)
		line.Settled = !changes(line.Verdict) && proto.Equal(l.own(part), nextOwn) && proto.Equal(latest, nextLatest) &&
			(path != Grid || l.lineage.isRecorded(l.serial)) // Every folder has a grid, so to load that records the folder.
		response.Parts = append(response.Parts, line)
	}
	return response
}

// difference says what is at stake in a conflict.
func (l *Load) difference(part Part) string {
	switch {
	case part.InForce == nil:
		return "it has been deleted, and the folder would bring it back"
	case part.Source == nil:
		return "the folder would delete it"
	}
	fields, text := part.Documents.differingFields(), "the folder's differs in "
	if goesBack(part, l.latest.Parts[part.Path], l.who) {
		text = "the folder's is one that has since been replaced, and differs in "
	}
	if len(fields) == 0 {
		return text + "how it is written"
	}
	if more := len(fields) - fieldsNamed; more > 0 {
		fields = append(fields[:fieldsNamed], fmt.Sprintf("and %d more", more))
	}
	return text + strings.Join(fields, ", ")
}

// after returns a part's records once it has been dealt with, and the group holds `result`. Either may be nil.
func (l *Load) after(part Part, result Digest) (*records.FolderLoads_Load, *records.LatestLoads_Load) {
	own, latest, verdict := l.own(part), l.latest.Parts[part.Path], l.verdict(part)
	sourceOnly := &records.FolderLoads_Load{Source: part.Source, Result: part.Source, Outages: own.GetOutages()}
	switch {
	case (verdict == keep || l.request.Fetched) && part.Source == nil:
		return nil, latest
	case l.request.Fetched && verdict == same && part.Outages != nil:
		return &records.FolderLoads_Load{Source: part.Source, Result: part.Source, Outages: part.Outages(result)}, latest
	case l.request.Fetched:
		return sourceOnly, latest
	case (verdict == same || verdict == keep) && latest.GetKeptUnseen() && isLatest(part, latest) && !bytes.Equal(part.Source, result) &&
		!bytes.Equal(own.GetResult(), latest.Result): // To load the same file again shows no descent from those outages.
		return sourceOnly, latest
	case verdict == keep && l.loadedLatest(part):
		return &records.FolderLoads_Load{Source: part.Source, Result: latest.Result, Outages: own.GetOutages()}, latest
	case verdict == keep: // The folder's next edit must not pass for one of what is in force.
		return sourceOnly, latest
	case verdict == remove:
		return nil, l.extended(part, nil)
	case part.Source == nil:
		return nil, latest
	case verdict == same && bytes.Equal(part.Source, own.GetSource()) && bytes.Equal(result, own.GetResult()):
		return own, latest
	case verdict == replace && (l.keepsUnseen(part) || l.replacesUnseen(part, result)): // Its next edit must not end them either.
		latest = l.extended(part, result)
		latest.KeptUnseen = true
		return sourceOnly, latest
	}
	if !isLatest(part, latest) || !bytes.Equal(result, latest.Result) || changes(verdict) {
		latest = l.extended(part, result)
	}
	own = &records.FolderLoads_Load{Source: part.Source, Result: result}
	if part.Outages != nil {
		own.Outages = part.Outages(result)
	}
	if part.Measured != nil {
		own.Measured, own.Unmeasured = part.Measured, part.WithoutMeasured(result)
	}
	return own, latest
}

// Record returns what must be stored together with the changes. `results` has the digest of each part that they change.
func (l *Load) Record(ctx context.Context, results map[string]Digest) (change store.Change) {
	own := &records.FolderLoads{Parts: map[string]*records.FolderLoads_Load{}}
	latest := &records.LatestLoads{Parts: map[string]*records.LatestLoads_Load{}}
	maps.Copy(own.Parts, l.lineage.base.GetParts())
	maps.Copy(latest.Parts, l.latest.Parts)
	for _, path := range slices.Sorted(maps.Keys(l.parts)) {
		result, changed := results[path]
		if !changed {
			result = l.parts[path].InForce
		} else {
			once.Stop(ctx, path)
		}
		own.Parts[path], latest.Parts[path] = l.after(l.parts[path], result)
	}
	maps.DeleteFunc(own.Parts, func(_ string, load *records.FolderLoads_Load) bool { return load == nil })
	maps.DeleteFunc(latest.Parts, func(_ string, load *records.LatestLoads_Load) bool { return load == nil })
	forgetOldDeletions(latest.Parts)
	l.lineage.record(&change, own.Parts, lastSerial(latest))
	if !proto.Equal(latest, l.latest) {
		change.Put = append(change.Put, store.Record(latestKey, latest))
	}
	return change
}
