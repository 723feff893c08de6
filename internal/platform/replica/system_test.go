package replica_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"tieline/internal/platform/identity"
	"tieline/internal/platform/identity/identitytest"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/replicatest"
)

// startSystem runs a coordinator of one whose parties have authorities of their own, until it has stored them.
func startSystem(t *testing.T, value string) *group {
	g := &group{t: t, authorities: identitytest.New(t, "north")}
	g.adopt(replicatest.Coordinator(t, g.authorities, 1))
	g.start(g.members...)
	g.put("whose", value)
	eventually(t, func() error { return g.members[0].ShareTrust(t.Context()) })
	return g
}

// newMachines have a system's credentials, empty disks and no note of an identity.
func newMachines(t *testing.T, authorities *identitytest.Authorities, size int) *group {
	g := &group{t: t, authorities: authorities}
	g.adopt(replicatest.Coordinator(t, authorities, size))
	moved := authorities.Signed(identity.Card{Serial: 2, Replicas: g.members[0].Group()})
	for _, m := range g.members {
		wipe(t, m.DataDir)
		must(t, m.Offer(moved.Document))
	}
	return g
}

func TestAnotherSystemsBackupIsRefusedWithNoVersionToCompare(t *testing.T) {
	t.Parallel()
	g, theirs := startSystem(t, "ours"), startSystem(t, "theirs").backup()
	ours := g.backup()
	g.stop(g.members...)
	for _, m := range []*member{g.members[0], newMachines(t, g.authorities, 1).members[0]} {
		wipe(t, m.DataDir)
		note, _ := os.ReadFile(m.TLS.Trust + ".group")
		err := replica.Restore(m.Node, bytes.NewReader(theirs), nil)
		left, _ := os.ReadDir(m.DataDir)
		if after, _ := os.ReadFile(m.TLS.Trust + ".group"); !strings.Contains(fmt.Sprint(err), "another group") || len(left) > 0 || !bytes.Equal(note, after) {
			t.Fatalf("the restore left %v: %v", left, err)
		}
		must(t, replica.Restore(m.Node, bytes.NewReader(ours), nil))
	}
}

func TestANewMachineKnowsAnotherSystemsDisk(t *testing.T) {
	t.Parallel()
	trial, g := startSystem(t, "theirs"), newMachines(t, identitytest.New(t, "north"), 1)
	trial.stop(trial.members...)
	lone := g.members[0]
	must(t, os.CopyFS(lone.DataDir, os.DirFS(trial.members[0].DataDir)))
	g.start(lone)
	g.awaitWaiting(lone, "belongs to another group")

	g.stop(lone) // It was this group's after all, and every party has been founded again.
	must(t, os.WriteFile(lone.TLS.Trust+".group", nil, 0o600))
	g.start(lone)
	g.expect("whose", "theirs", lone)
}

func TestABackupOutlivesNewAuthorities(t *testing.T) {
	t.Parallel()
	old := startSystem(t, "ours")
	backup := old.backup()
	for name, authorities := range map[string]*identitytest.Authorities{
		"own": old.authorities.FoundedAgain(""), "partner": old.authorities.FoundedAgain("north"), "all": identitytest.New(t, "north"),
	} {
		g := newMachines(t, authorities, 3)
		if name == "all" {
			must(t, os.WriteFile(g.members[0].TLS.Trust+".group", nil, 0o600))
		}
		must(t, replica.Restore(g.members[0].Node, bytes.NewReader(backup), nil))
		g.start(g.members...)
		g.expect("whose", "ours", g.members...)
		g.stop(g.members...)
		g.start(g.members...)
		g.expect("whose", "ours", g.members...)
		g.stop(g.members...)
	}
}
