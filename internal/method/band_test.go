package method

import (
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
)

func (d day) withBands() day {
	d.bands = true
	return d
}

func TestASlowAreaFollowsInItsBandAndItsSolverIsSeldomCalled(t *testing.T) {
	calls := map[bool]uint32{}
	for name, d := range map[string]day{"slow": bandDay, "scarce": slowScarceDay, "in a loop": slowLoopDay, "engine": restingDay, "engines": scarceEnginesDay} {
		for seed := range uint64(10) {
			for _, d.bands = range []bool{false, true} {
				grid, fleets := d.study(seed)
				m, inBand := d.trial(t, Problem{Grid: grid}, fleets).withoutImproving(), 0
				m.answers = func(call Call) bool {
					if call.Task.InBand {
						inBand++
					}
					return true
				}
				agreement, _ := m.playUntilDeadline()
				if calls[d.bands] += m.run.Solves[0]; agreement != nil && (inBand > 0) != d.bands {
					t.Errorf("%s, seed %d: %d tasks were for a band", name, seed, inBand)
				}
			}
		}
	}
	if calls[true] >= calls[false] {
		t.Errorf("%d slow calls with a band, and %d without", calls[true], calls[false])
	}
}

func TestOnlySlowNeighboursWithoutBandsAreHeldToTheirTargetsByAPremium(t *testing.T) {
	for _, bands := range []bool{false, true} {
		d, held := bandDay, false
		d.bands, d.areas = bands, 6
		grid, fleets := d.study(0)
		m := d.trial(t, Problem{Grid: grid}, fleets)
		m.traders["1"].takes = each(slowCall)
		m.answers = func(call Call) bool {
			held = held || slices.ContainsFunc(call.Task.GetPlan().GetPremiums(), func(premium float64) bool { return premium > 0 })
			return true
		}
		if m.version(); held == bands {
			t.Errorf("with bands %v, there was a premium: %v", bands, held)
		}
	}
}

func TestSlowAreasPriceInTheirBandsUnlessTheyAreNeighbours(t *testing.T) {
	d := bandDay.withBands()
	d.areas = 6
	grid, _ := d.study(0)
	for _, other := range grid.Areas[1:] {
		grid, fleets := d.study(0)
		m, priced := d.trial(t, Problem{Grid: grid}, fleets).withoutImproving(), false
		m.traders[other].takes = each(slowCall)
		m.answers = func(call Call) bool {
			priced = priced || call.Task.InBand && call.Task.GetPrice() != nil
			return true
		}
		joins := func(tie *pb.Tie) bool {
			return tie.FromArea == "0" && tie.ToArea == other || tie.FromArea == other && tie.ToArea == "0"
		}
		if m.version(); priced == slices.ContainsFunc(grid.Ties, joins) {
			t.Errorf("with 0 and %s slow, pricing in a band is %v", other, priced)
		}
	}
}

func TestAQuickEngineMakesEveryPlanItself(t *testing.T) {
	grid, fleets := fourEnginesDay.withBands().study(0)
	m := fourEnginesDay.trial(t, Problem{Grid: grid}, fleets)
	m.answers = func(call Call) bool {
		if call.Task.InBand {
			t.Fatalf("%s was asked for its band", call.Area)
		}
		return true
	}
	m.version()
}

func TestARunGoesOnWhenABandFails(t *testing.T) {
	grid, fleets := bandDay.study(0)
	m, failed := bandDay.trial(t, Problem{Grid: grid}, fleets), 0
	m.border = func(call Call, answer *pb.Answer) *pb.Answer {
		if !call.Task.InBand {
			return answer
		}
		failed++
		return &pb.Answer{Status: pb.Answer_STATUS_SOLVER_FAILED}
	}
	if m.version(); failed != 1 {
		t.Errorf("it failed %d times", failed)
	}
}

// No price shows what a band cannot do until it has been asked. Here it turns out, in fixing, that the first plan has stopped all its units in a
// tenth of the periods, and its neighbours cannot make up for that.
func TestALargeStudyPlansAgainWhenABandCannotFollow(t *testing.T) {
	for stopsUnits, wantCalls := range map[bool]uint32{false: 1, true: 2} {
		d := bandDay
		d.periods, d.call = coupling.LargeCells/d.areas, brisk
		grid, fleets := d.study(5)
		m := d.trial(t, Problem{Grid: grid}, fleets).withoutImproving()
		m.answers = func(call Call) bool {
			if call.Area != "0" {
				return true
			} else if call.Task.GetConfirm() != nil && !call.Task.InBand {
				t.Fatal("the slow solver was called to confirm")
			}
			if stopsUnits && call.Task.GetFix() != nil && m.run.SlowCalls.Count == 1 {
				for period := range d.periods / 10 {
					fleets["0"].states[call.Task.FromState].periods[period].fixings = slices.Repeat([]decision{unitOff}, d.units)
				}
			}
			return true
		}
		if m.version(); m.run.Solves[0] != wantCalls || m.run.Attempts != 1 {
			t.Errorf("%d slow calls and %d attempts, want %d and 1", m.run.Solves[0], m.run.Attempts, wantCalls)
		}
	}
}
