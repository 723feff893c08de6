package method

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

// openings returns the tasks with which an area began the attempts after the first.
func (a *trader) openings() []*pb.Task {
	return slices.DeleteFunc(slices.Clone(a.tasks), func(task *pb.Task) bool {
		return !task.GetFix().GetRelease() || task.GetFix().GetSeed() == 0
	})
}

func TestMovesStartFromTheBestAgreementInSeveralWays(t *testing.T) {
	m := wasteful(t, math.MaxUint32)
	best := map[uint64]bool{}
	m.watch = func() {
		if m.run.Best != nil {
			best[m.run.Best.States[1]] = true
		}
	}
	m.version()
	var windows, wholes, reversals int
	for _, task := range m.traders["east"].openings() {
		if fix := task.GetFix(); !best[task.FromState] {
			t.Fatalf("a move started from state %d, which was never the best", task.FromState)
		} else if len(fix.KeptPeriods) > 0 {
			windows++
		} else {
			wholes++
		}
		if task.GetFix().Reverse {
			reversals++
		}
	}
	if windows == 0 || wholes == 0 || reversals == 0 || reversals > (windows+wholes)/2 {
		t.Errorf("%d moves had a window and %d had none, and east reversed in %d", windows, wholes, reversals)
	}
}

func TestPenaltiesAreStifferWhereAMoveKeepsTheUnits(t *testing.T) {
	m, windows := wasteful(t, math.MaxUint32), 0
	m.version()
	for _, task := range m.traders["east"].openings() {
		if kept, weights := task.GetFix().KeptPeriods, task.GetFix().Terms.NetWeights; len(kept) == 1 {
			if windows++; weights[kept[0]] < 2*weights[1-kept[0]] {
				t.Fatalf("period %d is kept, and the weights are %v", kept[0], weights)
			}
		}
	}
	if windows == 0 {
		t.Error("no move kept a period")
	}
}

func TestAMoveThatIsAlreadyTooDearIsNotFinished(t *testing.T) {
	m := wasteful(t, 0)
	m.traders["west"].lumpLoss, m.run.Settings.Scout.InARow = 1e4, 0
	m.version()
	if east := m.traders["east"]; len(east.openings()) < 10 || east.calls("confirm") > 10 {
		t.Errorf("east confirmed %d times in %d moves", east.calls("confirm"), len(east.openings()))
	}
}

func TestWindowsLieWhereTheBestAgreementDepartsFromTheRelaxation(t *testing.T) {
	m := wasteful(t, 0)
	m.version()
	m.run.Best.Areas[0].Latest.ExportsMW[0][1] += 100
	m.run.Settings.Improve.LongestWindow = 0.5
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		if from, until := m.run.drawWindow(random, 1); from != 1 || until != 2 {
			t.Fatalf("a window went from period %d until %d", from, until)
		}
	}
}

func TestASolverThatFailsDuringAMoveDoesNotCostTheAgreement(t *testing.T) {
	m := wasteful(t, math.MaxUint32)
	m.answers = func(call Call) bool {
		if call.Task.GetFix().GetSeed() == 0 {
			return true
		}
		_ = m.run.Receive(call.CallName, &pb.Answer{Status: pb.Answer_STATUS_SOLVER_FAILED}, trialDeadline-m.now)
		return false
	}
	if m.version(); len(m.run.Calls()) > 0 || m.run.Attempts < 2 {
		t.Errorf("it ended after %d attempts", m.run.Attempts)
	}
}
