package method

import (
	"math"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

var crowdedDay = day{areas: 12, units: 4, periods: 3, largestMW: 1200, limitMW: 200, spread: 0.4, load: 0.8, call: brisk}

func (d day) closingTrial(t *testing.T, seed uint64) *trial {
	settings := DefaultSettings()
	settings.Close.LeastCells, settings.Improve.MostFailures, settings.Improve.SideAttempts = 0, 0, 0
	settings.Fix.MostRepricing, settings.Fix.PolishRounds, settings.Fix.ClashTolerance = 0, 0, math.Inf(1) // So the units do not fit.
	grid, fleets := d.study(seed)
	return d.trial(t, Problem{Grid: grid, Settings: settings}, fleets)
}

func TestWallsAndBidsCloseWithoutThePump(t *testing.T) {
	bids := 0
	for name, d := range map[string]day{"crowded": crowdedDay, "scarce": scarceDay} {
		for seed := range uint64(12) {
			m := d.closingTrial(t, seed)
			m.border = func(call Call, answer *pb.Answer) *pb.Answer {
				if confirm := call.Task.GetConfirm(); confirm.GetBid() {
					bids++
				} else if confirm != nil && !confirm.KeepUnits {
					t.Fatalf("%s %d: the pump has taken over", name, seed)
				}
				return answer
			}

			if agreement, failure := m.playUntilDeadline(); agreement == nil || m.run.Best.MismatchMW > 0.05 {
				t.Fatalf("%s %d: the ends are not within 0.05 MW: %v", name, seed, failure)
			}
		}
	}
	if bids == 0 {
		t.Error("the units have always fitted, so no bid was tested")
	}
}

func TestClosingDoesNotLingerOverTheLastKilowatts(t *testing.T) {
	m, lingered := crowdedDay.closingTrial(t, 0), 0
	m.border = func(call Call, answer *pb.Answer) *pb.Answer {
		if call.Task.GetConfirm().GetKeepUnits() && call.Area == "0" {
			answer.ExportsMw[0] += 0.06 * math.Copysign(1, -answer.ExportsMw[0])
			lingered++
		}
		return answer
	}

	if agreement, failure := m.playUntilDeadline(); agreement == nil || lingered > 20 {
		t.Errorf("it has asked for the same 60 kW %d times: %v", lingered, failure)
	}
}

func TestAWallJoinsOnlyThePeriodsThatARampPullsApart(t *testing.T) {
	// The area cannot export less in period 0 nor in period 1, and cannot rise by more from period 1 to period 2.
	a := &area{Ties: 1, Ends: make([]coupling.End, 1), MarginalCosts: table.Table{{60, 60, -60, 0}}}
	a.Latest.ExportsMW = table.Table{{8, 10, 30, 40}}
	task := &pb.ConfirmTask{TargetsMw: []float64{5, 10, 40, 40}, Multipliers: make([]float64, 4), Premiums: slices.Repeat([]float64{60}, 4)}

	walls := slices.DeleteFunc(wallsShown(a, task, 4), func(w wall) bool { return w.Hint })

	want := []wall{{First: 0, Normal: table.Table{{-1}}, MostMW: -8}, {First: 1, Normal: table.Table{{-1, 1}}, MostMW: 20}}
	if !slices.EqualFunc(walls, want, func(w, v wall) bool { return w.replaces(v) && math.Abs(w.MostMW-v.MostMW) < 1e-9 }) {
		t.Errorf("the walls are %v, want %v", walls, want)
	}
}

func TestAConflictIsWhatOneAreaWouldHaveToMakeUpInEachPeriod(t *testing.T) {
	grid := &pb.Grid{Periods: 2, Areas: []string{"east", "west"}, Ties: []*pb.Tie{
		{Name: "tie", FromArea: "east", ToArea: "west", LimitMw: []float64{500, 500}, ReverseLimitMw: []float64{500, 500}},
	}}
	// East exports at least 100 MW in both periods. West can import only 70 MW in the first, and 80 MW in the second.
	c := &closing{Walls: []wall{
		{Area: 0, First: 0, Normal: table.Table{{-1}}, MostMW: -100}, {Area: 0, First: 1, Normal: table.Table{{-1}}, MostMW: -100},
		{Area: 1, First: 0, Normal: table.Table{{-1}}, MostMW: 70}, {Area: 1, First: 1, Normal: table.Table{{-1}}, MostMW: 80},
	}}
	m := newMarket(coupling.New(grid, 0))
	m.setFlows(table.Table{{100, 80}})

	conflicts, _ := c.conflicts(m)

	lacksMW := table.Each(conflicts, func(k conflict) float64 { return math.Round(k.MW) })
	if !slices.Equal(lacksMW, []float64{30, 20}) || conflicts[0].Pulls[0][0] > -0.99 || conflicts[0].Pulls[1][0] > -0.99 {
		t.Errorf("the conflicts are %v, want either area to export 30 and 20 MW less", conflicts)
	}
}

func TestTwoRoundingsAreTakenIfOnlyTogetherTheyCancel(t *testing.T) {
	offered := table.Each([]int{0, 1, 2}, func(i int) alternative { return alternative{&area{Index: i}, 10} })
	offered[2].Cost = 500
	// 100 MW lack. The first gives 500 and the second takes 400, while the third fits but is dear.
	needs := []need{{MW: 100, Price: 20, SparePrice: 10, ReliefMW: []float64{500, -400, 100}}}

	if chosen := cheapestChoice(offered, needs); !slices.Equal(chosen, []int{0, 1}) {
		t.Errorf("it took %v, want the first two", chosen)
	}
}

func TestAFailoverDuringBidsCostsOnlyRounds(t *testing.T) {
	for name, checkpoint := range map[string]func(*Run) []byte{"whole": (*Run).Checkpoint, "small": (*Run).smallCheckpoint} {
		failovers := 0
		for seed := range uint64(12) {
			m := crowdedDay.closingTrial(t, seed)
			for m.now < trialDeadline && len(m.run.Branches) > 0 && !slices.ContainsFunc(m.run.Calls(), func(call Call) bool { return awaitsChoice(call.Task) }) {
				m.now += brisk
				m.run.Tick(trialDeadline - m.now)
				for _, call := range m.run.Calls() {
					m.serve(call)
				}
			}
			if len(m.run.Branches) == 0 {
				continue
			}
			restored, err := Restore(checkpoint(m.run))
			if err != nil {
				t.Fatal(err)
			}
			m.run, failovers = restored, failovers+1
			if agreement, failure := m.playUntilDeadline(); agreement == nil || m.run.Best.MismatchMW > 0.05 {
				t.Fatalf("%s %d: the ends are not within 0.05 MW: %v", name, seed, failure)
			}
		}
		if failovers == 0 {
			t.Error("no run came to bids")
		}
	}
}
