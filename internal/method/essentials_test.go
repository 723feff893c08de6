package method

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/method/table"
)

// failOver plays a day, with a new leader that reads a checkpoint after so many answers. It counts the answers.
func (d day) failOver(t *testing.T, seed uint64, after int, checkpoint func(*Run) []byte) (result outcome, agreement *Agreement, answers int) {
	settings := DefaultSettings()
	settings.Improve.MostFailures = d.moves
	grid, fleets := d.study(seed)
	problem := Problem{Grid: grid, Settings: settings}
	if d.update != 0 {
		base, _ := d.run(t, problem, fleets)
		for name, f := range fleets {
			f.base = f.states[base.States[name]]
			f.demandMW[1] *= 1 + d.update
		}
		problem.Base, problem.WarmStart = base.Flows, base.WarmStart
	}
	m := d.trial(t, problem, fleets)
	given := func() (sum int) {
		for _, solves := range m.run.Solves {
			sum += int(solves)
		}
		return sum
	}
	for ; m.now < trialDeadline && agreement == nil; m.now += time.Second / 4 {
		m.run.Tick(trialDeadline - m.now)
		for _, call := range m.run.Calls() {
			if m.serve(call); checkpoint != nil && given() >= after {
				before := m.run.Progress()
				var err error
				if m.run, err = Restore(checkpoint(m.run)); err != nil {
					t.Fatal(err)
				}
				if now := m.run.Progress(); now.Round < before.Round || now.Stage != before.Stage && now.Stage == pb.Progress_STAGE_PRICE {
					t.Errorf("a client sees the run go back from %v to %v", before, now)
				}
				checkpoint = nil
				break
			}
		}
		var failure *Failure
		if agreement, failure = m.run.Outcome(); failure != nil {
			t.Fatalf("after a failover at answer %d: %s", after, failure.Reason)
		}
	}
	if agreement == nil {
		t.Fatalf("after a failover at answer %d there is no agreement", after)
	}
	result.seconds = m.now.Seconds()
	for _, name := range m.run.Names {
		result.cost += fleets[name].states[agreement.States[name]].cost()
	}
	return result, agreement, given()
}

var failoverDays = map[string]day{
	"quick":   {areas: 4, units: 12, periods: 3, largestMW: 200, limitMW: 200, spread: 0.3, load: 0.7, call: time.Second, moves: 2},
	"slow":    {areas: 4, units: 12, periods: 3, largestMW: 200, limitMW: 200, spread: 0.3, load: 0.7, call: time.Second, slowCall: 40 * time.Second, moves: 2},
	"engines": {areas: 4, units: 12, periods: 3, largestMW: 200, limitMW: 200, spread: 0.3, load: 0.7, call: time.Second, engines: 1, moves: 2},
	"offers":  {areas: 3, units: 6, periods: 2, largestMW: 200, limitMW: 200, spread: 0.3, load: 0.7, call: time.Second, offers: true, moves: 2},
	"meshed":  {areas: 4, units: 12, periods: 3, largestMW: 200, limitMW: 200, spread: 0.3, load: 0.7, call: time.Second, lineMW: 300, moves: 2},
	"updated": {areas: 4, units: 12, periods: 3, largestMW: 200, limitMW: 200, spread: 0.3, load: 0.7, call: time.Second, update: 0.001, moves: 2},
}

func TestARunGoesOnFromItsEssentialsAtAnyMoment(t *testing.T) {
	for name, d := range failoverDays {
		t.Run(name, func(t *testing.T) {
			steady, _, answers := d.failOver(t, 1, 0, nil)
			for step := range 13 {
				after := max(1, answers*step/12)
				result, agreement, _ := d.failOver(t, 1, after, (*Run).smallCheckpoint)
				// The optimum costs no more than the steady run's schedule.
				if agreement.NoGapBound == "" && result.cost-steady.cost > agreement.GapBound+1e-6*steady.cost {
					t.Errorf("after answer %d: the cost is %g against %g, with a gap bound of %g", after, result.cost, steady.cost, agreement.GapBound)
				}
			}
		})
	}
}

