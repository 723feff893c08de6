package method

import (
	"math"
	"math/rand/v2"

	"tieline/internal/method/table"
)

// ADMM never quite arrives, and the unit commitments may not fit together at all. So the confirm stage
// is a feasibility pump (Fischetti, Glover and Lodi 2005) under an exact penalty: an area misses a
// target only if meeting it would cost more than a premium, after trying other unit commitments. Each
// flow then moves to the end that missed, and wherever a period stays open the premium rises, until
// some area finds it worth closing the gap. journal/pump.md has the measurements.
type pump struct {
	// Misses counts, for each period, the rounds that it has been open.
	Misses []int
	// LeastMisses counts for every period's premium. A store lets an area move a miss to a fresh period in each round, where
	// the premium would otherwise start low again.
	LeastMisses int
	// Pushes counts, for each tie and period, the rounds in which its two ends together exported
	// more than nothing, less those in which they exported less.
	Pushes table.Table
	// Fewest is the fewest periods that were open after any round, and NarrowedAt that round.
	Fewest, NarrowedAt int
	// HeldUntil is the last round in which the flows at a pinned area's ties follow only that area.
	HeldUntil int
	// Astray has the periods that were too far from the loop law at the last move. FullLines counts, by area and
	// period, the misses on a network's ties.
	Astray    []bool
	FullLines table.Table
	// Walls is nil unless several engines confirm together.
	Walls walls
}

func startPump(b *branch) pump {
	m, c := b.Market, b.run.Coupling
	p := pump{
		Misses: make([]int, c.Periods), Pushes: table.Zeros(len(c.Ties), c.Periods),
		Fewest: c.Periods + 1, HeldUntil: b.run.Settings.SlowAreas.HeldRounds,
		Astray: make([]bool, c.Periods), FullLines: table.Zeros(len(m.Areas), c.Periods),
	}
	if !c.Meshed() && len(c.Ties) > 0 && len(m.chosen(dearEngine)) > 1 && !b.Attempt.Relieved {
		p.Walls = make(walls, c.Periods)
	}
	p.moveFlows(b, func(k, t int) float64 {
		return m.shiftToEndMW(k, t, func(a *area) bool { return a.Confirmed && (a.Pinned || c.Ties[k].Market) })
	})
	return p
}

// stroke moves the flows after a round that left some periods open.
func (p *pump) stroke(b *branch) {
	m := b.Market
	mismatchesMW := m.mismatchesMW()
	random := rand.New(rand.NewPCG(uint64(b.Round), uint64(b.Number)))
	p.countMisses(b, mismatchesMW)
	if p.shares(b, mismatchesMW) {
		sharedMW := p.sharedMW(m)
		p.HeldUntil = b.StageRounds + b.run.Settings.SlowAreas.HeldRounds
		p.moveFlows(b, func(k, t int) float64 { return sharedMW[k][t] - m.FlowsMW[k][t] })
		return
	}
	// Areas follow a long jump at any cost, and keep the units that it took. So the first attempt takes short ones
	// for as long as it keeps closing periods, which among many areas is far longer than among few.
	gentle := b.Attempt.Number == 0 && b.StageRounds <= p.NarrowedAt+b.run.Settings.Confirm.Patience && !b.run.Budget.roundsAreLong() && m.every(called)
	p.moveFlows(b, func(k, t int) float64 {
		if from, to := m.ends(k); b.StageRounds <= p.HeldUntil && (pinned(from) || pinned(to)) {
			return m.shiftToEndMW(k, t, pinned)
		}
		mismatchMW, mostMW := math.Abs(mismatchesMW[k][t]), math.Inf(1)
		if gentle {
			mostMW = 2 * mismatchMW
		}
		return m.shiftToEndMW(k, t, func(*area) bool { return true }) + table.Clamp(p.jumpMW(m, k, t, mismatchMW, random), -mostMW, mostMW)
	})
	m.setFlows(m.withoutLoops(func(a *area) bool { return !a.Pinned && !holding(b) }))
}

