package method

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// In a price spike, such as a solar noon, the marginal units are large, and no smaller one can make up for their rounding. So
// after a rung the coordinator adds up the areas' errors there. If they do not cancel, the areas that are marginal round once more,
// for targets that would make up for them, and the run goes on from the roundings that fit best. See journal/cancelling-errors.md.

// A lack is by how much the roundings in a zone of like prices fall short of the safe side of a spike.
type lack struct {
	Need   need
	Period int
	Areas  []int
	// Side is 1 where power is scarce, and -1 in a surplus.
	Side float64
	// Rising says that the price there has gone far beyond the converged one, and the lack is still well over its margin.
	Rising bool
}

// cancelling is the fix stage's record of that, for its latest rung.
type cancelling struct {
	// Weighed says that the rung's errors have been added up, and Lacks is set while the areas are rounding again.
	Weighed   bool
	Lacks     []lack
	Roundings []alternative
}

// meanPrice is the area's, over its ties.
func (a *area) meanPrice(t int) float64 {
	return -a.Terms.Multipliers[:a.Ties].Net(t) / float64(max(a.Ties, 1))
}

// firmSpikes raises the weights in and around each spike to what the units that are still free can do there. Those of pricing are
// for a large unit that is partly on. Under them the price would hardly rise for a surplus of hundreds of MW, and the areas would go on
// leaning on ramps and splits that their neighbours cannot give. See journal/firm-spikes.md.
func firmSpikes(b *branch, freeUnitMW float64) {
	m, s := b.Market, b.run.Settings.Spikes
	for _, a := range m.Areas {
		converged := b.run.Equilibrium.Market.Areas[a.Index]
		least := table.Row(m.coupling.Periods, func(t int) float64 {
			price := min(math.Abs(a.meanPrice(t)), math.Abs(converged.meanPrice(t))) // A price that rises must not feed itself.
			return (price - m.settings.Close.CalmPrices*m.TypicalPrice) / (s.FirmShare * freeUnitMW)
		})
		for t := 1; t < len(least); t++ {
			least[t] = max(least[t], s.Fading*least[t-1])
		}
		for t := len(least) - 2; t >= 0; t-- {
			least[t] = max(least[t], s.Fading*least[t+1])
		}
		m.setPenalty(a, func(t int) (net, split float64) {
			net, split = a.Penalty.Net[t], a.Penalty.Split[t]
			return table.Clamp(least[t], net, s.Firming*net), table.Clamp(least[t], split, s.Firming*split)
		})
	}
}

// cancelsErrors reports whether it has opened a round for other roundings. Once the rung has been repriced, the smaller units have
// shown what they can make up for. Only a lack whose price keeps rising is then worth that round.
func (f *fixing) cancelsErrors(b *branch) bool {
	r, m, c := b.run, b.Market, &f.Cancelling
	leastMW := r.Settings.freeBelowMW(f.Rung)
	if c.Weighed || f.Below == nil || leastMW < r.Settings.Spikes.LargeMW || f.Turns.Taken > 0 || b.Attempt.Move != nil || !closes(b) || r.Budget.late() {
		return false
	}
	c.Weighed = true
	lacks := lacksIn(b, m)
	pressing := slices.DeleteFunc(slices.Clone(lacks), func(l lack) bool { return f.Repriced > 0 && !l.Rising })
	if lossOf(needsOf(pressing), nil) <= r.Settings.Spikes.Tolerance*r.Equilibrium.ValueCarried {
		return false
	}
	marginal := marginalAreas(b, pressing)
	b.askAside(func(a *area) *pb.Task {
		rank := slices.Index(marginal, a)
		if rank < 0 {
			return nil
		}
		asked := m.makingUp(a, lacks, rank)
		asked.Terms.Multipliers = f.withoutRise(b, a, a.Terms.Multipliers, 1)
		task := &pb.FixTask{
			Terms: asked.terms(), Seed: uint32(b.Attempt.Number), Release: true,
			LeastUnitMw: leastMW * m.unitScale(), Share: float64(f.Rung) / float64(len(r.Settings.Fix.RungsMW)+1),
		}
		return &pb.Task{FromState: f.Below[a.Index].State, ExpectedResidual: new(a.Residual), Kind: &pb.Task_Fix{Fix: task}}
	})
	if len(b.Calls) > 0 {
		c.Lacks = lacks
	}
	return len(b.Calls) > 0
}

// withoutRise keeps an area's multipliers in a spike to some multiple of those before the rung. Any more was the price of a misfit.
func (f *fixing) withoutRise(b *branch, a *area, multipliers table.Table, multiple float64) table.Table {
	return multipliers.Map(func(i, t int) float64 {
		now, most := multipliers[i][t], multiple*f.Below[a.Index].Terms.Multipliers[i][t]
		if b.run.isSpike(now) && math.Abs(now) > math.Abs(most) {
			return most
		}
		return now
	})
}

