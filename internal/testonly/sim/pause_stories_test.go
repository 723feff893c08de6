package sim

import (
	"testing"
	"time"

	"tieline/internal/method"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/testonly/toy"
)

// newFarCoordinator has one worker in each area, which is idle for most of each round, as on an overloaded
// machine. A run that is submitted next takes as many rounds as the result says.
func newFarCoordinator(t *testing.T, solveTime time.Duration) (*story, *int) {
	s, rounds := newPools(t, 0, 1, solveTime), 2
	s.method.New = func(problem method.Problem) coordinator.Negotiation { return toy.Method(rounds).New(problem) }
	s.limit(coordinator.Limits{})
	m := s.addMesh()
	for _, g := range s.areas {
		for _, near := range m.sites[g] {
			for _, far := range m.sites[s.coordinator] {
				m.impair([]string{near.name}, []string{far.name}, slow)
				m.impair([]string{far.name}, []string{near.name}, slow)
			}
		}
	}
	s.runFor(10 * time.Second)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	return s, &rounds
}

func TestARunThatWaitsForAWorkerUsesItsPausesAheadOfWhatIfs(t *testing.T) {
	s, rounds := newFarCoordinator(t, 50*ms)
	*rounds = 100
	alone := took(s.wantCommitted(s.submit(dayAhead(10*time.Minute)), 2))
	first, whatIfs := s.submit(dayAhead(10*time.Minute)), s.submitWhatIfs(1)
	s.runFor(3 * time.Second)

	*rounds = 2
	s.wantWithin(10*time.Second, s.submit(dayAhead(10*time.Minute)))
	s.wantWithin(alone*11/10, first)
	s.wantEvaluated(whatIfs...)
}

func TestARunThatWouldHaveToBeginAgainIsNotOvertakenInItsPauses(t *testing.T) {
	s, rounds := newFarCoordinator(t, 50*ms)
	*rounds = 40
	first := s.submit(intraday(time.Minute))
	s.runFor(3 * time.Second)

	*rounds = 2
	later := s.submit(dayAhead(10 * time.Minute))
	s.wantCommitted(first, 2)
	s.wantCommitted(later, 3)
}
