package replica_test

import (
	"os"
	"testing"

	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/replica/disk/disktest"
)

// A member that is catching up applies its leader's compaction before it has flushed. So does this one.
func TestAPowerCutJustAfterACompactionLeavesADiskThatCanBeChecked(t *testing.T) {
	g := startGroup(t, 1, replica.WithoutUpkeep)
	only := g.members[0]
	g.put("early", "1")
	g.stop(only) // with a manifest
	g.start(only)
	for _, value := range []string{"1", "2", "3"} {
		g.put("version", value)
	}
	must(t, only.CompactAll(t.Context()))
	cut := t.TempDir()
	must(t, os.CopyFS(cut, os.DirFS(only.DataDir)))
	inspect := func() error {
		dir, err := disk.Open(cut, disk.Group{})
		must(t, err)
		defer dir.Close()
		_, err = dir.Inspect()
		return err
	}
	must(t, inspect())
	must(t, disktest.Drop(cut, "early"))
	if inspect() == nil {
		t.Error("a lost record passes inspection")
	}
}

func TestAKeyThatFlipsBetweenInspectionAndOpeningIsFound(t *testing.T) {
	g := startGroup(t, 1)
	only := g.members[0]
	g.put("latest", "1")
	g.stop(only)
	if err := replica.OpenAfter(only.Node, func() { must(t, disktest.Flip(only.DataDir, "latest", disktest.Key)) }); err == nil {
		t.Error("it would answer that there is no such key")
	}
}