// chooseRoundings has the rung repriced again if it takes any.
func (f *fixing) chooseRoundings(b *branch) {
	const keptRise = 1.3
	usual := b.Market
	if f.Cancelling.choose(b); b.Market == usual {
		return
	}
	for _, a := range b.Market.Areas {
		a.Curve.Multipliers = f.withoutRise(b, a, a.Curve.Multipliers, keptRise)
	}
	f.Repriced = min(f.Repriced, 1)
}

func needsOf(lacks []lack) []need { return table.Each(lacks, func(l lack) need { return l.Need }) }

// lacksIn clears the latest answers as if no area could move in a spike. Each error then spreads as far as the ties let it, and the
// prices show the zones that must balance by themselves.
func lacksIn(b *branch, m *market) (lacks []lack) {
	s, converged := m.settings.Spikes, b.run.Equilibrium.Market
	spikes := table.Row(m.coupling.Periods, func(t int) float64 {
		prices := table.Each(converged.Areas, func(a *area) float64 { return a.meanPrice(t) })
		return slices.MaxFunc(prices, func(p, q float64) int { return cmp.Compare(math.Abs(p), math.Abs(q)) })
	})
	if !slices.ContainsFunc(spikes, b.run.isSpike) {
		return nil
	}
	m = m.copy()
	for _, a := range m.Areas {
		a.Curve = point{a.Latest.ExportsMW, a.Terms.Multipliers}
		m.setPenalty(a, func(t int) (net, split float64) {
			if net = a.Penalty.Net[t]; b.run.isSpike(spikes[t]) {
				net = math.Abs(spikes[t]) / s.FirmMW
				return net, min(net, a.Penalty.Split[t])
			}
			return net, a.Penalty.Split[t]
		})
	}
	m.clear()
	for t, spike := range spikes {
		if !b.run.isSpike(spike) {
			continue
		}
		for _, zone := range m.likePrices(t, s.ZoneSpread*math.Abs(spike)) {
			l := lack{Period: t, Areas: zone, Side: math.Copysign(1, spike)}
			marginMW := s.MarginMW * float64(len(zone)) / math.Sqrt(float64(len(m.Areas)))
			l.Need.MW = marginMW
			for _, i := range zone {
				l.Need.MW -= l.Side * (m.Areas[i].Latest.ExportsMW[:m.Areas[i].Ties].Net(t) - m.Areas[i].Terms.ExportsMW[:m.Areas[i].Ties].Net(t))
			}
			priceIn := func(m *market) float64 {
				return max(median(table.Each(zone, func(i int) float64 { return l.Side * m.Areas[i].meanPrice(t) })), 0)
			}
			if usual := priceIn(converged); b.run.isSpike(max(usual, priceIn(m))) {
				least, now := max(s.LackingShare*usual, s.LeastLacking*m.TypicalPrice), priceIn(b.Market)
				l.Need.Price, l.Need.SparePrice = table.Clamp(s.LackingShare*now, least, m.settings.Fix.TemperedPrices*least), s.SpareShare*usual
				l.Rising = b.run.isSpike(now) && now > s.LackingShare*usual && l.Need.MW > 2*marginMW
				lacks = append(lacks, l)
			}
		}
	}
	return lacks
}

// likePrices lists the areas in each zone within which neighbours' prices differ by less than a spread.
func (m *market) likePrices(t int, spread float64) [][]int {
	groups, zones := newGroups(len(m.Areas)), make([][]int, len(m.Areas))
	for k := range m.coupling.RealTies() {
		if from, to := m.ends(k); math.Abs(from.meanPrice(t)-to.meanPrice(t)) < spread {
			groups.join(from.Index, to.Index)
		}
	}
	for i := range m.Areas {
		zones[groups.of(i)] = append(zones[groups.of(i)], i)
	}
	return slices.DeleteFunc(zones, func(zone []int) bool { return zone == nil })
}

// marginalAreas are those with the largest shares of what the errors cost. Within a zone, those whose supply was flattest have
// most of it, since they have a large unit that is partly on.
func marginalAreas(b *branch, lacks []lack) []*area {
	promise := make([]float64, len(b.Market.Areas))
	for _, l := range lacks {
		flatness := table.Each(l.Areas, func(i int) float64 { return 1 / math.Sqrt(b.run.Equilibrium.Market.Areas[i].Penalty.Net[l.Period]) })
		for n, i := range l.Areas {
			promise[i] += lossOf([]need{l.Need}, nil) * flatness[n] / floats.Sum(flatness)
		}
	}
	areas := b.Market.chosen(func(a *area) bool { return promise[a.Index] > 0 && b.run.givesAlternatives(a) })
	slices.SortStableFunc(areas, func(x, y *area) int { return cmp.Compare(promise[y.Index], promise[x.Index]) })
	return areas[:min(len(areas), int(math.Ceil(b.run.Settings.Spikes.Asked*math.Sqrt(float64(len(promise))))))]
}

