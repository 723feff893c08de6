package publish

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// An area that is cut off may plan again several times before it hears of the versions that it has missed. Each of those
// must get the plan for the files of its own time, so the area keeps every plan that it confirms for a vote.

const (
	// replansPrefix has the list for each vote, and replannedPrefix the plans and their sources.
	replansPrefix, replannedPrefix = standingPrefix + "replans/", "replanned/"
	// mostReplans bounds the plans that are kept for one vote, besides its own.
	mostReplans = 192
)

// The states of a replan.
const (
	Awaited   = records.Replans_Replan_STATE_UNSPECIFIED
	Planned   = records.Replans_Replan_STATE_PLANNED
	Failed    = records.Replans_Replan_STATE_FAILED
	Overtaken = records.Replans_Replan_STATE_OVERTAKEN
	Dropped   = records.Replans_Replan_STATE_DROPPED
)

// ErrRaced means that a record has changed since it was read, so that nothing was written.
var ErrRaced = errors.New("the area's standing plans have changed meanwhile")

// nameOf tells a vote from all others. It is the same before and after its version commits.
func nameOf(own *records.StandingPlan) string {
	return voteName(own.GetVote().GetVersion(), own.GetProposal())
}

func voteName(version, proposal uint64) string { return fmt.Sprintf("%012d-%016x", version, proposal) }

// ReplansKey has the list of replans for the vote with these plans.
func ReplansKey(own *records.StandingPlan) string { return replansPrefix + nameOf(own) }

// ReplanKeys have the plans of one of those, and their sources unless they are too large.
func ReplanKeys(own *records.StandingPlan, number uint64) (plans, sources string) {
	return replanKeys(nameOf(own), number)
}

func replanKeys(vote string, number uint64) (plans, sources string) {
	prefix := replannedPrefix + vote
	return numbered(prefix+"/plan", number), numbered(prefix+"/sources", number)
}

// Newest returns the last replan, or nil.
func (s Standing) Newest() *records.Replans_Replan {
	return s.LastReplan(func(*records.Replans_Replan) bool { return true })
}

// LastReplan returns the last that matches, or nil.
func (s Standing) LastReplan(matches func(*records.Replans_Replan) bool) *records.Replans_Replan {
	for _, replan := range slices.Backward(s.Replans.GetReplans()) {
		if matches(replan) {
			return replan
		}
	}
	return nil
}

// LastFollowed returns the one whose plans the area follows, or nil for the vote's own.
func (s Standing) LastFollowed() *records.Replans_Replan {
	return s.LastReplan((*records.Replans_Replan).GetFollowed)
}

// Files returns the digest of the last files that the vote is known to have met.
func (s Standing) Files() []byte {
	if newest := s.Newest(); newest != nil {
		return newest.Files
	}
	return s.Own.GetFiles()
}

// AwaitsPlan reports whether the area has yet to plan for those.
func (s Standing) AwaitsPlan() bool { return s.Newest() != nil && s.Newest().State == Awaited }

// PlansOf reads those of a replan, or for nil the vote's own.
func (a Area) PlansOf(ctx context.Context, s Standing, replan *records.Replans_Replan) (*records.StandingPlan, error) {
	if replan == nil {
		return s.Own, nil
	}
	key, _ := ReplanKeys(s.Own, replan.Number)
	return a.listedPlans(ctx, key)
}

func (a Area) listedPlans(ctx context.Context, key string) (plans *records.StandingPlan, err error) {
	if err = store.Read(ctx, a.Store, store.One(key, &plans)); err == nil && plans == nil {
		err = ErrRaced
	}
	return plans, err
}

// ListReplans replaces a vote's list. If that adds a replan, it keeps the files that this is for.
func (a Area) ListReplans(ctx context.Context, s Standing, list *records.Replans, files *records.Inputs) error {
	change := listing(s, list)
	if number := (Standing{Replans: list}).Newest().GetNumber(); number != s.Newest().GetNumber() {
		if made := (&sources{inputs: proto.CloneOf(files), brief: s.Own.Brief}).record(); made != nil {
			_, key := ReplanKeys(s.Own, number)
			change.Put = append(change.Put, store.Entry{Key: key, Value: made})
		}
	}
	return a.write(ctx, change)
}

// sourcesOf is the key of a replan's sources, or for nil of the vote's own.
func sourcesOf(own *records.StandingPlan, replan *records.Replans_Replan) string {
	if replan == nil {
		return sourcesKey(own.Vote.Version)
	}
	_, key := ReplanKeys(own, replan.Number)
	return key
}

