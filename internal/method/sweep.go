package method

import (
	"slices"
	"time"

	"tieline/internal/method/table"
)

// A sweep takes branch and price to a horizon that is too long for a proof. Each period's holes multiply the tree, but few of them
// depend on each other. So it searches one window of periods after another, and keeps the best agreement's flows outside that window.
// It proves nothing. journal/sweeps.md and journal/what-a-window-spends.md have the measurements.
type sweep struct {
	// Unavoidable is what had been proven before the first window.
	Unavoidable float64
	// Length is that of a window.
	Length int
	// Waiting has the windows that are yet to be searched with the best flows. The first is open.
	Waiting []window
	// OpenedAt is the proof's round when that was opened, and ToBeat the cheapest cost when it last fell clearly.
	OpenedAt int
	ToBeat   float64
}

// A window has so many rounds, over all branches, before the next has its turn.
type window struct{ From, Rounds int }

type sweepSettings struct {
	ProvenPeriods int `is:"10"`  // beyond which it takes the place of a proof
	Periods       int `is:"4"`   // of a window
	WidePeriods   int `is:"7"`   // of those that may follow
	RoundsAPeriod int `is:"50"`  // of a window, in its first turn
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

// everyWindow lists them from the one that follows some start, which comes last.
func (s *sweep) everyWindow(r *Run, after int) []window {
	starts := s.starts(r.Coupling.Periods)
	next := slices.Index(starts, after) + 1
	return table.Each(slices.Concat(starts[next:], starts[:next]), func(from int) window {
		return window{from, s.Length * r.Settings.Sweep.RoundsAPeriod}
	})
}

// swept reports whether each window has been searched since the last gain, and none was left with much to gain.
func (r *Run) swept() bool {
	p := r.Equilibrium.Proof
	return p != nil && p.Sweep != nil && len(p.Sweep.Waiting) == 0
}

// needsWiderWindows holds where a cheaper schedule may differ in many periods in a row. A tie's ramp makes each flow depend on the last,
// but beside a slow area that alone is not worth their minutes.
func (r *Run) needsWiderWindows() bool {
	return r.gapIsGross() || r.doubtful() && slices.ContainsFunc(r.Coupling.Ties, hasRamp) && !r.Budget.anySlow()
}

// windowIsOver also holds for the whole horizon, which is searched only until there is an agreement.
func (p *proof) windowIsOver(r *Run) bool {
	if !r.tooLongToProve() || r.Best == nil || r.swept() {
		return false
	}
	return p.Sweep == nil || len(p.Tree.Nodes) == 0 || p.Rounds-p.Sweep.OpenedAt >= p.Sweep.Waiting[0].Rounds
}

// nextWindow leaves the tree empty if every window has been searched.
func (p *proof) nextWindow(r *Run) {
	if settings := r.Settings.Sweep; p.Sweep == nil {
		p.Sweep, p.Incomplete = &sweep{Unavoidable: p.unavoidable(), Length: settings.Periods, ToBeat: p.Cheapest}, true
		p.Sweep.Waiting = p.Sweep.everyWindow(r, -1)
	} else if p.leaveWindow(r); r.swept() && p.Sweep.Length < settings.WidePeriods && r.needsWiderWindows() {
		p.Sweep.Length = settings.WidePeriods
		p.Sweep.Waiting = p.Sweep.everyWindow(r, -1)
	}
	if p.Tree.Nodes = nil; !r.swept() {
		from := p.Sweep.Waiting[0].From
		p.Sweep.OpenedAt = p.Rounds
		p.Tree.Confine(r.Coupling, r.Best.FlowsMW, r.Best.MismatchMW, from, from+p.Sweep.Length)
	}
}

// leaveWindow gives all the others another turn after a gain. One that has run out of rounds with much left to gain has another
// itself, and twice as many: to count its rounds measures effort, and not quality.
func (p *proof) leaveWindow(r *Run) {
	s, left := p.Sweep, p.Sweep.Waiting[0]
	if s.Waiting = s.Waiting[1:]; p.Cheapest < s.ToBeat-r.proofTolerance() {
		all := s.everyWindow(r, left.From)
		s.Waiting, s.ToBeat = all[:len(all)-1], p.Cheapest
	}
	if _, estimate := p.Tree.Lowest(); len(p.Tree.Nodes) > 0 && p.Cheapest-estimate > r.doubtfulGap() {
		s.Waiting = append(s.Waiting, window{left.From, 2 * left.Rounds})
	}
}

func triesACandidate(b *branch) bool {
	s, proves := b.Stage.(*proving)
	return proves && s.Candidate != nil
}
