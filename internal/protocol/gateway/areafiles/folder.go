package areafiles

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"io"
	"maps"
	"slices"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/once"
	"tieline/internal/host/store"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/folder"
	"tieline/internal/protocol/gzipped"
)

// maxFileBytes is what LoadArea can be sent too.
const maxFileBytes = 64 << 20

// LoadFolder says what loading an operator's folder would do, or loads some of its parts. The area's file, its patches
// and its accepted ties change in one write, so no run meets a mixture of old and new.
func LoadFolder(ctx context.Context, s store.Store, area string, request *pb.LoadFolderRequest) (*pb.LoadFolderResponse, error) {
	return folder.Serve(ctx, s, request, func(ctx context.Context, load *folder.Load) (func() error, error) {
		ties, err := acceptance.ConsiderFolder(ctx, s, area, load, request)
		f := &folderChange{
			load: load, file: "areas/" + area + ".json", change: ties.Change, results: ties.Results,
			subject: pb.AuditEntry_SUBJECT_FILES, patches: map[string][]byte{},
		}
		if ties.Note != "" {
			f.notes = []string{ties.Note}
		}
		if err == nil && len(request.AreaGzip) > 0 {
			if err = f.considerFile(ctx, s, request.AreaGzip); err == nil {
				err = f.considerPatches(ctx, s, request.Scenarios)
			}
		}
		return func() error { return f.write(ctx, s, request.AreaGzip) }, err
	})
}

// folderChange gathers all that a load changes.
type folderChange struct {
	load    *folder.Load
	file    string
	change  store.Change
	results map[string]folder.Digest
	notes   []string
	subject pb.AuditEntry_Subject
	// nextFile is nil if the file in force stays.
	nextFile []byte
	// patches has the compressed ones to store, by scenario. Nil deletes one.
	patches map[string][]byte
}

func (f *folderChange) considerFile(ctx context.Context, s store.Store, compressed []byte) error {
	if !f.load.Concerns(f.file) {
		return nil
	}
	held, err := readHeld(ctx, s)
	if err != nil {
		return err
	}
	source, err := unzip(f.file, compressed)
	if err != nil {
		return err
	}
	// A load keeps the recorded outages, so they are no change that it could undo.
	source = withoutRecorded(source)
	part := folder.Part{
		Path: f.file, Source: digestOf(source), InForce: digestOf(held.file, recorded), Alike: held.wasLoadedFrom(source),
		KeepsOutages: func() bool { return held.keepsStated(source) },
		Documents:    func() ([]byte, []byte) { return source, withoutRecorded(held.file) },
	}
	part.Unmeasured = digestOf(withoutMeasurements(held.file), recorded)
	contents := map[string][]byte{string(part.InForce): held.file, string(part.Unmeasured): held.file}
	contentOf := func(digest folder.Digest) []byte { // The load may know the file in force by its digest before it was measured.
		if content, found := contents[string(digest)]; found {
			return content
		}
		return held.file
	}
	part.Measured = measuredDigest(source)
	part.WithoutMeasured = func(content folder.Digest) folder.Digest {
		if rest := withoutMeasurements(contentOf(content)); rest != nil {
			return digestOf(rest, recorded)
		}
		return digestOf(contentOf(content), recorded)
	}
	part.Outages = func(content folder.Digest) folder.Digest {
		outages, _ := json.Marshal(outagesIn(contentOf(content), stated)) // They were JSON a moment ago.
		return folder.Sum(outages)
	}
	due, err := f.load.Consider(part)
	if err != nil || !due {
		return err
	}
	file := source
	if f.load.HasStated(part) && !bytes.Equal(part.Measured, measuredDigest(held.file)) { // They may have been corrected or withdrawn.
		file = withoutMeasurements(source)
	}
	next, err := held.next(ctx, s, f.file, &pb.LoadAreaRequest{Json: file})
	if err != nil {
		return err
	}
	f.nextFile, f.results[f.file] = next.file, digestOf(next.file, recorded)
	contents[string(f.results[f.file])] = next.file
	if next.isNew {
		f.change.Put, f.change.Delete = append(f.change.Put, next.entries...), append(f.change.Delete, next.expired...)
		f.notes, f.subject = append(f.notes, next.note.Text), next.note.Subject
	}
	return nil
}

