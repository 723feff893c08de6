package clock

import (
	"context"
	"slices"
	"sync"
	"time"
)

// The pauses between two comparisons, once a Keeper has known the time and until then.
const keepInterval, seekInterval = 5 * time.Second, 250 * time.Millisecond

// Keeper tells the time of day without waiting, even if this replica's own clock is the wrong one. It carries its group's
// time on by measuring intervals. That also settles which of two clocks is right, once the third is down.
type Keeper struct {
	group Group

	mu sync.Mutex
	// time is the last finding, made at the monotonic reading `at`. That is zero until there is one.
	time Interval
	at   time.Time
	// known says that the clocks have settled the time at least once.
	known bool
}

// NewKeeper returns one that has only this replica's clock until it is Run.
func NewKeeper(group Group) *Keeper { return &Keeper{group: group} }

// Run compares the clocks until the context ends.
func (k *Keeper) Run(ctx context.Context) {
	for ctx.Err() == nil {
		pause := seekInterval
		if k.Compare(ctx); k.isKnown() {
			pause = keepInterval
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// Now is a single time, unless the clocks that answer have disagreed ever since this replica started.
func (k *Keeper) Now() Interval {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.at.IsZero() {
		own := k.group.Own().Round(0)
		return Interval{own, own}
	}
	return k.time.add(time.Since(k.at))
}

// Await is Now for a caller that can wait for a comparison, in case this replica has only just started.
func (k *Keeper) Await(ctx context.Context) Interval {
	if !k.isKnown() {
		k.Compare(ctx)
	}
	return k.Now()
}

// Compare asks the other replicas once. It changes nothing unless a majority answers.
func (k *Keeper) Compare(ctx context.Context) {
	at := time.Now()
	found, answered := k.group.bounds(ctx)
	k.mu.Lock()
	defer k.mu.Unlock()
	if !answered {
		return
	}
	if expected := k.time.Latest.Add(at.Sub(k.at)); k.known && expected.Sub(found.Earliest) < found.Latest.Sub(expected) {
		found.Latest = found.Earliest
	}
	if k.known = k.known || found.Width() <= Tolerance; k.known {
		found.Earliest = found.Latest
	}
	k.time, k.at = found, at
}

func (k *Keeper) isKnown() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.known
}

// bounds says when the call began, if a majority answers and whichever minority is wrong. Three clocks of three give
// their median, and two give themselves.
func (g Group) bounds(ctx context.Context) (found Interval, answered bool) {
	own, ahead, minority := g.Own().Round(0), []time.Duration{0}, (g.Size-1)/2
	if g.Size == 1 {
		return Interval{own, own}, true
	}
	for reply := range g.Ask(ctx) {
		if !reply.Time.IsZero() {
			ahead = append(ahead, reply.aheadOf(own))
		}
		if slices.Sort(ahead); len(ahead) > minority {
			low := own.Add(ahead[len(ahead)-1-minority])
			found, answered = Interval{low, low}.including(own.Add(ahead[minority])), len(ahead) > g.Size/2
		}
		if answered && found.Width() <= Tolerance {
			break
		}
	}
	return found, answered
}

// Width is how uncertain the time is.
func (i Interval) Width() time.Duration { return i.Latest.Sub(i.Earliest) }

func (i Interval) add(d time.Duration) Interval { return Interval{i.Earliest.Add(d), i.Latest.Add(d)} }
