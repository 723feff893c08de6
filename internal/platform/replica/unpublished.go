package replica

import (
	"fmt"
	"slices"

	"tieline/internal/host/store"
)

// Unpublished reports whether this machine's memory says that no version has been stored here since the group was founded.
// Only a coordinator of one has that mark. It cannot otherwise tell a new disk from a copy that was taken before version 1.
func (r *Replica) Unpublished() bool { return r.unpublished.Load() }

// beforeVersions takes the mark away if the entries show that there is a version, or is about to be one.
func (r *Replica) beforeVersions(entries []store.Entry) error {
	if !r.Unpublished() || !slices.ContainsFunc(entries, func(e store.Entry) bool { return e.Key == store.LatestKey }) {
		return nil
	}
	if err := r.dir.DiscardUnpublished(); err != nil {
		return fmt.Errorf("%w: the mark that there is no version cannot be removed: %w", store.ErrUnavailable, err)
	}
	r.unpublished.Store(false)
	return nil
}
