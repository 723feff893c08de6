package method

import (
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

const slowCall = 40 * time.Second

func TestSlowAreasNeedFewCalls(t *testing.T) {
	for name, slow := range map[string][]string{
		"a spoke": {"east"}, "the hub": {"hub"}, "two neighbours": {"hub", "east"}, "all": {"hub", "east", "west"},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTrial(t, 1)
			for i, name := range slow {
				m.traders[name].takes = each(slowCall - time.Duration(3*i)*time.Second) // out of step
			}
			m.agree(200, 100, 5)
			for _, name := range slow {
				if calls := len(m.traders[name].tasks); calls > 14 {
					t.Errorf("%s was called %d times", name, calls)
				}
			}
		})
	}
}

func TestAnAreaMayTurnSlowInAnyRound(t *testing.T) {
	brisk := newTrial(t, 1)
	brisk.play()
	for from := range len(brisk.traders["east"].tasks) {
		m := newTrial(t, 1)
		east := m.traders["east"]
		east.takes = func(*pb.Task) time.Duration {
			if len(east.tasks) < from {
				return 2 * time.Second
			}
			return slowCall
		}
		m.agree(200, 100, 5)
		if calls := len(east.tasks) - from; calls > 14 {
			t.Errorf("slow from call %d on, it was called %d more times", from, calls)
		}
	}
}

// The answers of one slow area must not hide that another has fallen silent.
func TestStalenessIsBoundedForEachArea(t *testing.T) {
	m := newTrial(t, 1)
	m.traders["east"].takes = each(12 * time.Second)
	m.traders["west"].takes = func(*pb.Task) time.Duration {
		if len(m.traders["west"].tasks) == 2 {
			return 200 * time.Second
		}
		return 2 * time.Second
	}
	stalest := uint32(0)
	m.watch = func() {
		ahead, _ := m.ahead("west")
		stalest = max(stalest, ahead)
	}
	m.agree(200, 100, 5)
	if most := m.run.Settings.SlowAreas.MostStaleness; stalest != most {
		t.Errorf("the others played %d rounds ahead, want %d", stalest, most)
	}
}

func TestARunThatStopsImprovingWaitsForEveryAnswer(t *testing.T) {
	m := newTrial(t, 1)
	east := m.traders["east"]
	east.takes = each(15 * time.Second)
	ahead := map[int]uint32{} // by how many answers east has given
	m.watch = func() {
		// Its costs swing ever more widely for a while.
		if east.price = 20; len(east.tasks) < 9 {
			east.price += float64(len(east.tasks) * len(east.tasks) * (len(east.tasks) % 2))
		}
		if rounds, open := m.ahead("east"); open {
			ahead[len(east.tasks)] = rounds
		}
	}
	m.agree(200, 100, 5)
	if ahead[2] == 0 || ahead[8] != 0 {
		t.Errorf("the others played so many rounds ahead: %v", ahead)
	}
}

func TestAPauseDoesNotAnchorAnArea(t *testing.T) {
	m := newTrial(t, 1)
	east := m.traders["east"]
	east.takes = func(task *pb.Task) time.Duration {
		if KindOf(task) == "bound" {
			return slowCall
		}
		return 2 * time.Second
	}
	m.watch = func() {
		if m.area("east").Anchored {
			t.Fatal("one long call anchored the area")
		}
	}
	m.agree(200, 100, 2)
}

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

func TestAnAreaWhoseSearchesAloneAreSlowIsAnchored(t *testing.T) {
	m := newTrial(t, 1)
	m.searching(slowCall)
	m.traders["east"].lumpLoss = 1e4
	m.agree(200, 100, 5)
	if calls := m.traders["east"].calls("fix"); calls > 3 {
		t.Errorf("it was asked to commit %d times", calls)
	}
}

func TestBriefSearchesDoNotAnchorAnAreaUnderATightDeadline(t *testing.T) {
	m := newTrial(t, 1)
	m.now = trialDeadline - time.Duration(m.run.Settings.SlowAreas.CallsToNegotiate)*2*time.Second
	m.searching(2500 * time.Millisecond)
	m.watch = func() {
		if slices.ContainsFunc(m.main().Market.Areas, anchored) {
			t.Fatal("an area whose plain solves are quick was anchored")
		}
	}
	m.traders["east"].lumpLoss = 1e4
	m.agree(200, 100, 2)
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
		return slices.ContainsFunc(east.tasks, func(task *pb.Task) bool { return task.GetFix().GetPolishTurns() > 0 })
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
