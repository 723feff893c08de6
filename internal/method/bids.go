package method

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// Walls that leave no room call for other units. Every area that has a wall in a conflict is asked for an alternative that
// goes some way beyond it, and the cheapest that together make room are taken. The other areas keep their units.

// bidding is closing's record of that.
type bidding struct {
	// Open says that the areas are answering, and Bids has their answers.
	Open bool
	Bids []alternative
	// Rounds counts those of bids, and Last is the stage's round that was the latest of them.
	Rounds, Last int
	// Rises counts, for each period, the rounds whose bids have left much of its conflict. Vain counts those in a row that have left most of all.
	Rises []int
	Vain  int
	// LeastOffer makes the whole lack worth a negligible share of the trade, since its last MW do not merit a round each.
	LeastOffer float64
}

// worthBidding waits until conflicts are a good part of what the areas miss. Before that, many walls are yet unknown.
func (c *closing) worthBidding(b *branch, missedMW float64) bool {
	const firstRound = 3
	shares := []float64{0.5, 0.3, 0.15, 0} // by the rounds since the last bids
	share := shares[min(max(b.StageRounds-c.Bidding.Last-1, 0), len(shares)-1)]
	return b.StageRounds >= firstRound && lackMW(c.Conflicts, -1, nil) > share*missedMW
}

// lackMW adds up the conflicts that bear on a period, or with -1 all of them.
func lackMW(conflicts []conflict, t int, periods [][]bool) (sum float64) {
	for n, k := range conflicts {
		if t < 0 || periods[n][t] {
			sum += k.MW
		}
	}
	return sum
}

// offer is the most that is paid for a MW of room.
func (d *bidding) offer(b *branch, spikes []float64, t int) float64 {
	s := b.run.Settings.Close
	return max((s.Offer*b.Market.TypicalPrice+2*spikes[t])*math.Pow(s.OfferGrowth, float64(d.Rises[t])), d.LeastOffer)
}

// askForBids reports whether it has opened a round.
func (c *closing) askForBids(b *branch) bool {
	const touchingMW = 0.5
	m, d := b.Market, &c.Bidding
	walled := make([]int, len(d.Rises))
	for _, w := range c.Walls {
		for t := w.First; t < w.end() && !w.Hint && w.along(m.Areas[w.Area].Terms.ExportsMW) > w.MostMW-touchingMW; t++ {
			walled[t]++
		}
	}
	d.Rounds++
	d.LeastOffer = m.settings.Confirm.NegligibleShare * b.run.Equilibrium.ValueTraded / (lackMW(c.Conflicts, -1, nil) + m.settings.Close.SpareMW)
	b.askOnly(func(a *area) bool { return b.run.givesAlternatives(a) && !a.short() }, func(a *area) *pb.Task { return c.bidTask(b, a, walled) })
	if d.Open, d.Last = len(b.Calls) > 0, b.StageRounds; !d.Open {
		d.Vain++
	}
	return d.Open
}

// bidTask moves the area's targets through its walls. A large unit changes its exports in many other periods too, and that is
// dear only in those in which many areas are walled in.
func (c *closing) bidTask(b *branch, a *area, walled []int) *pb.Task {
	m, s, d := b.Market, b.run.Settings.Close, &c.Bidding
	targetsMW := table.Table(table.Each(a.Latest.ExportsMW, slices.Clone))
	for n, k := range c.Conflicts {
		for i, row := range c.stepThrough(b, a, k, a.Index+n+d.Rounds) {
			floats.Add(targetsMW[i], row)
		}
	}
	stepsMW := targetsMW.Minus(a.Latest.ExportsMW)
	if stepsMW.Largest() == 0 {
		return nil
	}
	multipliers, spikes := calmPrices(b, a)
	premiums := multipliers.Map(func(_, t int) float64 {
		switch {
		case stepsMW.Exceeds(t, exactMW) || b.run.isSpike(spikes[t]):
			return d.offer(b, spikes, t)
		case 4*walled[t] > len(m.Areas):
			return s.TightPremium * m.TypicalPrice
		}
		return s.LoosePremium * (m.TypicalPrice + spikes[t] + math.Abs(multipliers[0][t]))
	})
	for i, end := range a.Ends {
		for t, mw := range targetsMW[i] {
			targetsMW[i][t] = end.Sign * table.Clamp(end.Sign*mw, m.coupling.Ties[end.Tie].LowMW[t], m.coupling.Ties[end.Tie].HighMW[t])
		}
	}
	task := b.confirmTask(a, &pb.ConfirmTask{
		TargetsMw: targetsMW.Flatten(), Multipliers: multipliers.Flatten(), Premiums: premiums.Flatten(),
		Bid: true, MarginPeriods: 2 << d.Vain, Seed: uint32(d.Vain), Thorough: d.Vain > 2,
	})
	task.ExpectedResidual = new(0.0)
	return task
}

