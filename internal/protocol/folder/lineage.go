package folder

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/store"
)

const (
	// seatPrefix has what each person last loaded from each path.
	seatPrefix = "folder/"
	// loadPrefix has the same by a load's id, for the copies of that folder, and for whoever else loads it.
	loadPrefix = "folder-load/"
	// So many of each are kept. A folder that has been forgotten descends from nothing.
	foldersKept = 200
)

// person is who loads: the name in their certificate, and where they keep it.
type person struct{ caller, loader string }

func personOf(ctx context.Context, request *pb.LoadFolderRequest) person {
	return person{audit.CallerOf(ctx).Name, request.Loader}
}

// made reports whether a load was this person's. The records of format 6 name no caller.
func (p person) made(load *records.LatestLoads_Load) bool {
	return load.GetLoader() == p.loader && (load.Caller == p.caller || load.Caller == "")
}

// lineage is the evidence of what a folder descends from.
type lineage struct {
	// ids has the loads that the folder names, oldest first. The last is this one, if it has an `id`.
	ids []string
	id  string
	// notedNs is when the folder noted this load.
	notedNs int64
	// seat is the name of `seated`, which is this person's record at this path.
	seat   string
	seated *records.FolderLoads
	// base has the parts as of the last load that the folder descends from. It is nil if that is unknown.
	base   *records.FolderLoads
	folder string
	// hasLostChoice says that the group does not know a later load than `base` which was told to replace something.
	hasLostChoice bool
	// The names of all the records of either kind.
	seats, loads []string
}

func recordName(text string) string { return hex.EncodeToString(Sum([]byte(text))) }

// trace finds the newest load in a folder's lineage that the group knows. It does not know those that never reached
// it, those that went to another cluster, and those that a restore has undone.
func trace(ctx context.Context, s store.Store, request *pb.LoadFolderRequest, latest *records.LatestLoads) (*lineage, error) {
	who := personOf(ctx, request)
	l := &lineage{ids: request.Lineage, id: request.Id, notedNs: request.NotedNs, folder: request.Folder}
	l.seat = recordName(fmt.Sprintf("%q %q %q", l.folder, who.caller, who.loader))
	if l.id != "" {
		l.ids = append(slices.Clone(l.ids), l.id)
	}
	if err := store.Read(ctx, s, store.Names(seatPrefix, &l.seats), store.Names(loadPrefix, &l.loads), store.One(seatPrefix+l.seat, &l.seated)); err != nil {
		return nil, err
	}
	for _, id := range slices.Backward(l.ids) {
		if id == l.seated.GetLastId() { // Only the seat knows of later loads from a folder that is read-only.
			l.base = l.seated
			return l, nil
		}
		if name := recordName(id); slices.Contains(l.loads, name) {
			return l, store.Read(ctx, s, store.One(loadPrefix+name, &l.base))
		}
		l.hasLostChoice = l.hasLostChoice || id != l.id && strings.HasSuffix(id, "!")
	}
	switch {
	case l.seated == nil: // The records of format 6 are by path alone.
		err := store.Read(ctx, s, store.One(seatPrefix+recordName(request.Folder), &l.base))
		l.base = doubting(l.base, latest, func(_ string, load *records.LatestLoads_Load) bool {
			return load.Folder == request.Folder && !who.made(load)
		})
		return l, err
	case l.seated.LastId == "": // It has never been able to note a load.
		l.base = l.seated
	case slices.Contains(l.ids, l.seated.FirstId): // It branched off so long ago that the load has been forgotten.
	default: // It has been made anew, perhaps from an old copy. It succeeds only what this person loaded.
		l.base = doubting(l.seated, latest, func(path string, load *records.LatestLoads_Load) bool {
			isOlder := cmp.Or(request.MadeNs[path], request.MadeNs[""]) < l.seated.NotedNs
			wasFetched := !bytes.Equal(load.Result, l.seated.Parts[path].Result)
			return !who.made(load) || isOlder || wasFetched
		})
	}
	return l, nil
}

// doubting returns a record that still shows which parts are unchanged, but not that the folder descends from some loads.
func doubting(base *records.FolderLoads, latest *records.LatestLoads, isDoubted func(string, *records.LatestLoads_Load) bool) *records.FolderLoads {
	base = proto.CloneOf(base)
	for path, own := range base.GetParts() {
		if load := latest.Parts[path]; load != nil && isDoubted(path, load) {
			own.Result = Digest("unknown")
		}
	}
	return base
}

// isRecorded reports whether both a copy of the folder and a folder that is made anew in its place would find its base.
func (l *lineage) isRecorded(serial uint64) bool {
	return l.base != nil && l.base == l.seated && !l.seated.IsAhead && !l.hasLostChoice && l.seated.Serial == serial &&
		slices.Contains(l.ids, l.seated.LastId) && slices.Contains(l.loads, recordName(l.seated.LastId))
}

// record adds the folder's new base to a change.
func (l *lineage) record(change *store.Change, parts map[string]*records.FolderLoads_Load, serial uint64) {
	if l.isRecorded(serial) && maps.EqualFunc(parts, l.base.Parts, func(a, b *records.FolderLoads_Load) bool { return proto.Equal(a, b) }) {
		return
	}
	next := &records.FolderLoads{Parts: parts, IsAhead: l.id == "", Serial: serial, Folder: l.folder, NotedNs: l.notedNs}
	if len(l.ids) > 0 {
		next.FirstId, next.LastId = l.ids[0], l.ids[len(l.ids)-1]
	}
	value := store.Record("", next).Value
	if !proto.Equal(next, l.seated) {
		change.PutRecent(seatPrefix, l.seats, foldersKept, l.seat, value)
	}
	if l.id != "" {
		change.PutRecent(loadPrefix, l.loads, foldersKept, recordName(l.id), value)
	}
}
