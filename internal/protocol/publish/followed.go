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

// HasSwitched reports whether the area follows a version that it could read only after some of its open periods.
func (s Standing) HasSwitched() bool {
	number := s.Replans.GetSwitchedTo()
	return number != 0 && number == s.Replans.Published && number >= s.LastFollowed().GetNumber()
}

// switchedKey has what the area does then. No validator has confirmed that, so it serves only as a past.
func switchedKey(vote string) string { return replannedPrefix + vote + "/switched" }

// followedKey has what the area follows under a vote. It is empty for the vote's own plans.
func (s Standing) followedKey(vote string) (key string) {
	if s.HasSwitched() {
		return switchedKey(vote)
	}
	if followed := s.LastFollowed(); followed != nil {
		key, _ = replanKeys(vote, followed.Number)
	}
	return key
}

// Followed reads what the area follows under a vote.
func (a Area) Followed(ctx context.Context, s Standing) (*records.StandingPlan, error) {
	if key := s.followedKey(nameOf(s.Own)); key != "" {
		return a.listedPlans(ctx, key)
	}
	return s.Own, nil
}

// keepFollowed adds that record to the change that forgets a vote's replans.
func (a Area) keepFollowed(ctx context.Context, change *store.Change, vote string) error {
	var s Standing
	var kept []string
	var plans []byte
	err := store.Read(ctx, a.Store, store.One(replansPrefix+vote, &s.Replans), store.Names(followedPrefix, &kept))
	if key := s.followedKey(vote); err == nil && key != "" {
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
	if key := s.followedKey(vote); err == nil && key != "" {
		return a.listedPlans(ctx, key)
	}
	return plans, err
}
