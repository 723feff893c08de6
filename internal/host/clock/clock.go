// Package clock tells the time of day in a group of replicas, a minority of whose clocks may be
// wrong by any amount, and may jump at any moment.
//
// An earlier check cannot show that a reading is right, since a clock can jump between the check and the
// use. Instead a replica asks the others each time, and keeps the earliest and the latest of the readings of
// a majority. A majority includes a clock that is right, so the right time lies between the two (Marzullo
// and Owicki, "Maintaining the Time in a Distributed System", PODC 1983). Whoever uses such an interval
// takes the end that is safe for its purpose.
package clock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"
)

const (
	// Tolerance is how far apart two clocks may be and still agree. No promise depends on it: it
	// only bounds the width of an interval, and so the time that a run can lose to a poor clock.
	Tolerance = 500 * time.Millisecond
	// Patience is how long a replica waits for another's reading.
	Patience = 2 * time.Second
)

// ErrUnconfirmed means that no majority of the group agrees with a replica's clock.
var ErrUnconfirmed = errors.New("no majority of the group confirms this replica's clock")

// Interval contains a reading of a right clock, taken during the call that returned it. So that clock
// had reached Earliest by the end of the call, and had not passed Latest when the call began.
type Interval struct{ Earliest, Latest time.Time }

// Source returns the time, or an ErrUnconfirmed. It may wait for the network.
type Source func(context.Context) (Interval, error)

// Reply is another replica's answer to the question what time it is.
type Reply struct {
	Replica string
	// Time is zero if the replica did not answer.
	Time time.Time
	// Took is how long after the question the answer came.
	Took time.Duration
}

// Group is the clocks of a group, as one of its replicas reaches them.
type Group struct {
	// Own reads this replica's clock.
	Own func() time.Time
	// Ask asks each of the other replicas at once, and yields one reply for each, as they come, until the context ends.
	Ask func(context.Context) iter.Seq[Reply]
	// Size counts the replicas, this one included.
	Size int
}

// Now is a Source. It returns as soon as a majority agrees, so a slow replica delays nothing.
func (g Group) Now(ctx context.Context) (Interval, error) {
	own := g.Own().Round(0) // Without its monotonic part, which would hide a jump from comparisons.
	now, agreeing := Interval{own, own}, 1
	if g.Size == 1 {
		return now, nil
	}
	doubt := &Doubt{size: g.Size}
	for reply := range g.Ask(ctx) {
		if reply.Time.IsZero() {
			doubt.silent = append(doubt.silent, reply.Replica)
		} else if ahead := reply.aheadOf(own); ahead.Abs() > Tolerance {
			doubt.differing = append(doubt.differing, difference{reply.Replica, -ahead})
		} else {
			now = now.including(reply.Time)
			agreeing++
		}
		if agreeing > g.Size/2 {
			return now, nil
		}
	}
	return Interval{}, cmp.Or(ctx.Err(), error(doubt))
}

// aheadOf is the least by which the other clock is ahead of one that read `own` when it asked. The
// other was read at some unknown moment before its answer came.
func (r Reply) aheadOf(own time.Time) time.Duration {
	ahead := r.Time.Sub(own)
	return ahead - min(max(ahead, 0), r.Took, Patience)
}

func (i Interval) including(t time.Time) Interval {
	if t.Before(i.Earliest) {
		i.Earliest = t
	}
	if t.After(i.Latest) {
		i.Latest = t
	}
	return i
}

// Doubt is an ErrUnconfirmed that says what the other replicas answered.
type Doubt struct {
	size      int
	differing []difference
	silent    []string
}

// difference is how far the asking replica's clock is ahead of another's.
type difference struct {
	replica string
	ahead   time.Duration
}

func (d *Doubt) Unwrap() error { return ErrUnconfirmed }

// Disputed reports whether another clock disagrees. Otherwise too few replicas have answered.
func (d *Doubt) Disputed() bool { return len(d.differing) > 0 }

// Outvoted reports whether a majority disagrees. Short of that, the other clocks may be the wrong ones.
func (d *Doubt) Outvoted() bool { return len(d.differing) > d.size/2 }

// Ahead is how far this replica's clock is ahead of those that disagree: the median, or 0 if none does.
func (d *Doubt) Ahead() time.Duration {
	if !d.Disputed() {
		return 0
	}
	sorted := slices.SortedFunc(slices.Values(d.differing), func(a, b difference) int { return cmp.Compare(a.ahead, b.ahead) })
	return sorted[len(sorted)/2].ahead
}

func (d *Doubt) Error() string {
	var findings []string
	for _, other := range d.differing {
		direction := "ahead of"
		if other.ahead < 0 {
			direction = "behind"
		}
		findings = append(findings, fmt.Sprintf("it is %v %s the clock of %s", other.ahead.Abs().Round(100*time.Millisecond), direction, other.replica))
	}
	for _, replica := range d.silent {
		findings = append(findings, replica+" does not answer")
	}
	slices.Sort(findings)
	return fmt.Sprintf("%v: %s", ErrUnconfirmed, strings.Join(findings, ", and "))
}

// Alone is the Source of a group of one, which has no choice but to trust its clock.
func Alone(own func() time.Time) Source { return Group{Own: own, Size: 1}.Now }
