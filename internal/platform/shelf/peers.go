package shelf

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"tieline/internal/protocol/publish/archive"
)

const (
	// The answer to fileQuestion is a file as it is on disk, or else an archive.Reply in JSON.
	fileQuestion = "archived-file"
	takeQuestion = "take-files"
	// askNextAfter is how long a member may take before another is asked too.
	askNextAfter = 300 * time.Millisecond
	// longestTransfer is enough for the largest file at 2 Mbit/s.
	longestTransfer = time.Minute
)

// Peers are the members of a group that can be asked for files. See replica.Replica and replica.Members.
type Peers interface {
	// Lineage differs between groups, and after each restore. It is empty while it is not known.
	Lineage() string
	Others() []string
	Ask(ctx context.Context, member, question string, details url.Values) ([]byte, error)
}

// asker begins with the member that last had a file.
type asker struct {
	Peers
	first atomic.Int64
}

// ask is archive.Copies.Ask.
func (a *asker) ask(ctx context.Context, key string, through uint64) iter.Seq[archive.Reply] {
	return func(yield func(archive.Reply) bool) {
		members, first := a.Others(), int(a.first.Load())
		replies := make(chan *archive.Reply, len(members))
		for asked, ended := 0, 0; ended < len(members); {
			var tooLong <-chan time.Time
			if asked < len(members) {
				go func(i int) { replies <- a.askOne(ctx, members, i, key, through) }((first + asked) % len(members))
				asked, tooLong = asked+1, time.After(askNextAfter)
			}
			select {
			case reply := <-replies:
				if ended++; reply != nil && !yield(*reply) {
					return
				}
			case <-tooLong:
			case <-ctx.Done():
				return
			}
		}
	}
}

// askOne returns nil for a member that does not answer, or whose file arrives damaged.
func (a *asker) askOne(ctx context.Context, members []string, i int, key string, through uint64) *archive.Reply {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), longestTransfer) // To cancel the call would close its connection.
	defer cancel()
	answer, err := a.Ask(ctx, members[i], fileQuestion, url.Values{"lineage": {a.Lineage()}, "key": {key}, "through": {fmt.Sprint(through)}})
	var reply archive.Reply
	if err == nil && bytes.HasPrefix(answer, []byte("{")) {
		err = json.Unmarshal(answer, &reply)
	} else if err == nil {
		reply.File = new(archive.File)
		if *reply.File, err = decode(bytes.NewReader(answer), key, true); err == nil {
			a.first.Store(int64(i))
		}
	}
	if err != nil {
		return nil
	}
	return &reply
}

// serveFile answers before the replica has joined, so that the last good disk can be backed up.
func (k *Keeper) serveFile(details url.Values) ([]byte, error) {
	key, lineage := details.Get("key"), details.Get("lineage")
	through, err := strconv.ParseUint(details.Get("through"), 10, 64)
	if err != nil || lineage == "" || !archive.Archivable(key) {
		return nil, fmt.Errorf("%.100q is never archived", key)
	}
	folder := ownFolder(k.node, lineage)
	var reply archive.Reply
	if lineage == k.group.Lineage() {
		reply, err = k.copies.Answer(key, through)
	} else if _, err = folder.getAdmitted(key); errors.Is(err, fs.ErrNotExist) {
		return json.Marshal(archive.Reply{LostThrough: folder.ownMark()})
	} else {
		reply.File = &archive.File{}
	}
	if err != nil {
		return nil, err
	} else if reply.File == nil {
		return json.Marshal(reply)
	}
	return patiently(folder.path(key), func(readFile fetch) ([]byte, error) { return readFile(folder.path(key)) })
}

// serveTake goes on if the leader gives up, so that a slow link only takes more attempts.
func (k *Keeper) serveTake(details url.Values) error {
	if lineage := k.group.Lineage(); lineage == "" || lineage != details.Get("lineage") {
		return errNoLineage
	} else if sharedFolder(k.node) != "" {
		return errors.New("its file names a shared archive, and the leader's does not")
	}
	defer k.taking.Add(-1)
	if k.taking.Add(1) > fetchedAtOnce { // Its disk may hang. It catches up later.
		return errors.New("it is still taking earlier files")
	}
	return k.copies.Take(context.Background(), details["key"])
}
