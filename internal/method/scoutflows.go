package method

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// A period's detour has so many tries for each area. Among many periods it has fewer, so that a round's take about detourWork in all.
const triesAnArea, detourWork = 8, 1000

// nextFlows clears the curves, and then moves each period to the nearest flows that avoid its holes. Ramps may leave a
// late period no room for that, and it then goes first, in the end from spans that are drawn at random.
func (s *scouting) nextFlows(b *branch) table.Table {
	const clearings = 8
	mostPasses := min(5, detourWork/(len(s.Order)*len(s.Curves)))
	m, random := b.Market, rand.New(rand.NewPCG(uint64(s.Seed), uint64(b.StageRounds)))
	for i, c := range s.Curves {
		split := table.Each(c.Net, func(net float64) float64 { return m.settings.SlowAreas.SplitShare * net })
		s.Curves[i].Own = slices.Repeat(table.Table{split}, m.Areas[i].Ties)
	}
	wantedMW, rents := m.FlowsMW, table.Table(nil)
	for range clearings { // Where ramps bind, each is a step of an iteration.
		wantedMW, rents = m.coupling.Clear(s.Curves, wantedMW, rents)
	}
	for t, steps := range s.Steps {
		for k := 0; steps == 0 && k < len(wantedMW); k++ {
			from := m.coupling.Ties[k].Sides[0]
			wantedMW[k][t] = s.Curves[from.Area].ExportsMW[from.End][t]
		}
	}
	var bestMW table.Table
	var leastOffMW []float64
	for pass := 0; pass == 0 || pass < mostPasses && floats.Sum(leastOffMW) > 0 && slices.ContainsFunc(m.coupling.Ties, hasRamp); pass++ {
		flowsMW, offMW := s.avoidHoles(m, wantedMW, random, pass > 1)
		if pass == 0 || floats.Sum(offMW) < floats.Sum(leastOffMW) {
			bestMW, leastOffMW = flowsMW, offMW
		}
		slices.SortStableFunc(s.Order, func(t, u int) int { return cmp.Compare(offMW[u], offMW[t]) })
	}
	for t, mw := range leastOffMW {
		if mw > 0 {
			s.raisePremium(m, t)
			s.anchor(m, bestMW, t)
		}
	}
	return m.coupling.Project(bestMW)
}

// avoidHoles also returns how far each period's flows are out of reach.
func (s *scouting) avoidHoles(m *market, wantedMW table.Table, random *rand.Rand, anywhere bool) (flowsMW table.Table, offMW []float64) {
	periods := len(s.Order)
	foundMW, decided := make([]table.Table, periods), make([]bool, periods)
	flowsMW, offMW = table.Zeros(len(wantedMW), periods), make([]float64, periods)
	for _, t := range s.Order {
		d := detour{coupling: m.coupling.Period(t, flowsMW, decided), wantedMW: table.Unflatten(wantedMW.Column(t), len(wantedMW), 1)}
		d.mostTries = min(max(detourWork/periods, len(m.Areas)+1), triesAnArea*len(m.Areas))
		for i, c := range s.Curves {
			d.reaches, d.slopes = append(d.reaches, s.Reaches[i][t]), append(d.slopes, c.Net[t])
		}
		foundMW[t], offMW[t] = d.find(random, anywhere && t == s.Order[0])
		for k, row := range foundMW[t] {
			flowsMW[k][t], decided[t] = row[0], true
		}
	}
	return flowsMW, offMW
}

func hasRamp(tie coupling.Tie) bool { return !math.IsInf(slices.Min(tie.RampMW), 1) }
