package method

import (
	"bytes"
	"encoding/gob"
	"slices"
)

// Backfill extends an intraday run's warm start over the periods that it kept, from an earlier one
// for the same horizon. The morning's prices are past, but they are the best guess at tomorrow's.
func Backfill(encoded, earlierEncoded []byte) []byte {
	warm, earlier := readWarmStart(encoded), readWarmStart(earlierEncoded)
	if warm == nil || earlier == nil || earlier.FromPeriod >= warm.FromPeriod || earlier.end() != warm.end() {
		return encoded
	}
	added, sources := warm.FromPeriod-earlier.FromPeriod, earlier.series()
	for name, series := range warm.series() {
		if source := sources[name]; source != nil {
			*series = slices.Concat((*source)[:added], *series)
		} else { // A new tie.
			*series = slices.Concat(slices.Repeat((*series)[:1], added), *series)
		}
	}
	warm.FromPeriod, warm.Periods = earlier.FromPeriod, earlier.Periods
	return encode(warm)
}

// Roll returns a warm start for a horizon that begins `shift` periods later. The periods that are new
// take after those one shift earlier: in a daily roll, the same hours of the day before.
func Roll(encoded []byte, shift int) []byte {
	if shift <= 0 {
		return encoded
	}
	warm := readWarmStart(encoded)
	if warm == nil {
		return nil
	}
	for _, series := range warm.series() {
		rolled := make([]float64, warm.end())
		for period := range rolled {
			source := period
			if period+shift < warm.end() {
				source += shift
			}
			rolled[period] = (*series)[max(source-warm.FromPeriod, 0)]
		}
		*series = rolled
	}
	warm.FromPeriod, warm.Periods = 0, warm.end()
	return encode(warm)
}

// readWarmStart returns nil for anything that is not a warm start.
func readWarmStart(encoded []byte) *warmStart {
	var warm warmStart
	if gob.NewDecoder(bytes.NewReader(encoded)).Decode(&warm) != nil {
		return nil
	}
	return &warm
}

func (w *warmStart) end() int { return w.FromPeriod + w.Periods }

type seriesName struct{ quantity, area, tie string }

// series lists everything in a warm start that has one number a period.
func (w *warmStart) series() map[seriesName]*[]float64 {
	all := map[seriesName]*[]float64{}
	if len(w.ForcedMW) > 0 {
		all[seriesName{"forced flow", "", ""}] = &w.ForcedMW
	}
	for k, tie := range w.Prices {
		all[seriesName{"price", "", tie.Name}] = &w.Prices[k].Multipliers
	}
	for l, limit := range w.LimitPrices {
		all[seriesName{"limit price", "", limit.Name}] = &w.LimitPrices[l].Multipliers
	}
	for n := range w.Areas {
		a := &w.Areas[n]
		all[seriesName{"net weight", a.Name, ""}] = &a.Penalty.Net
		all[seriesName{"split weight", a.Name, ""}] = &a.Penalty.Split
		for i, tie := range a.Ties {
			all[seriesName{"exports", a.Name, tie}] = &a.Curve.ExportsMW[i]
			all[seriesName{"multipliers", a.Name, tie}] = &a.Curve.Multipliers[i]
		}
	}
	return all
}
