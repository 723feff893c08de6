package rpc

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestALaneServesAFewQueuesSomeAndTurnsTheRestAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane, begun, ended, release := NewLane(2, 1000, 5), make(chan bool, 10), make(chan error, 10), make(chan bool)
		for range 8 {
			go func() { ended <- lane.Serve(t.Context(), func(func()) { begun <- true; <-release }) }()
		}
		synctest.Wait()
		if len(begun) != 2 || len(ended) != 3 || !errors.Is(<-ended, ErrBusy) {
			t.Errorf("%d calls began and %d ended", len(begun), len(ended))
		}
		close(release)
		if synctest.Wait(); len(begun) != 5 {
			t.Errorf("%d calls began in the end", len(begun))
		}
	})
}

func TestALaneKeepsItsPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane, began := NewLane(1, 10, 1), time.Now()
		for range 30 {
			_ = lane.Serve(t.Context(), func(func()) {})
		}
		if took := time.Since(began).Round(time.Millisecond); took != 2*time.Second { // The first ten are a burst.
			t.Errorf("30 calls took %v", took)
		}
	})
}

func TestACallThatStepsAsideLetsTheNextIn(t *testing.T) {
	lane := NewLane(1, 1000, 2)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_ = lane.Serve(ctx, func(stepAside func()) {
		stepAside()
		if err := lane.Serve(ctx, func(func()) {}); err != nil {
			t.Error(err)
		}
	})
}

func TestAnOutboxSendsWhatIsBehindLast(t *testing.T) {
	outbox, numbers := NewOutbox[int](), []int{1, 2, 3, 4}
	outbox.PostBehind(&numbers[2])
	outbox.Post(&numbers[0])
	outbox.PostBehind(&numbers[3])
	outbox.Post(&numbers[1])
	var sent []int
	ctx, cancel := context.WithCancel(t.Context())
	_ = outbox.Drain(ctx, func(n *int) error {
		if sent = append(sent, *n); len(sent) == len(numbers) {
			cancel()
		}
		return nil
	})
	if cancel(); !slices.Equal(sent, numbers) {
		t.Errorf("it sent %v", sent)
	}
}
