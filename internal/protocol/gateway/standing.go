package gateway

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// A leader watches every standing vote that could count: the installed one, and those that await their decision. It lists
// each change of the files as a replan, which replan.go then carries out. See journal/frozen-plans.md.

const (
	// The pauses between two looks at the votes and the files, with a vote and without.
	watchInterval, idleWatchInterval = 500 * time.Millisecond, 10 * time.Second
	// After so long a silence, which is more than a failover takes, the operator follows the area's own plan in force.
	cutOffAfter = 5 * time.Second
)

// standing is what a leader does about the area's standing votes.
type standing struct {
	watching machine.Periodic
	// seen has the revisions of the votes and the files, as they were at lookedAt.
	seen     map[string]int64
	lookedAt time.Time
	hasVote  bool
	contact  contact
	uptime   uptime
	// revoked is for the receipts.
	revoked *records.Revocation
	replan  *replan
	// lead is how far ahead of the clock the next replan must begin, because the last one came too late.
	lead time.Duration
}

// watchVotes reads the files and the plans only if there may be something to do.
func (l *Leader) watchVotes() {
	s, interval := &l.standing, idleWatchInterval
	if s.hasVote {
		interval = watchInterval
	}
	l.advanceReplan()
	l.watchContact()
	l.watchUptime()
	l.tryPlanInForce()
	if !s.watching.Due(l.Host.Now()) {
		return
	}
	seen, at, m, save := s.seen, l.Host.Now(), l.moment(), l.replanToSave()
	s.watching.Start(l.Host, interval, l.guarded(func(ctx context.Context) func() {
		if save != nil {
			return save(ctx)
		}
		var glance publish.Glance
		var next *replan
		queries := glance.Queries()
		err := store.Read(ctx, l.Area.Store, append(queries, store.Revisions(areaKey, glance.Revisions), store.Revisions("patch", glance.Revisions))...)
		due := !maps.Equal(glance.Revisions, seen) || m.staysCutOff() || slices.ContainsFunc(glance.Replans, m.mayChange)
		if err != nil || glance.Restored {
			return s.watching.Hasten
		}
		if due {
			next, err = reviewVotes(ctx, l.Area, m)
		}
		return func() {
			s.uptime.noteRead(l.Host.Now())
			s.contact.matters = m.contactMatters(&glance)
			if s.revoked = glance.Revoked; err != nil {
				s.watching.Hasten()
				return
			}
			if s.hasVote = glance.MayHaveVote(); s.hasVote && interval == idleWatchInterval {
				s.watching.Hasten()
			}
			if s.seen, s.lookedAt = glance.Revisions, at; due {
				l.replaceReplan(next)
			}
		}
	}))
}

// reviewVotes brings the records up to date, and returns the first replan that a worker must do, or nil.
func reviewVotes(ctx context.Context, area publish.Area, m moment) (first *replan, err error) {
	votes, err := allVotes(ctx, area)
	if err == nil {
		err = area.ForgetReplans(ctx, votes)
	}
	for _, s := range votes {
		var next *replan
		if err == nil {
			next, err = reviewVote(ctx, area, s, m)
		}
		if first == nil {
			first = next
		}
	}
	if err == nil {
		err = settleMissed(ctx, area)
	}
	return first, err
}

// allVotes returns the installed one, even if it is empty, and then the undecided ones. It reads them in the opposite order,
// so as not to miss one that is being installed.
func allVotes(ctx context.Context, area publish.Area) ([]publish.Standing, error) {
	undecided, undecidedErr := area.UndecidedVotes(ctx)
	installed, err := area.Standing(ctx)
	return slices.Insert(undecided, 0, installed), errors.Join(undecidedErr, err)
}

func reviewVote(ctx context.Context, area publish.Area, s publish.Standing, m moment) (*replan, error) {
	missed, err := area.Missed(ctx)
	if err != nil || s.Vote == nil && (len(missed) == 0 || s.Own == nil) {
		return nil, err
	}
	p := &replan{standing: s, files: &records.Inputs{}}
	if err := readFiles(ctx, area.Store, s.Own.GetBrief().GetScenario(), p.files); err != nil {
		return nil, err
	}
	if s.Own == nil && s.Vote.Revoked {
		return nil, nil
	} else if s.Own == nil {
		return nil, p.revoke(ctx, area, "a restore has lost its plan")
	}
	if m.isCutOff() && !s.Undecided {
		if m.serves, err = area.KnowsItsFlows(ctx); err != nil {
			return nil, err
		}
	}
	list, err := m.updated(ctx, area, s, filesDigest(p.files))
	if err == nil && proto.Size(list) > 0 && !proto.Equal(list, s.Replans) {
		p.standing.Replans, err = list, area.ListReplans(ctx, s, list, p.files)
	}
	if err == nil && p.standing.AwaitsPlan() {
		p.listed = p.standing.Newest()
	}
	if err == nil && len(missed) > 0 && !s.Undecided {
		err = p.serve(ctx, area, missed[0])
	}
	switch {
	case err != nil || p.listed == nil:
		return nil, err
	case consentOf(p.files).standingVote:
		return p, p.readPlans(ctx, area)
	}
	if err := p.revoke(ctx, area, "the area's file no longer sets standing_vote"); err != nil {
		return nil, err
	}
	_, err = p.finish(ctx, area, m)
	return nil, err
}

// StandingVotes returns the area's own, if it has one, for its status. One that awaits its decision takes the place of the
// installed one if it is in greater trouble, since the runs may already be going on with it.
func StandingVotes(ctx context.Context, area publish.Area) (shown []*pb.StandingVote, err error) {
	votes, err := allVotes(ctx, area)
	var worst *pb.StandingVote
	for _, s := range votes {
		var files records.Inputs
		if s.Vote == nil || err != nil {
			continue
		}
		err = readFiles(ctx, area.Store, s.Own.GetBrief().GetScenario(), &files)
		vote := s.Vote
		vote.Area, vote.Replanning = area.Name, !vote.Revoked && (s.AwaitsPlan() || !bytes.Equal(s.Files(), filesDigest(&files)))
		if !s.Undecided || !worst.GetRevoked() && (vote.Revoked || vote.Replanning && !worst.GetReplanning()) {
			worst, shown = vote, []*pb.StandingVote{vote}
		}
	}
	return shown, err
}
