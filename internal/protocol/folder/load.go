package folder

import (
	"bytes"
	"context"
	"encoding/hex"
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
	folderPrefix = "folder/"
	latestKey    = "latest-loads"

	// A folder that has been forgotten is judged like a fresh copy.
	foldersKept = 200
	sourcesKept = 100
	// MostScenarios bounds the records, and a group's list of accepted ties.
	MostScenarios = 1000

	maxNameBytes = 5000
)

// Load is one call's work on a group. It must be made within once.Do, which stops it if the group changes meanwhile.
type Load struct {
	request *pb.LoadFolderRequest
	name    string
	folders []string
	own     *records.FolderLoads
	latest  *records.LatestLoads
	parts   map[string]Part
}

// Begin reads what the group remembers of its loads.
func Begin(ctx context.Context, s store.Store, request *pb.LoadFolderRequest) (*Load, error) {
	switch {
	case request.Folder == "" || request.Loader == "" || len(request.Folder)+len(request.Loader) > maxNameBytes:
		return nil, machine.InputErrorf("folder and loader: must both be named, in at most %d bytes", maxNameBytes)
	case len(request.Scenarios) > MostScenarios:
		return nil, machine.InputErrorf("scenarios: must be at most %d, not %d", MostScenarios, len(request.Scenarios))
	}
	l := &Load{
		request: request, name: hex.EncodeToString(Sum([]byte(request.Folder))),
		own: &records.FolderLoads{}, latest: &records.LatestLoads{}, parts: map[string]Part{},
	}
	err := store.Read(ctx, s, store.Names(folderPrefix, &l.folders), store.One(folderPrefix+l.name, &l.own), store.One(latestKey, &l.latest))
	if len(request.Parts) == 0 {
		request.FirstLoad = !slices.Contains(l.folders, l.name)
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
	for path := range l.own.Parts {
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
	l.parts[part.Path] = part
	verdict := l.verdict(part)
	if verdict == conflict && len(l.request.Parts) > 0 {
		return false, machine.InputErrorf("%s: has just been changed by another command, so nothing of it was loaded", part.Path)
	}
	return changes(verdict), nil
}

func (l *Load) verdict(part Part) Verdict {
	return judge(part, l.own.Parts[part.Path], l.latest.Parts[part.Path], l.request)
}

func changes(verdict Verdict) bool { return verdict == add || verdict == replace || verdict == remove }

// Report says what would become of each part.
func (l *Load) Report() *pb.LoadFolderResponse {
	response := &pb.LoadFolderResponse{FirstLoad: l.request.FirstLoad}
	for _, path := range slices.Sorted(maps.Keys(l.parts)) {
		part, own, latest := l.parts[path], l.own.Parts[path], l.latest.Parts[path]
		line := &pb.LoadFolderResponse_Part{Path: path, Verdict: l.verdict(part), Foreign: !bytes.Equal(part.InForce, own.GetResult())}
		if bytes.Equal(part.InForce, latest.GetResult()) {
			line.LoadedFrom = latest.GetFolder()
		}
		nextOwn, nextLatest := l.after(part, part.InForce)
		line.Settled = !changes(line.Verdict) && proto.Equal(own, nextOwn) && proto.Equal(latest, nextLatest)
		response.Parts = append(response.Parts, line)
	}
	return response
}

// after returns a part's records once it has been dealt with, and the group holds `result`. Either may be nil.
func (l *Load) after(part Part, result Digest) (*records.FolderLoads_Load, *records.LatestLoads_Load) {
	own, latest, verdict := l.own.Parts[part.Path], l.latest.Parts[part.Path], l.verdict(part)
	switch {
	case verdict == keep && part.Source == nil:
		return nil, latest
	case verdict == keep && isLatest(part, latest):
		return &records.FolderLoads_Load{Source: part.Source, Result: latest.Result}, latest
	case verdict == keep: // The folder's next edit must not pass for one of what is in force.
		return &records.FolderLoads_Load{Source: part.Source, Result: part.Source}, latest
	case part.Source == nil:
		return nil, nil
	case verdict == same && bytes.Equal(part.Source, own.GetSource()) && bytes.Equal(result, own.GetResult()):
		return own, latest
	}
	if !isLatest(part, latest) || !bytes.Equal(result, latest.Result) {
		earlier, values := latest.GetSources(), latest.GetValues()
		if latest == nil && part.InForce != nil { // It may have had any number of contents.
			earlier = []Digest{{}}
		}
		latest = &records.LatestLoads_Load{
			Sources: append(slices.Clone(earlier[max(0, len(earlier)+1-sourcesKept):]), part.Source),
			Result:  result, Folder: l.request.Folder, Loader: l.request.Loader,
		}
		noteEdits(latest, part.edits(), values)
	}
	return &records.FolderLoads_Load{Source: part.Source, Result: result}, latest
}

// Record returns what must be stored together with the changes. `results` has the digest of each part that they change.
func (l *Load) Record(ctx context.Context, results map[string]Digest) (change store.Change) {
	own := &records.FolderLoads{Parts: map[string]*records.FolderLoads_Load{}}
	latest := &records.LatestLoads{Parts: map[string]*records.LatestLoads_Load{}}
	maps.Copy(own.Parts, l.own.Parts)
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
	if !proto.Equal(own, l.own) {
		change.PutRecent(folderPrefix, l.folders, foldersKept, l.name, store.Record("", own).Value)
	}
	if !proto.Equal(latest, l.latest) {
		change.Put = append(change.Put, store.Record(latestKey, latest))
	}
	return change
}
