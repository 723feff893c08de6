package shelf

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/platform/durable"
	"tieline/internal/protocol/publish/archive"
)

// ForBackup puts a group's archive behind a copy of its store. The node's own replica need not be running.
func ForBackup(ctx context.Context, copied store.Store, node *config.Node, members Peers) archive.Archive {
	anywhere := &anyMember{ctx: ctx, nearest: ownFolder(node, members.Lineage()), members: &asker{Peers: members}, answering: &asker{Peers: &answering{Peers: members}}}
	if sharedFolder(node) == "" {
		return archive.Archive{Store: copied, Shelf: anywhere, LostThrough: anywhere.lostThrough, Area: node.Area}
	}
	return withSpares(withoutSpares(copied, node), node, func(key string) (archive.File, error) { return anywhere.get(key, anywhere.answering) })
}

// anyMember is the shelf of all the files that some member of a group will give.
type anyMember struct {
	ctx     context.Context
	nearest Folder
	// Every member is asked for a version, and for the files that the last one read has listed. Any other file hardly ever
	// exists, and a silent member would be waited for at each void version.
	members, answering *asker
	listed             []string
	lost               uint64
}

func (a *anyMember) Get(key string) (archive.File, error) {
	if strings.HasPrefix(key, "version/") {
		version, err := a.get(key, a.members)
		a.listed = version.With
		return version, err
	} else if slices.Contains(a.listed, key) {
		return a.get(key, a.members)
	}
	return a.get(key, a.answering)
}

func (a *anyMember) get(key string, members *asker) (archive.File, error) {
	if file, err := a.nearest.getAdmitted(key); err == nil {
		return file, nil
	} else if !archive.Archivable(key) { // A void version names no run.
		return archive.File{}, fs.ErrNotExist
	}
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	denials, allLack := 0, true
	for reply := range members.ask(ctx, key, 0) {
		if a.lost = max(a.lost, reply.LostThrough); reply.File != nil {
			return *reply.File, nil
		}
		allLack = allLack && reply.Lacks
		// It most likely does not exist, and the last member may be paused. If it must exist, the backup fails.
		if denials++; denials == len(a.members.Others())/2+1 {
			defer time.AfterFunc(readPatience, cancel).Stop()
		}
	}
	if allLack && denials > 0 && denials < len(a.members.Others()) { // Not even a mark may then give it up.
		return archive.File{}, fmt.Errorf("%w %s, and one that may have it does not answer", archive.ErrNoCopy, key)
	}
	return archive.File{}, cmp.Or(a.ctx.Err(), fmt.Errorf("no replica has given %s: %w", key, fs.ErrNotExist))
}

func (a *anyMember) Put(string, string, []byte, ...string) error { return errors.ErrUnsupported }

func (a *anyMember) lostThrough() uint64 { return max(a.lost, a.nearest.ownMark()) }

// UnpackOwn writes a backup's files to the folder of the lineage that a restore begins. An error leaves none.
func UnpackOwn(archived *io.SectionReader, node *config.Node, lineage string) error {
	folder := ownFolder(node, lineage)
	var writing errgroup.Group
	writing.SetLimit(fetchedAtOnce)
	err := eachListedFile(archived, func(file packed) error {
		if err := cmp.Or(durable.MakeFolder(string(folder)), folder.markLost(file.LostThrough)); err != nil || file.onlyMark() {
			return err
		}
		writing.Go(func() error {
			if err := folder.create(file.Key, file.Owner, file.Value, file.With); !errors.Is(err, fs.ErrExist) { // A repeat has its original's run.
				return err
			}
			return nil
		})
		return nil
	})
	if err = errors.Join(err, writing.Wait()); err != nil {
		return errors.Join(err, os.RemoveAll(string(folder)))
	}
	return nil
}
