package gateway

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/absence"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish/participant"
)

// A leader watches every standing vote that could count: the installed one, and those that await their decision. It lists
// each change of the files as a replan, which replan.go then carries out. See journal/frozen-plans.md.

// The pauses between two looks at the votes and the files, with a vote and without.
const watchInterval, idleWatchInterval = 500 * time.Millisecond, 10 * time.Second

// standing is what a leader does about the area's standing votes.
type standing struct {
	watching machine.Periodic
	// seen has the revisions of the votes and the files at the last look. Until reviewBy, only a change calls for a review.
	seen     map[string]int64
	reviewBy time.Time
	hasVote  bool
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
	if !s.watching.Due(l.Host.Now()) {
		return
	}
	seen, reviewBy, at, m, save := s.seen, s.reviewBy, l.Host.Now(), l.moment(), l.replanToSave()
	s.watching.Start(l.Host, interval, l.guarded(func(ctx context.Context) func() {
		if save != nil {
			return save(ctx)
		}
		var glance absence.Glance
		var next *replan
		var freshFor time.Duration
		queries := glance.Queries()
		err := store.Read(ctx, l.Area.Store, append(queries, store.Revisions(areafiles.AreaKey, glance.Revisions), store.Revisions("patch", glance.Revisions))...)
		due := !maps.Equal(glance.Revisions, seen) || at.After(reviewBy)
		if err != nil || glance.Restored {
			return s.watching.Hasten
		}
		if due {
			next, freshFor, err = reviewVotes(ctx, l.Area, m)
		}
		return func() {
			if s.revoked = glance.Revoked; err != nil {
				s.watching.Hasten()
				return
			}
			if s.hasVote = glance.MayHaveVote(); s.hasVote && interval == idleWatchInterval {
				s.watching.Hasten()
			}
			if s.seen = glance.Revisions; due {
				s.reviewBy = at.Add(freshFor)
				l.replaceReplan(next)
			}
		}
	}))
}

// reviewVotes brings the records up to date, and returns the first replan that a worker must do, or nil. It also says
// how soon a plan that has been made will be too old to adopt.
func reviewVotes(ctx context.Context, area participant.Area, m moment) (first *replan, freshFor time.Duration, err error) {
	freshFor = forEver
	votes, err := allVotes(ctx, area)
	if err == nil {
		err = absence.ForgetReplans(ctx, area, votes)
	}
	for _, s := range votes {
		var next *replan
		if err == nil {
			next, err = reviewVote(ctx, area, s, m)
		}
		if first == nil {
			first = next
		}
		freshFor = min(freshFor, m.freshFor(s))
	}
	if err == nil {
		err = absence.SettleMissed(ctx, area)
	}
	return first, freshFor, err
}

const forEver = 1000 * time.Hour

// freshFor says for how long a vote's newest plan will continue the record. That ends when a period begins in which the
// two differ. The area then plans again, so that its operator has something to adopt and a run something to hold it at.
func (m moment) freshFor(s absence.Standing) time.Duration {
	newest := s.Newest()
	if s.Vote == nil || newest.GetState() != absence.Planned || newest.Adopted {
		return forEver
	}
	departs := time.UnixMilli(s.Own.Brief.StartUnixMs + int64(newest.DepartsPeriod)*s.Own.Brief.PeriodMs)
	now := m.now(s.Own)
	if first, isAhead := absence.FirstOpen(s, now); isAhead && first > int(newest.DepartsPeriod) {
		return 0
	} else if departs.Before(now) {
		return forEver
	}
	return departs.Sub(now) + time.Millisecond
}

// allVotes returns the installed one, even if it is empty, and then the undecided ones. It reads them in the opposite order,
// so as not to miss one that is being installed.
func allVotes(ctx context.Context, area participant.Area) ([]absence.Standing, error) {
	undecided, undecidedErr := absence.UndecidedVotes(ctx, area)
	installed, err := absence.ReadStanding(ctx, area)
	return slices.Insert(undecided, 0, installed), errors.Join(undecidedErr, err)
}

func reviewVote(ctx context.Context, area participant.Area, s absence.Standing, m moment) (*replan, error) {
	if s.Vote == nil {
		return nil, nil
	}
	p := &replan{standing: s, files: &records.Inputs{}}
	if err := areafiles.ReadFiles(ctx, area.Store, s.Own.GetBrief().GetScenario(), p.files, store.Count(areafiles.RevisionKey, &p.files.Revision)); err != nil {
		return nil, err
	}
	if s.Own == nil && s.Vote.Revoked {
		return nil, nil
	} else if s.Own == nil {
		return nil, p.revoke(ctx, area, "a restore has lost its plan")
	}
	if files := areafiles.FilesDigest(p.files); !bytes.Equal(s.Files(), files) || m.freshFor(s) == 0 {
		var err error
		if p.standing, err = absence.ListReplan(ctx, area, s, &records.Replans_Replan{Files: files}, p.files); err != nil {
			return nil, err
		}
	}
	switch { // What no worker can change is revoked at once.
	case !p.standing.AwaitsPlan():
		return nil, nil
	case !consentOf(p.files).standingVote:
		p.why = "the area's file no longer sets standing_vote"
	case frozen.CarriesLoopFlows(s.Own.Brief.Ties):
		p.why = "the files have changed, but " + onlyARun
	default:
		return p, p.readPlans(ctx, area)
	}
	if err := p.revoke(ctx, area, p.why); err != nil {
		return nil, err
	}
	_, err := p.finish(ctx, area, m)
	return nil, err
}

// StandingVotes returns the area's own, if it has one, for its status. One that awaits its decision takes the place of the
// installed one if it is in greater trouble, since the runs may already be going on with it.
func StandingVotes(ctx context.Context, area participant.Area) (shown []*pb.StandingVote, err error) {
	votes, err := allVotes(ctx, area)
	var worst *pb.StandingVote
	for _, s := range votes {
		var files records.Inputs
		if s.Vote == nil || err != nil {
			continue
		}
		err = areafiles.ReadFiles(ctx, area.Store, s.Own.GetBrief().GetScenario(), &files)
		vote := s.Vote
		vote.Area, vote.Replanning = area.Name, !vote.Revoked && (s.AwaitsPlan() || !bytes.Equal(s.Files(), areafiles.FilesDigest(&files)))
		vote.AwaitsAdoption = !s.Undecided && !vote.Replanning && s.Newest().GetState() == absence.Planned && !s.Newest().Adopted
		if !s.Undecided || !worst.GetRevoked() && (vote.Revoked || vote.Replanning && !worst.GetReplanning()) {
			worst, shown = vote, []*pb.StandingVote{vote}
		}
	}
	return shown, err
}