// stepThrough is the least change of an area's exports that would end a conflict, or nil. Where many areas could do that, they are
// asked in turn for different shares of it, since small changes are often the cheapest.
func (c *closing) stepThrough(b *branch, a *area, k conflict, turn int) table.Table {
	const leastPull, fewWalls = 0.1, 4
	s := b.run.Settings.Close
	direction, wantedMW := table.Zeros(len(a.Ends), len(c.Misses)), k.MW
	if len(k.Walls) >= fewWalls {
		wantedMW *= s.Shares[turn%len(s.Shares)]
	}
	for n, w := range k.Walls {
		if w.Area == a.Index {
			wantedMW += k.Shares[n] * (w.MostMW - w.along(a.Latest.ExportsMW))
			for i, row := range w.Normal {
				floats.AddScaled(direction[i][w.First:w.end()], k.Shares[n], row)
			}
		}
	}
	if direction.Largest() < leastPull {
		return nil
	}
	length := (wantedMW + s.SpareMW) / max(direction.Dot(direction), 2*leastPull)
	return direction.Map(func(i, t int) float64 {
		if direction.Exceeds(t, leastPull/2) {
			return length * direction[i][t]
		}
		return 0
	})
}

// learn takes a copy of the area. A bid costs what it adds to the area's own cost, and the premium on any change that was not asked for.
func (d *bidding) learn(b *branch, a *area, task *pb.ConfirmTask, answer *pb.Answer) {
	if answer.GetStatus() != pb.Answer_STATUS_SOLVED || slices.Contains(answer.GetShortfall(), true) {
		return
	}
	read := func(values []float64) table.Table { return table.Unflatten(values, len(a.Ends), len(d.Rises)) }
	askedMW, movedMW := read(task.GetTargetsMw()).Minus(a.Latest.ExportsMW), read(answer.GetExportsMw()).Minus(a.Latest.ExportsMW)
	cost := answer.GetResidualChange() + read(task.GetMultipliers()).Minus(a.BoundMultipliers).Dot(movedMW)
	for t := range d.Rises {
		if !askedMW.Exceeds(t, exactMW) {
			cost += task.GetPremiums()[t] * floats.Norm(movedMW.Column(t), 1)
		}
	}
	a.Latest.ExportsMW, a.Confirmed = read(answer.GetExportsMw()), false
	nuisance := b.run.Settings.Close.ChangeShare * b.run.Equilibrium.ValueTraded / float64(len(b.Market.Areas))
	d.Bids = append(d.Bids, alternative{a, max(cost, 0) + nuisance})
}

// award takes the cheapest bids, and clears again. The walls that are yet unknown will need more room, so some to spare is worth a little.
func (c *closing) award(b *branch) {
	m, s, d, before := b.Market, b.run.Settings.Close, &c.Bidding, c.Conflicts
	var needs []need
	for _, k := range before {
		reliefMW, worth := table.Each(d.Bids, func(bid alternative) float64 { return k.beyondMW(bid.Area) }), 0.0
		for n, w := range k.Walls {
			_, spikes := calmPrices(b, m.Areas[w.Area])
			for t := w.First; t < w.end(); t++ {
				worth = max(worth, k.Shares[n]*floats.Norm(w.Normal.Column(t-w.First), math.Inf(1))*d.offer(b, spikes, t))
			}
		}
		needs = append(needs, need{k.MW + s.SpareMW/2, worth, 0, reliefMW}, need{2*k.MW + 3*s.SpareMW, s.SparePrice * m.TypicalPrice, 0, reliefMW})
	}
	for _, n := range cheapestChoice(d.Bids, needs) {
		a := d.Bids[n].Area
		m.Areas[a.Index], c.Walls = a, slices.DeleteFunc(c.Walls, func(w wall) bool { return w.Area == a.Index && w.Hint })
		c.moveWalls(a)
	}
	d.Open, d.Bids = false, nil
	c.clear(b)
	d.noteOutcome(before, c.Conflicts)
}

func (d *bidding) noteOutcome(before, after []conflict) {
	const risingShare, vainShare = 0.4, 0.7
	periods := func(k conflict) []bool { return k.periods(len(d.Rises)) }
	inBefore, inAfter := table.Each(before, periods), table.Each(after, periods)
	lasts := func(t int, share float64) bool {
		return lackMW(before, t, inBefore) > 0 && lackMW(after, t, inAfter) > share*lackMW(before, t, inBefore)
	}
	for t := range d.Rises {
		if lasts(t, risingShare) {
			d.Rises[t]++
		}
	}
	if d.Vain++; !lasts(-1, vainShare) {
		d.Vain = 0
	}
}
