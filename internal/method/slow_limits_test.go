package method

import "testing"

func TestWholeUnitsAgreeWithinAFlowBasedDomainBesideASlowArea(t *testing.T) {
	const seed = 471
	agrees := func(slow, limited bool) bool {
		d := day{areas: 3, units: 10, periods: 3, largestMW: 400, limitMW: 1500, spread: 0.05, load: 0.7, call: dearCall}
		if slow {
			d.slowCall = slowCall
		}
		grid, fleets := d.withDomain(seed)
		if !limited {
			grid.Limits = nil
		}
		agreement, _ := d.trial(t, Problem{Grid: grid}, fleets).withoutImproving().playUntilDeadline()
		return agreement != nil
	}
	if !agrees(false, true) || !agrees(true, false) {
		t.Fatal("the limits alone, or the slow area alone, prevent an agreement")
	}
	if !agrees(true, true) {
		t.Error("the study misses its deadline")
	}
}
