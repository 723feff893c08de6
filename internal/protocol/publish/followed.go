package publish

import (
	"cmp"
	"context"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// A run that undoes a roll continues an earlier version, and so needs what the area followed under a vote that has ended.
// So does the first run after a restore.

const (
	// followedPrefix has the last plan that the area followed under each of the last followedKept votes with such a plan.
	followedPrefix = "followed/"
	followedKept   = 16
)

// LastKeptFollowed reads the name of the last of those, if there is any.
func LastKeptFollowed(into *[]string) store.Query { return store.LastNames(followedPrefix, 1, into) }

// keepFollowed adds that record to the change that forgets a vote's replans.
func (a Area) keepFollowed(ctx context.Context, change *store.Change, vote string) error {
	var s Standing
	var kept []string
	var plans []byte
	err := store.Read(ctx, a.Store, store.One(replansPrefix+vote, &s.Replans), store.Names(followedPrefix, &kept))
	if followed := s.LastFollowed(); err == nil && followed != nil {
		key, _ := replanKeys(vote, followed.Number)
		err = store.Read(ctx, a.Store, store.Bytes(key, &plans))
	}
	if plans != nil {
		change.Put = append(change.Put, store.Entry{Key: followedPrefix + vote, Value: plans})
		for _, old := range slices.Sorted(slices.Values(kept))[:max(len(kept)+1-followedKept, 0)] {
			change.Delete = append(change.Delete, store.Key(followedPrefix+old))
		}
	}
	return err
}

// FollowedAfter reads the plans of its own that the area last followed under the vote which a version lists, or nil.
func (a Area) FollowedAfter(ctx context.Context, version *pb.Version) (plans *records.StandingPlan, err error) {
	for version.Unread || version.Repeats != 0 || wentWithout(version, a.Name) {
		if version, err = a.AsInstalled(ctx, cmp.Or(version.Repeats, version.Number-1)); err != nil {
			return nil, err
		}
	}
	var s Standing
	vote := voteName(version.Number, version.Key.GetDigest())
	err = store.Read(ctx, a.Store, store.One(replansPrefix+vote, &s.Replans), store.One(followedPrefix+vote, &plans))
	if followed := s.LastFollowed(); err == nil && followed != nil {
		key, _ := replanKeys(vote, followed.Number)
		return a.listedPlans(ctx, key)
	}
	return plans, err
}
