package areafiles

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

const (
	// liveKey exists once a version has shown that the study runs by the clock. No lapse or mistaken roll ends that.
	liveKey = "live"
	// rolledKey has the starts of the horizons before and after the last roll in which the area took part.
	rolledKey = "rolled"
	// A horizon that is planned more than this ahead is one of a study of other days.
	mostLead = 7 * day
	day      = 24 * time.Hour
)

// present is where the study stands as a file is loaded. Before the first version it has only the clock.
type present struct {
	publish.Horizon
	version    uint64
	firstOpen  int
	live       bool
	firstStart time.Time
	rolledFrom time.Time // the start before this one, if that is known
	clock      time.Time
}

// readPresent asks nothing of the coordinator, since an outage must not wait for it.
func readPresent(ctx context.Context, s store.Store) (now present, err error) {
	var first, rolled []byte
	err = store.Read(ctx, s, store.Bytes(firstStartKey, &first), store.Bytes(rolledKey, &rolled), store.Has(liveKey, &now.live), store.Count(publish.InstalledKey, &now.version))
	now.firstStart, now.clock = timeOf(string(first)), audit.CallerOf(ctx).At
	if err != nil || now.version == 0 {
		return now, err
	}
	area := participant.Area{Store: s}
	version, err := area.AsInstalled(ctx, now.version)
	if errors.Is(err, publish.ErrNotFound) || err == nil && version.Key == nil {
		return now, nil
	} else if err != nil {
		return now, err
	}
	now.Periods, now.firstOpen = int(version.Certificate.GetPeriods()), int(version.Origin.GetFromPeriod())
	decided := time.UnixMilli(version.Origin.GetDecidedUnixMs())
	if version.Origin == nil || now.Periods == 0 { // It is of an early release.
		sources, err := area.Sources(ctx, now.version, "")
		if err != nil && !errors.Is(err, publish.ErrNotFound) {
			return now, err
		}
		now.Periods, now.firstOpen = int(sources.GetBrief().GetPeriods()), cmp.Or(now.firstOpen, int(sources.GetBrief().GetFromPeriod()))
	}
	if version.Origin == nil {
		decided = now.clock
	}
	for _, flow := range version.Flows {
		now.Periods = len(flow.Mw)
	}
	now.Period = time.Duration(version.Key.PeriodMs) * time.Millisecond
	if start := publish.StartOf(version.Key); start != nil {
		now.Start = start.AsTime()
	}
	if from, to, _ := strings.Cut(string(rolled), " "); timeOf(to).Equal(now.Start) {
		now.rolledFrom = timeOf(from)
	}
	now.live = now.Timed() && (now.live || decided.Before(now.startOf(now.Periods)) && !decided.Before(now.Start.Add(-mostLead)))
	return now, nil
}

// Present is what a client needs in order to state an outage. It is nil before the first version.
func Present(ctx context.Context, s store.Store) (*pb.Present, error) {
	now, err := readPresent(ctx, s)
	if err != nil || now.Period == 0 {
		return nil, err
	}
	told := &pb.Present{PeriodMinutes: now.Period.Minutes(), Periods: uint32(now.Periods), Live: now.live}
	if now.Timed() {
		told.Start, told.At = timestamppb.New(now.Start), timestamppb.New(now.Start.Add(now.elapsed()))
	}
	if !now.firstStart.IsZero() {
		told.FirstStart = timestamppb.New(now.firstStart)
	}
	if !now.Timed() {
		told.Ended, err = endedToday(ctx, s, now)
	}
	return told, err
}

func (p present) startOf(period int) time.Time { return p.Start.Add(time.Duration(period) * p.Period) }

// elapsed is the time from period 0 to the present: by the clock, or in a study of other days by the latest run.
func (p present) elapsed() time.Duration {
	if p.live {
		return p.clock.Truncate(time.Millisecond).Sub(p.Start)
	}
	return time.Duration(p.firstOpen) * p.Period
}

// bound is the first period from which a measurement is taken: one horizon before period 0. A run moves its checkpoints no
// further than that for the horizon before the last roll. Any roll beyond the clock may be a mistake, and be undone.
func (p present) bound() int {
	start := cmp.Or(p.rolledFrom, p.Start)
	if p.live && p.clock.Before(start) {
		start = p.clock
	}
	if !p.Timed() {
		return -p.Periods
	}
	return p.PeriodAt(start) - p.Periods
}

// midnight is where the periods of a file without a start count from.
func midnight(t time.Time) string { return timeText(t.UTC().Truncate(day)) }

func timeText(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// NoteHorizon comes before a run copies the area's files, and keeps what a later version would no longer show: that the
// study is live, the start before a roll, and the first start. Until a version has times, each publishing run that has them may become the first.
func NoteHorizon(ctx context.Context, s store.Store, brief *pb.Brief) error {
	if brief.GetStartUnixMs() == 0 || brief.GetWhatIf() {
		return nil
	}
	var record []byte
	var patches []string // Any of them may have an outage without a date.
	var isNotedLive bool
	if err := store.Read(ctx, s, store.Bytes(EventsKey, &record), store.Names(patchPrefix, &patches), store.Has(liveKey, &isNotedLive)); err != nil {
		return err
	}
	now, err := readPresent(ctx, s)
	if err != nil {
		return err
	}
	var change store.Change
	if now.live && !isNotedLive {
		change.Put = append(change.Put, store.Entry{Key: liveKey})
	}
	if next := time.UnixMilli(brief.StartUnixMs); now.Timed() && next.After(now.Start) {
		change.Put = append(change.Put, store.Entry{Key: rolledKey, Value: []byte(timeText(now.Start) + " " + timeText(next))})
	}
	if !now.Timed() || now.firstStart.IsZero() {
		all, err := ReadEvents(record)
		if err != nil {
			return err
		}
		if start := cmp.Or(now.Start, time.UnixMilli(brief.StartUnixMs)); all.Undated || len(patches) > 0 {
			change.Put = append(change.Put, store.Entry{Key: firstStartKey, Value: []byte(timeText(start))})
		}
	}
	if len(change.Put) > 0 {
		_, err = s.Write(ctx, change)
	}
	return err
}