func TestAFailoverFromTheEssentialsDoesNotLoseTheAttempt(t *testing.T) {
	for _, name := range []string{"quick", "slow"} {
		d, lostSeconds, failovers := failoverDays[name], 0.0, 0.0
		d.moves, d.units = 0, 40
		for seed := range uint64(6) {
			steady, _, answers := d.failOver(t, seed, 0, nil)
			for step := 1; step < 8; step++ {
				result, _, _ := d.failOver(t, seed, answers*step/8, (*Run).smallCheckpoint)
				lostSeconds, failovers = lostSeconds+result.seconds-steady.seconds, failovers+1
			}
		}
		if t.Logf("%s: %.1f s", name, lostSeconds/failovers); lostSeconds/failovers > 3*d.call.Seconds()+d.slowCall.Seconds()/4 {
			t.Errorf("%s: a failover costs %.1f s", name, lostSeconds/failovers)
		}
	}
}

func BenchmarkAContinentalCheckpoint(b *testing.B) {
	r := large(60, 150, 192, 1, false)
	r.Best, r.Base, r.Branches[0].Stage = nil, inheritance{}, &fixing{}
	for b.Loop() {
		b.ReportMetric(float64(len(r.Checkpoint())), "bytes")
	}
}

// large returns a run in its later stages, with every table full of numbers that cannot be compressed.
func large(areas, ties, periods, branches int, meshed bool) *Run {
	random := rand.New(rand.NewPCG(1, 0))
	noise := func(rows int) table.Table {
		return table.Of(rows, periods, func(int, int) float64 { return 100 + 900*random.Float64() })
	}
	grid := &pb.Grid{Periods: uint32(periods)}
	for i := range areas {
		grid.Areas = append(grid.Areas, fmt.Sprint(i))
	}
	for k := range ties {
		series := noise(3)
		grid.Ties = append(grid.Ties, &pb.Tie{
			Name: fmt.Sprint(k), FromArea: grid.Areas[k%areas], ToArea: grid.Areas[(k+1+k/areas)%areas],
			LimitMw: series[0], ReverseLimitMw: series[1], RampMw: slices.Repeat([]float64{2000}, periods),
		})
		if meshed {
			grid.Ties[k].Reactance = new(0.1)
		}
	}
	r := New(Problem{Grid: grid})
	rows, m := len(r.Coupling.Ties), r.Branches[0].Market
	m.TypicalPrice, m.FlowsMW, r.Base.FlowsMW, r.Base.Prices = 30, noise(rows), noise(rows), noise(rows)
	r.Best = &agreement{FlowsMW: noise(rows), States: make([]uint64, areas), Areas: m.Areas}
	for _, a := range m.Areas {
		n := len(a.Ends)
		a.Terms, a.Curve, a.Latest = point{noise(n), noise(n)}, point{noise(n), noise(n)}, point{noise(n), noise(n)}
		a.OffMW, a.BoundMultipliers, a.Penalty = noise(n), noise(n), penalty{noise(1)[0], noise(1)[0]}
		r.Best.EndPrices = append(r.Best.EndPrices, noise(a.Ties))
	}
	r.Equilibrium = &equilibrium{Market: m.copy(), Prices: noise(rows), Converged: true}
	for len(r.Branches) < branches {
		r.Branches[0].fork().Stage = &pricing{}
	}
	return r
}

func TestALargeRunsCheckpointFitsOneWrite(t *testing.T) {
	for _, c := range []struct {
		areas, ties, periods int
		meshed               bool
		mostBytes            int
	}{
		{60, 150, 192, false, 4e6},
		{120, 300, 192, false, 8e6},
		{120, 300, 192, true, 15e6},
		{120, 300, 384, false, 15e6},
	} {
		r := large(c.areas, c.ties, c.periods, 6, c.meshed)
		if size, warm := len(r.Checkpoint()), len(r.warmStart()); size > c.mostBytes || warm > 6_200_000 {
			t.Errorf("%+v: the checkpoint has %d bytes, and the warm start %d", c, size, warm)
		}
	}
}

