package method

import (
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// A budget knows how much time is left and how long each area's calls take. Every decision that
// depends on the clock is one of its methods.
type budget struct {
	settings *Settings
	// Left and Span are the time until the deadline: now, and when the run was first told.
	Left, Span time.Duration
	Paces      []pace
}

// A pace is what has been observed of one area's calls.
type pace struct {
	Answers uint32
	// Last is how long its last call took. Counted is what its last two count for.
	Last    time.Duration
	Counted [2]time.Duration
}

// usual discounts a single long call, such as a cold start or one that met a failover.
func (p pace) usual() time.Duration { return min(p.Counted[0], p.Counted[1]) }

func (b *budget) setClock(left time.Duration) { b.Left, b.Span = left, max(b.Span, left) }

// record takes note of an answer. A search among unit commitments is many solves, and takes no less
// for being asked in fewer calls. So a brief one is not held against the area.
func (b *budget) record(area int, task *pb.Task, took time.Duration) {
	p := &b.Paces[area]
	p.Answers, p.Last = p.Answers+1, took
	if searches(task) && took <= b.settings.SlowAreas.BriefCall {
		took = min(took, p.usual())
	}
	p.Counted = [2]time.Duration{took, p.Counted[0]}
}

// slow reports whether the run must plan round an area, because its last two calls were both long.
func (b *budget) slow(area int) bool {
	s, usual := b.settings.SlowAreas, b.Paces[area].usual()
	affordable := min(b.Span/time.Duration(s.CallsToNegotiate), max(b.spare(), 0)/time.Duration(s.CallsToEnd))
	return usual > affordable || b.holdsOthersUp(usual)
}

func (b *budget) anySlow() bool {
	for area := range b.Paces {
		if b.slow(area) {
			return true
		}
	}
	return false
}

// holdsOthersUp reports whether a call that takes so long is far slower than most areas' are.
func (b *budget) holdsOthersUp(taken time.Duration) bool {
	s := b.settings.SlowAreas
	if taken <= min(s.BriefCall, b.Span/time.Duration(s.BriefCallsInRun)) {
		return false
	}
	last := make([]time.Duration, len(b.Paces))
	for i, p := range b.Paces {
		if last[i] = p.Last; p.Answers == 0 {
			last[i] = taken
		}
	}
	return taken > time.Duration(s.Factor)*median(last)
}

func (b *budget) share(share float64) time.Duration { return time.Duration(share * float64(b.Span)) }

func (b *budget) elapsed() time.Duration { return b.Span - b.Left }

// spare is the time left, less the reserve.
func (b *budget) spare() time.Duration { return b.Left - b.share(b.settings.Time.Reserve) }

// late reports whether the run must now do without what it can.
func (b *budget) late() bool { return b.elapsed() > b.share(b.settings.Time.Late) }

// mustPublish reports whether a run that has an agreement must stop looking for a better one.
func (b *budget) mustPublish() bool { return b.spare() < b.share(b.settings.Time.Reserve) }

// hurried reports whether pricing must end now, for the later stages to fit before the deadline.
func (b *budget) hurried() bool {
	s := b.settings.Time
	slowest := slices.MaxFunc(b.Paces, func(p, q pace) int { return int(p.usual() - q.usual()) }).usual()
	return b.spare() < time.Duration(s.LaterCalls)*slowest+min(time.Duration(s.LaterRounds)*b.roundTime(), b.Span/2)
}

// roundTime is what a round takes among the areas that are waited for.
func (b *budget) roundTime() time.Duration {
	longest := time.Millisecond
	for area, p := range b.Paces {
		if !b.slow(area) {
			longest = max(longest, p.usual())
		}
	}
	return longest
}

func (b *budget) affordableRounds() int { return int(b.spare() / b.roundTime()) }

// searchSeconds limits a search so that an orderly end still fits after it. It is 0 if any would do.
func (b *budget) searchSeconds(area int) float64 {
	s := b.settings.Time
	allowed := max(b.spare()/time.Duration(s.SearchesToEnd), b.Paces[area].usual(), time.Millisecond)
	if allowed >= s.AmpleSearch {
		return 0
	}
	return allowed.Seconds()
}

// median returns the lower middle value, or zero if there is none.
func median[T ~float64 | ~int64](values []T) T {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}
