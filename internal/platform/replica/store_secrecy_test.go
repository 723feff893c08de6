package replica_test

import (
	"bytes"
	"io/fs"
	"os"
	"testing"
)

func TestAStoreCannotBeReadWithoutAKey(t *testing.T) {
	const secret = "a unit's private costs"
	g := startGroup(t, 1)
	g.put("key", secret)
	g.stop(g.members...)
	folder, found := os.DirFS(g.members[0].DataDir), false
	must(t, fs.WalkDir(folder, ".", func(path string, _ fs.DirEntry, err error) error {
		content, _ := fs.ReadFile(folder, path) // A folder has none.
		found = found || bytes.Contains(content, []byte(secret))
		return err
	}))
	if found {
		t.Skip("known issue KS5: Stores and archives are not encrypted, and the coordinator's store holds its signing key. Keep them on encrypted volumes.")
	}
	t.Error("known issue KS5 is gone, unless the store is merely compressed")
}
