package archive

import (
	"context"
	"log/slog"
	"time"

	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/protocol/publish"
)

const (
	interval      = 5 * time.Second
	afterAFailure = time.Minute
	// pauseBetweenMoves keeps a long backlog from crowding out a run's writes.
	pauseBetweenMoves = 50 * time.Millisecond
)

// Behind puts a node's archive, if it has one, behind a store.
func Behind(s store.Store, node *config.Node) publish.Archive {
	if node.Archive == nil {
		return publish.Archive{Store: s}
	}
	return publish.Archive{Store: s, Shelf: Folder(node.Archive.Dir)}
}

// Keep moves old versions from a store to the node's archive, until the context ends. It is no part
// of a leader's machine, so a folder that hangs holds up no run.
func Keep(ctx context.Context, s store.Store, node *config.Node, log *slog.Logger) {
	for node.Archive != nil && ctx.Err() == nil {
		wait := interval
		if moved, err := Behind(s, node).MoveOne(ctx, node.Archive.Kept()); moved {
			wait = pauseBetweenMoves
		} else if err != nil && ctx.Err() == nil {
			log.Error("cannot archive a version, which stays in the store", "dir", node.Archive.Dir, "error", err)
			wait = afterAFailure
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}
