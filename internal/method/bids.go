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
	// Conflicts are set while the areas are answering, each from the exports in FromMW. Bids has their answers.
	Conflicts []conflict
	FromMW    []table.Table
	Bids      []alternative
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
	shares := []float64{0.5, 0.3, 0.15, 0} // by the rounds since the last bids
	share := shares[min(max(b.StageRounds-c.Bidding.Last-1, 0), len(shares)-1)]
	if b.StageRounds == 2 { // The first walls are the most often false.
		share = shares[0]
	}
	return b.StageRounds >= 2 && floats.Sum(c.ConflictsMW) > max(share*missedMW, closedMW)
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
	d.Conflicts, d.FromMW = c.conflicts(m)
	d.LeastOffer = m.settings.Confirm.NegligibleShare * b.run.Equilibrium.ValueCarried / (floats.Sum(c.ConflictsMW) + m.settings.Close.SpareMW)
	b.askOnly(func(a *area) bool { return b.run.givesAlternatives(a) && !a.short() }, func(a *area) *pb.Task { return d.task(b, a, walled) })
	if d.Last = b.StageRounds; len(b.Calls) == 0 {
		d.Conflicts, d.FromMW, d.Vain = nil, nil, d.Vain+1
	}
	return len(b.Calls) > 0
}

// task moves the area's targets through its walls. Where many areas could end a conflict, they are asked in turn for different shares of it, since
// small changes are often the cheapest. A large unit changes the exports in many other periods too, and that is dear only where many areas are walled in.
func (d *bidding) task(b *branch, a *area, walled []int) *pb.Task {
	const fewAreas = 4
	m, s := b.Market, b.run.Settings.Close
	targetsMW, asked := table.Table(table.Each(d.FromMW[a.Index], slices.Clone)), make([]bool, len(walled))
	for _, k := range d.Conflicts {
		pull, wantedMW := k.Pulls[a.Index], k.MW*s.Cover
		if pull == nil {
			continue
		} else if k.areas() >= fewAreas {
			wantedMW *= s.Shares[(a.Index+d.Rounds)%len(s.Shares)]
		}
		for i, share := range pull {
			targetsMW[i][k.Period] += share * (wantedMW + min(k.MW, 1)*s.SpareMW) / max(floats.Dot(pull, pull), 0.2)
		}
		asked[k.Period] = true
	}
	if !slices.Contains(asked, true) {
		return nil
	}
	multipliers, spikes := calmPrices(b, a)
	premiums := multipliers.Map(func(_, t int) float64 {
		switch {
		case asked[t] || b.run.isSpike(spikes[t]):
			return d.offer(b, spikes, t)
		case 4*walled[t] > len(m.Areas):
			return s.TightPremium * m.TypicalPrice
		}
		return s.LoosePremium * (m.TypicalPrice + spikes[t] + math.Abs(multipliers[0][t]))
	})
	task := b.confirmTask(a, &pb.ConfirmTask{
		TargetsMw: m.withinLimits(a, targetsMW).Flatten(), Multipliers: multipliers.Flatten(), Premiums: premiums.Flatten(),
		Bid: true, MarginPeriods: 2 << d.Vain, Seed: uint32(d.Vain), Thorough: d.Vain > 2,
	})
	task.ExpectedResidual = new(0.0)
	return task
}

// learn takes a copy of the area. A bid costs what it adds to the area's own cost, and the premium on any change that was not asked for.
func (d *bidding) learn(b *branch, a *area, task *pb.ConfirmTask, answer *pb.Answer) {
	if answer.GetStatus() != pb.Answer_STATUS_SOLVED || slices.Contains(answer.GetShortfall(), true) {
		return
	}
	read := func(values []float64) table.Table { return table.Unflatten(values, len(a.Ends), len(d.Rises)) }
	exportsMW := read(answer.GetExportsMw())
	multipliers, _ := calmPrices(b, a)
	cost := answer.GetResidualChange() + multipliers.Minus(a.BoundMultipliers).Dot(exportsMW.Minus(a.Latest.ExportsMW))
	movedMW := exportsMW.Minus(d.FromMW[a.Index])
	for t := range d.Rises {
		if !slices.ContainsFunc(d.Conflicts, func(k conflict) bool { return k.Period == t && k.Pulls[a.Index] != nil }) {
			cost += task.GetPremiums()[t] * floats.Norm(movedMW.Column(t), 1)
		}
	}
	a.Latest.ExportsMW, a.Confirmed = exportsMW, false
	nuisance := b.run.Settings.Close.ChangeShare * b.run.Equilibrium.ValueCarried / float64(len(b.Market.Areas))
	d.Bids = append(d.Bids, alternative{a, max(cost, 0) + nuisance})
}

// award takes the cheapest bids, and clears again. The walls that are yet unknown will need more room, so some to spare is worth a little.
func (c *closing) award(b *branch) {
	m, s, d, beforeMW := b.Market, b.run.Settings.Close, &c.Bidding, c.ConflictsMW
	spikes := table.Each(m.Areas, func(a *area) []float64 { _, spikes := calmPrices(b, a); return spikes })
	var needs []need
	for _, k := range d.Conflicts {
		worth := 0.0
		for i, pull := range k.Pulls {
			worth = max(worth, floats.Norm(pull, math.Inf(1))*d.offer(b, spikes[i], k.Period))
		}
		reliefMW := table.Each(d.Bids, func(bid alternative) (mw float64) {
			for i, share := range k.Pulls[bid.Area.Index] {
				mw += share * (bid.Area.Latest.ExportsMW[i][k.Period] - d.FromMW[bid.Area.Index][i][k.Period])
			}
			return mw
		})
		spareMW := min(k.MW, 1) * s.SpareMW
		needs = append(needs, need{k.MW*s.Cover + spareMW/2, worth, 0, reliefMW}, need{2*k.MW + 3*spareMW, s.SparePrice * m.TypicalPrice, 0, reliefMW})
	}
	for _, n := range cheapestChoice(d.Bids, needs) {
		a := d.Bids[n].Area
		m.Areas[a.Index], c.Walls = a, slices.DeleteFunc(c.Walls, func(w wall) bool { return w.Area == a.Index && w.Hint })
		c.moveWalls(a)
	}
	conflicts := d.Conflicts
	d.Conflicts, d.FromMW, d.Bids = nil, nil, nil
	c.clear(b)
	d.noteOutcome(conflicts, beforeMW, c.ConflictsMW)
}

func (d *bidding) noteOutcome(conflicts []conflict, beforeMW, afterMW []float64) {
	const risingShare, vainShare, nearPeriods = 0.4, 0.7, 4
	for t := range d.Rises {
		around := func(mw []float64) float64 { return floats.Sum(mw[max(t-nearPeriods, 0):min(t+nearPeriods+1, len(mw))]) }
		if around(afterMW) > risingShare*around(beforeMW) && slices.ContainsFunc(conflicts, func(k conflict) bool { return k.Period == t }) {
			d.Rises[t]++
		}
	}
	if d.Vain++; floats.Sum(afterMW) <= vainShare*floats.Sum(beforeMW) {
		d.Vain = 0
	}
}
