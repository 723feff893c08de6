package replica_test

import (
	"bytes"
	"strings"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/platform/config"
	"tieline/internal/platform/replica"
)

func TestABackupThatRevokesTheReplicaIsNotRestoredOnIt(t *testing.T) {
	g := startGroup(t, 3)
	g.put("version", "1")
	replaced := g.members[2]
	g.stop(replaced)
	g.put("version", "2")
	g.publish(revoking(replaced), g.members[0])
	backup := g.backup()
	wipe(t, replaced.DataDir)
	node, err := config.Load(replaced.File)
	must(t, err)
	for _, orders := range []*records.RestoreOrders{nil, {Refounded: true}} {
		if err := replica.Restore(node, bytes.NewReader(backup), orders); err == nil || !strings.Contains(err.Error(), "may be a drill's") {
			t.Fatal(err)
		}
	}
}
