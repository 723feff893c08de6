package publish

import (
	"context"

	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
)

// An area without a vote outstanding answers alone, since no version can follow without it. A restore's void numbers and
// its repeat take no vote, so the areas are warned first.

// NextVoidKey has the first number that a restore is about to pass over. Each later term's Recall names it, and each area stores it.
const NextVoidKey = "next-void"

// warnAreas returns nil only if the replies are to a Recall that named this number.
func (r *recovery) warnAreas(ctx context.Context, number uint64) error {
	var named uint64
	if err := store.Read(ctx, r.Store, store.Count(NextVoidKey, &named)); err != nil || named == number {
		return err
	}
	if _, err := r.Store.Write(ctx, store.Change{Put: []store.Entry{store.Counter(NextVoidKey, number)}}); err != nil {
		return err
	}
	return errAskAgain
}

// AwaitVoid keeps the area from answering alone until it has a number. A false one can do so for only as long as a standing vote.
func (a Area) AwaitVoid(ctx context.Context, number uint64) error {
	if number == 0 {
		return nil
	}
	installed, err := a.Installed(ctx)
	if err != nil {
		return err
	}
	return store.Raise(ctx, a.Store, NextVoidKey, min(number, installed+2+frozen.VoteLasts))
}
