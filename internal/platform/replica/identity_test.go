package replica_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tieline/internal/host/store"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/rejoin"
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

// An earlier release reports no identity, and its disks have none.
func TestDisksDifferByTheirRecordsAlone(t *testing.T) {
	g, trial := startGroup(t, 1), &group{t: t}
	trial.adopt(replicatest.Coordinator(t, g.authorities, 1))
	trial.start(trial.members...)
	reportAfter := func(g *group, member, value string) rejoin.Report {
		g.put(member, value)
		g.stop(g.members...)
		g.start(g.members...)
		g.expect(member, value, g.members...)
		report, err := replica.Backup(t.Context(), g.members[0].Node, io.Discard)
		must(t, err)
		report.Member, report.State, report.Identity = member, rejoin.Waiting, rejoin.Unnamed
		return report
	}
	heard := []rejoin.Report{reportAfter(g, "a", "ours"), reportAfter(g, "b", "ours"), reportAfter(trial, "c", "theirs")}
	if strangers, err := rejoin.Strangers(heard, 3); err != nil || !slices.Equal(strangers, []string{"c"}) {
		t.Errorf("the strangers among %+v are %v: %v", heard, strangers, err)
	}
}

// The two groups have the same authorities, so only their records differ.
func TestAShorterDiskOfAnotherGroupAndAnEarlierReleaseIsLeftAlone(t *testing.T) {
	g, trial := startGroup(t, 1), &group{t: t}
	trial.adopt(replicatest.Coordinator(t, g.authorities, 1))
	trial.start(trial.members...)
	trial.put("version", "theirs")
	trial.stop(trial.members...)
	trial.start(trial.members...)
	trial.expect("version", "theirs", trial.members...)
	theirs, err := replica.Backup(t.Context(), trial.members[0].Node, io.Discard)
	must(t, err)
	theirs.Member, theirs.State, theirs.Identity = "stranger", rejoin.Waiting, rejoin.Unnamed
	theirs.Last = rejoin.Position{Term: 2, Index: 2}

	decide := func(self rejoin.Report) error {
		leader, err := replica.Backup(t.Context(), g.members[0].Node, io.Discard)
		must(t, err)
		_, err = rejoin.Decide(rejoin.Evidence{Self: self, Others: []string{leader.Member, "third"}, Latest: rejoin.Survey{leader.Member: leader}})
		return err
	}
	g.put("version", "ours")
	eventually(t, func() error { // The group has never restarted.
		if err := decide(theirs); err != rejoin.ErrForeign {
			return fmt.Errorf("the decision is %v", err)
		}
		return nil
	})

	backup := g.backup()
	restart := func(value string) {
		g.put("later", value)
		g.stop(g.members...)
		g.start(g.members...)
		g.put("version", value)
	}
	restart("after the backup")
	older, err := replica.Backup(t.Context(), g.members[0].Node, io.Discard)
	must(t, err)
	older.Member, older.State, older.Identity = "copy", rejoin.Waiting, rejoin.Unnamed
	g.stop(g.members...)
	wipe(t, g.members[0].DataDir)
	must(t, replica.Restore(g.members[0].Node, bytes.NewReader(backup)))
	g.start(g.members...)
	restart("after the restore")
	if err := decide(theirs); err != rejoin.ErrForeign {
		t.Errorf("a restored group replaces the disk: %v", err)
	}
	if err := decide(older); err != nil {
		t.Errorf("it does not replace its own, which has writes that the backup lacked: %v", err)
	}
}

