package method

import (
	"math"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// untilJointDispatch gives the east's tie a reactance. At the optimum both its ends cost 30, although the plans come with other prices.
func untilJointDispatch(t *testing.T) *trial {
	m := newTrial(t, 1).overlapping()
	m.grid.Ties[0].Reactance = new(0.1)
	m.run = New(Problem{Grid: m.grid})
	m.border = func(call Call, answer *pb.Answer) *pb.Answer {
		if dispatch := call.Task.GetDispatch(); dispatch != nil {
			answer = &pb.Answer{Status: pb.Answer_STATUS_SOLVED, NoSolverCall: true}
			m.traders[call.Area].trade(dispatch.GetTerms(), trialLimitMW, answer)
			answer.EndPrices = table.Each(answer.Multipliers, func(multiplier float64) float64 { return -multiplier })
		}
		return answer
	}
	return untilAppraisal(m)
}

func wantJointPrices(t *testing.T, agreement *Agreement, want float64) {
	t.Helper()
	own := agreement.Prices["east-hub"]
	for _, price := range slices.Concat(own.From, own.To) {
		if math.IsNaN(price) != math.IsNaN(want) || math.Abs(price-want) > 0.01*want {
			t.Fatalf("the prices are %v, want %g", own, want)
		}
	}
}

func TestTheJointDispatchGoesOnFromEitherKindOfCheckpoint(t *testing.T) {
	for _, checkpoint := range []func(*Run) []byte{(*Run).Checkpoint, (*Run).smallCheckpoint} {
		m := untilJointDispatch(t)
		var err error
		if m.run, err = Restore(checkpoint(m.run)); err != nil {
			t.Fatal(err)
		}
		wantJointPrices(t, m.version(), 30)
	}
}

func TestNoAnswerInTheJointDispatchLosesTheAgreementOrLeavesAnAreasOwnPrices(t *testing.T) {
	want := untilJointDispatch(t).version()
	for status := range pb.Answer_Status_name {
		m := untilJointDispatch(t)
		m.answers = func(call Call) bool {
			if call.Area == "east" { // One that is rejected is as if it had hung.
				_ = m.run.Receive(call.CallName, &pb.Answer{Status: pb.Answer_Status(status)}, trialDeadline-m.now)
			}
			return call.Area != "east"
		}
		got := m.version()
		if wantJointPrices(t, got, math.NaN()); !sameFlows(want, got) {
			t.Errorf("status %d changes the agreement", status)
		}
	}
}

func TestTheJointDispatchEndsBeforeTheReserve(t *testing.T) {
	m := untilJointDispatch(t)
	m.run.Tick(trialDeadline / 20)
	agreement, _ := m.run.Outcome()
	if agreement == nil {
		t.Fatal("the run waits for prices within its reserve")
	}
	wantJointPrices(t, agreement, math.NaN())
}

func TestARunThatMustEndBeforeItsAppraisalHasNoJointPrices(t *testing.T) {
	m := untilJointDispatch(t)
	m.run.Best.Appraised, m.run.Best.EndPrices[1] = false, table.Table{{75, 75}}
	if !m.run.SettleForBest() {
		t.Fatal("the run has no agreement")
	}
	agreement, _ := m.run.Outcome()
	wantJointPrices(t, agreement, math.NaN())
}

func TestAnAreaThatHangsInTheJointDispatchCostsLittleTime(t *testing.T) {
	m := untilJointDispatch(t)
	began := m.now
	m.answers = func(call Call) bool { return call.Area != "east" }
	if m.version(); m.now-began > 90*time.Second {
		t.Errorf("it took %v", m.now-began)
	}
}

// Units ramp for such a period, so the prices beside it change with how far its multipliers have climbed.
func TestNoPriceIsStatedBesideAPeriodWhoseMultiplierRunsAway(t *testing.T) {
	const periods, typical = 9, 20
	own := &dispatchedArea{Called: true, Prices: everywhere(1, periods, typical), Rises: make([]int, periods), Largest: make([]float64, periods)}
	d := &jointDispatch{Areas: []*dispatchedArea{own}, ManyTies: true, ClearingMW: make([]float64, periods), RanAway: make([]bool, periods)}
	window := func(multiplier, missMW float64) []bool {
		multipliers := everywhere(1, periods, typical)
		own.MeanOff.ExportsMW = table.Zeros(1, periods)
		multipliers[0][4], own.MeanOff.ExportsMW[0][4] = multiplier, missMW
		own.noteRises(multipliers)
		d.noteRunaways(typical)
		return d.shortPeriods(typical)
	}
	for _, multiplier := range []float64{340, 1240, 3460} {
		window(multiplier, 1)
	}
	want := []bool{false, false, true, true, true, true, true, false, false}
	for _, multiplier := range []float64{7820, 7900} {
		if got := window(multiplier, 1); !slices.Equal(got, want) {
			t.Errorf("at %g the periods without prices are %v", multiplier, got)
		}
	}
	if got := window(7900, 0.01); slices.Contains(got, true) {
		t.Errorf("once it obeys the law they are %v", got)
	}
}
