package replica_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tieline/internal/platform/config"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/identity/identitytest"
	"tieline/internal/platform/replica/replicatest"
)

func TestAGatewayRemembersTheCoordinatorsRevocationsThroughRestarts(t *testing.T) {
	t.Parallel()
	g := &group{t: t, authorities: identitytest.New(t, "north")}
	g.adopt(replicatest.Gateway(t, g.authorities, 3, "north", replicatest.Coordinator(t, g.authorities, 1)))
	knows := func(m *member) error {
		if !slices.Contains(m.Credentials.Trust().Card("").Revoked, "ab") {
			return errors.New(m.Name + " trusts the revoked replica")
		}
		return nil
	}
	reload := func(m *member) {
		var err error
		m.Node, err = config.Load(m.File)
		must(t, err)
	}

	// One replica learns of it while its group has no majority, and restarts.
	first := g.members[0]
	first.OfferCard(g.authorities.PublicCard("", identity.Card{Serial: 2, Revoked: []string{"ab"}}))
	reload(first)
	must(t, knows(first))

	g.start(g.members...)
	for _, m := range g.members {
		eventually(t, func() error { return knows(m) })
	}

	// Only the store remembers.
	g.stop(g.members...)
	for _, m := range g.members {
		must(t, os.Remove(filepath.Join(filepath.Dir(m.TLS.Trust), "coordination-card.json")))
		reload(m)
	}
	g.start(g.members...)
	for _, m := range g.members {
		g.awaitReady(m)
		must(t, knows(m))
	}
}
