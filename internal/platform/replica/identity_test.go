package replica_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/host/store"
	"tieline/internal/platform/identity/identitytest"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/replicatest"
)

func TestAnotherGroupsDiskChangesNothing(t *testing.T) {
	g := startGroup(t, 3)
	g.put("version", "ours")
	g.expect("version", "ours", g.members...)
	g.stop(g.members...)

	trial := &group{t: t}
	trial.adopt(replicatest.Coordinator(t, g.authorities, 3))
	for range 3 { // Its log ends in a later term.
		trial.start(trial.members...)
		trial.put("version", "theirs")
		trial.expect("version", "theirs", trial.members...)
		trial.stop(trial.members...)
	}
	stranger := g.members[2]
	wipe(t, stranger.DataDir)
	must(t, os.CopyFS(stranger.DataDir, os.DirFS(trial.members[2].DataDir)))

	g.start(g.members...)
	g.expect("version", "ours", g.members[:2]...)
	g.awaitWaiting(stranger, "belongs to another group")
	g.stop(stranger)
	wipe(t, stranger.DataDir)
	g.start(stranger)
	g.expect("version", "ours", stranger)
}

func TestAGroupOfOneKnowsAnotherGroupsDisk(t *testing.T) {
	g, trial := startGroup(t, 1), &group{t: t}
	trial.adopt(replicatest.Coordinator(t, g.authorities, 1))
	trial.start(trial.members...)
	for _, each := range []*group{g, trial} {
		each.put("version", "1")
		each.stop(each.members...)
	}
	lone := g.members[0]
	wipe(t, lone.DataDir)
	must(t, os.CopyFS(lone.DataDir, os.DirFS(trial.members[0].DataDir)))
	g.start(lone)
	g.awaitWaiting(lone, "belongs to another group")
}

func TestAGroupKnowsThatAllItsDisksAreAnotherGroups(t *testing.T) {
	g, trial := startGroup(t, 3), &group{t: t}
	trial.adopt(replicatest.Coordinator(t, g.authorities, 3))
	trial.start(trial.members...)
	for _, each := range []*group{g, trial} {
		each.put("version", "1")
		each.expect("version", "1", each.members...)
		for _, m := range each.members {
			eventually(t, func() error { _, err := os.Stat(m.TLS.Trust + ".group"); return err })
		}
		each.stop(each.members...)
	}
	for i, m := range g.members {
		wipe(t, m.DataDir)
		must(t, os.CopyFS(m.DataDir, os.DirFS(trial.members[i].DataDir)))
	}
	g.start(g.members...)
	for _, m := range g.members {
		g.awaitWaiting(m, "belongs to another group")
	}
}

func TestAnotherGroupsBackupWithoutVersionsIsRefused(t *testing.T) {
	g, trial := startGroup(t, 1), &group{t: t}
	trial.adopt(replicatest.Coordinator(t, g.authorities, 1))
	trial.start(trial.members...)
	backupOf := func(g *group) []byte {
		eventually(t, func() error { _, err := os.Stat(g.members[0].TLS.Trust + ".group"); return err })
		g.stop(g.members...) // So that the identity is in the database, and not only in the log.
		g.start(g.members...)
		g.awaitReady(g.members...)
		defer g.stop(g.members...)
		return g.backup()
	}
	ours, theirs, lone := backupOf(g), backupOf(trial), g.members[0]
	wipe(t, lone.DataDir)
	err := replica.Restore(lone.Node, bytes.NewReader(theirs), nil)
	if left, _ := os.ReadDir(lone.DataDir); err == nil || !strings.Contains(err.Error(), "another group") || len(left) > 0 {
		t.Fatalf("the restore left %v: %v", left, err)
	}
	must(t, replica.Restore(lone.Node, bytes.NewReader(ours), nil))
}

func (m *member) awaitNote(t *testing.T) (note []byte) {
	eventually(t, func() (err error) { note, err = os.ReadFile(m.TLS.Trust + ".group"); return err })
	return note
}

// restoreAlone returns the orders that a group of one then has.
func (g *group) restoreAlone(backup []byte, given *records.RestoreOrders) (orders *records.RestoreOrders) {
	lone := g.members[0]
	g.stop(lone)
	wipe(g.t, lone.DataDir)
	must(g.t, replica.Restore(lone.Node, bytes.NewReader(backup), given))
	g.start(lone)
	_, term, _ := g.roles()
	must(g.t, store.Read(g.t.Context(), term, store.One(store.RestoreOrdersKey, &orders)))
	return orders
}

