package method

import (
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

func TestARunCanSettleOnlyForAnAgreementThatItHas(t *testing.T) {
	m := wasteful(t, 99)
	m.run.Settings.Improve.MostTime = time.Minute
	if m.run.SettleForBest() {
		t.Fatal("it settled before its first round")
	}
	m.answers = func(call Call) bool {
		if m.run.Best == nil {
			return true
		}
		m.run.Failure = &Failure{Refusal: pb.Run_REFUSAL_AREA_FAILED}
		return !m.run.SettleForBest()
	}
	if agreement := m.version(); agreement.States["east"] == 0 || len(m.run.Calls()) > 0 {
		t.Errorf("it ended with the states %v and the calls %v", agreement.States, m.run.Calls())
	}
}

func TestAHeldAreaCountsAsQuickButKeepsItsOwnPace(t *testing.T) {
	r := newTrial(t, 1).run
	r.Budget.Paces[0], r.HeldAreas = pace{Last: time.Minute, Counted: [2]time.Duration{time.Minute, time.Minute}}, r.Names[:1]
	if r.setHeldPaces(); r.Budget.Paces[0].usual() != 0 || r.Budget.Paces[0].Held != time.Minute {
		t.Errorf("its pace is %+v", r.Budget.Paces[0])
	}
}
