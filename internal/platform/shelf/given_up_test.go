package shelf

import (
	"context"
	"errors"
	"iter"
	"os"
	"testing"

	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
)

// replicaWithFiles returns the keeper of a replica that has archived versions 1 to 4 by itself, and their folder.
func replicaWithFiles(t *testing.T) (*Keeper, Folder) {
	k := ownKeeper(t, committed(t, 0))
	return k, ownFolder(k.node, "first")
}

func TestGivingUpOneVersionLeavesTheEarlierOnesUnderRepair(t *testing.T) {
	k, own := replicaWithFiles(t)
	other, others := replicaWithFiles(t)
	k.copies.Replicas, k.copies.Ask = 3, func(_ context.Context, key string, through uint64) iter.Seq[archive.Reply] {
		return func(yield func(archive.Reply) bool) {
			reply, _ := other.copies.Answer(key, through)
			if yield(reply) { // The third replica says the same.
				yield(reply)
			}
		}
	}
	lost, deleted := publish.VersionKey(3), publish.VersionKey(1)
	if err := errors.Join(os.Remove(own.path(lost)), os.Remove(others.path(lost)), own.markLost(3), os.Remove(own.path(deleted))); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(k.tendOwn(t.Context()), k.Incomplete()); err != nil {
		t.Error(err)
	}
	if _, err := own.Get(deleted); err != nil {
		t.Errorf("the replica calls itself whole without a file that another has: %v", err)
	}
}
