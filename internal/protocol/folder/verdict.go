// Package folder decides what loading a study's folder does to a group, by one rule: a part is loaded if it has
// changed in the folder since that folder was last loaded, and has not changed at the group.
//
// The group keeps the record of each folder, in the same write as the change. So the record is right after an
// interrupted load, a restore or a new store, and the folder may be read-only. See journal/loading-a-folder.md.
package folder

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
)

// Verdict is what a load does to a part.
type Verdict = pb.LoadFolderResponse_Part_Verdict

const (
	same     = pb.LoadFolderResponse_Part_VERDICT_UNSPECIFIED
	add      = pb.LoadFolderResponse_Part_VERDICT_ADD
	replace  = pb.LoadFolderResponse_Part_VERDICT_REPLACE
	remove   = pb.LoadFolderResponse_Part_VERDICT_DELETE
	keep     = pb.LoadFolderResponse_Part_VERDICT_KEEP
	conflict = pb.LoadFolderResponse_Part_VERDICT_CONFLICT
)

// Grid is the path of the grid, or of the ties that an area accepts in it.
const Grid = "grid.json"

// Scenario returns the path of a scenario's public part.
func Scenario(name string) string { return "scenarios/" + name }

// Digest stands for a part's content. An empty one stands for a part that is absent.
type Digest = []byte

// Sum returns the digest of some content.
func Sum(content []byte) Digest {
	sum := sha256.Sum256(content)
	return sum[:16]
}

// SumOf returns the digest of a message, which may be a nil pointer.
func SumOf(message proto.Message) Digest {
	if !message.ProtoReflect().IsValid() {
		return nil
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(message) // It was decoded from the same form.
	return Sum(encoded)
}

// Part is one thing that a folder can load.
type Part struct {
	Path            string
	Source, InForce Digest
	// Alike says that the two differ at most in how they are written, so that to load the source undoes
	// nothing. That settles a part which no folder is recorded to have loaded.
	Alike bool
	// Edits lists the fields in which the source differs. It is nil for a scenario's parts, which are too many to remember in such detail.
	Edits func() []Edit
}

func (p Part) edits() []Edit {
	if p.Edits == nil || p.InForce == nil {
		return nil
	}
	return p.Edits()
}

// judge gives a part's verdict. `own` is this folder's last load of it, and `latest` that of any folder.
func judge(part Part, own *records.FolderLoads_Load, latest *records.LatestLoads_Load, request *pb.LoadFolderRequest) Verdict {
	load := replace
	if part.InForce == nil {
		load = add
	} else if part.Source == nil {
		load = remove
	}
	switch {
	case bytes.Equal(part.Source, part.InForce):
		return same
	case covers(request.Replace, part.Path), request.BringBack && load == add:
		return load
	case bytes.Equal(part.Source, own.GetSource()) && bytes.Equal(part.InForce, own.GetResult()):
		return same
	case isLatest(part, latest) && bytes.Equal(part.InForce, latest.Result):
		return same
	case bytes.Equal(part.Source, own.GetSource()), isLatest(part, latest):
		return keep
	case part.Alike && latest == nil, bytes.Equal(part.InForce, own.GetResult()), own == nil && succeeds(part, latest, request):
		return load
	case covers(request.Keep, part.Path):
		return keep
	}
	return conflict
}

// isLatest reports whether some copy of the folder has loaded this very part, and none has loaded another since.
func isLatest(part Part, latest *records.LatestLoads_Load) bool {
	sources := latest.GetSources()
	return len(sources) > 0 && bytes.Equal(part.Source, sources[len(sources)-1])
}

// succeeds reports whether a part that this folder has never loaded may take the place of another folder's.
// Nothing says what it was copied from. It must be new, not take back the latest load, and either come from the same
// loader, such as in a folder for each day, or be a file that every copy has and that has only ever had one content.
func succeeds(part Part, latest *records.LatestLoads_Load, request *pb.LoadFolderRequest) bool {
	if latest == nil || has(latest.Sources, part.Source) || !bytes.Equal(part.InForce, latest.Result) || takesBack(part.edits(), latest) {
		return false
	}
	sameLoader := latest.Loader == request.Loader
	if strings.HasPrefix(part.Path, Scenario("")) {
		return sameLoader && request.FirstLoad
	}
	return sameLoader || len(latest.Sources) == 1
}

func covers(paths []string, part string) bool {
	return slices.ContainsFunc(paths, func(path string) bool { return path == "." || strings.HasPrefix(part+"/", path+"/") })
}
