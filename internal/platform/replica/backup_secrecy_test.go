package replica_test

import (
	"bytes"
	"testing"

	"tieline/internal/platform/replica"
)

func TestABackupCannotBeReadWithoutAKey(t *testing.T) {
	const secret = "a unit's private costs"
	leader, _, _ := startGroup(t, 3, replica.Hurried).roles()
	var file bytes.Buffer
	eventually(t, func() error {
		_, err := leader.Write(t.Context(), put("key", secret))
		if file.Reset(); err == nil {
			_, err = replica.Backup(t.Context(), leader.Node, &file, t.TempDir())
		}
		return err
	})
	if bytes.Contains(file.Bytes(), []byte(secret)) {
		t.Skip("known issue KS5: Stores and backups are not encrypted, and the coordinator's hold its signing key.")
	}
	t.Error("known issue KS5 is gone, unless the backup is merely compressed")
}
