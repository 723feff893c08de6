package method

import (
	"math"
	"slices"
	"time"
)

// A sweep takes branch and price to a horizon that is too long for a proof. Each period's holes multiply the tree, but few of them
// depend on each other. So it searches one window of periods after another, and keeps the best agreement's flows outside that window.
// It proves nothing. journal/sweeps.md has the measurements.
type sweep struct {
	// Unavoidable is what had been proven before the first window.
	Unavoidable float64
	// Length is that of a window.
	Length int
	// Opened counts the windows of that length, and Fresh those that have been searched since the cheapest cost last fell, with the one in which it did.
	Opened, Fresh int
	// OpenedAt is the proof's round when the last was opened, and ToBeat that cost.
	OpenedAt int
	ToBeat   float64
	// Unsearched is the most that any of the fresh windows might still have gained when it was left.
	Unsearched float64
}

type sweepSettings struct {
	ProvenPeriods int `is:"10"`  // beyond which it takes the place of a proof
	Periods       int `is:"4"`   // of a window
	WidePeriods   int `is:"7"`   // of those that may follow
	RoundsAPeriod int `is:"50"`  // of a window, over all branches, after which the next is opened
	OpeningRounds int `is:"900"` // on the whole horizon, for a first agreement
	MostRows      int `is:"300"` // ends of ties times periods
	LeastCalls    int `is:"100"` // to the slowest area, for which there must be time
}

func (r *Run) tooLongToProve() bool { return r.Coupling.Periods > r.Settings.Sweep.ProvenPeriods }

// worthASweep leaves the last per cent to the moves. An area that has time for few calls is left to scouting, in which each serves all periods.
func (r *Run) worthASweep() bool {
	e, s := r.Equilibrium, r.Settings.Sweep
	if !r.tooLongToProve() || r.Coupling.Meshed() || !e.Converged || !e.Market.givesColumns(r, s.MostRows) || time.Duration(s.LeastCalls)*r.Budget.slowestCall() > r.Budget.spare() {
		return false
	}
	if r.Best == nil {
		return e.Proof == nil
	}
	return (e.Proof == nil || e.Proof.Sweep == nil) && r.doubtful()
}

// mostProofRounds lets the ordinary attempts take over soon if a long horizon's tree has led to no agreement.
func (r *Run) mostProofRounds() int {
	if r.tooLongToProve() && r.Best == nil {
		return r.Settings.Sweep.OpeningRounds
	}
	return r.Settings.Proof.MostRounds
}

// starts covers the horizon twice. The second pass is shifted by half a window, so that a start or a stop can be moved across any boundary.
func (s *sweep) starts(periods int) (starts []int) {
	for _, shift := range []int{0, s.Length / 2} {
		for from := shift; from < periods-shift; from += s.Length {
			if start := min(from, periods-s.Length); !slices.Contains(starts, start) {
				starts = append(starts, start)
			}
		}
	}
	return starts
}

// sweptEveryWindow reports whether each has had its turn since the last gain.
func (r *Run) sweptEveryWindow() bool {
	p := r.Equilibrium.Proof
	return p != nil && p.Sweep != nil && p.Sweep.Fresh >= len(p.Sweep.starts(r.Coupling.Periods))
}

// sweptThoroughly also asks that none ran out of rounds with much left to gain. Scouting may well find that, and a wider window would not.
func (r *Run) sweptThoroughly() bool {
	return r.sweptEveryWindow() && r.Equilibrium.Proof.Sweep.Unsearched <= max(r.goodEnoughGap(), r.Settings.Improve.DoubtfulGap*r.Equilibrium.ValueTraded)
}

// needsWiderWindows holds where a cheaper schedule may differ in many periods in a row. A tie's ramp makes each flow depend on the last,
// but beside a slow area that alone is not worth their minutes.
func (r *Run) needsWiderWindows() bool {
	return r.gapIsGross() || r.doubtful() && slices.ContainsFunc(r.Coupling.Ties, hasRamp) && !r.Budget.anySlow()
}

// windowIsOver also holds for the whole horizon, which is searched only until there is an agreement.
func (p *proof) windowIsOver(r *Run) bool {
	if !r.tooLongToProve() || r.Best == nil || r.sweptEveryWindow() {
		return false
	}
	return p.Sweep == nil || len(p.Tree.Nodes) == 0 || p.Rounds-p.Sweep.OpenedAt >= p.Sweep.Length*r.Settings.Sweep.RoundsAPeriod
}

// nextWindow leaves the tree empty if every window has been searched.
func (p *proof) nextWindow(r *Run) {
	s, settings := p.Sweep, r.Settings.Sweep
	_, estimate := p.Tree.Lowest()
	switch {
	case s == nil:
		s = &sweep{Unavoidable: p.unavoidable(), Length: settings.Periods, ToBeat: math.Inf(1)}
		p.Sweep, p.Incomplete = s, true
	case p.Cheapest < s.ToBeat-r.proofTolerance():
		s.Fresh, s.ToBeat, s.Unsearched = 1, p.Cheapest, p.Cheapest-estimate
	default:
		s.Fresh, s.Unsearched = s.Fresh+1, max(s.Unsearched, p.Cheapest-estimate)
	}
	if r.sweptThoroughly() && s.Length < settings.WidePeriods && r.needsWiderWindows() {
		s.Length, s.Opened, s.Fresh = settings.WidePeriods, 0, 0
	}
	if p.Tree.Nodes = nil; !r.sweptEveryWindow() {
		starts := s.starts(r.Coupling.Periods)
		from := starts[s.Opened%len(starts)]
		s.Opened, s.OpenedAt = s.Opened+1, p.Rounds
		p.Tree.Confine(r.Coupling, r.Best.FlowsMW, r.Best.MismatchMW, from, from+s.Length)
	}
}

func triesACandidate(b *branch) bool {
	s, proves := b.Stage.(*proving)
	return proves && s.Candidate != nil
}
