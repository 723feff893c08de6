package replica_test

import (
	"bytes"
	"flag"
	"fmt"
	"strings"
	"testing"

	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/replicatest"
)

var (
	backups = flag.Int("backups", 20, "how many backups of a busy group to restore")
	hasty   = flag.Bool("hasty-snapshots", true, "whether its log is cut after every few entries")
)

func TestBackupsThatAreTakenUnderHeavyWritesCanBeRestored(t *testing.T) {
	options := []replica.Option{replica.Hurried}
	if *hasty {
		options = append(options, replica.SnapshotEvery(4))
	}
	g := startGroup(t, 3, options...)
	leader, _, _ := g.roles()
	var writers []func()
	for i := range 4 {
		writers = append(writers, func() { _, _ = leader.Write(t.Context(), put(fmt.Sprint("key", i), strings.Repeat("x", 20_000))) })
	}
	defer repeat(writers)()
	spare := replicatest.Coordinator(t, g.authorities, 1)[0]
	failed := 0
	for count := range *backups {
		var file bytes.Buffer
		eventually(t, func() error {
			file.Reset()
			_, err := replica.Backup(t.Context(), leader.Node, &file, t.TempDir())
			if err != nil {
				failed++
				if strings.Contains(err.Error(), "no usable state") {
					t.Fatalf("a sound member sent this: %v", err)
				}
			}
			return err
		})
		wipe(t, spare.DataDir)
		if err := replica.Restore(spare.Node, &file, nil); err != nil {
			t.Fatalf("backup %d succeeded, but: %v", count, err)
		}
	}
	for _, m := range g.members {
		must(t, m.Damage())
	}
	t.Logf("%d backups were restored, and %d tries had failed. The log has reached entry %d", *backups, failed, leader.AppliedIndex())
}