// FilesOf reads those of a replan. They are nil if they were too large to keep.
func (a Area) FilesOf(ctx context.Context, s Standing, replan *records.Replans_Replan) (files *records.Inputs, err error) {
	err = store.Read(ctx, a.Store, store.One(sourcesOf(s.Own, replan), &files))
	return files, err
}

func listing(s Standing, list *records.Replans) store.Change {
	return store.Change{If: []store.Condition{unchanged(ReplansKey(s.Own), s.Replans)}, Put: []store.Entry{store.Record(ReplansKey(s.Own), list)}}
}

// FinishReplan ends one with the plans that were confirmed, or with nil. They are late if they have departed already.
func (a Area) FinishReplan(ctx context.Context, s Standing, number uint64, plans *records.StandingPlan, departsUnixMS int64, late bool) error {
	list := proto.CloneOf(s.Replans)
	replan := Standing{Replans: list}.LastReplan(func(replan *records.Replans_Replan) bool { return replan.Number == number })
	if replan.State, replan.DepartsUnixMs, replan.Outdated = Planned, departsUnixMS, late; plans == nil {
		replan.State = Failed
	}
	var dropped []uint64
	if number == s.Newest().Number {
		dropped = dropOldest(list)
	}
	change := listing(s, list)
	if key, _ := ReplanKeys(s.Own, number); plans != nil {
		change.Put = append(change.Put, store.Record(key, plans))
	}
	for _, number := range dropped {
		plansKey, sourcesKey := ReplanKeys(s.Own, number)
		change.Delete = append(change.Delete, store.Key(plansKey), store.Key(sourcesKey), store.Key(reopeningKey(s.Own, number)))
	}
	return a.write(ctx, change)
}

func reopeningKey(own *records.StandingPlan, number uint64) string {
	return numbered(replannedPrefix+nameOf(own)+"/reopening", number)
}

// FinishReopening ends an attempt to plan a replan's files for a missed version, with the plan that was confirmed or with nil.
func (a Area) FinishReopening(ctx context.Context, s Standing, number uint64, version *pb.Version, plans *records.StandingPlan) error {
	list := proto.CloneOf(s.Replans)
	replan := Standing{Replans: list}.LastReplan(func(replan *records.Replans_Replan) bool { return replan.Number == number })
	replan.Reopening = &records.Replans_Reopening{StartUnixMs: version.Key.StartUnixMs, FromPeriod: version.Origin.GetFromPeriod(), Planned: plans != nil}
	change := listing(s, list)
	if plans != nil {
		change.Put = append(change.Put, store.Record(reopeningKey(s.Own, number), plans))
	}
	return a.write(ctx, change)
}

// ReopeningOf reads that plan.
func (a Area) ReopeningOf(ctx context.Context, s Standing, replan *records.Replans_Replan) (*records.StandingPlan, error) {
	return a.listedPlans(ctx, reopeningKey(s.Own, replan.Number))
}

// dropOldest shortens a list that has grown too long. It spares the plan that the area last followed.
func dropOldest(list *records.Replans) (numbers []uint64) {
	followed := Standing{Replans: list}.LastFollowed()
	for _, replan := range list.Replans[:max(len(list.Replans)-mostReplans, 0)] {
		if replan == followed {
			continue
		}
		if replan.State != Dropped {
			numbers = append(numbers, replan.Number)
		}
		replan.State, replan.Followed = Dropped, false
	}
	list.Replans = slices.CompactFunc(list.Replans, func(a, b *records.Replans_Replan) bool { return a.State == Dropped && b.State == Dropped })
	return numbers
}

// ForgetReplans deletes those of all votes but some.
func (a Area) ForgetReplans(ctx context.Context, except []Standing) error {
	var names []string
	err := store.Read(ctx, a.Store, store.Names(replansPrefix, &names))
	for _, name := range names {
		if err == nil && !slices.ContainsFunc(except, func(s Standing) bool { return s.Own != nil && nameOf(s.Own) == name }) {
			change := store.Change{Delete: []store.Span{store.Key(replansPrefix + name), store.Under(replannedPrefix + name + "/")}}
			if err = a.keepFollowed(ctx, &change, name); err == nil {
				err = a.write(ctx, change)
			}
		}
	}
	return err
}

func (a Area) write(ctx context.Context, change store.Change) error {
	done, err := a.Store.Write(ctx, change)
	if err == nil && !done {
		return ErrRaced
	}
	return err
}

// unchanged holds while a key has the record that was read from it, which is never empty, or still has none.
func unchanged(key string, read proto.Message) store.Condition {
	if !read.ProtoReflect().IsValid() {
		return store.Absent(key)
	}
	return store.Condition{Key: key, Exists: true, Value: encode(read)}
}
