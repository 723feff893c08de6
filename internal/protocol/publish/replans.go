package publish

import (
	"bytes"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// An area that is cut off may plan again several times before it hears of the versions that it has missed. Each of those
// must get the plan for the files of its own time, so the area keeps the plans that it replaces. Only its clock and the
// coordinator's can order the two. If they differ, a version may get the plan before or after, which has the same flows.

const (
	// replacedPrefix has those plans and their sources, by the time from which each counted.
	replacedPrefix                = "replaced/"
	replacedPlan, replacedSources = replacedPrefix + "plan", replacedPrefix + "sources"
	// mostReplaced bounds their number. The vote's own plan is always among them, and stands in for any that was dropped.
	mostReplaced = VoteLasts
)

// Replan stores new plans for a standing vote with their sources, unless another has replaced the vote.
// They are for the versions that commit from the time `since`, at which the area had those files.
func (a Area) Replan(ctx context.Context, plan *records.StandingPlan, files *records.Inputs, since time.Time) error {
	var old *records.StandingPlan
	var oldSources []byte
	var sinceMS uint64
	var times []string
	err := store.Read(ctx, a.Store, StandingPlan(&old), store.Bytes(replannedKey, &oldSources), store.Count(replannedAtKey, &sinceMS), store.Names(replacedPlan, &times))
	sameVote := []store.Condition{{Key: standingVoteKey, Exists: true, Value: encode(plan.Vote)}}
	if err == nil && old != nil && !bytes.Equal(old.Files, plan.Files) { // One write has no room for both.
		keep := store.Change{If: sameVote, Put: []store.Entry{store.Record(numbered(replacedPlan, sinceMS), old)}}
		if oldSources != nil || sinceMS > 0 { // They are empty if they were too large.
			keep.Put = append(keep.Put, store.Entry{Key: numbered(replacedSources, sinceMS), Value: oldSources})
		}
		if slices.Sort(times); len(times) > mostReplaced {
			dropReplaced(&keep, times[1:2])
		}
		sinceMS = max(uint64(since.UnixMilli()), sinceMS+1)
		_, err = a.Store.Write(ctx, keep)
	}
	if err != nil {
		return err
	}
	made := sources{inputs: proto.CloneOf(files), brief: plan.Brief}
	_, err = a.Store.Write(ctx, store.Change{If: sameVote, Put: []store.Entry{
		store.Record(standingPlanKey, plan), {Key: replannedKey, Value: made.record()}, store.Counter(replannedAtKey, sinceMS),
	}})
	return err
}

// standingAt reads the plans that counted when a version was decided, with their sources, and also the newest plans.
// It has the change drop all earlier ones, so that no later version goes back to them, whatever the clocks say.
func (a Area) standingAt(ctx context.Context, change *store.Change, version *pb.Version) (then, newest *records.StandingPlan, files *records.Inputs, err error) {
	var sinceMS uint64
	var times []string
	before := store.One(sourcesKey(version.Number-1), &files)
	err = store.Read(ctx, a.Store, StandingPlan(&newest), before, store.One(replannedKey, &files), store.Count(replannedAtKey, &sinceMS), store.Names(replacedPlan, &times))
	slices.Sort(times)
	decidedMS := uint64(version.Origin.GetDecidedUnixMs())
	if err != nil || len(times) == 0 || sinceMS <= decidedMS {
		change.Delete = append(change.Delete, store.Under(replacedPrefix))
		return newest, newest, files, err
	}
	next, _ := slices.BinarySearch(times, numbered("", decidedMS+1))
	at := max(next-1, 0)
	dropReplaced(change, times[:at])
	files = nil
	err = store.Read(ctx, a.Store, store.One(replacedPlan+times[at], &then), before, store.One(replacedSources+times[at], &files))
	return then, newest, files, err
}

func dropReplaced(change *store.Change, times []string) {
	for _, at := range times {
		change.Delete = append(change.Delete, store.Key(replacedPlan+at), store.Key(replacedSources+at))
	}
}