// The stated limit is 160,000 ties times periods.
func TestTheCheckpointOfTheLargestMeshedRunFitsOneWrite(t *testing.T) {
	if size := len(large(120, 416, 384, 6, true).Checkpoint()); size > store.MaxChangeBytes {
		t.Errorf("it has %d bytes, and a write takes %d", size, store.MaxChangeBytes)
	}
}

func TestARunGoesOnFromTheLeastCheckpointAfterAnyAnswer(t *testing.T) {
	for after := 0; ; after++ {
		m, answers := newTrial(t, 1), 0
		for ; (m.run.Equilibrium == nil || answers < after) && len(m.run.Branches) > 0; m.now += time.Second / 4 {
			m.run.Tick(trialDeadline - m.now)
			if calls := m.run.Calls(); len(calls) > 0 {
				if m.run.Equilibrium != nil {
					answers++
				}
				m.serve(calls[0])
			}
		}
		agreed, over := m.run.Best != nil, len(m.run.Branches) == 0
		var err error
		if m.run, err = Restore(m.run.leastCheckpoint()); err != nil {
			t.Fatal(err)
		}
		if agreed && m.run.Best == nil {
			t.Fatalf("the agreement is lost after answer %d", after)
		}
		if m.version(); over {
			return
		}
	}
}

func TestTheEssentialsKeepTheAgreementExactly(t *testing.T) {
	m := newTrial(t, 1)
	m.traders["east"].marginalCosts = &[2]float64{10, 50}
	agreed, _ := m.play()
	restored, err := Restore(m.run.smallCheckpoint())
	if err != nil {
		t.Fatal(err)
	}
	again, _ := restored.Outcome()
	if agreed.WarmStart, again.WarmStart = nil, nil; fmt.Sprint(agreed) != fmt.Sprint(again) {
		t.Errorf("%v has become %v", agreed, again)
	}
}

// Such a run ends without having priced.
func TestARunThatKeepsItsBaseOutlastsAFailoverAfterEveryAnswer(t *testing.T) {
	base := newTrial(t, 1).version()
	for _, checkpoints := range []int{1, 2} { // A new leader may fail before any answer comes.
		for after := 1; ; after++ {
			m, answers := newTrial(t, 1).withStandingPlans().follow(base), 0
			for _, trader := range m.traders {
				trader.marginalCosts = &[2]float64{10, 50}
			}
			for ; answers < after && len(m.run.Branches) > 0; m.now += time.Second / 4 {
				m.run.Tick(trialDeadline - m.now)
				if calls := m.run.Calls(); len(calls) > 0 {
					m.serve(calls[0])
					answers++
				}
			}
			agreed := m.run.Best != nil
			for range checkpoints {
				var err error
				if m.run, err = Restore(m.run.smallCheckpoint()); err != nil {
					t.Fatal(err)
				}
			}
			if agreed && m.run.Best == nil {
				t.Fatalf("the agreement is lost after answer %d", after)
			}
			if again := m.version(); !sameFlows(base, again) {
				t.Errorf("after answer %d the flows %v become %v", after, base.Flows, again.Flows)
			}
			if answers < after {
				break
			}
		}
	}
}

// Beside many what-ifs an area can look slow, then quick, and then slow again.
func TestAnAreaThatLooksQuickAtAFailoverMayProveSlowAgain(t *testing.T) {
	d, tried := failoverDays["slow"], 0
	for after := 1; after < 60; after++ {
		d.failOver(t, 1, after, func(r *Run) []byte {
			if b := r.Branches[0]; r.Equilibrium == nil && r.publicStage() == pb.Progress_STAGE_PRICE {
				for _, a := range b.Market.chosen(hasTangent) {
					a.StandIn, tried = false, tried+1
				}
			}
			return r.smallCheckpoint()
		})
	}
	if tried == 0 {
		t.Error("no checkpoint had a slow area's plan")
	}
}
