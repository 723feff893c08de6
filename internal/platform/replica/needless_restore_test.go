package replica_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/platform/config"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/replica"
)

// restoredBesideTwo has version 1 restored on its first member, and version 2 on the other disks.
func restoredBesideTwo(t *testing.T) *group {
	g := startGroup(t, 3)
	g.put("version", "1")
	backup := g.backup()
	g.put("version", "2")
	g.expect("version", "2", g.members...)
	g.stop(g.members...)
	wipe(t, g.members[0].DataDir)
	must(t, replica.Restore(g.members[0].Node, bytes.NewReader(backup), nil))
	g.start(g.members...)
	for _, m := range g.members {
		g.awaitWaiting(m, "are intact and may have later writes")
	}
	return g
}

func TestANeedlessRestoreLosesNothing(t *testing.T) {
	g := restoredBesideTwo(t)
	if _, err := replica.Backup(t.Context(), g.members[1].Node, io.Discard, t.TempDir()); err == nil {
		t.Error("the old state passes for a new backup")
	}
	g.stop(g.members[0])
	wipe(t, g.members[0].DataDir)
	g.start(g.members[0])
	g.expect("version", "2", g.members...)
	g.expectMark(false)
}

func TestTheDiskThatARestoreReplacesCanBeRescued(t *testing.T) {
	g := restoredBesideTwo(t)
	emptied, last := g.members[1], g.members[2]
	g.stop(emptied)
	wipe(t, emptied.DataDir)
	g.start(emptied)
	g.expect("version", "1", g.members...)
	g.put("version", "3")
	g.stop(g.members...)

	kept, _ := filepath.Glob(filepath.Join(last.DataDir, "before-restore-*"))
	if len(kept) != 1 {
		t.Fatalf("the copies are %v", kept)
	}
	wipe(t, filepath.Join(last.DataDir, "member"))
	must(t, os.Rename(kept[0], filepath.Join(last.DataDir, "member")))
	g.start(last)
	g.awaitWaiting(last, "no leader answers")
	rescued := g.backup()
	g.stop(last)
	for _, m := range g.members {
		wipe(t, m.DataDir)
	}
	must(t, replica.Restore(last.Node, bytes.NewReader(rescued), nil))
	g.start(g.members...)
	g.expect("version", "2", g.members...)
}

func TestADrillsBackupDoesNotUndoARevocation(t *testing.T) {
	drill := startGroup(t, 1)
	lone := drill.members[0]
	drill.publish(identity.Card{Serial: 2, Replicas: lone.Group(), Revoked: []string{"ab"}}, lone)
	backup := drill.backup()
	drill.stop(lone)
	wipe(t, lone.DataDir)
	inForce := drill.authorities.Signed(identity.Card{Serial: 2, Replicas: lone.Group(), Revoked: []string{"cd"}})
	must(t, os.WriteFile(lone.TLS.Trust, inForce.Document, 0o600))
	node, err := config.Load(lone.File)
	must(t, err)
	if err := replica.Restore(node, bytes.NewReader(backup), nil); err == nil || !strings.Contains(err.Error(), "trust file") {
		t.Fatal(err)
	}
	must(t, replica.Restore(node, bytes.NewReader(backup), &records.RestoreOrders{Refounded: true}))

	wipe(t, lone.DataDir)
	stricter := drill.authorities.Signed(identity.Card{Serial: 2, Replicas: lone.Group(), Revoked: []string{"ab", "cd"}})
	must(t, os.WriteFile(lone.TLS.Trust, stricter.Document, 0o600))
	lone.Node, err = config.Load(lone.File)
	must(t, err)
	must(t, replica.Restore(lone.Node, bytes.NewReader(backup), nil))
	drill.start(lone)
	drill.expectMark(true)
	if revoked := lone.Credentials.Trust().Own.Revoked; len(revoked) != 2 {
		t.Errorf("it has revoked only %v", revoked)
	}
}
