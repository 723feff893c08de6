package replica

import (
	"context"
	"fmt"

	"tieline/internal/host/store"
	"tieline/internal/platform/migration"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/shelf"
)

// keepIfOld is the last chance to leave a disk as an earlier release can open it, since joining replaces its state.
// The records are migrated afterwards, by the group's leader.
func (r *Replica) keepIfOld(dir *disk.Dir, image disk.Image) error {
	if old, err := image.IsOld(); err != nil || !old {
		return err
	}
	if err := image.View(func(s store.Store) error { return migration.Check(context.Background(), shelf.Shared(s, r.node)) }); err != nil {
		return err
	}
	if err := dir.Keep(disk.BeforeUpgrade); err != nil {
		return fmt.Errorf("keeping a copy of the store from before the upgrade: %w", err)
	}
	r.log.Info("this store has an earlier format, so a copy of it is kept", "folder", disk.BeforeUpgrade)
	return nil
}
