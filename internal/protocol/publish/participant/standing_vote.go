package participant

import (
	"context"
	"fmt"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
)

// turnKey puts adoptions and votes in one order, since a vote fixes the past that its version continues.
const turnKey = "record-turn"

// A Turn is the right to make one write that depends on the record, or changes it.
type Turn struct{ Installed, number uint64 }

// Queries reads it.
func (t *Turn) Queries() []store.Query {
	return []store.Query{store.Count(publish.InstalledKey, &t.Installed), store.Count(turnKey, &t.number)}
}

func (t Turn) Take(change *store.Change) {
	change.If = append(change.If, store.CounterAt(turnKey, t.number))
	change.Put = append(change.Put, store.Counter(turnKey, t.number+1))
}

const (
	// StandingVoteKey has the vote that the installed version lists.
	StandingVoteKey = publish.StandingPrefix + "vote"
	// StandingPlanKey has the plans that came with the area's last vote in person, unless a restore has lost them. They
	// outlast the vote, since missed versions may yet need them.
	StandingPlanKey = publish.StandingPrefix + "plan"
)

// offerKey has the StandingPlan that comes with a prepared plan. It replaces the area's last only if that version commits.
func offerKey(key *pb.PlanKey) string { return OfferKeyOf(key.GetRun(), publish.PreparedKey(key)) }

func OfferKeyOf(run, prepared string) string { return Scratch(run) + "offer/" + prepared }

// OfferGiven reports whether the area has prepared a proposal, and returns the standing vote that went with it, or nil.
func (a Area) OfferGiven(ctx context.Context, key *pb.PlanKey) (vote *pb.StandingVote, prepared bool, err error) {
	var offer *records.StandingPlan
	err = store.Read(ctx, a.Store, store.Has(publish.PreparedKey(key), &prepared), store.Has(candidateKey(key), &prepared), store.One(offerKey(key), &offer))
	return offer.GetVote(), prepared, err
}

// HasStandingPlans reads whether the area has those of a vote.
func HasStandingPlans(into *bool) store.Query { return store.Has(StandingPlanKey, into) }

// installVote adds to the change that installs a version what becomes of the standing vote, if the area voted in person.
func installVote(change *store.Change, offer *records.StandingPlan) {
	if offer != nil {
		change.Put = append(change.Put, store.Record(StandingVoteKey, offer.Vote), store.Record(StandingPlanKey, offer))
	} else {
		change.Delete = append(change.Delete, store.Key(StandingVoteKey), store.Key(StandingPlanKey))
	}
}

// installForgotten is installVote for a vote that an earlier store of the area gave. A version that a restore has rebuilt
// does not say whether it stood, so it may have for all up to the latest.
func installForgotten(change *store.Change, version *pb.Version, latest uint64) {
	vote := &pb.StandingVote{Version: version.Number, LastVersion: max(version.StandingThrough, latest), Revoked: version.StandingThrough == 0}
	if vote.LastVersion <= version.Number {
		installVote(change, nil)
		return
	}
	change.Put = append(change.Put, store.Record(StandingVoteKey, vote))
	change.Delete = append(change.Delete, store.Key(StandingPlanKey))
}

// FrozenIn returns the flows of the version that a brief continues, over the brief's horizon, and the shift between the two.
func (a Area) FrozenIn(ctx context.Context, brief *pb.Brief) (flows []*pb.Flow, shift int, err error) {
	version, err := a.Continued(ctx, brief)
	shift = frozen.ShiftBetween(version.GetKey(), brief)
	return publish.FrozenFlows(version.GetFlows(), shift), shift, err
}

// Continued reads the version that a brief continues.
func (a Area) Continued(ctx context.Context, brief *pb.Brief) (*pb.Version, error) {
	number, err := a.resolve(ctx, publish.PastVersion(brief))
	if err != nil {
		return nil, err
	}
	version, err := a.Version(ctx, number)
	if err == nil && version == nil {
		err = fmt.Errorf("version %d: %w", number, publish.ErrNotFound)
	}
	return version, err
}
