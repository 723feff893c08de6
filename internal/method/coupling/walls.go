package coupling

import (
	"slices"

	"tieline/internal/method/table"
)

// A Wall is a cut that yields, by a share of what the flows would, since walls may contradict each other.
type Wall struct {
	Cut
	Give float64
	// Firm says that the area has met it although it could choose its unit commitment freely.
	Firm bool
}

// Within returns a coupling that also keeps each period's walls. The nth walls of all periods make one more limit.
func (c *Coupling) Within(walls [][]Wall) *Coupling {
	walled := &Coupling{Periods: c.Periods, Ties: c.Ties, Ends: c.Ends, Meshes: c.Meshes, Limits: slices.Clone(c.Limits)}
	for t, own := range walls {
		for n, cut := range own {
			if len(c.Limits)+n == len(walled.Limits) {
				walled.Limits = append(walled.Limits, c.emptyLimit())
			}
			limit := walled.Limits[len(c.Limits)+n]
			limit.MostMW[t], limit.gives[t] = cut.MostMW, cut.Give
			for i, end := range c.Ends[cut.Area] {
				limit.Ties[end.Tie].Series[t] = end.Sign * cut.Normal[i]
			}
		}
	}
	return walled
}

func (c *Coupling) emptyLimit() Limit {
	limit := Limit{MostMW: slices.Repeat([]float64{1}, c.Periods), gives: make([]float64, c.Periods)}
	for k, series := range table.Zeros(len(c.Ties), c.Periods) {
		limit.Ties = append(limit.Ties, Weight{k, series})
	}
	return limit
}
