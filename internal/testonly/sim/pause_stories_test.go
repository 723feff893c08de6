package sim

import (
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/testonly/toy"
)

// newFarCoordinator has one worker in each area, which is idle for most of each round, as on an overloaded
// machine. A run that is submitted next takes as many rounds as the result says.
func newFarCoordinator(t *testing.T, solveTime time.Duration) (*story, *int) {
	s, rounds := newPools(t, 0, 1, solveTime), 2
	s.method.New = func(problem method.Problem) coordinator.Negotiation { return toy.Method(rounds).New(problem) }
	s.limit(frontend.Limits{})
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

// Nothing is down, and the workers are idle for most of each round. The later run negotiates in those pauses,
// and commits once the intraday run has.
func TestARunIsNotRefusedForWantOfAWorkerThatIsMostlyIdle(t *testing.T) {
	behind := func(first *pb.SubmitRunRequest) *pb.Run {
		s, rounds := newFarCoordinator(t, 50*ms)
		s.method.New = func(problem method.Problem) coordinator.Negotiation {
			return converging{toy.Method(*rounds).New(problem)}
		}
		s.limit(frontend.Limits{})
		*rounds = 230
		earlier := s.submit(first)
		s.runFor(3 * time.Second)

		*rounds = 50
		later := s.await(s.submit(dayAhead(2 * time.Minute)))
		s.wantWithin(2*time.Minute, earlier)
		return later
	}
	if run := behind(dayAhead(2 * time.Minute)); run.Outcome != pb.Run_OUTCOME_COMMITTED {
		t.Fatalf("behind a day-ahead run it ended as %v", run)
	}
	if run := behind(intraday(2 * time.Minute)); run.Outcome != pb.Run_OUTCOME_COMMITTED {
		t.Fatalf("behind an intraday run it ended as %v", run)
	}
}

// A worker asks for no job until its solver has loaded, which has taken a minute on an overloaded machine.
func TestARunCommitsInTheSpellsInWhichEveryAreaHasALoadedWorker(t *testing.T) {
	const spell, loading = 3 * time.Second, time.Minute
	s := newPools(t, 20, 1, 400*ms) // That is three spells of solving, and a fourth for the calls that are cut short.
	submitted := s.submit(dayAhead(10 * time.Minute))
	for range 3 {
		s.runFor(spell)
		for _, k := range s.workers {
			s.replace(k, loading)
		}
		s.runFor(loading)
	}
	s.wantWithin(3*(spell+loading)+spell, submitted)
}
