package method

import (
	"math"

	"tieline/internal/method/table"
)

// firmness is the factor on the weight of one of the area's rows.
func (a *area) firmness(i, t int) float64 {
	if a.Firmness == nil {
		return 1
	}
	return a.Firmness[i][t]
}

// firmWhereStuck is stiffenWhereStuck for each row by itself. One full line often holds back a single tie
// among dozens, and to stiffen them all for its sake would stop the others from moving.
func (m *market) firmWhereStuck(a *area, wasMW, movedMW table.Table) {
	s := m.settings.Kirchhoff
	a.Straining = false
	a.Firmness = wasMW.Map(func(i, t int) float64 {
		nowMW, beforeMW, firmness := a.OffMW[i][t], wasMW[i][t], a.firmness(i, t)
		switch {
		case math.Abs(beforeMW) > s.StuckMW && nowMW/beforeMW > m.settings.Penalty.StuckShare && math.Abs(movedMW[i][t]) < math.Abs(nowMW)/2:
			a.Straining = a.Straining || firmness > s.StrainingFirmness && math.Abs(nowMW) > s.StrainingMW
			return min(firmness*s.StuckGrowth, s.MostFirmness)
		case nowMW*beforeMW < 0:
			return max(firmness/s.StuckGrowth, 1)
		}
		return firmness
	})
}

// straining is a reason to go on pricing. A few MW that are worth little at the present prices may have a true
// price a hundred times as high, and units that are fixed without it leave no way to close them.
func (p *pricing) straining(b *branch) bool {
	return p.Rounds < b.run.Settings.Kirchhoff.StrainingRounds && !b.run.Budget.hurried() &&
		!b.Market.every(func(a *area) bool { return a.StandIn || !a.Straining })
}
