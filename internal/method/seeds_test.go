package method

import (
	"math"
	"testing"
)

// The reference is the same study among quick areas that search for longer.
func TestSchedulesOfManyDaysAgreeHaveTrueBoundsAndAreCheap(t *testing.T) {
	const seeds = 12
	for name, d := range map[string]day{
		"lumpy": lumpyDay, "trading": tradingDay, "rivals": rivalsDay, "ordinary": ordinaryDay, "scarce": scarceDay, "inexact": inexactDay, "spiky": spikyDay,
		"slow": slowDay, "slow and lumpy": slowLumpyDay, "slow and scarce": slowScarceDay, "band": bandDay, "one engine": restingDay, "spiky engine": spikyEngineDay,
		"two engines": twoEnginesDay, "four engines": fourEnginesDay, "scarce engines": scarceEnginesDay, "tight engines": tightEnginesDay,
		"congested": congestedDay, "slow on a loop": slowLoopDay,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var excesses []float64
			for seed := range uint64(seeds) {
				grid, fleets := d.study(seed)
				settings, quick := DefaultSettings(), d
				settings.Improve.MostFailures, settings.Improve.SideAttempts = 2, 0
				agreement, got := d.run(t, Problem{Grid: grid, Settings: settings}, fleets)
				if agreement == nil {
					t.Fatalf("seed %d was refused", seed)
				}
				for period := range d.periods {
					netMW := 0.0
					for name, f := range fleets {
						plan := f.states[agreement.States[name]].periods[period]
						if netMW += plan.exportsMW[0] + plan.exportsMW[1]; plan.shortfallMW > exactMW {
							t.Errorf("seed %d: area %s is short", seed, name)
						}
					}
					if math.Abs(netMW) > toleratedMW*float64(d.areas) {
						t.Errorf("seed %d: the plans of period %d export %g MW together", seed, period, netMW)
					}
				}
				quick.call, quick.slowCall, quick.engines, quick.moves = brisk, 0, 0, 6
				byMoves := DefaultSettings()
				byMoves.Scout.InARow = 0
				reference := quick.play(t, seed, *byMoves).cost
				if agreement.NoGapBound == "" && got.cost-agreement.GapBound > 1.0002*reference {
					t.Errorf("seed %d: the cost is %g with a gap of %g, but another schedule costs %g", seed, got.cost, agreement.GapBound, reference)
				}
				excesses = append(excesses, got.cost/reference-1)
			}
			if median(excesses) > 0.01 {
				t.Errorf("the schedules cost more than the reference by %.4f", excesses)
			}
		})
	}
}
