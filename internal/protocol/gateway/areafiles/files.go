// Package areafiles is a gateway's front end. It loads the area's file and its patches, and keeps the outages and
// measurements that outlast a file. Any replica may call it.
package areafiles

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"strings"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/once"
	"tieline/internal/host/store"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/gzipped"
)

// maxFileGzipBytes leaves room in one write for a run's copy of an area's file and a patch.
const maxFileGzipBytes = store.MaxChangeBytes / 3

// LoadArea stores an area's file or a scenario's patch. Only the workers interpret its model.
func LoadArea(ctx context.Context, s store.Store, area string, request *pb.LoadAreaRequest) (*pb.LoadAreaResponse, error) {
	file := "areas/" + area + ".json"
	if request.Scenario == "" {
		revision, err := revise(ctx, s, file, request)
		return &pb.LoadAreaResponse{Revision: revision}, err
	}
	return &pb.LoadAreaResponse{}, setPatch(ctx, s, "scenarios/"+request.Scenario+"/"+file, request)
}

func pack(file string, document []byte) ([]byte, error) {
	if err := json.Unmarshal(document, &struct{}{}); err != nil {
		return nil, machine.InputErrorf("%s: is not a JSON object: %w", file, err)
	}
	compressed := gzipped.Compress(document)
	if len(compressed) > maxFileGzipBytes { // A client's own compressor may have found that it fits.
		compressed = gzipped.CompressTightly(document)
	}
	if len(compressed) > maxFileGzipBytes {
		return nil, machine.InputErrorf("%s: takes more than %d bytes when compressed", file, maxFileGzipBytes)
	}
	return compressed, nil
}

// heldFile is the area's file in force.
type heldFile struct {
	revision    uint64
	file, aside []byte
	fileGzip    []byte
	mixed       []byte
	events      []byte
	hasMoved    bool
}

func readHeld(ctx context.Context, s store.Store, also ...store.Query) (held heldFile, err error) {
	err = store.Read(ctx, s, append(also, store.Count(RevisionKey, &held.revision), store.Bytes(AreaKey, &held.fileGzip),
		store.Bytes(setAsideKey, &held.aside), store.Bytes(mixedKey, &held.mixed), store.Has(movedKey, &held.hasMoved),
		store.Bytes(EventsKey, &held.events))...)
	if err == nil {
		held.file, err = gzipped.Decompress(held.fileGzip)
	}
	return held, err
}

// nextFile is a revision that has yet to be stored.
type nextFile struct {
	file    []byte
	entries []store.Entry
	expired []store.Span
	note    audit.Note
	isNew   bool
}

// next returns the revision that a request makes, with the outages that stay.
func (h heldFile) next(ctx context.Context, s store.Store, path string, request *pb.LoadAreaRequest) (nextFile, error) {
	now, err := readPresent(ctx, s)
	if err != nil {
		return nextFile{}, err
	}
	all, err := ReadEvents(h.events)
	if err != nil {
		return nextFile{}, err
	}
	made, err := keepOutages(h.file, h.aside, all.DailyFrom, request, now)
	if err != nil {
		return nextFile{}, machine.InputErrorf("%s: %w", path, err)
	}
	file := made.file
	note := audit.Files("loaded revision %d of %s", h.revision+1, path)
	if made.changes != "" {
		note = audit.Note{Subject: pb.AuditEntry_SUBJECT_OUTAGES, Text: note.Text + ": " + made.changes}
	}
	marks, err := marksOfMove(ctx, s, h.file, file)
	if err != nil {
		return nextFile{}, err
	}
	if reclaimed := h.reclaim(file); reclaimed != nil {
		file, marks = reclaimed, append(marks, store.Entry{Key: mixedKey})
	}
	before := h.file
	if request.StatesNothing {
		before = file
	}
	measured, err := all.takeIn(ctx, s, now, path, before, file)
	if err != nil {
		return nextFile{}, err
	}
	all.noteTakenBack(made.corrected, now)
	restated := all.noteEnded(made, now)
	all.DailyFrom = made.dailyFrom
	if events := all.record(); !bytes.Equal(events, h.events) {
		marks = append(marks, store.Entry{Key: EventsKey, Value: events})
	}
	note.Text = strings.Join(slices.Concat([]string{note.Text}, restated, measured), "; ")
	compressed, err := pack(path, file)
	entries := []store.Entry{{Key: AreaKey, Value: compressed}, store.Counter(RevisionKey, h.revision+1), {Key: setAsideKey, Value: made.aside}}
	kept, expired := h.replaced()
	return nextFile{file, slices.Concat(entries, marks, kept), expired, note, !bytes.Equal(file, h.file) || len(restated) > 0}, err
}

