package replica_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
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
	// Neither it nor another may forget that for a later card, from an old copy of the service's folder.
	for _, m := range g.members {
		m.OfferCard(g.authorities.PublicCard("", identity.Card{Serial: 3}))
	}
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

func TestAGatewayLogsTheCardThatItFollows(t *testing.T) {
	t.Parallel()
	g := &group{t: t, authorities: identitytest.New(t, "north")}
	g.adopt(replicatest.Gateway(t, g.authorities, 1, "north", replicatest.Coordinator(t, g.authorities, 1)))
	only := g.members[0]
	g.start(only)
	g.awaitReady(only)
	only.OfferCard(g.authorities.PublicCard("", identity.Card{Serial: 2, Revoked: []string{"ab"}}))
	// The calls race each other and the replica's own loop. Each must succeed, and only one may be logged.
	outcomes := make([]error, 8)
	var calls sync.WaitGroup
	for i := range outcomes {
		calls.Go(func() { outcomes[i] = only.ShareCard(t.Context(), "") })
	}
	calls.Wait()
	must(t, errors.Join(outcomes...))

	log, err := audit.List(t.Context(), only, &pb.ListAuditRequest{})
	must(t, err)
	followed := slices.DeleteFunc(log.Entries, func(e *pb.AuditEntry) bool { return e.By != "the coordination service's authority" })
	if len(followed) != 1 || !strings.Contains(followed[0].Text, "revoked certificate ab") {
		t.Errorf("the log has %v", followed)
	}
}
