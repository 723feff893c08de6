package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// An area follows its published plan, unless it is cut off and its gateway serves another. So a new plan's fate is decided
// when it first departs from the one before: either it is in force then and is followed, or it is outdated for good. The
// leader records which as time passes, and whatever serves or continues a plan reads only that record.
// See journal/frozen-plans.md.

func (m moment) isCutOff() bool { return m.silence >= cutOffAfter }

// staysCutOff reports whether the silence has lasted another cutOffAfter since the last look.
func (m moment) staysCutOff() bool {
	return m.silence/cutOffAfter > max(m.silence-m.sinceLook, 0)/cutOffAfter
}

// hadDeparted reports whether a plan departs before any time from which the area may have been following a new one.
func (m moment) hadDeparted(replan *records.Replans_Replan, own *records.StandingPlan) bool {
	since := m.now(own)
	if m.serves || !m.isCutOff() {
		since = since.Add(-m.silence)
	}
	return replan.DepartsUnixMs != 0 && replan.DepartsUnixMs < since.UnixMilli()
}

// returnsInTime reports whether the area is in contact again before a plan that was in force has departed.
func (m moment) returnsInTime(s publish.Standing, replan *records.Replans_Replan) bool {
	return m.heard && m.inContact && replan.GetNumber() > s.Replans.GetPublished() && replan.DepartsUnixMs != 0 &&
		m.now(s.Own).UnixMilli() >= s.Replans.ClockCountsUnixMs && !m.hadDeparted(replan, s.Own)
}

// noteWhatIsFollowed changes a vote's list. If no clock says when a plan departs, it is followed as soon as it is in force.
func (m moment) noteWhatIsFollowed(s publish.Standing) {
	for last := s.LastFollowed(); m.returnsInTime(s, last); last = s.LastFollowed() {
		last.Followed = false
		for _, later := range s.Replans.Replans { // They continue it.
			if later.Number > last.Number && (later.DepartsUnixMs == 0 || later.DepartsUnixMs > last.DepartsUnixMs) {
				later.DepartsUnixMs = last.DepartsUnixMs
			}
		}
	}
	for _, replan := range s.Replans.Replans {
		replan.Outdated = replan.Outdated || isUndecided(replan) && m.hadDeparted(replan, s.Own)
	}
	if !m.isCutOff() || !m.serves {
		return
	}
	brief := s.Own.Brief
	if inForce := s.LastReplan(isUsable); inForce != nil {
		inForce.Followed, s.Replans.ClockCountsUnixMs = true, brief.StartUnixMs-brief.PeriodMs
	}
	passed := (m.now(s.Own).UnixMilli()-brief.StartUnixMs)/max(brief.PeriodMs, 1) - int64(brief.Periods)
	s.Replans.FollowedTail = s.Replans.FollowedTail || 0 <= passed && passed < int64(publish.RollOf(s.Own))
}

// mayChange reports whether the passing of time alone may call for a change to the list of an area that is in contact.
func (m moment) mayChange(list *records.Replans) bool {
	s := publish.Standing{Replans: list}
	isDue := func(replan *records.Replans_Replan) bool {
		return isGuessed(replan) || isUndecided(replan) && m.hadDeparted(replan, nil)
	}
	return m.heard && !m.isCutOff() && (slices.ContainsFunc(list.Replans, isDue) || m.returnsInTime(s, s.LastFollowed()))
}

// isUsable reports whether a replan has plans that the area could follow.
func isUsable(replan *records.Replans_Replan) bool {
	return replan.State == publish.Planned && !replan.Outdated
}

func isUndecided(replan *records.Replans_Replan) bool { return isUsable(replan) && !replan.Followed }
func isGuessed(replan *records.Replans_Replan) bool   { return replan.GuessedBy != 0 }

// updated returns a vote's list of replans as it must be now, with the files in force.
func (m moment) updated(ctx context.Context, area publish.Area, s publish.Standing, files []byte) (*records.Replans, error) {
	list := &records.Replans{}
	proto.Merge(list, s.Replans)
	s.Replans = list
	for _, replan := range list.Replans {
		m.correct(replan, s.Own)
	}
	m.noteWhatIsFollowed(s)
	return m.withReplanDue(ctx, area, s, files)
}

// listOutgoingFiles lists a replan for those in force, unless a leader has. While none was at work, they may have been
// in force for a whole absence.
func listOutgoingFiles(ctx context.Context, st store.Store) error {
	at := audit.CallerOf(ctx).At
	area, m := publish.Area{Store: st}, moment{timeOfDay: clock.Interval{Earliest: at, Latest: at}, leader: noLeader}
	list := func(s publish.Standing) error {
		var files records.Inputs
		if err := readFiles(ctx, st, s.Own.Brief.GetScenario(), &files); err != nil || bytes.Equal(s.Files(), filesDigest(&files)) {
			return err
		}
		next := s
		next.Replans = cmp.Or(proto.CloneOf(s.Replans), &records.Replans{})
		list, err := m.withReplanDue(ctx, area, next, filesDigest(&files))
		if err != nil {
			return err
		}
		return area.ListReplans(ctx, s, list, &files)
	}
	for {
		votes, err := allVotes(ctx, area)
		for _, s := range votes {
			if err == nil && s.Own != nil {
				err = list(s)
			}
		}
		if !errors.Is(err, publish.ErrRaced) {
			return err
		}
	}
}

// withReplanDue adds one to a vote's list if the files have changed, or their last plan is outdated.
func (m moment) withReplanDue(ctx context.Context, area publish.Area, s publish.Standing, files []byte) (*records.Replans, error) {
	list, earliest := s.Replans, m.now(s.Own).Add(-m.doubt())
	newest, revised := s.Newest(), !bytes.Equal(s.Files(), files)
	if revised && s.AwaitsPlan() {
		newest.State = publish.Overtaken
	}
	if _, hasFuture := begunBy(earliest.UnixMilli(), s.Own.Brief, publish.RollOf(s.Own)); !revised && !(newest.GetOutdated() && hasFuture) {
		return list, nil
	}
	var age time.Duration
	if revised {
		var err error
		if age, err = m.ageOfFiles(ctx, area.Store); err != nil {
			return nil, err
		}
	}
	next := &records.Replans_Replan{Number: newest.GetNumber() + 1, Files: files}
	m.date(next, s.Own, age)
	list.Replans = append(list.Replans, next)
	return list, nil
}

// ageOfFiles says how long ago they changed, by the audit log.
func (m moment) ageOfFiles(ctx context.Context, s store.Store) (time.Duration, error) {
	log, err := audit.List(ctx, s, &pb.ListAuditRequest{})
	for _, entry := range log.GetEntries() {
		if entry.By != "" && (entry.Subject == pb.AuditEntry_SUBJECT_FILES || entry.Subject == pb.AuditEntry_SUBJECT_OUTAGES) {
			return m.ageOf(entry.At.AsTime()), err
		}
	}
	return 0, err
}