func (f *folderChange) considerPatches(ctx context.Context, s store.Store, scenarios map[string]*pb.LoadFolderRequest_Scenario) error {
	inForce, err := readPatches(ctx, s)
	if err != nil {
		return err
	}
	for _, name := range f.load.Scenarios(scenarios, slices.Collect(maps.Keys(inForce))) {
		path := folder.Scenario(name) + "/" + f.file
		if !f.load.Concerns(path) {
			continue
		}
		source, err := unzip(path, scenarios[name].GetAreaPatchGzip())
		if err != nil {
			return err
		}
		current, err := gzipped.Decompress(inForce[name])
		if err != nil {
			return err
		}
		source = withoutRecorded(source)
		part := folder.Part{Path: path, Source: digestOf(source), InForce: digestOf(current), Documents: func() ([]byte, []byte) { return source, current }}
		due, err := f.load.Consider(part)
		switch {
		case err != nil:
			return err
		case !due:
			continue
		case source == nil:
			f.patches[name], f.notes = nil, append(f.notes, "deleted "+path)
		default:
			if f.patches[name], err = pack(path, source); err != nil {
				return err
			}
			f.notes = append(f.notes, "loaded "+path)
		}
		if err := datePatch(ctx, s, name, source, f.nextFile, &f.change); err != nil {
			return err
		}
		f.results[path] = part.Source
	}
	return nil
}

func (f *folderChange) write(ctx context.Context, s store.Store, fileGzip []byte) error {
	record := f.load.Record(ctx, f.results)
	f.change.Put, f.change.Delete = append(f.change.Put, record.Put...), append(f.change.Delete, record.Delete...)
	start, err := f.otherStart(ctx, s, fileGzip)
	if err == nil {
		err = stagePatches(ctx, s, f.patches, start, &f.change)
	}
	switch {
	case err != nil:
	case len(f.notes) > 0:
		_, err = audit.Write(ctx, s, f.change, audit.Note{Subject: f.subject, Text: strings.Join(f.notes, "; ")})
	case len(f.change.Put) > 0:
		_, err = once.Write(ctx, s, f.change)
	}
	return err
}

// otherStart returns the start of the folder's file, which its patches count from, if a file with another stays in force.
func (f *folderChange) otherStart(ctx context.Context, s store.Store, fileGzip []byte) ([]byte, error) {
	if _, isLoaded := f.results[f.file]; isLoaded || len(f.patches) == 0 {
		return nil, nil
	}
	source, err := unzip(f.file, fileGzip)
	if err != nil {
		return nil, err
	}
	held, err := readHeld(ctx, s)
	if start := startOf(source); !bytes.Equal(start, startOf(held.file)) {
		return start, err
	}
	return nil, err
}

// withoutRecorded drops the recorded events from a folder's file. They are a copy of the gateway's, and may have ended since.
func withoutRecorded(file []byte) []byte {
	var fields document
	if json.Unmarshal(file, &fields) != nil || fields[recorded] == nil && fields[eventsField] == nil || !fields.takesOutages() {
		return file
	}
	delete(fields, recorded)
	delete(fields, eventsField)
	file, _ = json.Marshal(fields) // It was JSON a moment ago.
	return file
}

// unzip decompresses what a caller has sent, and returns nil for nothing.
func unzip(path string, compressed []byte) (content []byte, err error) {
	if len(compressed) == 0 {
		return nil, nil
	}
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err == nil {
		content, err = io.ReadAll(io.LimitReader(reader, maxFileBytes+1))
	}
	if err != nil || len(content) == 0 || len(content) > maxFileBytes {
		return nil, machine.InputErrorf("%s: must be compressed with gzip, and have from 1 to %d bytes", path, maxFileBytes)
	}
	return content, nil
}

// digestOf is the same for two documents that differ only in their layout, or in the ignored fields.
func digestOf(content []byte, ignored ...string) folder.Digest {
	if len(content) == 0 {
		return nil
	}
	var fields map[string]any
	if json.Unmarshal(content, &fields) == nil {
		for _, name := range ignored {
			delete(fields, name)
		}
		content, _ = json.Marshal(fields) // It was JSON a moment ago.
	}
	return folder.Sum(content)
}
