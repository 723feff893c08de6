package admm

import "time"

const (
	// An area is slow if it takes this many times as long as the median one, and at least so long.
	slowFactor = 5
	slowFloor  = 3 * time.Second
	// The others play at most this many rounds against a slow area's last curve, and then wait.
	mostStaleness = 10
)

// A pace holds how long an area's last two answers took.
type pace struct {
	Latest, Previous time.Duration
}

func (p *pace) record(took time.Duration) { p.Latest, p.Previous = took, p.Latest }

// usual discounts a single long answer, such as a cold start or one that met a failover.
func (p pace) usual() time.Duration { return min(p.Latest, p.Previous) }

func (r *Run) setClock(left time.Duration) {
	r.Left, r.Span = left, max(r.Span, left)
	for _, a := range r.Areas {
		if a.Open != nil && a.Open.Left == 0 {
			a.Open.Left = left
		}
	}
}

// slow reports whether the area has been, or is now being, too slow to wait for in every round.
func (r *Run) slow(a *area) bool {
	taken := a.Pace.usual()
	if a.Open != nil && a.Open.Left != 0 {
		taken = max(taken, a.Open.Left-r.Left)
	}
	return r.tooLong(taken)
}

func (r *Run) tooLong(taken time.Duration) bool {
	if taken <= slowFloor {
		return false
	}
	paces := make([]time.Duration, len(r.Areas))
	for i, a := range r.Areas {
		paces[i] = a.Pace.Latest
		if a.Solves == 0 {
			paces[i] = taken
		}
	}
	return taken > slowFactor*median(paces)
}

// tooStale reports whether the others must now wait for a slow area.
func (r *Run) tooStale() bool {
	if r.every(idle) {
		r.Staleness = 0
	}
	return r.Staleness >= mostStaleness
}

// lagging reports whether the area has been slow twice running, so that the run plans around it.
func (r *Run) lagging(a *area) bool { return r.tooLong(a.Pace.usual()) }

// spare is the time left, less the slack kept for publication and for a failover.
func (r *Run) spare() time.Duration { return r.Left - r.Span/10 }

// roundTime is what a round takes among the areas that are waited for.
func (r *Run) roundTime() time.Duration {
	longest := time.Millisecond
	for _, a := range r.Areas {
		if !r.lagging(a) {
			longest = max(longest, a.Pace.usual())
		}
	}
	return longest
}

func (r *Run) affordableRounds() int { return int(r.spare() / r.roundTime()) }

// hurried reports whether pricing must end now for the later stages to fit before the deadline. The
// slowest area needs calls to finish this round, to bound and to commit; then it confirms while the
// others commit and settle.
func (r *Run) hurried() bool {
	const laterRounds = 60
	var slowest time.Duration
	for _, a := range r.Areas {
		slowest = max(slowest, a.Pace.usual())
	}
	return r.spare() < 3*slowest+max(3*slowest, laterRounds*r.roundTime())
}