// To a group that an earlier release restored, a disk with writes that the backup lacked looks just like a trial's.
func TestADiskThatMayBeAnotherGroupsOutlivesItsReplacement(t *testing.T) {
	g := startGroup(t, 3)
	putInEveryDatabase := func(value string) {
		g.put("version", value)
		g.expect("version", value, g.members...)
		for _, m := range g.members {
			m.Commit()
		}
	}
	putInEveryDatabase("in the backup")
	backup, swapped := g.backup(), g.members[2]
	putInEveryDatabase("on this disk alone")
	g.stop(g.members...)
	rollBack := copyDisk(t, swapped.DataDir)
	for _, m := range g.members {
		wipe(t, m.DataDir)
	}
	must(t, replica.RestoreAsBefore(g.members[0].Node, bytes.NewReader(backup)))
	g.start(g.members...)
	putInEveryDatabase("after the restore")

	g.stop(swapped)
	rollBack()
	g.start(swapped)
	g.expect("version", "after the restore", swapped)
	kept, _ := filepath.Glob(filepath.Join(swapped.DataDir, "replaced-*"))
	if len(kept) != 1 {
		t.Fatalf("the disk was kept in %q", kept)
	}
	g.stop(g.members...)
	for _, m := range g.members[:2] {
		wipe(t, m.DataDir)
		must(t, os.CopyFS(m.DataDir, os.DirFS(kept[0])))
	}
	wipe(t, swapped.DataDir)
	g.start(g.members...)
	g.expect("version", "on this disk alone", g.members...)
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
	err := replica.Restore(lone.Node, bytes.NewReader(theirs))
	if left, _ := os.ReadDir(lone.DataDir); err == nil || !strings.Contains(err.Error(), "another group") || len(left) > 0 {
		t.Fatalf("the restore left %v: %v", left, err)
	}
	must(t, replica.Restore(lone.Node, bytes.NewReader(ours)))
}

func TestARestoreVouchesOnlyForItsOwnGroupsBackupWithoutACommittedVersion(t *testing.T) {
	g := startGroup(t, 1)
	lone := g.members[0]
	note := lone.TLS.Trust + ".group"
	awaitNote := func() { eventually(t, func() error { _, err := os.Stat(note); return err }) }
	awaitNote()
	unpublished := g.backup()
	g.put(store.LatestKey, "1")
	published := g.backup()
	for i, c := range []struct {
		backup         []byte
		noted, vouched bool
	}{{published, true, false}, {unpublished, false, false}, {unpublished, true, true}} {
		awaitNote()
		g.stop(lone)
		wipe(t, lone.DataDir)
		if !c.noted {
			must(t, os.Remove(note))
		}
		must(t, replica.Restore(lone.Node, bytes.NewReader(c.backup)))
		g.start(lone)
		var mark []byte
		eventually(t, func() error { return store.Read(t.Context(), lone, store.Bytes(store.RestoredKey, &mark)) })
		if len(mark) == 0 || bytes.HasSuffix(mark, []byte(store.OwnAndUnpublished)) != c.vouched {
			t.Errorf("restore %d left the mark %q", i, mark)
		}
	}
}

func TestAnOlderCopyOfADiskRejoinsAfterABackupWithoutAnIdentityIsRestored(t *testing.T) {
	g, unled := startGroup(t, 3), &group{t: t}
	unled.adopt(replicatest.Coordinator(t, g.authorities, 3))
	unled.start(unled.members[0]) // Without a leader it has no identity, like a group of an earlier release.
	unled.awaitWaiting(unled.members[0], "no leader answers")
	backup := unled.backup()
	awaitNotes := func() {
		for _, m := range g.members {
			eventually(t, func() error { _, err := os.Stat(m.TLS.Trust + ".group"); return err })
		}
	}
	awaitNotes()
	g.stop(g.members...)
	swapped := g.members[2]
	rollBack := copyDisk(t, swapped.DataDir)
	for _, m := range g.members {
		wipe(t, m.DataDir)
	}
	must(t, replica.Restore(g.members[0].Node, bytes.NewReader(backup)))
	g.start(g.members...)
	g.put("version", "1")
	g.expect("version", "1", g.members...)
	awaitNotes()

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
	err := replica.Restore(gateway.Node, bytes.NewReader(g.backup()))
	if left, _ := os.ReadDir(gateway.DataDir); err == nil || !strings.Contains(err.Error(), "another group") || len(left) > 0 {
		t.Errorf("the restore left %v: %v", left, err)
	}
}
