package method

import (
	"testing"
	"time"
)

// The flows are not held at first, so only the repair leads back to the base version.
func TestARunThatFindsNoAgreementRepairsTheBaseVersion(t *testing.T) {
	withSlowWest := func() *trial {
		m := newTrial(t, 1)
		m.traders["west"].takes = each(40 * time.Second)
		return m
	}
	base := withSlowWest().version()
	m := withSlowWest().withStandingPlans().follow(base)
	m.traders["east"].stands, m.traders["east"].needsBase = false, true
	m.run.Settings.Warm.HoldingShare = -1
	if again := m.version(); !sameFlows(base, again) || !m.run.Base.Repaired {
		t.Errorf("flows %v became %v", base.Flows, again.Flows)
	}
}