func TestARestoreVouchesForABackupOnlyByTheNoteOrAPersonsWord(t *testing.T) {
	g := startGroup(t, 1)
	g.members[0].awaitNote(t)
	backup, note := g.backup(), g.members[0].TLS.Trust+".group"
	if orders := g.restoreAlone(backup, nil); !orders.GetRefounded() {
		t.Error("the noted group's backup is in doubt")
	}
	must(t, os.Remove(note))
	given := &records.RestoreOrders{GiveUpThrough: new(uint64(7)), BelievedArea: "north", Refounded: true}
	if orders := g.restoreAlone(backup, given); !proto.Equal(orders, given) {
		t.Errorf("the orders are %v", orders)
	}
	// Neither those orders nor the run of a group that was never reconciled count for the next restore.
	if orders := g.restoreAlone(g.backup(), nil); proto.Size(orders) > 0 {
		t.Errorf("on a new machine the orders are %v", orders)
	}
	must(t, os.WriteFile(note, nil, 0o600))
	if orders := g.restoreAlone(backup, nil); !orders.GetRefounded() {
		t.Error("an empty note does not count")
	}
}

func TestTheBackupFromBeforeAMistakenFoundingNeedsAPersonsWord(t *testing.T) {
	g := startGroup(t, 1)
	lone := g.members[0]
	g.put("version", "1")
	backup, first := g.backup(), lone.awaitNote(t)
	g.stop(lone)
	wipe(t, lone.DataDir)
	must(t, replica.Found(lone.Node))
	g.start(lone)
	lone.awaitNote(t)
	g.stop(lone)
	wipe(t, lone.DataDir)
	if err := replica.Restore(lone.Node, bytes.NewReader(backup), nil); !strings.Contains(fmt.Sprint(err), "--refounded") {
		t.Fatal(err)
	}
	g.restoreAlone(backup, &records.RestoreOrders{Refounded: true})
	g.expect("version", "1", lone)
	_, err := lone.Write(t.Context(), store.Change{Delete: []store.Span{store.Key(store.RestoredKey)}})
	if must(t, err); !bytes.Equal(lone.awaitNote(t), first) {
		t.Error("the reconciled group has another identity than its backup")
	}
}

// Its leader draws a new one. A replica that stopped before it had noted that would find its own disk foreign.
func TestAGroupThatGoesBackToDisksWithoutAnIdentityDisownsNone(t *testing.T) {
	t.Parallel()
	g := &group{t: t, authorities: identitytest.New(t, "north")}
	g.adopt(replicatest.Coordinator(t, g.authorities, 3))
	var rollBacks []func()
	for _, m := range g.members {
		rollBacks = append(rollBacks, copyDisk(t, m.DataDir))
	}
	g.start(g.members...)
	for _, m := range g.members {
		m.awaitNote(t)
	}
	g.stop(g.members...)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	g.options = []replica.Option{replica.Idle} // So only the leader notes the new identity.
	g.start(g.members...)
	g.put("version", "1")
	g.expect("version", "1", g.members...)
	g.stop(g.members...)
	g.start(g.members...)
	g.expect("version", "1", g.members...)
}

func TestAnOlderCopyOfADiskRejoinsAfterABackupWithoutAnIdentityIsRestored(t *testing.T) {
	g, unled := startGroup(t, 3), &group{t: t}
	unled.adopt(replicatest.Coordinator(t, g.authorities, 3))
	unled.start(unled.members[0]) // Without a leader it has no identity, like a group that is older than identities.
	unled.awaitWaiting(unled.members[0], "no leader answers")
	backup := unled.backup()
	for _, m := range g.members {
		m.awaitNote(t)
	}
	g.stop(g.members...)
	swapped := g.members[2]
	rollBack := copyDisk(t, swapped.DataDir)
	for _, m := range g.members {
		wipe(t, m.DataDir)
	}
	must(t, replica.Restore(g.members[0].Node, bytes.NewReader(backup), nil))
	g.start(g.members...)
	g.put("version", "1")
	g.expect("version", "1", g.members...)

	g.stop(swapped)
	rollBack()
	g.start(swapped)
	eventually(t, func() error {
		_, err := get(t, swapped, "version")
		if err != nil && strings.Contains(err.Error(), "another group") {
			t.Fatal(err)
		}
		return err
	})
	g.expect("version", "1", swapped)
}

func TestAnotherPartysBackupIsRefused(t *testing.T) {
	g := startGroup(t, 1)
	g.put("version", "1")
	gateway := replicatest.Gateway(t, g.authorities, 1, "north", []replicatest.Member{g.members[0].Member})[0]
	wipe(t, gateway.DataDir)
	err := replica.Restore(gateway.Node, bytes.NewReader(g.backup()), nil)
	if left, _ := os.ReadDir(gateway.DataDir); err == nil || !strings.Contains(err.Error(), "another group") || len(left) > 0 {
		t.Errorf("the restore left %v: %v", left, err)
	}
}
