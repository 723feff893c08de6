package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/once"
	"tieline/internal/host/store"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/publish"
)

// maxFileGzipBytes leaves room in one write for a run's copy of an area's file and a patch.
const maxFileGzipBytes = store.MaxChangeBytes / 3

// revisedPrefix marks the patches that an operator has loaded by themselves, and not as part of a study.
const revisedPrefix = "revised-patch/"

// studyPrefix marks the others. A patch with neither mark is an earlier build's, and may be of either kind.
const studyPrefix = "study-patch/"

// patchWrites has, by scenario, the store's revisions of the patches and of the study's marks.
type patchWrites struct{ patches, marks map[string]int64 }

func readPatchWrites(ctx context.Context, s store.Store, also ...store.Query) (patchWrites, error) {
	w := patchWrites{map[string]int64{}, map[string]int64{}}
	return w, store.Read(ctx, s, append(also, store.Revisions(patchPrefix, w.patches), store.Revisions(studyPrefix, w.marks))...)
}

// ofStudy disregards a mark that is older than its patch, which an earlier build has then replaced.
func (w patchWrites) ofStudy(scenario string) bool {
	marked, exists := w.marks[scenario]
	return exists && marked >= w.patches[scenario]
}

// LoadArea stores an area's file or a scenario's patch. Only the workers interpret its model.
func LoadArea(ctx context.Context, s store.Store, area string, request *pb.LoadAreaRequest) (*pb.LoadAreaResponse, error) {
	file := "areas/" + area + ".json"
	if request.Scenario == "" {
		revision, err := revise(ctx, s, file, request)
		return &pb.LoadAreaResponse{Revision: revision}, err
	}
	return &pb.LoadAreaResponse{}, setPatch(ctx, s, "scenarios/"+request.Scenario+"/"+file, request)
}

// setPatch stores or deletes a patch, and in the same write whether it is a revised one.
func setPatch(ctx context.Context, s store.Store, file string, request *pb.LoadAreaRequest) (err error) {
	key, revisedKey := patchPrefix+request.Scenario, revisedPrefix+request.Scenario
	var next []byte
	change, note := store.Change{Delete: []store.Span{store.Key(key)}}, audit.Files("deleted %s", file)
	if len(request.Json) > 0 {
		if next, err = pack(file, request.Json); err != nil {
			return err
		}
		change, note = store.Change{Put: []store.Entry{{Key: key, Value: next}}}, audit.Files("loaded %s", file)
	}
	revised := request.Revised && next != nil
	if revised {
		change.Put = append(change.Put, store.Entry{Key: revisedKey})
	} else {
		change.Delete = append(change.Delete, store.Key(revisedKey))
	}
	ofStudy, studyKey := !request.Revised && next != nil, studyPrefix+request.Scenario
	if ofStudy {
		change.Put = append(change.Put, store.Entry{Key: studyKey})
	} else {
		change.Delete = append(change.Delete, store.Key(studyKey))
	}
	for done := false; !done && err == nil; {
		var current []byte
		var wasRevised bool
		written, readErr := readPatchWrites(ctx, s, store.Bytes(key, &current), store.Has(revisedKey, &wasRevised))
		if readErr != nil {
			return readErr
		}
		change.If = []store.Condition{{Key: key, Exists: current != nil, Value: current}}
		switch {
		case !bytes.Equal(current, next):
			done, err = audit.Write(ctx, s, change, note)
		case revised != wasRevised || ofStudy != written.ofStudy(request.Scenario): // No run will differ, so the log has nothing to say.
			done, err = once.Write(ctx, s, change)
		default:
			return nil
		}
	}
	return err
}

func pack(file string, document []byte) ([]byte, error) {
	if err := json.Unmarshal(document, &struct{}{}); err != nil {
		return nil, machine.InputErrorf("%s: is not a JSON object: %w", file, err)
	}
	compressed := compress(document)
	if len(compressed) > maxFileGzipBytes { // A client's own compressor may have found that it fits.
		compressed = compressTightly(document)
	}
	if len(compressed) > maxFileGzipBytes {
		return nil, machine.InputErrorf("%s: takes more than %d bytes when compressed", file, maxFileGzipBytes)
	}
	return compressed, nil
}

