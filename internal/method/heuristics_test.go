package method

import (
	"math"
	"testing"
	"time"

	"tieline/internal/method/table"
)

// Any change sends a search down another path, so one study says nothing of a heuristic. Each of these is
// played on many seeds with and without it, on a kind of day that it is meant for. journal/ablation.md says
// what to do if one no longer gains.

const brisk, dearCall = time.Second / 4, 2 * time.Second

var (
	// Few units, whose prices lie far apart: a wrong rounding is dear.
	lumpyDay = day{areas: 3, units: 5, periods: 3, largestMW: 400, limitMW: 400, spread: 1.5, load: 0.8, call: brisk}
	// Such areas make offers, and the search for a cheaper agreement is short.
	tradingDay = day{areas: 3, units: 5, periods: 1, largestMW: 400, limitMW: 400, spread: 0.4, load: 0.8, call: brisk, offers: true, moves: 6}
	// Large units of nearly the same price compete across the borders.
	rivalsDay = day{areas: 6, units: 10, periods: 1, largestMW: 1200, limitMW: 400, spread: 0.05, load: 0.6, call: brisk}
	// Small units can make up for the rounding of large ones.
	ordinaryDay = day{areas: 4, units: 20, periods: 1, largestMW: 400, limitMW: 400, spread: 0.4, load: 0.6, call: brisk}
	scarceDay   = day{areas: 3, units: 5, periods: 3, largestMW: 1200, limitMW: 1500, spread: 0.05, load: 0.97, call: dearCall}
	// The areas' solvers misstate their prices a little, and the ties are far from full.
	inexactDay = day{areas: 3, units: 10, periods: 3, largestMW: 400, limitMW: 1500, spread: 0.4, load: 0.8, call: brisk, quoteError: 0.002}
	// The base version had a scarce period, which has since become an ordinary one.
	reliefDay = day{areas: 4, units: 10, periods: 3, largestMW: 150, limitMW: 1500, spread: 0.05, load: 0.97, call: brisk, update: -0.3}

	// After some roundings an area quotes the price of a shortfall.
	spikyDay = day{areas: 3, units: 10, periods: 1, largestMW: 400, limitMW: 400, spread: 0.4, load: 0.8, call: brisk, spikes: true}

	slowDay       = day{areas: 2, units: 10, periods: 3, largestMW: 150, limitMW: 400, spread: 0.05, load: 0.8, call: dearCall, slowCall: slowCall}
	slowLumpyDay  = day{areas: 2, units: 10, periods: 3, largestMW: 1200, limitMW: 1500, spread: 0.4, load: 0.97, call: dearCall, slowCall: slowCall}
	transitDay    = day{areas: 4, units: 10, periods: 2, largestMW: 600, limitMW: 400, spread: 0.4, load: 0.7, call: dearCall, slowCall: slowCall}
	slowScarceDay = day{areas: 3, units: 10, periods: 3, largestMW: 400, limitMW: 1500, spread: 0.05, load: 0.97, call: dearCall, slowCall: slowCall}

	twoEnginesDay    = day{areas: 2, units: 10, periods: 3, largestMW: 1200, limitMW: 100, spread: 1.5, load: 0.5, call: dearCall, engines: 2}
	fourEnginesDay   = day{areas: 4, units: 10, periods: 3, largestMW: 1200, limitMW: 400, spread: 0.4, load: 0.5, call: brisk, engines: 4}
	scarceEnginesDay = day{areas: 4, units: 10, periods: 1, largestMW: 150, limitMW: 400, spread: 0.4, load: 0.995, call: dearCall, slowCall: slowCall, engines: 4}
	tightEnginesDay  = day{areas: 8, units: 10, periods: 2, largestMW: 150, limitMW: 400, spread: 0.4, load: 0.995, call: slowCall, engines: 8}
	restingDay       = day{areas: 3, units: 10, periods: 2, largestMW: 400, limitMW: 400, spread: 1.5, load: 0.6, call: brisk, slowCall: slowCall, engines: 1}
	spikyEngineDay   = day{areas: 2, units: 10, periods: 1, largestMW: 400, limitMW: 400, spread: 0.4, load: 0.8, call: brisk, engines: 1, spikes: true}

	congestedDay = day{areas: 3, units: 6, periods: 1, largestMW: 1200, limitMW: 1500, spread: 0.4, load: 0.7, call: dearCall, lineMW: 50}
	slowLoopDay  = day{areas: 3, units: 10, periods: 1, largestMW: 400, limitMW: 400, spread: 0.4, load: 0.8, call: dearCall, slowCall: slowCall, lineMW: 400}
)

type heuristic struct {
	name      string
	day       day
	seeds     uint64
	switchOff func(*Settings)
}

func TestHeuristicsThatMakeSchedulesCheaper(t *testing.T) {
	wantGains(t, costGain, []heuristic{
		{"turns", lumpyDay, 50, func(s *Settings) { s.Fix.ClashTolerance = math.Inf(1) }},
		{"repricing", ordinaryDay, 200, func(s *Settings) { s.Fix.CalmTolerance, s.Fix.ClashTolerance = math.Inf(1), math.Inf(1) }},
		{"rung-stiffening", rivalsDay, 150, func(s *Settings) { s.Fix.RungStiffening = 1 }},
		{"tempering", spikyDay, 12, func(s *Settings) { s.Fix.TemperedPrices = 1e6 }},
		{"offers", tradingDay, 12, func(s *Settings) { s.Offers.MostAreas = 0 }},
		{"joint-turns", tradingDay, 12, func(s *Settings) { s.Offers.Share = 0 }},
	})
}

