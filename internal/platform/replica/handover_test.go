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