// revise makes a file the area's next revision. Loading what it has already changes nothing, so a
// call whose reply was lost can be repeated.
func revise(ctx context.Context, s store.Store, file string, request *pb.LoadAreaRequest) (uint64, error) {
	for {
		held, err := readHeld(ctx, s)
		if err != nil {
			return 0, err
		}
		next, err := held.next(ctx, s, file, request)
		if err != nil || !next.isNew {
			once.Answer(ctx, held.revision)
			return held.revision, err
		}
		if replaces := request.Replaces; replaces != 0 && replaces != held.revision {
			return 0, machine.InputErrorf("%s: was made from revision %d, but the area now has revision %d", file, replaces, held.revision)
		}
		once.Answer(ctx, held.revision+1)
		change := store.Change{If: []store.Condition{store.CounterAt(RevisionKey, held.revision)}, Put: next.entries, Delete: next.expired}
		revised, err := audit.Write(ctx, s, change, next.note)
		if err != nil || revised {
			return held.revision + 1, err
		}
	}
}

// ReadArea reads the latest revision of an area's file.
func ReadArea(ctx context.Context, s store.Store) (*pb.GetAreaResponse, error) {
	held, err := readHeld(ctx, s)
	return &pb.GetAreaResponse{Revision: held.revision, Json: held.file, HasMoved: held.hasMoved}, err
}

// ReadPatch reads the area's patch for a scenario, with the revision of the file that it applies to.
func ReadPatch(ctx context.Context, s store.Store, scenario string) (*pb.GetAreaResponse, error) {
	var files records.Inputs
	if err := ReadFiles(ctx, s, scenario, &files, store.Count(RevisionKey, &files.Revision)); err != nil {
		return nil, err
	}
	patch, err := gzipped.Decompress(files.PatchGzip)
	return &pb.GetAreaResponse{Revision: files.Revision, Json: patch}, err
}

// Lacks reports whether an area has yet to load its file, and to accept the ties of a grid.
func Lacks(ctx context.Context, s store.Store) (file, ties bool, err error) {
	var loaded bool
	if err := store.Read(ctx, s, store.Has(AreaKey, &loaded)); err != nil {
		return false, false, err
	}
	accepted, err := acceptance.Read(ctx, s)
	return !loaded, !slices.ContainsFunc(accepted.Files, func(limits *pb.TieLimits) bool { return limits.Scenario == "" }), err
}

func HasStart(files *records.Inputs) (has bool) {
	for _, compressed := range [][]byte{files.GetAreaGzip(), files.GetPatchGzip()} { // A patch overrides its file.
		var fields document
		text, err := gzipped.Decompress(compressed)
		if err != nil || len(text) > 0 && json.Unmarshal(text, &fields) != nil {
			return false
		}
		if start, stated := fields["start"]; stated {
			has = string(start) != "null"
		}
	}
	return has
}

// SameFiles reports whether a plan's sources are the files that a run would now get. Those of format 7 lack the record
// of events, which only a revision changes.
func SameFiles(then, today *records.Inputs) bool {
	switch {
	case !bytes.Equal(then.GetPatchGzip(), today.GetPatchGzip()):
		return false
	case bytes.Equal(then.GetAreaGzip(), today.GetAreaGzip()):
		return true
	case then.GetRevision() == 0 || then.GetRevision() != today.GetRevision():
		return false
	}
	old, oldErr := gzipped.Decompress(then.AreaGzip)
	file, err := gzipped.Decompress(today.AreaGzip)
	return oldErr == nil && err == nil && !bytes.Contains(old, []byte(`"`+eventsField+`"`)) &&
		bytes.Equal(digestOf(old, "x-recorded_measurements"), digestOf(file, eventsField))
}

func FilesDigest(files *records.Inputs) []byte {
	digest := sha256.Sum256(slices.Concat(files.GetAreaGzip(), files.GetPatchGzip()))
	return digest[:]
}

const (
	AreaKey     = "area"
	RevisionKey = "revision"
)
