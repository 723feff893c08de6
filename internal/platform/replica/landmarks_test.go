package replica_test

import (
	"log/slog"
	"os"
	"testing"

	"tieline/internal/platform/identity/identitytest"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/replicatest"
)

// putWithoutIdentity runs a stopped group without a term, so that its disks are like those from before identities.
func (g *group) putWithoutIdentity(key, value string) {
	for _, m := range g.members {
		started, err := replica.Start(m.Node, slog.New(slog.DiscardHandler))
		must(g.t, err)
		m.Replica = started
	}
	eventually(g.t, func() error { _, err := g.members[0].Write(g.t.Context(), put(key, value)); return err })
	g.expect(key, value, g.members...)
	g.stop(g.members...)
}

func TestATrialsDiskChangesNothingInAGroupThatIsOlderThanIdentities(t *testing.T) {
	t.Parallel()
	g, trial, authorities := &group{t: t}, &group{t: t}, identitytest.New(t, "north")
	g.adopt(replicatest.Coordinator(t, authorities, 3))
	trial.adopt(replicatest.Coordinator(t, authorities, 3))
	g.putWithoutIdentity("version/1", "ours")
	for _, key := range []string{"version/1", "version/2", "version/3"} { // Its log ends in a later term.
		trial.putWithoutIdentity(key, "theirs")
	}
	stranger := g.members[2]
	wipe(t, stranger.DataDir)
	must(t, os.CopyFS(stranger.DataDir, os.DirFS(trial.members[2].DataDir)))

	g.start(g.members...)
	g.expect("version/1", "ours", g.members[:2]...)
	g.awaitWaiting(stranger, "belongs to another group")
}