func (p *pump) countMisses(b *branch, mismatchesMW table.Table) {
	open, moved := 0, false
	for t := range p.Misses {
		missed := b.Market.shortIn(t) || p.Astray[t]
		for i, a := range b.Market.Areas {
			if b.Market.mindsLoopFlows(a) && !a.meets(a.Ties, t) {
				p.FullLines[i][t]++
			}
		}
		for k, row := range mismatchesMW {
			if math.Abs(row[t]) > exactMW {
				missed = true
				p.Pushes[k][t] += math.Copysign(1, row[t])
			}
		}
		if missed {
			moved = moved || p.Misses[t] == 0
			p.Misses[t]++
			open++
		}
	}
	if moved && b.StageRounds >= b.run.Settings.Confirm.RoundsPerTry {
		p.LeastMisses = min(p.LeastMisses+2, b.StageRounds-2)
	}
	if open < p.Fewest {
		p.Fewest, p.NarrowedAt = open, b.StageRounds
	}
}

// rises counts the times that a period's premium has grown. A mismatch moves on by one area a round. Among many it must
// have the time to find one with room, before another starts a very dear unit for its last MW.
func (p *pump) rises(a *area, t, areas int) float64 {
	const quickRises, areasARise = 4, 12
	misses := max(p.Misses[t], p.LeastMisses)
	if a.shortIn(t) { // Nobody else can cure that, and its price follows the premium.
		return float64(misses)
	}
	return min(float64(misses), quickRises+float64(max(misses-quickRises, 0)*areasARise)/float64(areas))
}

func (p *pump) inVain(b *branch) bool {
	s := b.run.Settings.Confirm
	if holding(b) {
		return holdingInVain(b)
	}
	return b.StageRounds > s.Patience+s.RoundsPerTry*p.NarrowedAt || b.run.Best != nil && b.StageRounds > s.StrictRounds
}

// jumpMW goes either way, by at least the mismatch. Its size grows with each jump, to the tie's range.
// Between networks on a loop it mostly overloads their lines, so there it comes later. Nothing else takes a target across a unit's minimum.
func (p *pump) jumpMW(m *market, k, t int, mismatchMW float64, random *rand.Rand) float64 {
	s, tie := m.settings.Confirm, m.coupling.Ties[k]
	from, to := m.ends(k)
	late := p.Misses[t] - s.RoundsBeforeJumps
	if late < 0 || late%s.RoundsPerTry != 0 || mismatchMW <= exactMW || m.steers(from) && m.steers(to) && late < 2*s.RoundsPerTry {
		return 0
	}
	largest := min(math.Exp2(float64(2+late)), (tie.HighMW[t]-tie.LowMW[t])/mismatchMW)
	return math.Copysign(mismatchMW*math.Pow(largest, random.Float64()), random.NormFloat64())
}

// shiftToEndMW takes a flow to the end that is further from it, of those that count.
func (m *market) shiftToEndMW(k, t int, counts func(*area) bool) float64 {
	shiftMW := 0.0
	for _, side := range m.coupling.Ties[k].Sides {
		a := m.Areas[side.Area]
		if offMW := a.Ends[side.End].Sign * a.offTargetMW(side.End, t); counts(a) && math.Abs(offMW) > math.Abs(shiftMW) {
			shiftMW = offMW
		}
	}
	return shiftMW
}

// moveFlows shifts the flows as far as the ties allow, and the areas' targets with them.
func (p *pump) moveFlows(b *branch, shiftMW func(k, t int) float64) {
	m := b.Market
	wantedMW := m.FlowsMW.Map(func(k, t int) float64 { return m.FlowsMW[k][t] + shiftMW(k, t) })
	m.setFlows(m.coupling.ProjectSparing(wantedMW, func(i, t int) bool {
		a := m.Areas[i]
		return a.Confirmed && (a.Pinned && b.StageRounds <= p.HeldUntil || !a.meets(len(a.Ends), t))
	}))
	if m.coupling.Meshed() {
		p.reroute(b)
	}
	for _, a := range m.Areas {
		// A slow area whose targets have left its plan is presumed to meet them, until it is next called.
		if a.Pinned && !(a.Confirmed && a.within(toleratedMW/2)) {
			a.Confirmed, a.Latest.ExportsMW = false, a.Terms.ExportsMW
		}
	}
}
