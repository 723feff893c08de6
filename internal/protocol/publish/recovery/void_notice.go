package recovery

import (
	"context"

	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// An area without a vote outstanding answers alone, since no version can follow without it. A restore's void numbers and
// its repeat take no vote, so the areas are warned first.

// warnAreas returns nil only if the replies are to a Recall that named this number.
func (r *recovery) warnAreas(ctx context.Context, number uint64) error {
	var named uint64
	if err := store.Read(ctx, r.Store, store.Count(publish.NextVoidKey, &named)); err != nil || named == number {
		return err
	}
	if _, err := r.Store.Write(ctx, store.Change{Put: []store.Entry{store.Counter(publish.NextVoidKey, number)}}); err != nil {
		return err
	}
	return errAskAgain
}