// revise makes a file the area's next revision. Loading what it has already changes nothing, so a
// call whose reply was lost can be repeated.
func revise(ctx context.Context, s store.Store, file string, request *pb.LoadAreaRequest) (uint64, error) {
	for {
		var revision uint64
		var current, aside []byte
		err := store.Read(ctx, s, store.Count(revisionKey, &revision), store.Bytes(areaKey, &current), store.Bytes(setAsideKey, &aside))
		if err == nil {
			current, err = decompress(current)
		}
		if err != nil {
			return 0, err
		}
		next, aside, outageChanges, err := keepOutages(current, aside, request)
		if err != nil {
			return 0, machine.InputErrorf("%s: %w", file, err)
		}
		compressed, err := pack(file, next)
		if err != nil || bytes.Equal(current, next) {
			once.Answer(ctx, revision)
			return revision, err
		}
		if replaces := request.Replaces; replaces != 0 && replaces != revision {
			return 0, machine.InputErrorf("%s: was made from revision %d, but the area now has revision %d", file, replaces, revision)
		}
		note := audit.Files("loaded revision %d of %s", revision+1, file)
		if outageChanges != "" {
			note = audit.Note{Subject: pb.AuditEntry_SUBJECT_OUTAGES, Text: note.Text + ": " + outageChanges}
		}
		once.Answer(ctx, revision+1)
		revised, err := audit.Write(ctx, s, store.Change{
			If:  []store.Condition{store.CounterAt(revisionKey, revision)},
			Put: []store.Entry{{Key: areaKey, Value: compressed}, store.Counter(revisionKey, revision+1), {Key: setAsideKey, Value: aside}},
		}, note)
		if err != nil || revised {
			return revision + 1, err
		}
	}
}

// ReadArea reads the latest revision of an area's file.
func ReadArea(ctx context.Context, s store.Store) (*pb.GetAreaResponse, error) {
	response := &pb.GetAreaResponse{}
	var compressed []byte
	err := store.Read(ctx, s, store.Count(revisionKey, &response.Revision), store.Bytes(areaKey, &compressed))
	if err == nil {
		response.Json, err = decompress(compressed)
	}
	return response, err
}

// Lacks reports whether an area has yet to load its file, and to accept the ties of a grid.
func Lacks(ctx context.Context, s store.Store) (file, ties bool, err error) {
	var loaded bool
	if err := store.Read(ctx, s, store.Has(areaKey, &loaded)); err != nil {
		return false, false, err
	}
	accepted, err := acceptance.Read(ctx, s)
	return !loaded, !slices.ContainsFunc(accepted.Files, func(limits *pb.TieLimits) bool { return limits.Scenario == "" }), err
}

// Scenarios lists those for which the area has a patch.
func Scenarios(ctx context.Context, s store.Store) (*pb.ListScenariosResponse, error) {
	var revised []string
	written, err := readPatchWrites(ctx, s, store.Names(revisedPrefix, &revised))
	names := slices.Sorted(maps.Keys(written.patches))
	slices.Sort(revised)
	// A replica of an earlier release deletes a patch without its mark.
	revised = slices.DeleteFunc(revised, func(name string) bool { return !slices.Contains(names, name) })
	unattributed := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return slices.Contains(revised, name) || written.ofStudy(name)
	})
	return &pb.ListScenariosResponse{Scenarios: names, Revised: revised, Unattributed: unattributed}, err
}

// ReadPlan reads an area's plan for a version or a what-if, and if asked what it was made from.
func ReadPlan(ctx context.Context, area publish.Area, name string, request *pb.GetPlanRequest) (*pb.GetPlanResponse, error) {
	response := &pb.GetPlanResponse{}
	var plan []byte
	var err error
	if of, ok := request.Of.(*pb.GetPlanRequest_WhatIfRun); ok {
		plan, err = area.WhatIfPlan(ctx, of.WhatIfRun)
	} else {
		response.Version, plan, err = area.Plan(ctx, request.GetVersion())
	}
	if err == nil {
		response.Json, err = decompress(plan)
	}
	if err != nil || !request.WithInputs {
		return response, err
	}
	sources, err := area.Sources(ctx, response.Version, request.GetWhatIfRun())
	if err == nil {
		response.Inputs, err = unpack(ctx, area, name, sources.Brief, sources)
	}
	return response, err
}

// ReadFailure reads the text of the last error that the area met in a run.
func ReadFailure(ctx context.Context, s store.Store, run string) (string, error) {
	var text []byte
	err := store.Read(ctx, s, store.Bytes(failurePrefix+run, &text))
	if err == nil && text == nil {
		err = fmt.Errorf("a failure in run %q: %w", run, publish.ErrNotFound)
	}
	return strings.ToValidUTF8(string(text), ""), err // It may have been cut short.
}
