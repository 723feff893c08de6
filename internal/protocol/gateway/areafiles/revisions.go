package areafiles

import (
	"context"
	"encoding/json"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/gzipped"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// The store has the last revisions of the area's file. An older one is found among the sources of a version that was
// based on it, which go to the archive. See journal/keeping-revisions.md.
const (
	RevisionsKept = 100
	// revisionsIndexed is as many as the audit log can name.
	revisionsIndexed = audit.EntriesKept
)

func replacedKey(revision uint64) string { return publish.Numbered("replaced-file", revision) }

// replaced returns what to store and to delete as the file in force gives way to the next.
func (h heldFile) replaced() (kept []store.Entry, expired []store.Span) {
	if h.revision > 0 {
		kept = []store.Entry{{Key: replacedKey(h.revision), Value: h.fileGzip}}
	}
	if h.revision > RevisionsKept {
		expired = append(expired, store.Key(replacedKey(h.revision-RevisionsKept)))
	}
	if h.revision > revisionsIndexed {
		expired = append(expired, store.Key(participant.UsedByKey(h.revision-revisionsIndexed)))
	}
	return kept, expired
}

// ReadRevision reads a revision of the area's file, with the outages that it had then.
func ReadRevision(ctx context.Context, area participant.Area, revision uint64) (*pb.GetAreaResponse, error) {
	var fileGzip []byte
	var version uint64
	held, err := readHeld(ctx, area.Store, store.Bytes(replacedKey(revision), &fileGzip), store.Count(participant.UsedByKey(revision), &version))
	response := &pb.GetAreaResponse{Revision: revision, HasMoved: held.hasMoved}
	switch {
	case err != nil:
	case revision > held.revision:
		err = machine.InputErrorf("revision: there is no revision %d, since the latest is %d", revision, held.revision)
	case revision == held.revision:
		response.Json = held.file
	case fileGzip != nil:
		response.Json, err = gzipped.Decompress(fileGzip)
	case version != 0:
		response.Json, err = fileOfVersion(ctx, area, version)
	default:
		err = machine.InputErrorf("revision: %d is no longer kept. The gateway has the last %d, and those that versions were based on", revision, RevisionsKept)
	}
	return response, err
}

// fileOfVersion undoes withEvents.
func fileOfVersion(ctx context.Context, area participant.Area, version uint64) ([]byte, error) {
	sources, err := area.Sources(ctx, version, "")
	if err != nil {
		return nil, err
	}
	file, err := gzipped.Decompress(sources.AreaGzip)
	var fields document
	if err != nil || json.Unmarshal(file, &fields) != nil || fields[eventsField] == nil || !fields.takesOutages() {
		return file, err
	}
	delete(fields, eventsField)
	return json.Marshal(fields)
}
