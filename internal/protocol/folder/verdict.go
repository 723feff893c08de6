// Package folder decides what loading a study's folder does to a group, by one rule: a load replaces only what its
// folder is known to descend from.
//
// A folder names its earlier loads, and the group records what each of them had, in the same write as the change. So
// the evidence is right after an interrupted load, a restore or a new store. See journal/what-a-folder-descends-from.md.
package folder

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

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
	// Unmeasured stands for what is in force without its measurements, if it has any. No load can undo those, so a folder
	// that knows the rest knows enough.
	Unmeasured Digest
	// Measured stands for the source's measurements, if it has any and all have a date. WithoutMeasured then stands for the
	// content with a digest, as in Outages, without any.
	Measured        Digest
	WithoutMeasured func(content Digest) Digest
	// Origin stands for the files that Source is worked out from, if it is no file itself. New ones can give an old Source.
	Origin Digest
	// Alike says that the two differ at most in how they are written, so that to load the source undoes
	// nothing. That settles a part which no folder is recorded to have loaded.
	Alike bool
	// KeepsOutages reports whether the source states no outages, and to load it keeps all that are in force. It may be nil.
	KeepsOutages func() bool
	// Outages stands for the stated outages of the content with a digest: that in force, or what the load makes of it. It may be nil.
	Outages   func(content Digest) Digest
	Documents Documents
}

func (l *Load) verdict(part Part) Verdict {
	own, latest, request := l.own(part), l.latest.Parts[part.Path], l.request
	load := replace
	if part.InForce == nil {
		load = add
	} else if part.Source == nil {
		load = remove
	}
	switch {
	case bytes.Equal(part.Source, part.InForce):
		return same
	case request.Fetched: // It has changed since.
		return keep
	case covers(request.Replace, part.Path), request.BringBack && load == add:
		return load
	case bytes.Equal(part.Source, own.GetSource()) && bytes.Equal(part.InForce, own.GetResult()):
		return same
	case l.loadedLatest(part) && bytes.Equal(part.InForce, latest.Result):
		return same
	case bytes.Equal(part.Source, own.GetSource()), isLatest(part, latest):
		if l.lineage.hasLostChoice && !covers(request.Keep, part.Path) { // A restore may have brought back what it replaced.
			return conflict
		}
		return keep
	case part.Alike && latest == nil, (l.descends(part) || l.keepsUnseen(part)) && !goesBack(part, latest, l.who):
		return load
	case covers(request.Keep, part.Path):
		return keep
	}
	return conflict
}

// loadedLatest reports whether the part's latest load had this content, and was this folder's or an ancestor's. Equal
// content alone does not show that, since a load can keep outages from the file before.
func (l *Load) loadedLatest(part Part) bool {
	latest := l.latest.Parts[part.Path]
	return isLatest(part, latest) &&
		(bytes.Equal(l.own(part).GetResult(), latest.Result) || l.who.made(latest) && latest.Folder == l.request.Folder)
}

// keepsUnseen reports whether the folder descends from all that is in force but the outages which the latest load
// kept, and would keep them too.
func (l *Load) keepsUnseen(part Part) bool {
	own, latest := l.own(part), l.latest.Parts[part.Path]
	return part.KeepsOutages != nil && bytes.Equal(own.GetResult(), own.GetSource()) && !l.descends(part) &&
		isLatest(Part{Source: own.GetSource()}, latest) && bytes.Equal(part.InForce, latest.Result) && part.KeepsOutages()
}

// replacesUnseen reports whether --replace has kept outages that the folder never had.
func (l *Load) replacesUnseen(part Part, result Digest) bool {
	return part.Outages != nil && covers(l.request.Replace, part.Path) && !l.descends(part) &&
		!bytes.Equal(part.Source, result) && !bytes.Equal(l.own(part).GetOutages(), part.Outages(part.InForce))
}

// HasStated reports whether an earlier load of the folder had the part's measurements, so that they are no news.
func (l *Load) HasStated(part Part) bool {
	return part.Measured != nil && bytes.Equal(part.Measured, l.own(part).GetMeasured()) && !covers(l.request.Replace, part.Path)
}

// descends reports whether the folder is known to descend from what is in force.
func (l *Load) descends(part Part) bool {
	own, latest := l.own(part), l.latest.Parts[part.Path]
	if own != nil || latest == nil || part.InForce != nil {
		return bytes.Equal(part.InForce, own.GetResult())
	}
	// The part has been deleted. The folder's is a new one of that name only if the folder was loaded without it
	// since. An earlier call of this very load must not count as that.
	return l.lineage.base.GetSerial() >= latest.Serial && !l.request.FirstLoad && !covers(l.request.Keep, part.Path)
}

func covers(paths []string, part string) bool {
	return slices.ContainsFunc(paths, func(path string) bool { return path == "." || strings.HasPrefix(part+"/", path+"/") })
}
