package clock_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline/internal/host/clock"
)

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

const silent = time.Duration(1)

// group has clocks that are so far ahead of noon. The first is the asking replica's.
func group(ahead []time.Duration) clock.Group {
	return clock.Group{
		Size: len(ahead), Own: func() time.Time { return noon.Add(ahead[0]) },
		Ask: func(context.Context) iter.Seq[clock.Reply] {
			var replies []clock.Reply
			for i, other := range ahead[1:] {
				replies = append(replies, clock.Reply{Replica: fmt.Sprint("replica-", i+1)})
				if other != silent {
					replies[i].Time = noon.Add(other)
				}
			}
			return slices.Values(replies)
		},
	}
}

func TestAnIntervalContainsTheRightTimeWhateverAMinorityReads(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 10_000 {
		ahead := make([]time.Duration, 3+2*random.IntN(2))
		for _, wrong := range random.Perm(len(ahead))[:len(ahead)/2] {
			ahead[wrong] = time.Duration(random.NormFloat64() * float64(clock.Tolerance))
		}
		now, err := group(ahead).Now(t.Context())
		if err == nil && (now.Earliest.After(noon) || now.Latest.Before(noon)) || err != nil && ahead[0] == 0 {
			t.Fatalf("clocks that are %v ahead give %v, %v", ahead, now, err)
		}
	}
}

func TestADoubtSaysWhatTheOthersAnswered(t *testing.T) {
	for want, ahead := range map[string][]time.Duration{
		"it is 20m0s ahead of the clock of replica-1, and it is 20m0s ahead of the clock of replica-2": {20 * time.Minute, 0, 0},
		"it is 5s behind the clock of replica-1, and replica-2 does not answer":                        {0, 5 * time.Second, silent},
	} {
		if _, err := group(ahead).Now(t.Context()); !errors.Is(err, clock.ErrUnconfirmed) || !strings.HasSuffix(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestASlowAnswerIsNotTakenForAWrongClock(t *testing.T) {
	slow := group([]time.Duration{0, 0, 0})
	slow.Ask = func(context.Context) iter.Seq[clock.Reply] {
		return slices.Values([]clock.Reply{{Time: noon.Add(time.Second), Took: time.Second}, {}})
	}
	if now, err := slow.Now(t.Context()); err != nil || !now.Earliest.Equal(noon) || !now.Latest.Equal(noon.Add(time.Second)) {
		t.Errorf("got %v, %v", now, err)
	}
}

func TestAWatchHoldsADisputeUntilAMajorityAgrees(t *testing.T) {
	ahead := make([]time.Duration, 3)
	watch := clock.NewWatch(group(ahead), slog.New(slog.DiscardHandler))
	for i, step := range []struct {
		ahead                 []time.Duration
		disputed, unconfirmed bool
	}{
		{[]time.Duration{0, time.Hour, 0}, false, false},
		{[]time.Duration{time.Hour, 0, 0}, true, true},
		{[]time.Duration{time.Hour, silent, silent}, true, true},
		{[]time.Duration{0, 0, silent}, false, false},
		{[]time.Duration{0, time.Hour, silent}, true, true},
		{[]time.Duration{0, time.Hour, 0}, false, false},
		{[]time.Duration{0, silent, silent}, false, false},
		{[]time.Duration{0, silent, silent}, false, false},
		{[]time.Duration{0, silent, silent}, false, true},
	} {
		copy(ahead, step.ahead)
		watch.Check(t.Context())
		if (watch.Disputed() != nil) != step.disputed || (watch.Unconfirmed() != nil) != step.unconfirmed || !watch.BestGuess().Equal(noon) {
			t.Errorf("step %d: disputed: %v; unconfirmed: %v; at %v", i, watch.Disputed(), watch.Unconfirmed(), watch.BestGuess())
		}
	}
}
