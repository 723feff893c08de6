package method

import (
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// untilAgreement plays a whole run with the default time for improving, and returns a count as it stood at the first agreement.
func untilAgreement(m *trial, count func() int) (counted int) {
	watch, hasAgreed := m.watch, false
	note := func() {
		if !hasAgreed {
			counted, hasAgreed = count(), m.run.Best != nil
		}
	}
	m.watch = func() {
		if note(); watch != nil {
			watch()
		}
	}
	m.version()
	note()
	return counted
}

// These have the limits of the tests in integeronly_test.go, which do not improve.
func TestTheTimeForImprovingCostsAnEngineNoCallBeforeTheFirstAgreement(t *testing.T) {
	for _, names := range engineSets {
		for _, call := range []time.Duration{0, slowCall} {
			m := engineTrial(t, call, names...)
			if calls := untilAgreement(m, func() int { return int(m.run.Progress().Solves[names[0]]) }); calls > 4*len(names) {
				t.Errorf("%v at %v: %d calls", names, call, calls)
			}
		}
	}

	m := engineTrial(t, slowCall, "east")
	hub, east := m.traders["hub"], m.traders["east"]
	confirmations := func() int { return east.calls("confirm") }
	hub.relaxedMW, hub.committedMW, east.committedMW = -190, -190, 189.5
	east.finds = func(task *pb.ConfirmTask) bool { return slices.Max(task.GetPremiums()) > 1000*east.price }
	if calls := untilAgreement(m.inLargeSystem(), confirmations); calls > 2 {
		t.Errorf("it took %d calls to close the last MW of a large system", calls)
	}

	m = engineTrial(t, 0, "east")
	east, m.traders["hub"].takes = m.traders["east"], each(slowCall)
	east.stubborn = true
	m.watch = func() {
		if m.in(confirms) {
			east.committedMW = 180
		}
	}
	if calls := untilAgreement(m, confirmations); calls > 20 {
		t.Errorf("it took %d calls to leave a slow area's plan", calls)
	}
}
