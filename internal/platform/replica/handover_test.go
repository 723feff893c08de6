package replica_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
)

func TestAnUnfitReplicaHandsOverToOneThatIsFit(t *testing.T) {
	g := startGroup(t, 3)
	var fit atomic.Pointer[member]
	for _, m := range g.members {
		m.RequireToLead(func() error {
			if fit.Load() != m {
				return errors.New("not chosen")
			}
			return nil
		})
	}
	for _, chosen := range append([]*member{nil}, g.members...) {
		fit.Store(chosen)
		eventually(t, func() error {
			for _, m := range g.members {
				if leads := m.term.Load() != nil; leads != (m == chosen) {
					return fmt.Errorf("%s leads: %v", m.Name, leads)
				}
			}
			return nil
		})
	}
	g.put("version", "1")
	g.expect("version", "1", g.members...)
}

func TestAFollowerTakesOverWithoutRaftsTransferUnlessItIsUnfitOrAskedTooLate(t *testing.T) {
	g := startGroup(t, 3)
	g.put("version", "1")
	leader, _, rest := g.roles()
	asked, unfit, raftTerm := rest[0], rest[1], leader.RaftTerm()
	g.expect("version", "1", asked)

	unfit.RequireToLead(func() error { return errors.New("not chosen") })
	if leader.AskToTakeOver(t.Context(), unfit.Name, raftTerm) == nil {
		t.Error("an unfit member campaigned")
	}
	must(t, leader.AskToTakeOver(t.Context(), asked.Name, raftTerm))
	eventually(t, func() error {
		if leader.RaftTerm() == raftTerm {
			return errors.New("there has been no election")
		}
		return nil
	})

	successor, term, rest := g.roles()
	for _, m := range rest {
		_ = successor.AskToTakeOver(t.Context(), m.Name, raftTerm) // One of them is unfit.
	}
	if _, err := term.Write(t.Context(), put("version", "2")); err != nil {
		t.Errorf("a request from an earlier term deposed the leader: %v", err)
	}
}