// makingUp returns the area with terms that draw it toward making up for the lacks alone. Areas differ in how far they are to go.
func (m *market) makingUp(a *area, lacks []lack, rank int) *area {
	s, asked := m.settings.Spikes, new(*a)
	asked.Terms.ExportsMW = table.Each(a.Terms.ExportsMW, slices.Clone)
	asked.Penalty = penalty{slices.Clone(a.Penalty.Net), slices.Clone(a.Penalty.Split)}
	for _, l := range lacks {
		if t := l.Period; slices.Contains(l.Areas, a.Index) {
			shiftMW := table.Clamp(l.Need.MW*s.Shares[rank%len(s.Shares)], -s.MostShiftMW, s.MostShiftMW)
			asked.Penalty.Net[t] = max(s.Pull*l.Need.Price/max(math.Abs(shiftMW), s.FirmMW), a.Penalty.Net[t]/m.settings.Penalty.StuckGrowth)
			asked.Penalty.Split[t] = min(a.Penalty.Split[t], m.settings.Penalty.OpeningSplitShare*asked.Penalty.Net[t])
			for i := range a.Ties {
				asked.Terms.ExportsMW[i][t] = a.Latest.ExportsMW[i][t] + l.Side*shiftMW/float64(a.Ties)
			}
		}
	}
	return asked
}

// learn takes a copy of the area. The other periods' errors count too, though smaller units will make up for most of them.
func (c *cancelling) learn(b *branch, a *area, answer *pb.Answer) {
	usual := b.Market.Areas[a.Index]
	if answer.GetStatus() != pb.Answer_STATUS_SOLVED || slices.Contains(answer.GetShortfall(), true) && !usual.short() {
		return
	}
	a.Latest.ExportsMW, a.Shortfall = table.Unflatten(answer.GetExportsMw(), len(a.Ends), b.run.Coupling.Periods), answer.GetShortfall()
	a.Curve, a.OffMW = point{a.Latest.ExportsMW, a.Terms.Multipliers}, nil
	elsewhere := func(a *area) (penalty float64) {
		offMW := a.Latest.ExportsMW[:a.Ties].Minus(a.Terms.ExportsMW)
		for t, net := range a.Penalty.Net {
			if !slices.ContainsFunc(c.Lacks, func(l lack) bool { return l.Period == t }) {
				column := table.Table{offMW.Column(t)}
				penalty += (net*offMW.Net(t)*offMW.Net(t) + a.Penalty.Split[t]*column.Dot(column)) / 2
			}
		}
		return penalty
	}
	c.Roundings = append(c.Roundings, alternative{a, a.Residual - usual.Residual + b.run.Settings.Spikes.ElsewhereShare*(elsewhere(a)-elsewhere(usual))})
}

// choose clears each choice again, since it may fill a tie and so split a zone. The next choice then has that view too.
func (c *cancelling) choose(b *branch) {
	const mostViews = 4
	usual, least, lacks := b.Market, math.Inf(1), c.Lacks
	var views [][]need
	tried := [][]int{nil}
	for trial := usual; ; lacks = lacksIn(b, trial) {
		chosen, cost := tried[len(tried)-1], lossOf(needsOf(lacks), nil)
		for _, n := range chosen {
			cost += c.Roundings[n].Cost
		}
		if cost < least {
			b.Market, least = trial, cost
		}
		views = append(views, table.Each(lacks, func(l lack) need { return c.against(usual, l, chosen) }))
		chosen = cheapestChoice(c.Roundings, views...)
		if len(views) == mostViews || slices.ContainsFunc(tried, func(earlier []int) bool { return slices.Equal(earlier, chosen) }) {
			break
		}
		trial, tried = usual.copy(), append(tried, chosen)
		for _, n := range chosen {
			trial.Areas[c.Roundings[n].Area.Index] = new(*c.Roundings[n].Area)
		}
	}
	c.Lacks, c.Roundings = nil, nil
}

// against counts a lack that some roundings leave from the usual ones, and says what each would do for it.
func (c *cancelling) against(usual *market, l lack, chosen []int) need {
	l.Need.ReliefMW = table.Each(c.Roundings, func(other alternative) float64 {
		if a := other.Area; slices.Contains(l.Areas, a.Index) {
			return l.Side * (a.Latest.ExportsMW[:a.Ties].Net(l.Period) - usual.Areas[a.Index].Latest.ExportsMW[:a.Ties].Net(l.Period))
		}
		return 0
	})
	for _, n := range chosen {
		l.Need.MW += l.Need.ReliefMW[n]
	}
	return l.Need
}
