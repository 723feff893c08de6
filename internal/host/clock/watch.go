package clock

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"
)

const (
	watchInterval = 250 * time.Millisecond
	// mostUnanswered is how many checks in a row may find too few answers before the replica is unfit
	// to lead. One or two are what a busy machine or a restart causes.
	mostUnanswered = 3
)

// Watch checks a replica's clock several times a second, so that the replica can report a wrong one
// and stop leading. No promise rests on it, since every time that is recorded is confirmed by itself.
type Watch struct {
	group Group
	log   *slog.Logger

	mu sync.Mutex
	// dispute is the latest disagreement, until a majority agrees again.
	dispute *Doubt
	// silence is the latest of `unanswered` checks in a row that found too few answers.
	silence    *Doubt
	unanswered int
}

// NewWatch returns a watch that finds nothing wrong until it is Run.
func NewWatch(group Group, log *slog.Logger) *Watch { return &Watch{group: group, log: log} }

// Run checks the clock until the context ends.
func (w *Watch) Run(ctx context.Context) {
	for ticker := time.Tick(watchInterval); ctx.Err() == nil; {
		w.Check(ctx)
		select {
		case <-ticker:
		case <-ctx.Done():
		}
	}
}

// Check compares the clock with the others once, and logs a change.
func (w *Watch) Check(ctx context.Context) {
	_, err := w.group.Now(ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	switch doubt, _ := errors.AsType[*Doubt](err); {
	case doubt == nil:
		if w.dispute != nil {
			w.log.Info("this replica's clock agrees with a majority of its group again")
		}
		w.dispute, w.silence, w.unanswered = nil, nil, 0
	case doubt.Disputed():
		if w.dispute == nil || w.dispute.Outvoted() != doubt.Outvoted() {
			w.log.Error("this replica will not stamp or decide runs, start slots or lead until its clock is confirmed", "cause", doubt)
		}
		w.dispute = doubt
	default:
		w.silence = doubt
		w.unanswered++
	}
}

// Disputed returns an error, which says by how much, while other clocks disagree with this one and no
// majority agrees.
func (w *Watch) Disputed() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.dispute == nil {
		return nil
	}
	return w.dispute
}

// Unconfirmed is Disputed, and also returns an error if too few replicas have answered for a while.
// A clock that is wrong by years makes the others' certificates look invalid, so it gets no answers.
func (w *Watch) Unconfirmed() error {
	if err := w.Disputed(); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.unanswered < mostUnanswered {
		return nil
	}
	return w.silence
}

// Ahead is how far this clock is ahead of those that dispute it, or 0 if none does.
func (w *Watch) Ahead() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.dispute == nil {
		return 0
	}
	return w.dispute.Ahead()
}

// BestGuess is this replica's clock, corrected if a majority has outvoted it. It is for what must
// work without a majority and promises nothing, such as a countdown on the page.
func (w *Watch) BestGuess() time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.dispute == nil || !w.dispute.Outvoted() {
		return w.group.Own()
	}
	return w.group.Own().Add(-w.dispute.Ahead())
}

// FreshGuess is BestGuess after asking the other replicas now, so that it allows for a recent jump.
func (w *Watch) FreshGuess(ctx context.Context) time.Time {
	own, group := w.group.Own(), w.group
	group.Own = func() time.Time { return own } // The correction fits this reading, and not a later one.
	_, err := group.Now(ctx)
	if doubt, _ := errors.AsType[*Doubt](err); doubt != nil && doubt.Outvoted() {
		return own.Add(-doubt.Ahead())
	}
	return own
}
