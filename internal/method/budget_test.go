package method

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// searching makes every area's searches take so long, or as long as it is allowed.
func (m *trial) searching(wanted time.Duration) {
	for _, area := range m.traders {
		area.takes = func(task *pb.Task) time.Duration {
			switch allowed := time.Duration(task.GetSearchSeconds() * float64(time.Second)); {
			case !searches(task):
				return time.Second
			case allowed > 0:
				return min(wanted, allowed)
			default:
				return wanted
			}
		}
	}
}

func TestWhenEverySearchIsSlowFewAreAskedFor(t *testing.T) {
	m := newTrial(t, 1)
	m.searching(slowCall)
	m.run.Settings.Improve.MostFailures = 0
	m.traders["east"].lumpLoss = 1e4
	m.agree(200, 100, 5)
	if calls := m.traders["east"].calls("fix"); calls > 3 {
		t.Errorf("it was asked to fix units %d times", calls)
	}
}

func TestBriefSearchesDoNotMakeAnAreaSlowUnderATightDeadline(t *testing.T) {
	m := newTrial(t, 1)
	m.now = trialDeadline - 100*time.Second
	for _, name := range []string{"hub", "west"} {
		m.traders[name].takes = each(0)
	}
	m.traders["east"].takes = func(task *pb.Task) time.Duration {
		if searches(task) {
			return 2500 * time.Millisecond
		}
		return 0
	}
	m.traders["east"].lumpLoss = 1e4
	if m.agree(200, 100, 2); m.traders["east"].calls("plan") > 0 {
		t.Error("an area whose plain solves are quick was asked for a plan")
	}
}

func TestARunThatAnOutageMadeLateDoesWithoutPolishing(t *testing.T) {
	polishes := func(outage time.Duration) bool {
		m := newTrial(t, 1)
		east := m.traders["east"]
		east.lumpLoss = 1e4
		east.takes = func(task *pb.Task) time.Duration {
			if KindOf(task) == "bound" && east.calls("bound") == 0 {
				return outage
			}
			return 2 * time.Second
		}
		m.agree(200, 100, 5)
		return slices.ContainsFunc(east.tasks, func(task *pb.Task) bool { return task.GetFix().GetPolish() })
	}
	if !polishes(time.Minute) || polishes(trialDeadline/2) {
		t.Error("want polishing after a short outage, and none after a long one")
	}
}

func TestSearchesAreCutShortOnlyNearTheDeadline(t *testing.T) {
	early := newTrial(t, 1)
	early.agree(200, 100, 2)
	if slices.ContainsFunc(early.traders["east"].tasks, func(task *pb.Task) bool { return task.GetSearchSeconds() != 0 }) {
		t.Error("a run with ample time limited a search")
	}

	late := newTrial(t, 1)
	late.run.Tick(trialDeadline)
	late.now = trialDeadline * 3 / 4
	late.searching(trialDeadline / 4)
	late.agree(200, 100, 10)
}

func TestWithManyTiesAnAreaIsSlowOnlyAfterTwoLongPricingCalls(t *testing.T) {
	b := &budget{settings: DefaultSettings(), Paces: []pace{{Last: time.Second}, {Last: time.Second}, {}}, ManyTies: true}
	quote, price := &pb.Task{Kind: &pb.Task_Quote{Quote: &pb.QuoteTask{}}}, &pb.Task{Kind: &pb.Task_Price{Price: &pb.PriceTask{}}}
	confirm := &pb.Task{Kind: &pb.Task_Confirm{Confirm: &pb.ConfirmTask{}}}
	for call, c := range []struct {
		task    *pb.Task
		seconds time.Duration
		slow    bool
	}{
		{quote, 40, false}, {price, 40, false}, {price, 10, false}, {price, 10, false},
		{confirm, 60, false}, {confirm, 60, false}, {price, 40, false}, {price, 40, true},
	} {
		if b.record(2, c.task, c.seconds*time.Second); b.wasSlow(2) != c.slow {
			t.Errorf("after call %d, slow is %t", call, !c.slow)
		}
	}
}

// As in an area that is cut from a real network, the hub's first call is long, and a whole plan longer still.
func TestAnAreaWithManyTiesIsNotAskedForPlansAfterOneLongCall(t *testing.T) {
	m := newTrial(t, 1)
	for n := range 8 {
		parallel := proto.CloneOf(m.grid.Ties[n%2])
		parallel.Name += fmt.Sprint(n)
		m.grid.Ties = append(m.grid.Ties, parallel)
	}
	m.run = New(Problem{Grid: m.grid})
	m.traders["hub"].takes = func(task *pb.Task) time.Duration {
		return cmp.Or(map[string]time.Duration{"quote": 30 * time.Second, "plan": 200 * time.Second}[KindOf(task)], 2*time.Second)
	}
	if m.version(); m.now > 200*time.Second {
		t.Errorf("the run took %v", m.now)
	}
}
