package publish

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/store"
)

// An area's record of what it does is its published plan, unless its operator has adopted another since its last vote.
// See journal/the-record.md.

const (
	// turnKey puts adoptions and votes in one order, since a vote fixes the past that its version continues.
	turnKey = "record-turn"
	// endedPrefix has the last adopted plans of the last endedKept votes that had any. A run that undoes a roll needs
	// them, and so does the first after a restore.
	endedPrefix = "followed/"
	endedKept   = 16
)

var errVoteUndecided = errors.New("the area has voted in a run, and can adopt no plan until it has heard the outcome")

// A Turn is the right to make one write that depends on the record, or changes it.
type Turn struct{ Installed, number uint64 }

// Queries reads it.
func (t *Turn) Queries() []store.Query {
	return []store.Query{store.Count(installedKey, &t.Installed), store.Count(turnKey, &t.number)}
}

func (t Turn) take(change *store.Change) {
	change.If = append(change.If, store.CounterAt(turnKey, t.number))
	change.Put = append(change.Put, store.Counter(turnKey, t.number+1))
}

// Record returns the last replan that the operator has adopted, or nil.
func (s Standing) Record() *records.Replans_Replan {
	return s.LastReplan((*records.Replans_Replan).GetAdopted)
}

// Upholds reports whether some plans cover every later horizon that the vote does.
func (s Standing) Upholds(plans *records.StandingPlan) bool {
	for _, start := range []int64{s.Own.Vote.GetRolledStart().AsTime().UnixMilli(), s.Own.Vote.GetEveStart().AsTime().UnixMilli()} {
		if start > plans.Brief.StartUnixMs && OnHorizon(plans, &pb.Brief{StartUnixMs: start}) == nil {
			return false
		}
	}
	return true
}

// StandingToAdopt reads the installed vote, unless another may have taken its place or a version has yet to get its plan.
func (a Area) StandingToAdopt(ctx context.Context) (s Standing, turn Turn, err error) {
	var prepared, missed []string
	s, err = a.Standing(ctx, append(turn.Queries(), store.Names(preparedPrefix, &prepared), store.Names(missedPrefix+"/", &missed))...)
	if err == nil && len(prepared) > 0 {
		err = errVoteUndecided
	} else if err == nil && len(missed) > 0 {
		err = ErrRaced
	}
	return s, turn, err
}

// Adopt makes the newest plans the record from a period on. They are the vote's own if it has no replan.
func (a Area) Adopt(ctx context.Context, s Standing, turn Turn, plans *records.StandingPlan, from uint32, note audit.Note) error {
	list, own := proto.CloneOf(s.Replans), []store.Entry(nil)
	if s.Newest() == nil { // The copy outlasts the vote, as any adopted plans do.
		key, _ := ReplanKeys(s.Own, 0)
		list, own = &records.Replans{Replans: []*records.Replans_Replan{{State: Planned, Files: plans.Files}}}, []store.Entry{store.Record(key, plans)}
	}
	adopted, upholds := Standing{Replans: list}.Newest(), s.Upholds(plans)
	adopted.Adopted, adopted.FromPeriod = true, from
	change := listing(s, list, func(earlier *records.Replans_Replan) bool { // No missed version can get those.
		return !earlier.Adopted || upholds && earlier.FromPeriod >= from
	})
	change.If, change.Put = append(change.If, store.CounterAt(installedKey, turn.Installed)), append(change.Put, own...)
	turn.take(&change)
	done, err := audit.Write(ctx, a.Store, change, note)
	if err == nil && !done {
		return ErrRaced
	}
	return err
}

// LastAdoptedEarlier reads the name of the last adopted plans that have outlasted their vote, if there are any.
func LastAdoptedEarlier(into *[]string) store.Query { return store.LastNames(endedPrefix, 1, into) }

// keepAdopted adds the last adopted plans to the change that forgets a vote's replans.
func (a Area) keepAdopted(ctx context.Context, change *store.Change, vote string) error {
	var s Standing
	var kept []string
	var plans []byte
	err := store.Read(ctx, a.Store, store.One(replansPrefix+vote, &s.Replans), store.Names(endedPrefix, &kept))
	if record := s.Record(); err == nil && record != nil {
		key, _ := replanKeys(vote, record.Number)
		err = store.Read(ctx, a.Store, store.Bytes(key, &plans))
	}
	if plans != nil {
		change.Put = append(change.Put, store.Entry{Key: endedPrefix + vote, Value: plans})
		for _, old := range slices.Sorted(slices.Values(kept))[:max(len(kept)+1-endedKept, 0)] {
			change.Delete = append(change.Delete, store.Key(endedPrefix+old))
		}
	}
	return err
}

// AdoptedAfter reads the plans that the operator last adopted under the vote which a version lists, or nil.
func (a Area) AdoptedAfter(ctx context.Context, version *pb.Version) (plans *records.StandingPlan, err error) {
	for version.Unread || version.Repeats != 0 || wentWithout(version, a.Name) {
		if version, err = a.AsInstalled(ctx, cmp.Or(version.Repeats, version.Number-1)); err != nil {
			return nil, err
		}
	}
	var s Standing
	vote := voteName(version.Number, version.Key.GetDigest())
	err = store.Read(ctx, a.Store, store.One(replansPrefix+vote, &s.Replans), store.One(endedPrefix+vote, &plans))
	if record := s.Record(); err == nil && record != nil {
		key, _ := replanKeys(vote, record.Number)
		return a.listedPlans(ctx, key)
	}
	return plans, err
}
