package archive

import (
	"bytes"
	"compress/gzip"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tieline/internal/host/store/storetest"
)

// backupOf returns the backup of a gateway whose archive has lost these files.
func backupOf(t *testing.T, system string, keep uint64, deleted ...string) []byte {
	node := keeperOfOne(t, "north").node
	folder := Folder(node.Archive.Dir)
	a := gateway(t, system, "north", folder)
	var backup bytes.Buffer
	err := errors.Join(gzip.NewWriter(&backup).Close(), moveAll(t, a, keep))
	for _, key := range deleted {
		err = errors.Join(err, os.Remove(folder.path(key)))
	}
	if err := errors.Join(err, Pack(t.Context(), a.Store, node, &backup)); err != nil {
		t.Fatal(err)
	}
	return backup.Bytes()
}

func TestABackupIsReplacedUnlessItHasAPlanThatTheArchiveHasLost(t *testing.T) {
	const plan = "plan/000000000001"
	whole, lacking := backupOf(t, "live", 3), backupOf(t, "live", 1, plan)
	for name, c := range map[string]struct {
		earlier, replacement []byte
		refused              bool
	}{
		"a deleted plan":             {whole, lacking, true},
		"more versions":              {whole, backupOf(t, "live", 1), false},
		"versions back in the store": {backupOf(t, "live", 1), whole, false},
		"a plan that both lack":      {backupOf(t, "live", 3, plan), lacking, false},
		"another system's backup":    {backupOf(t, "trial", 3), lacking, false},
		"a file that is no backup":   {[]byte("notes"), lacking, false},
		"no earlier file":            {nil, lacking, false},
	} {
		path := filepath.Join(t.TempDir(), "backup")
		if c.earlier != nil {
			if err := os.WriteFile(path, c.earlier, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		err := CheckReplacement(t.Context(), path, bytes.NewReader(c.replacement), storetest.Memory{})
		if (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), plan) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAPlanThatIsStillInTheStoreIsNotLost(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	if err := os.WriteFile(path, backupOf(t, "live", 3), 0o600); err != nil {
		t.Fatal(err)
	}
	lacking := bytes.NewReader(backupOf(t, "live", 3, "plan/000000000002"))
	if err := CheckReplacement(t.Context(), path, lacking, gateway(t, "live", "north", "").Store); err != nil {
		t.Error(err)
	}
}
