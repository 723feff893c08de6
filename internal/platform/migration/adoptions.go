package migration

import (
	"context"
	"fmt"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/absence"
)

// adoptWhatWasFollowed converts an area's lists of replans. Format 7 had the gateway decide which of them were followed, in
// the field that is now `adopted`. Those, the published one and a followed tail stay in the record. The others go, and the
// leader plans for the newest files again.
func adoptWhatWasFollowed(ctx context.Context, s store.Store) error {
	const listPrefix = "standing/replans/"
	var votes []string
	var own *records.StandingPlan
	err := store.Read(ctx, s, store.Names(listPrefix, &votes), store.One("standing/plan", &own))
	for _, vote := range votes {
		var old *records.Replans
		if err == nil {
			err = store.Read(ctx, s, store.One(listPrefix+vote, &old))
		}
		if err != nil {
			return err
		}
		keyOf := func(kind string, number uint64) string {
			return fmt.Sprintf("replanned/%s/%s/%012d", vote, kind, number)
		}
		list, change := &records.Replans{}, store.Change{}
		for _, replan := range old.Replans {
			change.Delete = append(change.Delete, store.Key(keyOf("reopening", replan.Number)))
			if replan.State == absence.Planned && (replan.Adopted || replan.Number == old.Published) {
				list.Replans = append(list.Replans, &records.Replans_Replan{Number: replan.Number, State: replan.State, Files: replan.Files, Adopted: true})
			} else {
				change.Delete = append(change.Delete, store.Key(keyOf("plan", replan.Number)), store.Key(keyOf("sources", replan.Number)))
			}
		}
		if slices.ContainsFunc(list.Replans, func(replan *records.Replans_Replan) bool { return replan.Number == old.Published }) {
			list.Published = old.Published
		}
		if old.FollowedTail && len(list.Replans) == 0 && own != nil && absence.ReplansKey(own) == listPrefix+vote {
			list.Replans = []*records.Replans_Replan{{State: absence.Planned, Files: own.Files, Adopted: true}}
			change.Put = append(change.Put, store.Record(keyOf("plan", 0), own))
		}
		if len(list.Replans) > 0 {
			change.Put = append(change.Put, store.Record(listPrefix+vote, list))
		} else {
			change.Delete = append(change.Delete, store.Key(listPrefix+vote))
		}
		err = writeInParts(ctx, s, change)
	}
	return err
}

// writeInParts deletes a few keys at a time, since a list may have hundreds of replans. The change's last key goes last.
func writeInParts(ctx context.Context, s store.Store, change store.Change) error {
	const most = 32
	for ; len(change.Delete) > most; change.Delete = change.Delete[most:] {
		if err := write(ctx, s, store.Change{Delete: change.Delete[:most]}); err != nil {
			return err
		}
	}
	return write(ctx, s, change)
}
