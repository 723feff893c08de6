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
	"tieline/internal/host/audit"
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
	// revoked is for the receipts.
	revoked *records.Revocation
	replan  *replan
	// plannedAt is when this leader last stored a replan's plans.
	plannedAt time.Time
}

// A moment is what an effect knows of the time, and of the area's link.
type moment struct {
	timeOfDay time.Time
	// offset is clockOffset's if `heard`. Otherwise dates are guessed, and signed with `leader`.
	offset time.Duration
	heard  bool
	leader uint64
	// sinceLook is zero in a leader's first look.
	silence, sinceLook time.Duration
	// plannedAlone says that no agenda has come since the area last planned again.
	plannedAlone bool
}

func (l *Leader) moment() moment {
	now, s := l.Host.Now(), &l.standing
	m := moment{timeOfDay: l.TimeOfDay(), leader: uint64(l.began.UnixNano()), plannedAlone: s.plannedAt.After(l.agendaAt)}
	m.offset, m.heard = l.clockOffset()
	if m.silence = min(now.Sub(l.began), now.Sub(l.agendaAt)); !s.lookedAt.IsZero() {
		m.sinceLook = now.Sub(s.lookedAt)
	}
	return m
}

// now is the coordinator's time. A leader that has yet to hear it goes by the offset at the vote.
func (m moment) now(own *records.StandingPlan) time.Time {
	if m.heard {
		return m.timeOfDay.Add(m.offset)
	}
	return m.timeOfDay.Add(time.Duration(own.GetClockOffsetMs()) * time.Millisecond)
}

// follows reports whether a replan's plan has become the one that the area follows. While the area is in contact, it
// follows the published one. If no clock says when the two differ, they may from the start.
func (m moment) follows(replan *records.Replans_Replan, own *records.StandingPlan) bool {
	hasDeparted := replan.DepartsUnixMs <= m.now(own).UnixMilli()
	return !replan.Followed && m.silence >= cutOffAfter && (m.plannedAlone || hasDeparted)
}

// followsTail reports whether the area is cut off, and the horizon of its vote has run out.
func (m moment) followsTail(own *records.StandingPlan) bool {
	brief := own.Brief
	passed := (m.now(own).UnixMilli()-brief.StartUnixMs)/max(brief.PeriodMs, 1) - int64(brief.Periods)
	return m.silence >= cutOffAfter && 0 <= passed && passed < int64(publish.RollOf(own))
}

// staysCutOff reports whether the silence has lasted another cutOffAfter since the last look.
func (m moment) staysCutOff() bool {
	return m.silence/cutOffAfter > max(m.silence-m.sinceLook, 0)/cutOffAfter
}

// outdates reports whether the area was still in contact when a plan departed from the published one. That plan continues
// a past which has not happened.
func (m moment) outdates(replan *records.Replans_Replan) bool {
	return replan.GetState() == publish.Planned && !replan.Followed && m.heard && replan.DepartsUnixMs != 0 && replan.DepartsUnixMs < m.now(nil).Add(-m.silence).UnixMilli()
}

// mayChange reports whether the passing of time alone may call for a change to a list.
func (m moment) mayChange(list *records.Replans) bool {
	s := publish.Standing{Replans: list}
	planned := s.LastReplan(isPlanned)
	return m.heard && s.LastReplan(isGuessed) != nil || m.outdates(s.Newest()) ||
		planned != nil && (m.follows(planned, nil) || !m.heard && !planned.Followed)
}

func isPlanned(replan *records.Replans_Replan) bool { return replan.State == publish.Planned }
func isGuessed(replan *records.Replans_Replan) bool { return replan.GuessedBy != 0 }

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
	return nil, p.finish(ctx, area)
}

// updated returns a vote's list of replans as it must be now, with the files in force.
func (m moment) updated(ctx context.Context, area publish.Area, s publish.Standing, files []byte) (*records.Replans, error) {
	list, now := &records.Replans{}, m.now(s.Own)
	proto.Merge(list, s.Replans)
	s.Replans = list
	for _, replan := range list.Replans {
		if m.heard && replan.GuessedBy == m.leader {
			replan.SinceUnixMs += m.offset.Milliseconds() - s.Own.ClockOffsetMs
		}
		if m.heard {
			replan.GuessedBy = 0
		}
	}
	if planned := s.LastReplan(isPlanned); planned != nil && m.follows(planned, s.Own) {
		planned.Followed = true
	}
	list.FollowedTail = list.FollowedTail || m.followsTail(s.Own)
	newest, revised := s.Newest(), !bytes.Equal(s.Files(), files)
	if revised && s.AwaitsPlan() {
		newest.State = publish.Overtaken
	}
	if !revised && !m.outdates(newest) {
		return list, nil
	}
	if revised {
		age, err := m.ageOfFiles(ctx, area.Store)
		if err != nil {
			return nil, err
		}
		now = now.Add(-age)
	}
	next := &records.Replans_Replan{Number: newest.GetNumber() + 1, Files: files, SinceUnixMs: now.UnixMilli()}
	if !m.heard {
		next.GuessedBy = m.leader
	}
	list.Replans = append(list.Replans, next)
	return list, nil
}

// ageOfFiles says how long ago they changed. Another replica's clock may have dated that in the audit log, and is believed
// only as far as this leader has not seen otherwise.
func (m moment) ageOfFiles(ctx context.Context, s store.Store) (time.Duration, error) {
	log, err := audit.List(ctx, s, &pb.ListAuditRequest{})
	for _, entry := range log.GetEntries() {
		if entry.By != "" && (entry.Subject == pb.AuditEntry_SUBJECT_FILES || entry.Subject == pb.AuditEntry_SUBJECT_OUTAGES) {
			age := max(m.timeOfDay.Sub(entry.At.AsTime()), 0)
			if m.sinceLook > 0 {
				age = min(age, m.sinceLook)
			}
			return age, err
		}
	}
	return 0, err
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
