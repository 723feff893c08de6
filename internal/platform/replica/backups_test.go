package replica_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/replicatest"
)

func TestOnlyTheGroupsOwnBackupsMayBeDeleted(t *testing.T) {
	g, trial, unled := startGroup(t, 1), &group{t: t}, &group{t: t}
	trial.adopt(replicatest.Coordinator(t, g.authorities, 1))
	trial.start(trial.members...)
	unled.adopt(replicatest.Coordinator(t, g.authorities, 3))
	unled.start(unled.members[0])
	unled.awaitWaiting(unled.members[0], "no leader answers")
	g.put("version", "1")
	trial.put("version", "1")
	ours := g.backup()
	var compressed bytes.Buffer
	stream := gzip.NewWriter(&compressed)
	_, _ = stream.Write([]byte(`{"units": {}}`))
	must(t, stream.Close())

	backups, err := replica.BackupsOf(t.Context(), g.members[0].Node)
	must(t, err)
	seal := func(of *group) []byte {
		var file bytes.Buffer
		own, err := replica.BackupsOf(t.Context(), of.members[0].Node)
		must(t, err)
		encrypted, err := own.Seal(&file)
		must(t, err)
		_, err = encrypted.Write(of.backup())
		must(t, errors.Join(err, encrypted.Close()))
		return file.Bytes()
	}
	for name, c := range map[string]struct {
		content           []byte
		setAside, deleted bool
	}{
		"its own":                 {ours, true, true},
		"its own, cut short":      {ours[:len(ours)-9], true, true},
		"one without an identity": {unled.backup(), true, false},
		"its own, encrypted":      {seal(g), true, true},
		"no identity, encrypted":  {seal(unled), true, false},
		"a trial's, encrypted":    {seal(trial), false, false},
		"an empty file":           {nil, true, false},
		"a trial's":               {trial.backup(), false, false},
		"a key":                   {[]byte("-----BEGIN"), false, false},
		"a compressed study":      {compressed.Bytes(), false, false},
		"the note of its group":   {g.members[0].awaitNote(t), false, false},
	} {
		path := filepath.Join(t.TempDir(), "file")
		must(t, os.WriteFile(path, c.content, 0o600))
		if refusal := backups.CheckPlace(path); (refusal == nil) != c.setAside || backups.Has(path) != c.deleted {
			t.Errorf("%s: may be deleted: %v, refusal: %v", name, backups.Has(path), refusal)
		}
	}
}

func TestACopyOfTheDisksAtOtherAddressesMayDeleteNoneOfTheGroupsBackups(t *testing.T) {
	g, drill := startGroup(t, 1), &group{t: t}
	g.put("version", "1")
	path := filepath.Join(t.TempDir(), "backup")
	must(t, os.WriteFile(path, g.backup(), 0o600))
	g.stop(g.members...)
	drill.adopt(replicatest.Coordinator(t, g.authorities, 1))
	copied := drill.members[0].Node
	copied.Members = copied.Group() // Or it would go by the card on its disk.
	must(t, os.RemoveAll(copied.DataDir))
	must(t, os.CopyFS(copied.DataDir, os.DirFS(g.members[0].DataDir)))
	drill.start(drill.members...)
	drill.expect("version", "1", drill.members...)

	backups, err := replica.BackupsOf(t.Context(), copied)
	if must(t, err); backups.Has(path) {
		t.Error("the drill takes the real group's backup for its own")
	}
}
