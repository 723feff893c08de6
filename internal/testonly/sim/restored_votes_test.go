package sim

import "testing"

// The restore passes over the numbers that those votes allow, and the version that follows them must not renew any.
func TestARestoreEndsTheStandingVotesOfAllAreas(t *testing.T) {
	s := newVoting(t)
	restore := s.backUp(s.coordinator)
	s.must(func() error { return s.telephone(s.north) })
	restore()
	s.awaitOperators()
	s.lose(s.north)
	s.wantNotHeld(s.goOn(), "has no standing vote")
}
