package publish

import (
	"context"
	"errors"
	"fmt"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/store"
)

// leavingKey says that versions may commit without the area, so that it must not answer reads alone. It is
// never deleted, because the area cannot know that the coordinator will not yet act on an old inquiry. A store that
// is new or has gone back learns it again from the coordinator: see relearnLeaving.
const leavingKey = "leaving"

// Leave lets the coordinator take the area out of the grid. It returns nil once the coordinator knows.
func (a Area) Leave(ctx context.Context) error {
	note := audit.Note{Subject: pb.AuditEntry_SUBJECT_TRUST, Text: "agreed to leave the grid"}
	if err := audit.Put(ctx, a.Store, store.Counter(leavingKey, 1), note); err != nil {
		return err
	}
	if _, err := a.Latest(ctx); !errors.Is(err, errUnconfirmed) {
		return err
	}
	return nil
}

// AskWhetherLeaving comes before a vote for the first version, which would make the store a member. It may have replaced
// one that agreed to leave. Before a vote for any later version, a new store has asked that as it caught up.
func (a Area) AskWhetherLeaving(ctx context.Context) error {
	s, err := a.position(ctx)
	if err != nil || s.leaving {
		return err
	}
	inquiry := &pb.Inquiry{InstalledVersion: s.installed, Archived: pb.Inquiry_ARCHIVED_SKIP_ALL, Forgetful: true, Newcomer: true}
	decisions, err := a.Inquire(ctx, inquiry)
	if err != nil || !decisions.Leaving {
		return err
	}
	return a.relearnLeaving(ctx, inquiry)
}

// relearnLeaving follows a reply which says that the area has agreed to leave. That stays for good, so it needs a majority.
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
	_, err := a.Store.Write(ctx, store.Change{Put: []store.Entry{store.Counter(leavingKey, 1)}})
	return err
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
		_, err = a.Store.Write(ctx, store.Change{Put: []store.Entry{{Key: founderInDoubtKey}}, Delete: []store.Span{store.Key(memberKey)}})
	}
	return err
}

// isNewcomer reports whether the area's store has had no part in the last version that it installed, or in the first
// run if there is none. It may then have replaced one that agreed to leave.
func (a Area) isNewcomer(ctx context.Context, installed uint64) (bool, error) {
	part := planKey(installed)
	if installed == 0 {
		part = founderKey
	}
	var member, hadPart bool
	err := store.Read(ctx, unshelved(a.Store), store.Has(memberKey, &member), store.Has(part, &hadPart))
	return !member && !hadPart, err
}
