package absence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// When its files change, an area plans again at the flows of its standing vote. Such a plan counts for nothing until the
// operator adopts it, or a run holds the area at it.

// replansPrefix has the list for each vote, and replannedPrefix the plans and their sources.
const replansPrefix, replannedPrefix = publish.StandingPrefix + "replans/", "replanned/"

// The states of a replan.
const (
	Awaited = records.Replans_Replan_STATE_UNSPECIFIED
	Planned = records.Replans_Replan_STATE_PLANNED
	Failed  = records.Replans_Replan_STATE_FAILED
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
	return publish.Numbered(prefix+"/plan", number), publish.Numbered(prefix+"/sources", number)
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
func PlansOf(ctx context.Context, a participant.Area, s Standing, replan *records.Replans_Replan) (*records.StandingPlan, error) {
	if replan == nil {
		return s.Own, nil
	}
	key, _ := ReplanKeys(s.Own, replan.Number)
	return listedPlans(ctx, a, key)
}

func listedPlans(ctx context.Context, a participant.Area, key string) (plans *records.StandingPlan, err error) {
	if err = store.Read(ctx, a.Store, store.One(key, &plans)); err == nil && plans == nil {
		err = ErrRaced
	}
	return plans, err
}

// ListReplan adds one that is to be planned for some files, and returns the vote as it is then.
func ListReplan(ctx context.Context, a participant.Area, s Standing, next *records.Replans_Replan, files *records.Inputs) (Standing, error) {
	after := s
	after.Replans = cmp.Or(proto.CloneOf(s.Replans), &records.Replans{})
	next.Number = s.Newest().GetNumber() + 1
	after.Replans.Replans = append(after.Replans.Replans, next)
	lastPlanned := after.LastReplan(func(replan *records.Replans_Replan) bool { return replan.State == Planned }) // A run may hold the area at it.
	change := listing(s, after.Replans, func(earlier *records.Replans_Replan) bool { return !earlier.Adopted && earlier != lastPlanned })
	if made := (&participant.PlanSources{Inputs: proto.CloneOf(files), Brief: s.Own.Brief}).Record(); made != nil {
		_, key := ReplanKeys(s.Own, next.Number)
		change.Put = append(change.Put, store.Entry{Key: key, Value: made})
	}
	return after, write(ctx, a, change)
}

// FinishReplan replaces the newest with what it has come to. The plans are nil if it has failed.
func FinishReplan(ctx context.Context, a participant.Area, s Standing, ended *records.Replans_Replan, plans *records.StandingPlan) error {
	list := proto.CloneOf(s.Replans)
	list.Replans[len(list.Replans)-1] = ended
	change := listing(s, list, nil)
	if key, _ := ReplanKeys(s.Own, ended.Number); plans != nil {
		change.Put = append(change.Put, store.Record(key, plans))
	}
	return write(ctx, a, change)
}

// sourcesOf is the key of a replan's sources, or for 0 of the vote's own.
func sourcesOf(own *records.StandingPlan, number uint64) string {
	if number == 0 {
		return publish.SourcesKey(own.Vote.Version)
	}
	_, key := ReplanKeys(own, number)
	return key
}

// listing replaces a vote's list. It deletes the replans that are of no more use, but never the newest or the published one.
func listing(s Standing, list *records.Replans, isOfNoUse func(*records.Replans_Replan) bool) (change store.Change) {
	newest := Standing{Replans: list}.Newest()
	list.Replans = slices.DeleteFunc(list.Replans, func(replan *records.Replans_Replan) bool {
		if isOfNoUse == nil || replan == newest || replan.Number == list.Published || !isOfNoUse(replan) {
			return false
		}
		plans, sources := ReplanKeys(s.Own, replan.Number)
		change.Delete = append(change.Delete, store.Key(plans), store.Key(sources))
		return true
	})
	change.If, change.Put = []store.Condition{publish.Unchanged(ReplansKey(s.Own), s.Replans)}, []store.Entry{store.Record(ReplansKey(s.Own), list)}
	return change
}

// ForgetReplans deletes those of all votes but some.
func ForgetReplans(ctx context.Context, a participant.Area, except []Standing) error {
	var names []string
	err := store.Read(ctx, a.Store, store.Names(replansPrefix, &names))
	for _, name := range names {
		if err == nil && !slices.ContainsFunc(except, func(s Standing) bool { return s.Own != nil && nameOf(s.Own) == name }) {
			change := store.Change{Delete: []store.Span{store.Key(replansPrefix + name), store.Under(replannedPrefix + name + "/")}}
			if err = keepAdopted(ctx, a, name); err == nil {
				err = write(ctx, a, change)
			}
		}
	}
	return err
}

func write(ctx context.Context, a participant.Area, change store.Change) error {
	done, err := a.Store.Write(ctx, change)
	if err == nil && !done {
		return ErrRaced
	}
	return err
}
