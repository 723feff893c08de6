package coordinator

import (
	"context"
	"errors"
	"time"

	"tieline/internal/host/clock"
)

// errNotDue means that the group's clocks do not bear out the leader's estimate that a deadline has passed.
var errNotDue = errors.New("the deadline has not passed")

// timeOfDay estimates the time without waiting for the network: it is the last time that the group
// confirmed, plus what has elapsed since. Setting this replica's clock does not change it. It paces
// the runs and says when to act, and all that is recorded is confirmed anew.
func (l *Leader) timeOfDay() time.Time { return l.confirmed.Add(l.Host.Now().Sub(l.confirmedAt)) }

// confirmTime is part of an effect. It returns the event that corrects timeOfDay, if the group
// confirms a time. If not, the replica's own check of its clock reports that.
func (l *Leader) confirmTime(ctx context.Context) (then func()) {
	now, err := l.Clock(ctx)
	if err != nil {
		return func() {}
	}
	return func() { l.confirmed, l.confirmedAt = now.Earliest, l.Host.Now() }
}

// notBefore is a clock that fails with errNotDue until a time.
func notBefore(due time.Time, source clock.Source) clock.Source {
	return func(ctx context.Context) (clock.Interval, error) {
		now, err := source(ctx)
		if err == nil && now.Latest.Before(due) {
			err = errNotDue
		}
		return now, err
	}
}

// warn logs a failure that the next attempt may get past. One that is due to the clock lasts, and
// is logged once by the replica's own check instead of ten times a second here.
func (l *Leader) warn(message string, err error, details ...any) {
	if !errors.Is(err, clock.ErrUnconfirmed) {
		l.Log.Warn(message, append(details, "error", err)...)
	}
}
