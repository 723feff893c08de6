package participant

import (
	"context"
	"fmt"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
)

// LeavingKey says that versions may commit without the area, so that it must not answer reads alone. A store that
// is new or has gone back learns it again from the coordinator: see relearnLeaving.
const LeavingKey = "leaving"

// The values of LeavingKey.
const (
	// consenting is the operator's word, which every inquiry passes on. A version without the area uses it up.
	consenting uint64 = 1
	// dispensable means that the coordinator may still act on an earlier consent. It lasts until a majority denies that.
	dispensable uint64 = 2
)

// Leave lets the coordinator take the area out of the grid. It returns nil once the coordinator knows.
func (a Area) Leave(ctx context.Context) error {
	note := audit.Note{Subject: pb.AuditEntry_SUBJECT_TRUST, Text: "agreed to leave the grid"}
	consent := store.Counter(LeavingKey, consenting)
	if err := audit.Put(ctx, a.Store, consent, note); err != nil {
		return err
	}
	for { // The coordinator takes the word of an area that has its latest version.
		s, err := a.position(ctx)
		if err != nil {
			return err
		}
		if s.consent != consenting { // A version from before the consent has been installed.
			if _, err := a.Store.Write(ctx, store.Change{Put: []store.Entry{consent}}); err != nil {
				return err
			}
		} else if decisions, err := a.catchUp(ctx, s); err != nil || decisions.LatestVersion == s.installed {
			return err
		}
	}
}

// AskWhetherLeaving comes before a vote for the first version, which would make the store a member. It may have replaced
// one that agreed to leave. Before a vote for any later version, a new store has asked that as it caught up.
func (a Area) AskWhetherLeaving(ctx context.Context) error {
	s, err := a.position(ctx)
	if err != nil || s.leaving() {
		return err
	}
	inquiry := &pb.Inquiry{InstalledVersion: s.installed, Archived: pb.Inquiry_ARCHIVED_SKIP_ALL, Forgetful: true, Newcomer: true}
	decisions, err := a.Inquire(ctx, inquiry)
	if err != nil || !decisions.Leaving {
		return err
	}
	return a.relearnLeaving(ctx, inquiry)
}

// askWhetherStaying comes before a vote, and lets an area that has returned answer alone again. No old inquiry can bring
// its consent back, since all of those name an earlier version. If there is no answer in time, the next vote asks again.
func (a Area) askWhetherStaying(ctx context.Context, s position) {
	if s.consent != dispensable {
		return
	}
	asking, cancel := context.WithTimeout(ctx, doubtfulPatience)
	defer cancel()
	if reply, err := a.askMembership(asking, s); err == nil && !reply.Leaving && !reply.Unconfirmed && reply.LatestVersion >= s.installed {
		_, _ = a.Store.Write(ctx, store.Change{
			If:     []store.Condition{store.CounterAt(LeavingKey, dispensable), store.CounterAt(publish.InstalledKey, s.installed)},
			Delete: []store.Span{store.Key(LeavingKey)},
		})
	}
}

// ConfirmMembership has a member find out from the coordinator's ledger whether it has been taken out of the grid
// without its consent. Once it has returned nil, the area's store says so.
func (a Area) ConfirmMembership(ctx context.Context) error {
	s, err := a.position(ctx)
	if err != nil || !s.member {
		return err
	}
	reply, err := a.askMembership(ctx, s)
	switch {
	case err != nil:
	case reply.Leaving:
		err = a.becomeDispensable(ctx)
	case reply.LatestVersion > s.installed:
		_, err = a.catchUp(ctx, s)
	}
	return err
}

func (a Area) askMembership(ctx context.Context, s position) (*pb.Decisions, error) {
	inquiry := &pb.Inquiry{InstalledVersion: s.installed, Archived: pb.Inquiry_ARCHIVED_SKIP_ALL, Forgetful: true}
	if a.Poll == nil {
		return a.Inquire(ctx, inquiry)
	}
	return a.inquireOfMajority(ctx, inquiry)
}

func (a Area) becomeDispensable(ctx context.Context) error {
	_, err := a.Store.Write(ctx, store.Change{
		If: []store.Condition{store.Absent(LeavingKey)}, Put: []store.Entry{store.Counter(LeavingKey, dispensable)},
	})
	return err
}

// relearnLeaving follows a reply which says that the area has agreed to leave. That outlasts the reply, so it needs a majority.
// If a majority denies it, one replica's word holds nothing up.
func (a Area) relearnLeaving(ctx context.Context, asked *pb.Inquiry) error {
	if a.Poll != nil {
		again := &pb.Inquiry{InstalledVersion: asked.InstalledVersion, Archived: pb.Inquiry_ARCHIVED_SKIP_ALL, Forgetful: true, Newcomer: asked.Newcomer}
		if err := a.Poll(ctx, again, (*pb.Decisions).GetLeaving); err != nil {
			if a.Poll(ctx, again, func(reply *pb.Decisions) bool { return !reply.Leaving }) == nil {
				return nil
			}
			return fmt.Errorf("the area may have agreed to leave: %w", err)
		}
	}
	return a.becomeDispensable(ctx)
}

// noticingLeaving returns an area whose polls also note whether any replica says that it is leaving. So one replica
// cannot keep that from a new store, which needs a majority for its versions anyway.
func (a Area) noticingLeaving(said *bool) Area {
	if poll := a.Poll; poll != nil {
		a.Poll = func(ctx context.Context, inquiry *pb.Inquiry, agrees func(*pb.Decisions) bool) error {
			return poll(ctx, inquiry, func(reply *pb.Decisions) bool { *said = *said || reply.Leaving; return agrees(reply) })
		}
	}
	return a
}

// TurnedAway is for an area whose certificates the coordinator has refused. It may have been expelled, after
// which versions can commit without it. So it does not answer alone until it has taken part in another.
func (a Area) TurnedAway(ctx context.Context) error {
	s, err := a.position(ctx)
	if err == nil && s.member {
		_, err = a.Store.Write(ctx, store.Change{Put: []store.Entry{{Key: founderInDoubtKey}}, Delete: []store.Span{store.Key(MemberKey)}})
	}
	return err
}

// isNewcomer reports whether the area's store has had no part in the last version that it installed, or in the first
// run if there is none. It may then have replaced one that agreed to leave.
func (a Area) isNewcomer(ctx context.Context, installed uint64) (bool, error) {
	part := publish.StoredPlanKey(installed)
	if installed == 0 {
		part = founderKey
	}
	var member, hadPart bool
	err := store.Read(ctx, archive.Unshelved(a.Store), store.Has(MemberKey, &member), store.Has(part, &hadPart))
	return !member && !hadPart, err
}
