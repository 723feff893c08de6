package sim

import (
	"testing"
	"time"
)

// In these stories the agendas, and the answers to what the operator asks, disagree about whether north is cut off.

func TestAnAreaThatHearsAgendasButCannotNameTheLatestVersionFollowsItsPlanInForce(t *testing.T) {
	s := newByTheClock(t)
	s.north.cannotInquire = true
	s.setOutput(7)
	s.runTo(70 * time.Second)
	s.wantInForce("[0 7 7] [7 7 7]")
	s.north.cannotInquire = false
	s.runFor(3 * time.Second)
	s.wantCommitted(s.submit(keeping(2)), 2)
	s.wantOutputs("[0 0 7] after [0 7]")
}

func TestARunContinuesThePlanInForceWhileTheAreaCannotNameTheLatestVersion(t *testing.T) {
	s := newByTheClock(t)
	s.north.cannotInquire = true
	s.setOutput(7)
	s.runTo(70 * time.Second)
	s.wantCommitted(s.submit(keeping(2)), 2)
	s.north.cannotInquire = false
	s.runFor(3 * time.Second)
	s.wantOutputs("[0 0 7] after [0 7]")
}

func TestAnAreaThatCanNameTheLatestVersionWithoutAgendasFollowsItsPublishedPlan(t *testing.T) {
	s := newByTheClock(t)
	s.pause(s.coordinator.leader(), 70*time.Second)
	s.setOutput(7)
	s.runTo(80 * time.Second)
	s.wantCommitted(s.submit(keeping(2)), 2)
	s.wantOutputs("[0 0 7] after []")
}