func TestStiffeningKeptPeriodsMakesSchedulesCheaper(t *testing.T) {
	t.Parallel()
	day := lumpyDay
	day.moves, day.periods = 8, 8 // With three periods a move keeps hardly any.
	gain := heuristic{"kept-stiffness", day, 80, func(s *Settings) { s.Improve.KeptStiffness = 1 }}.meanGain(t, costGain)
	if gain <= 1e-4 { // The sign of a smaller one changes by chance.
		t.Errorf("it gains only %g%%", 100*gain)
	}
}

func TestHeuristicsThatMakeRunsShorter(t *testing.T) {
	wantGains(t, timeGain, []heuristic{
		{"over-relaxation", ordinaryDay, 20, func(s *Settings) { s.Price.Step = admmStep }},
		{"secants", ordinaryDay, 10, func(s *Settings) { s.Penalty.Trust = 0 }},
		{"zones", inexactDay, 1, func(s *Settings) { s.Price.ZoneSpreads = []float64{0} }},
		{"own-price-premium", scarceDay, 20, func(s *Settings) { s.Confirm.OwnPriceShare = 0 }},
		{"tilt", scarceDay, 20, func(s *Settings) { s.Confirm.Tilt = 0 }},
		{"weight-range", reliefDay, 24, func(s *Settings) { s.Warm.WeightRange = math.Inf(1) }},
		{"plans-by-rounds", slowLumpyDay, 40, func(s *Settings) { s.SlowAreas.SetbacksBeforeRounds = math.MaxInt }},
		{"first-softening", slowDay, 120, func(s *Settings) { s.SlowAreas.FirstSoftening = 1 }},
		{"rest-share", slowLumpyDay, 24, func(s *Settings) { s.SlowAreas.RestShare = 0 }},
		{"slow-premium", slowScarceDay, 60, func(s *Settings) { s.SlowAreas.Premium = 1 }},
		{"held-flows", slowScarceDay, 24, func(s *Settings) { s.SlowAreas.HeldRounds = 0 }},
		{"folded-weights", twoEnginesDay, 12, func(s *Settings) { s.IntegerOnly.NetShare = 0 }},
		{"engine-growth", twoEnginesDay, 20, func(s *Settings) { s.IntegerOnly.Growth = 0 }},
		{"engine-patience", fourEnginesDay, 7, func(s *Settings) { s.IntegerOnly.PatientCalls = math.Inf(1) }},
		{"engine-leniency", fourEnginesDay, 7, func(s *Settings) { s.IntegerOnly.StrictCalls = math.Inf(1) }},
		{"sharing", tightEnginesDay, 20, func(s *Settings) { s.Sharing.MostStrokes = 0 }},
		{"engine-rest", restingDay, 20, func(s *Settings) { s.IntegerOnly.RestShare = 0 }},
		{"engine-tempering", spikyEngineDay, 16, func(s *Settings) { s.IntegerOnly.TemperedPrices = 1e6 }},
		{"blind-stiffness", scarceEnginesDay, 50, func(s *Settings) { s.IntegerOnly.BlindStiffness = 1 }},
		{"row-firmness", congestedDay, 10, func(s *Settings) { s.Kirchhoff.StuckGrowth = 1 }},
		{"steering-secants", congestedDay, 24, func(s *Settings) { s.Kirchhoff.LeastSteering, s.Kirchhoff.MostSteering = 2, 2 }},
		{"network-stiffness", congestedDay, 20, func(s *Settings) { s.Kirchhoff.FixStiffness = 1 }},
		{"near-the-law", slowLoopDay, 16, func(s *Settings) { s.Kirchhoff.NearMW = 0 }},
	})
}

// The gain on one study is limited, so that no single study decides. A refusal counts as the most.
func costGain(with, without outcome) float64 {
	return table.Clamp(math.Log(without.cost/with.cost), -0.01, 0.01)
}

func timeGain(with, without outcome) float64 {
	return table.Clamp(math.Log(without.seconds/with.seconds), -0.25, 0.25)
}

func wantGains(t *testing.T, gain func(with, without outcome) float64, heuristics []heuristic) {
	for _, h := range heuristics {
		t.Run(h.name, func(t *testing.T) {
			t.Parallel()
			mean := h.meanGain(t, gain)
			if t.Logf("it gains %.3f%%", 100*mean); !(mean > 0) {
				t.Error("the method does as well without it")
			}
		})
	}
}

func (h heuristic) meanGain(t *testing.T, gain func(with, without outcome) float64) (mean float64) {
	with, without := testSettings(), testSettings()
	h.switchOff(without)
	for seed := range h.seeds {
		mean += gain(h.day.play(t, seed, *with), h.day.play(t, seed, *without)) / float64(h.seeds)
	}
	return mean
}
